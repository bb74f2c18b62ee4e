#include "migration/guest_throttle.h"

#include <algorithm>

namespace cutover {
namespace {

// A sample covers this share of the remainder, so a late limit wastes no more than that, and a
// smaller cluster of hot pages does not pass for the whole guest.
constexpr uint64_t kSampleDivisor = 16;
// Several times the egress scheduler's window, so that batches in flight distort a sample little.
constexpr Duration kMinSampleDuration = 20ms;
// The least at which a native guest still answers its peers within a few milliseconds.
constexpr double kUrgentPagesPerSecond = 250;

}  // namespace

// A native guest has gone on logging its stores to the pages that an earlier attempt protected.
void GuestThrottle::OnTrackingStarted() {
  vm_.GetHypervisor().CollectDirtyPages();
  initial_dirtied_page_count_ = GetDirtyLog().GetDirtiedPageCount();
}

void GuestThrottle::OnRoundStarted(uint64_t remaining_page_count) {
  round_start_ = sample_start_ = UpdateTotals();
  sample_page_count_ = remaining_page_count / kSampleDivisor;
  if (context_.is_urgent) SetLimit(limit_);
}

void GuestThrottle::OnBatchEnded(uint64_t page_count, uint64_t wire_bytes, bool is_first_copy,
                                 uint64_t remaining_page_count, uint64_t unswept_page_count) {
  totals_.page_count += page_count;
  totals_.wire_bytes += wire_bytes;
  if (!is_first_copy) {
    totals_.resent_page_count += page_count;
    totals_.resent_wire_bytes += wire_bytes;
  }
  if (totals_.page_count - sample_start_.page_count < sample_page_count_ ||
      context_.timers.Now() - sample_start_.time < kMinSampleDuration) {
    return;
  }
  vm_.GetHypervisor().CollectDirtyPages();
  const RateSample sample = TakeSample(sample_start_);
  MeasureDirtyRate();
  sample_start_ = totals_;
  sample_page_count_ = remaining_page_count / kSampleDivisor;
  // Even a throttled guest would dirty a small working set again before the first pass ends.
  const uint32_t dirty_count = GetDirtyLog().GetGuestPages().GetCount();
  const bool is_useful =
      uint64_t{dirty_count} * kPageSize > context_.options.final_budget_bytes &&
      dirty_count > 2 * kThrottledShare * static_cast<double>(unswept_page_count);
  is_probe_due_ = is_first_copy && sample.dirty_rate > kThrottledShare * sample.resend_rate;
  DirtyRateLimit limit = ChooseDirtyRateLimit(limit_, sample);
  if (!IsThrottling() && !(is_useful && wire_bytes_per_resent_page_)) limit.limit = 0;
  SetLimit(limit);
}

void GuestThrottle::OnRoundEnded(const RoundResult& round) {
  if (round.sent_page_bytes == 0 || round.guest_bytes <= round.max_guest_bytes ||
      IsShortRound(round, context_.options)) {
    if (!IsThrottling()) limit_ = {.peak_resend_rate = limit_.peak_resend_rate};
  } else if (totals_.resent_page_count > round_start_.resent_page_count) {
    SetLimit(ChooseDirtyRateLimit(limit_, TakeSample(round_start_)));
  }
}

void GuestThrottle::SetSuspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  if (IsThrottling()) vm_.SetDirtyRateLimit(is_suspended ? 0 : limit_.limit);
}

void GuestThrottle::MeasureDirtyRate() {
  const Duration duration = std::max(context_.timers.Now() - start_time_, kMinSampleDuration);
  const auto page_count =
      static_cast<double>(GetDirtyLog().GetDirtiedPageCount() - initial_dirtied_page_count_);
  dirty_rate_ = std::max({dirty_rate_, limit_.demand, page_count / ToSeconds(duration)});
}

const GuestThrottle::Totals& GuestThrottle::UpdateTotals() {
  totals_.time = context_.timers.Now();
  totals_.redirtied_page_count = GetDirtyLog().GetRedirtiedPageCount();
  return totals_;
}

RateSample GuestThrottle::TakeSample(const Totals& start) {
  const Totals& end = UpdateTotals();
  const auto get_rate = [&](uint64_t Totals::* total) {
    return static_cast<double>(end.*total - start.*total) /
           ToSeconds(std::max<Duration>(end.time - start.time, 1us));
  };
  if (end.resent_page_count > start.resent_page_count) {
    wire_bytes_per_resent_page_ =
        std::max(get_rate(&Totals::resent_wire_bytes) / get_rate(&Totals::resent_page_count), 1.0);
  }
  return {.resend_rate =
              get_rate(&Totals::wire_bytes) / wire_bytes_per_resent_page_.value_or(kPageSize),
          .dirty_rate = get_rate(&Totals::redirtied_page_count)};
}

void GuestThrottle::SetLimit(const DirtyRateLimit& limit) {
  const double last_limit = std::exchange(limit_, limit).limit;
  if (context_.is_urgent && (limit_.limit == 0 || limit_.limit > kUrgentPagesPerSecond))
    limit_.limit = kUrgentPagesPerSecond;
  if (limit_.limit == last_limit || is_suspended_) return;
  if (last_limit == 0) context_.counters.Add(Counter::kThrottleSteps);
  vm_.SetDirtyRateLimit(limit_.limit);
}

}  // namespace cutover
