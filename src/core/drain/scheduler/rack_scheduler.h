#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "drain/scheduler/candidate_cache.h"
#include "drain/scheduler/rack_solver.h"

namespace cutover {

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
