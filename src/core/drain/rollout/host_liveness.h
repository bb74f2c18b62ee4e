#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/timer.h"
#include "drain/drain_snapshot.h"
#include "drain/host_probe.h"

namespace cutover {

// The hosts that have not answered their latest probe, with the time that their unanswered probes
// have taken. Time in which the prober itself did not run is not part of that.
using SilentHosts = std::map<std::string, Duration>;

// Probes a fleet, since idle hosts write no heartbeats. It belongs to the thread of `timers`.
class HostLiveness {
 public:
  // The host `self_name` is taken to answer.
  HostLiveness(TimerQueue& timers, ProbeFunction probe_host, std::string self_name);

  // Probes `urgent_names`, and a few hundred of the others in turn, beginning with those that
  // have not answered. `done` runs once those have answered, or after kProbeHedgeDelay. A silent
  // host is probed until it answers, is fenced or restarts.
  void ProbeFleet(const DrainSnapshot& fleet, const std::set<std::string>& urgent_names,
                  std::function<void()> done);

  // A fenced host is left out.
  SilentHosts ListSilentHosts() const;

 private:
  struct Target {
    HostRef host;
    bool has_answered = false;
    bool is_pending = false;
    Duration silence{};
  };

  void SendProbe(const std::shared_ptr<Target>& target);

  TimerQueue& timers_;
  ProbeFunction probe_host_;
  std::string self_name_;
  // A callback whose target is gone does nothing, so it may outlive this object.
  std::map<std::string, std::shared_ptr<Target>> targets_;
  std::string last_probed_name_;
  std::set<std::string> awaited_names_;
  std::function<void()> done_;
  Timer timer_;
};

}  // namespace cutover
