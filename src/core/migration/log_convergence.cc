#include "migration/log_convergence.h"

#include <algorithm>

namespace cutover {
namespace {

// Logs that two rounds can carry are limited only when the cut is due.
constexpr uint64_t kMaxUnlimitedLogBytes = uint64_t{2} << 20;
// Twice what a native guest's own queues hold, so a guest with more is far behind its reads.
constexpr uint64_t kMaxUnlimitedEventBytes = uint64_t{1} << 20;
// About the size of one export, so these pages at most double the duration of its round.
constexpr uint64_t kMaxPageBytes = uint64_t{1} << 20;
constexpr uint64_t kReductionFactor = 4;
// Half of the bound on a send's delay.
constexpr Duration kInitialStallTimeout = 100ms;

}  // namespace

LogConvergence::LogConvergence(const Attempt& attempt, Domain& domain)
    : attempt_(attempt),
      domain_(domain),
      stall_timeout_(kInitialStallTimeout),
      stall_timer_(attempt.GetContext().timers, [this] { OnExportStalled(); }) {}

void LogConvergence::LimitLogs(uint64_t total_sent_bytes) {
  const uint64_t size_bytes = domain_.GetEndpoint().GetUnexportedLogBytes();
  // Acknowledgments remove operations too, so the rest of a pass is at most `size_bytes`.
  pass_end_bytes_ = std::min(pass_end_bytes_, total_sent_bytes + size_bytes);
  if (total_sent_bytes < pass_end_bytes_) return;
  if (size_bytes <= kMaxUnlimitedLogBytes || HasPageBacklog()) return ResetPass();
  pass_end_bytes_ = total_sent_bytes + size_bytes;
  if (!HasShrunk(size_bytes, least_bytes_)) {
    domain_.GetEndpoint().LimitUnexportedLogs(size_bytes / kReductionFactor);
  }
  least_bytes_ = std::min(least_bytes_, size_bytes);
}

void LogConvergence::LimitResults(const RoundResult& round) {
  if (round.event_bytes > std::max(kMaxUnlimitedEventBytes, round.max_access_bytes) &&
      !HasPageBacklog()) {
    domain_.GetEndpoint().LimitResults(round.max_access_bytes);
  }
}

void LogConvergence::OnExportProgress() {
  stall_timer_.StartAfter(stall_timeout_ + (2 * attempt_.GetLink().GetRoundTrip()));
}

bool LogConvergence::HasPageBacklog() const {
  const DirtyLog& log = domain_.GetMemory().GetDirtyLog();
  return log.GetGuestBytes() + log.GetPeerBytes() > kMaxPageBytes;
}

void LogConvergence::ResetPass() {
  pass_end_bytes_ = 0;
  least_bytes_ = UINT64_MAX;
}

void LogConvergence::OnExportStalled() {
  Endpoint& endpoint = domain_.GetEndpoint();
  if (endpoint.GetUnexportedLogLimit() == UINT64_MAX) return;
  endpoint.LiftLogLimit();
  ResetPass();
  // On a link so slow that every round stalls, the logs would otherwise never shrink.
  stall_timeout_ *= 2;
}

}  // namespace cutover
