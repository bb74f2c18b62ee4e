#include "migration/page_rate_meter.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

constexpr HostId kHost{1};
constexpr uint64_t kBatchBytes = 1'000'000;

class PageRateMeterTest : public testing::Test {
 protected:
  void SendBatches(int count, Duration latency, uint64_t wire_bytes = kBatchBytes) {
    for (int index = 0; index < count; ++index) {
      meter_.OnBatchSent(kHost, kBatchBytes, now_ += 30ms);
      meter_.OnBatchEnded(kHost, kBatchBytes, wire_bytes, now_ += latency);
    }
  }

  double GetRate() const { return static_cast<double>(meter_.GetRate(kHost, now_)); }

  PageRateMeter meter_;
  TimePoint now_;
};

TEST_F(PageRateMeterTest, IgnoresIdleTimeAndZeroPages) {
  SendBatches(10, 10ms);
  EXPECT_EQ(GetRate(), 0);
  SendBatches(20, 10ms);
  SendBatches(100, 10ms, /*wire_bytes=*/100);
  EXPECT_NEAR(GetRate(), 100e6, 10);
  EXPECT_EQ(meter_.GetRate(HostId{2}, now_), 0);
}

TEST_F(PageRateMeterTest, FollowsAChangeAndExpires) {
  SendBatches(1000, 1ms);
  SendBatches(200, 10ms);
  EXPECT_NEAR(GetRate(), 100e6, 10e6);
  now_ += 3s;
  EXPECT_EQ(GetRate(), 0);
}

TEST_F(PageRateMeterTest, StalledPathIsBoundedByItsBytesInFlight) {
  meter_.OnBatchSent(kHost, kBatchBytes, now_);
  now_ += 10s;
  EXPECT_EQ(GetRate(), kBatchBytes / 10);
}

}  // namespace
}  // namespace cutover
