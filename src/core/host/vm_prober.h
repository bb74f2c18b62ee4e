#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "channel/router.h"

namespace cutover {

// Asks a VM's host whether it runs the VM, without the directory. It belongs to the host's thread.
class VmProber {
 public:
  using Callback = std::function<void(bool is_running)>;

  // `is_running_here` answers for this host.
  VmProber(Router& router, std::function<bool(VmId)> is_running_here);

  // Calls `done` later: with true once a host has said that it runs `vm`, and otherwise with false
  // after a second.
  void StartProbe(VmId vm, Callback done);

  // Returns true if `control` is a probe or its answer.
  bool OnControl(Link& from, const wire::Control& control);

 private:
  struct PendingProbe {
    VmId vm{};
    Callback done;
    TimePoint deadline;
    TimePoint next_send_time;
  };

  void PollProbes();
  void FinishProbe(uint64_t id, bool is_running);

  Router& router_;
  const std::function<bool(VmId)> is_running_here_;
  std::map<uint64_t, PendingProbe> probes_;
  uint64_t next_id_ = 1;
  Timer poll_timer_;
};

}  // namespace cutover
