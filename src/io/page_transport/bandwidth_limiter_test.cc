#include "page_transport/bandwidth_limiter.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace cutover {
namespace {

constexpr uint64_t kRate = 1'000'000;

class BandwidthLimiterTest : public testing::Test {
 protected:
  BandwidthLimiterTest() { limiter_.SetRate(kRate, now_); }

  double GetDelaySeconds(uint64_t size_bytes, bool is_urgent = false) {
    return ToSeconds(limiter_.GetDelay(limiter_.Reserve(size_bytes, is_urgent, now_), now_));
  }

  TimePoint now_{1s};
  BandwidthLimiter limiter_;
};

TEST_F(BandwidthLimiterTest, ReachesTheRateDespiteLateWakeUps) {
  const TimePoint start = now_;
  Random random(1);
  for (int batch = 0; batch < 1000; ++batch) {
    now_ += FromSeconds(GetDelaySeconds(kRate / 100) + (random.DrawFraction() * 0.008));
  }
  EXPECT_NEAR(ToSeconds(now_ - start), 10, 0.02);
}

TEST_F(BandwidthLimiterTest, ConnectionsWithSmallAndLargeBatchesGetEqualShares) {
  struct Connection {
    uint64_t batch_bytes;
    uint64_t total_bytes = 0;
    uint64_t quantum_bytes = 0;
    BandwidthLimiter::Ticket ticket;
  };
  std::array<Connection, 2> connections = {{{100}, {4000}}};
  for (const TimePoint end = now_ + 10s; now_ < end; now_ += 100us) {
    for (Connection& connection : connections) {
      while (limiter_.GetDelay(connection.ticket, now_) == Duration::zero()) {
        connection.total_bytes += connection.batch_bytes;
        connection.ticket = limiter_.ReserveInQuantum(connection.batch_bytes, false,
                                                      connection.quantum_bytes, now_);
      }
    }
  }
  for (const Connection& connection : connections) {
    EXPECT_NEAR(connection.total_bytes, 5.0 * kRate, 0.02 * kRate);
  }
}

TEST_F(BandwidthLimiterTest, TurnOnAFastLinkEndsAfterItsByteLimit) {
  constexpr auto kBatchBytes = static_cast<uint64_t>(BandwidthLimiter::kMaxQuantumBytes / 2);
  limiter_.SetRate(1000 * kRate, now_);
  limiter_.Reserve(1000 * kRate, false, now_);
  uint64_t quantum_bytes = 0;
  for (const bool expects_wait : {false, false, true}) {
    const auto ticket = limiter_.ReserveInQuantum(kBatchBytes, false, quantum_bytes, now_);
    EXPECT_EQ(limiter_.GetDelay(ticket, now_) > Duration::zero(), expects_wait);
  }
}

TEST_F(BandwidthLimiterTest, IdleTimeEarnsOnlyTheBurst) {
  now_ += 3600s;
  EXPECT_EQ(GetDelaySeconds(kRate), 0);
  EXPECT_NEAR(GetDelaySeconds(1), 1 - ToSeconds(BandwidthLimiter::kBurst), 1e-6);
}

TEST_F(BandwidthLimiterTest, UrgentBatchesNeverWaitAndOrdinaryOnesPayForThem) {
  EXPECT_EQ(GetDelaySeconds(kRate), 0);
  EXPECT_EQ(GetDelaySeconds(kRate, /*is_urgent=*/true), 0);
  EXPECT_EQ(GetDelaySeconds(kRate, /*is_urgent=*/true), 0);
  EXPECT_NEAR(GetDelaySeconds(1), 3, 1e-6);
}

TEST_F(BandwidthLimiterTest, TimeCountsAsUnusedOnlyAfterTheReservedBytes) {
  limiter_.Reserve(kRate, false, now_);
  const Duration delay = limiter_.GetTimeUntilUnused(now_).value();
  EXPECT_NEAR(ToSeconds(delay), 1 + ToSeconds(BandwidthLimiter::kBurst / 2), 1e-6);
  EXPECT_EQ(limiter_.GetTimeUntilUnused(now_ + delay + 1us), Duration::zero());
  limiter_.SetRate(0, now_);
  EXPECT_EQ(limiter_.GetTimeUntilUnused(now_), std::nullopt);
}

TEST_F(BandwidthLimiterTest, NewRateAppliesToWaitingBatches) {
  limiter_.Reserve(10 * kRate, false, now_);
  const BandwidthLimiter::Ticket ticket = limiter_.Reserve(1, false, now_);
  limiter_.SetRate(10 * kRate, now_);
  EXPECT_NEAR(ToSeconds(limiter_.GetDelay(ticket, now_)), 1, 1e-6);
  limiter_.SetRate(0, now_);
  EXPECT_EQ(limiter_.GetDelay(ticket, now_), Duration::zero());
}

}  // namespace
}  // namespace cutover
