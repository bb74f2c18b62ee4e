#pragma once

#include <cstdint>
#include <memory>

#include "base/clock.h"
#include "congestion/frame_pacer.h"
#include "congestion/rate_controller.h"
#include "migration/migration_options.h"

namespace cutover {

// How the controllers' rates limit ordinary batches. PacedRate is the default, and PageControl
// selects the other.
class PageRegulator {
 public:
  // When the token buckets allow the next batch.
  struct BucketTimes {
    TimePoint host;
    TimePoint path;
    bool has_operator_limit = false;
  };

  virtual ~PageRegulator() = default;

  // `rate_bytes` is what the rate carries in two round trips and the page threads' processing time.
  virtual uint64_t GetWindowBytes(uint64_t rate_bytes, uint64_t batch_bytes) const = 0;
  virtual void OnWindowFull(RateController& controller) const = 0;
  virtual TimePoint GetSendTime(const BucketTimes& times) const = 0;
  // The rates for the transport, where 0 is unpaced.
  virtual PacingRates GetPacingRates(const PacingRates& rates) const = 0;
};

std::unique_ptr<PageRegulator> CreatePageRegulator(PageControl control);

}  // namespace cutover
