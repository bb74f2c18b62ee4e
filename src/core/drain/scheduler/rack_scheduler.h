#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "drain/scheduler/candidate_cache.h"
#include "drain/scheduler/rack_solver.h"

namespace cutover {

// Each report costs its scheduler time in proportion to the number of sources.
inline constexpr size_t kMaxScheduledSourceCount = 128;

// Gives `plans` the schedulers of a running drain, if one has capacity for them. Both drains then
// see the room that the other counts on. No host of `drained_names` is taken.
void ShareRunningSchedulers(const DrainSnapshot& snapshot,
                            const std::set<std::string>& drained_names,
                            std::map<std::string, records::EvacuationPlan>& plans);

// Answers the sources that report to this host, with one RackSolver for all their drains. It reads
// the directory only while a source needs another destination, and never writes it. No promise
// depends on it: admission and the handoff check every move. It has StoreClient's thread.
class RackScheduler {
 public:
  explicit RackScheduler(StoreClient& store);

  records::Assignment AnswerReport(const std::string& source_name, records::SourceReport report);

 private:
  struct Drain {
    // The scheduler's own host may be a destination too.
    explicit Drain(StoreClient& store) : cache(store, /*self_name=*/"") {}

    CandidateCache cache;
    TimePoint next_read_time;
    TimePoint report_time;
  };

  void RemoveIdleDrains();

  StoreClient& store_;
  RackSolver solver_;
  std::map<uint64_t, Drain> drains_;
  Timer cleanup_timer_;
};

}  // namespace cutover
