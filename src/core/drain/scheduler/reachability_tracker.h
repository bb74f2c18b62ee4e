#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/timer.h"
#include "drain/agent/local_vms.h"
#include "drain/scheduler/candidate.h"

namespace cutover {

// What one source knows of its destinations' liveness. It probes only the hosts that a choice
// depends on, and a bounded number at once. It belongs to the host's thread.
class ReachabilityTracker {
 public:
  enum class State : uint8_t {
    kUnknown,
    kProbing,
    kOverdue,  // The probe is older than kProbeHedgeDelay.
    kReachable,
    kUnreachable,  // Until a later probe is answered.
  };

  // Returns the best of the candidates that can hold the VM and pass the filter.
  using Finder = std::function<std::optional<size_t>(const CandidateFilter&)>;

  struct Selection {
    std::optional<size_t> index;
    // Without an index: why no reachable host fits, or empty while probes are outstanding.
    std::string no_fit_reason;
  };

  // `on_changed` runs after a state has changed. It may destroy the tracker.
  ReachabilityTracker(TimerQueue& timers, LocalVms& vms, std::function<void()> on_changed);

  State GetState(const HostRef& host) const;
  // As GetState, after it has started a probe if one is due.
  State CheckHost(const HostRef& host);
  uint32_t CountFailedProbes(const HostRef& host) const;

  // A completed attempt is as good as an answer, and a failed one voids the last answer.
  void RecordAttempt(const HostRef& host, bool is_completed);

  // The best reachable candidate. Each host that turns out silent widens the next group of probes,
  // so a rack that is powered off costs a few hedge delays and not one for each of its hosts.
  Selection SelectCandidate(std::span<const Candidate> candidates, const v1::VmSpec& vm,
                            const Finder& find);

 private:
  using Key = std::pair<HostId, uint64_t>;

  struct Entry {
    // kNever unless a probe is outstanding.
    TimePoint probe_time = kNever;
    // Until then the last result needs no new probe.
    TimePoint expiry_time;
    uint32_t failure_count = 0;
    bool is_overdue = false;
  };

  void RecordResult(Entry& entry, bool is_reachable) const;
  void ReportChanges();

  TimerQueue& timers_;
  LocalVms& vms_;
  std::function<void()> on_changed_;
  // Probes hold weak references, since they may outlive the tracker.
  std::map<Key, std::shared_ptr<Entry>> entries_;
  // Probes that became overdue since the last group was started.
  size_t overdue_count_ = 0;
  Timer timer_;
};

}  // namespace cutover
