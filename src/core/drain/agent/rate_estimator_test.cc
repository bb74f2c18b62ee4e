#include "drain/agent/rate_estimator.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace cutover {
namespace {

class RateEstimatorTest : public testing::Test {
 protected:
  void Copy(uint64_t bytes_per_second, Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 500ms) {
      estimator_.AddSample(now_, copied_bytes_, total_bytes_ - copied_bytes_, /*is_copying=*/true);
      copied_bytes_ += bytes_per_second / 2;
    }
  }

  double EstimateSeconds() const {
    return ToSeconds(estimator_.EstimateTime(total_bytes_ - copied_bytes_, 0).value_or(0s));
  }

  RateEstimator estimator_;
  TimePoint now_;
  uint64_t total_bytes_ = 0;
  uint64_t copied_bytes_ = 0;
};

TEST_F(RateEstimatorTest, AFastStartDoesNotHideASlowEnd) {
  total_bytes_ = 102 * kGiB;
  Copy(kGiB, 100s);
  Copy(10 * kMiB, 100s);
  EXPECT_NEAR(EstimateSeconds(), 105, 20);
}

TEST_F(RateEstimatorTest, AShortStallHardlyChangesALongEstimate) {
  total_bytes_ = 700 * kGiB;
  Copy(kGiB, 100s);
  EXPECT_NEAR(EstimateSeconds(), 600, 1);
  Copy(0, 2s);
  EXPECT_NEAR(EstimateSeconds(), 600, 45);
}

}  // namespace
}  // namespace cutover
