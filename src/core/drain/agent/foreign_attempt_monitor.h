#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "cutover/v1/drain.pb.h"
#include "drain/agent/evacuator.h"

namespace cutover {

// Ends the attempts that a draining host's drain has not started, once they hold it up: slow copies
// toward the host, and an operator's moves from it to a slow destination. It belongs to the host's
// thread.
class ForeignAttemptMonitor {
 public:
  ForeignAttemptMonitor(DrainEnvironment environment, LocalVms& vms)
      : environment_(std::move(environment)), vms_(vms) {}

  // Call it often while the host drains. Returns true if it has ended one, which outdates `vms`.
  bool EndOverdueAttempts(const std::vector<LocalVm>& vms, const Evacuator& evacuator,
                          const v1::DrainSettings& settings);

 private:
  bool IsOverdue(const LocalVm& vm, TimePoint start_time, const v1::DrainSettings& settings) const;

  DrainEnvironment environment_;
  LocalVms& vms_;
  // By VM id and epoch: when the running drain first saw the attempt.
  std::map<std::pair<uint64_t, Epoch>, TimePoint> start_times_;
};

}  // namespace cutover
