#pragma once

#include <absl/status/status.h>

#include <string>
#include <utility>

namespace cutover {

// The file of maintenance.marker_file. It records that maintenance.command may still reboot this
// machine, for a daemon that restarts after a restore of etcd has erased the rollout's records. It
// holds the boot id, so a reboot invalidates it, and it needs no sync.
class PatchMarker {
 public:
  // `path` is empty on a host without a command.
  PatchMarker(std::string path, std::string boot_id)
      : path_(std::move(path)), boot_id_(std::move(boot_id)) {}

  // Also true if the file exists and cannot be read.
  bool IsRebootPending() const;
  absl::Status SetRebootPending(bool is_pending) const;

 private:
  std::string path_;
  std::string boot_id_;
};

}  // namespace cutover
