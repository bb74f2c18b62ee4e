#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace cutover {

// The file of maintenance.marker_file. It tells later daemons whether maintenance.command may still
// reboot this machine, and whether it completed. Its lines are the boot id, the incarnation that
// started the command, the action that ends the patch, and then the events below.
class PatchMarker {
 public:
  // Appended by a command that reports its own completion. Only kDone then counts.
  static constexpr std::string_view kStarted = "started";
  static constexpr std::string_view kDone = "done";
  // Appended by the daemon once the command has exited with 0.
  static constexpr std::string_view kExited = "exited";

  // `path` is empty on a host without a command.
  explicit PatchMarker(std::string path) : path_(std::move(path)) {}

  // Replaces the file. Incarnation 0 stands for a patch that cannot count as completed.
  absl::Status BeginPatch(std::string_view boot_id, uint64_t incarnation,
                          bool is_restart_only) const;
  // Returns once the file is on disk.
  absl::Status AppendEvent(std::string_view event) const;
  absl::Status Remove() const;

  // Also true if the file exists and cannot be read.
  bool IsRebootPending(std::string_view boot_id) const;
  // The same, except for a command that only restarts the daemon.
  bool IsMachineRebootPending(std::string_view boot_id) const;
  // The command has appended neither kStarted nor kDone, so only its exit status can complete it.
  bool NeedsExitStatus() const;
  // The incarnation that started the command, or 0 unless the command has completed.
  uint64_t GetCompletedIncarnation() const;

 private:
  std::vector<std::string> ReadLines() const;

  std::string path_;
};

}  // namespace cutover
