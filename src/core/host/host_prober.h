#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "channel/link.h"
#include "drain/host_probe.h"

namespace cutover {

// Runs HostProbes: as pings, or as introductions that ask another source to ping. It belongs to the
// host's thread.
class HostProber {
 public:
  HostProber(TimerQueue& timers, LinkTable& links);

  void StartProbe(const HostProbe& probe, ProbeCallback done);

  // Returns true if `control` is a source's reply to a probe.
  bool OnControl(const wire::Control& control);

 private:
  struct PendingProbe {
    HostProbe probe;
    ProbeCallback done;
    TimePoint start_time;
    TimePoint next_introduction_time;
    bool has_source_connected = false;
  };

  void PollProbes();
  // Nullopt while the result is unknown.
  std::optional<bool> AdvanceProbe(uint64_t id, PendingProbe& pending, TimePoint now);
  void SendIntroduction(uint64_t id, const HostRef& host, Link& source);

  TimerQueue& timers_;
  LinkTable& links_;
  std::map<uint64_t, PendingProbe> probes_;
  uint64_t next_id_ = 1;
  Timer poll_timer_;
};

}  // namespace cutover
