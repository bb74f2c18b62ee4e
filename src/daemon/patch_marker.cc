#include "daemon/patch_marker.h"

#include <filesystem>
#include <fstream>
#include <system_error>

#include "base/atomic_file.h"
#include "system/system_error.h"

namespace cutover {

bool PatchMarker::IsRebootPending() const {
  std::ifstream file(path_);
  std::error_code error;
  if (!file.is_open()) return std::filesystem::exists(path_, error);
  std::string line;
  return std::getline(file, line) && line == boot_id_;
}

absl::Status PatchMarker::SetRebootPending(bool is_pending) const {
  if (is_pending) return WriteFileAtomically(path_, boot_id_ + "\n");
  if (!IsRebootPending()) return absl::OkStatus();
  std::error_code error;
  std::filesystem::remove(path_, error);
  return error ? MakeSystemError("remove " + path_, error.value()) : absl::OkStatus();
}

}  // namespace cutover
