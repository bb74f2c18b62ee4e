#pragma once

#include "migration/page_regulator.h"

namespace cutover {

// Turns the rate into a window of unpaced batches. PageControl::kDelayWindow says why it is off.
class DelayWindow final : public PageRegulator {
 public:
  uint64_t GetWindowBytes(uint64_t rate_bytes, uint64_t /*batch_bytes*/) const override {
    return (rate_bytes / 2) + 1;
  }
  // A full window is this design's normal state.
  void OnWindowFull(RateController& /*controller*/) const override {}
  TimePoint GetSendTime(const BucketTimes& times) const override {
    return times.has_operator_limit ? times.host : TimePoint();
  }
  PacingRates GetPacingRates(const PacingRates& /*rates*/) const override { return {}; }
};

}  // namespace cutover
