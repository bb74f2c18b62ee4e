#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "migration/attempt.h"
#include "migration/convergence.h"

namespace cutover {

// Measures how fast a pre-copy sends pages and how fast the guest dirties them again, and applies
// ChooseDirtyRateLimit. A long round yields several samples, so the limit can start within it.
class GuestThrottle {
 public:
  // The VM must have a dirty log during each call.
  GuestThrottle(MigrationContext& context, Vm& vm) : context_(context), vm_(vm) {}

  void OnTrackingStarted();
  // The round's first batch is leaving.
  void OnRoundStarted(uint64_t remaining_page_count);
  // Of the `remaining_page_count`, the first pass has yet to reach `unswept_page_count`.
  void OnBatchEnded(uint64_t page_count, uint64_t wire_bytes, bool is_first_copy,
                    uint64_t remaining_page_count, uint64_t unswept_page_count);
  // Takes the whole round as a sample.
  void OnRoundEnded(const RoundResult& round);

  // Returns true, once, if the next batch should hold pages that have been sent before. Their size
  // on the wire can differ many times over from that of first copies.
  bool TakeProbeRequest() { return std::exchange(is_probe_due_, false); }

  // No limit applies while rounds are suspended.
  void SetSuspended(bool is_suspended);
  bool IsThrottling() const { return limit_.limit > 0; }
  // In bytes per second; 0 if none applies.
  uint64_t GetLimit() const {
    return is_suspended_ ? 0 : static_cast<uint64_t>(limit_.limit * kPageSize);
  }

  // Call it now and then: once a working set is all dirty, further stores are not seen.
  void MeasureDirtyRate();
  // The highest rate at which the guest has dirtied pages, in bytes per second.
  uint64_t GetDirtyRate() const { return static_cast<uint64_t>(dirty_rate_ * kPageSize); }

 private:
  // Totals since the attempt began.
  struct Totals {
    TimePoint time;
    uint64_t page_count = 0;
    uint64_t wire_bytes = 0;
    uint64_t resent_page_count = 0;
    uint64_t resent_wire_bytes = 0;
    uint64_t redirtied_page_count = 0;
  };

  const DirtyLog& GetDirtyLog() const { return vm_.GetDomain().GetMemory().GetDirtyLog(); }
  const Totals& UpdateTotals();
  RateSample TakeSample(const Totals& start);
  void SetLimit(const DirtyRateLimit& limit);

  MigrationContext& context_;
  Vm& vm_;
  TimePoint start_time_ = context_.timers.Now();
  uint64_t initial_dirtied_page_count_ = 0;
  Totals totals_;
  Totals round_start_;
  Totals sample_start_;
  uint64_t sample_page_count_ = 0;
  // Of the latest sample that had such pages.
  std::optional<double> wire_bytes_per_resent_page_;
  DirtyRateLimit limit_;
  double dirty_rate_ = 0;
  bool is_probe_due_ = false;
  bool is_suspended_ = false;
};

}  // namespace cutover
