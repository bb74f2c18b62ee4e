#pragma once

#include <algorithm>

#include "migration/page_regulator.h"

namespace cutover {

// Spaces batches, and the segments within each. Its window is only a backstop for a path that
// delivers less than its rate.
class PacedRate final : public PageRegulator {
 public:
  uint64_t GetWindowBytes(uint64_t rate_bytes, uint64_t batch_bytes) const override {
    return std::clamp(rate_bytes, kMinWindowBatches * batch_bytes, kMaxWindowBytes);
  }
  void OnWindowFull(RateController& controller) const override { controller.OnWindowFull(); }
  TimePoint GetSendTime(const BucketTimes& times) const override {
    return std::max(times.host, times.path);
  }
  PacingRates GetPacingRates(const PacingRates& rates) const override { return rates; }

 private:
  static constexpr uint64_t kMinWindowBatches = 8;
  static constexpr uint64_t kMaxWindowBytes = uint64_t{64} << 20;
};

}  // namespace cutover
