#pragma once

#include <functional>

#include "daemon/daemon_context.h"
#include "drain/commands/drain_client.h"

namespace cutover {

// Empties a host that was asked to stop, and keeps its cordon and drain in the directory meanwhile.
// While the host has VMs it has no timeout, since exiting would lose them, and logs an error every
// few seconds if they cannot move. The same holds while it is a witness of an undecided handoff.
// It belongs to the host's thread.
class ShutdownDrain {
 public:
  // `on_finished` runs once the host holds nothing, and has reported that or has timed out.
  // It also waits while `is_exit_deferred` returns true.
  // `drain_client` runs no callback after this object is destroyed.
  ShutdownDrain(const DaemonContext& context, DrainClient& drain_client,
                std::function<bool()> is_exit_deferred, std::function<void()> on_finished);

  // A further call does nothing.
  void Start();

 private:
  bool IsHostNeeded() const;
  void CheckProgress();
  void RecordShutdown();
  void LogProgress();

  DaemonContext context_;
  DrainClient& drain_client_;
  std::function<bool()> is_exit_deferred_;
  std::function<void()> on_finished_;
  // kNever while a request is in progress.
  TimePoint next_request_time_;
  absl::Status request_status_;
  // kNever while IsHostNeeded().
  TimePoint exit_deadline_ = kNever;
  bool is_recording_results_ = false;
  Timer check_timer_;
  Timer log_timer_;
};

}  // namespace cutover
