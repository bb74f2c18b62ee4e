#include "daemon/patch_marker.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <span>
#include <system_error>

#include "base/atomic_file.h"
#include "system/file_descriptor.h"
#include "system/system_error.h"

namespace cutover {
namespace {

enum LineIndex : uint8_t { kBootIdLine, kIncarnationLine, kActionLine, kFirstEventLine };

constexpr std::string_view kRestartAction = "restart";

bool HasEvent(std::span<const std::string> lines, std::string_view event) {
  return lines.size() > kFirstEventLine &&
         std::ranges::count(lines.subspan(kFirstEventLine), event) > 0;
}

bool IsCompleted(std::span<const std::string> lines) {
  return HasEvent(lines, PatchMarker::kDone) ||
         (!HasEvent(lines, PatchMarker::kStarted) && HasEvent(lines, PatchMarker::kExited));
}

}  // namespace

absl::Status PatchMarker::BeginPatch(std::string_view boot_id, uint64_t incarnation,
                                     bool is_restart_only) const {
  return WriteFileAtomically(path_, fmt::format("{}\n{}\n{}\n", boot_id, incarnation,
                                                is_restart_only ? kRestartAction : "reboot"));
}

absl::Status PatchMarker::AppendEvent(std::string_view event) const {
  const std::string line = fmt::format("{}\n", event);
  const FileDescriptor file(open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!file.IsValid() || write(file.Get(), line.data(), line.size()) != std::ssize(line) ||
      fsync(file.Get()) != 0) {
    return MakeSystemError("append to " + path_);
  }
  const std::filesystem::path parent = std::filesystem::absolute(path_).parent_path();
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.IsValid() || fsync(directory.Get()) != 0)
    return MakeSystemError("sync " + parent.string());
  return absl::OkStatus();
}

absl::Status PatchMarker::Remove() const {
  std::error_code error;
  std::filesystem::remove(path_, error);
  return error ? MakeSystemError("remove " + path_, error.value()) : absl::OkStatus();
}

bool PatchMarker::IsRebootPending(std::string_view boot_id) const {
  const std::vector<std::string> lines = ReadLines();
  std::error_code error;
  if (lines.empty()) return std::filesystem::exists(path_, error) && !std::ifstream(path_);
  return lines[kBootIdLine] == boot_id &&
         (!IsCompleted(lines) || lines[kActionLine] != kRestartAction);
}

bool PatchMarker::IsMachineRebootPending(std::string_view boot_id) const {
  const std::vector<std::string> lines = ReadLines();
  return IsRebootPending(boot_id) &&
         (lines.size() <= kActionLine || lines[kActionLine] != kRestartAction);
}

bool PatchMarker::NeedsExitStatus() const {
  const std::vector<std::string> lines = ReadLines();
  return !HasEvent(lines, kStarted) && !HasEvent(lines, kDone);
}

uint64_t PatchMarker::GetCompletedIncarnation() const {
  const std::vector<std::string> lines = ReadLines();
  uint64_t incarnation = 0;
  return IsCompleted(lines) && absl::SimpleAtoi(lines[kIncarnationLine], &incarnation) ? incarnation
                                                                                       : 0;
}

std::vector<std::string> PatchMarker::ReadLines() const {
  std::vector<std::string> lines;
  std::ifstream file(path_);
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  return lines;
}

}  // namespace cutover
