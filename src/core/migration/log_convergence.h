#pragma once

#include <cstdint>

#include "migration/attempt.h"
#include "migration/convergence.h"
#include "vm/domain.h"

namespace cutover {

// Slows a guest that fills its send logs, or its queue of results, faster than rounds can copy
// them. As in PeerConvergence, progress is judged once in each pass. The limit falls in steps, so
// that it reaches the streams with small logs only when passes are short
// (journal/bugs/bug-log-limit-blocks-call-queue.md).
//
// A slowed stream waits for its next export. So no limit is set while pages make the rounds long,
// and any limit is lifted when exports stall (journal/bugs/bug-paced-streams-wait-for-pages.md).
class LogConvergence {
 public:
  LogConvergence(const Attempt& attempt, Domain& domain);

  // `total_sent_bytes` is the sum over all rounds.
  void LimitLogs(uint64_t total_sent_bytes);
  void LimitResults(const RoundResult& round);

  // A state has been started, or more of it has been acknowledged.
  void OnExportProgress();
  void OnFinalExported() { stall_timer_.Stop(); }

 private:
  bool HasPageBacklog() const;
  void ResetPass();
  void OnExportStalled();

  const Attempt& attempt_;
  Domain& domain_;
  uint64_t pass_end_bytes_ = 0;
  uint64_t least_bytes_ = UINT64_MAX;
  Duration stall_timeout_;
  Timer stall_timer_;
};

}  // namespace cutover
