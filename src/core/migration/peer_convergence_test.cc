#include "migration/peer_convergence.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace cutover {
namespace {

// One peer of 8 MiB/s, and rounds of 100 ms that each send the whole remainder.
class PeerConvergenceTest : public testing::Test, protected PeerConvergence::Controls {
 protected:
  static constexpr double kPeerRate = 8 * kMiB;

  bool TryAccelerateWrites() override { return remedy_count_-- > 0; }
  double TakeHighestPeerRate() override { return limit_ > 0 ? limit_ : kPeerRate; }
  void SetPeerRateLimit(double bytes_per_second) override { limit_ = bytes_per_second; }

  void RunRounds(int count, uint64_t access_bytes, uint64_t guest_bytes = 0) {
    for (int index = 0; index < count; ++index) {
      total_sent_bytes_ += access_bytes;
      const RoundResult round{.guest_bytes = guest_bytes,
                              .peer_bytes = access_bytes,
                              .duration = 100ms,
                              .access_bytes = access_bytes,
                              .max_access_bytes = 128 * kKiB};
      ASSERT_TRUE(convergence_.OnRoundEnded(round, total_sent_bytes_, has_heavy_loss_).ok());
    }
  }

  PeerConvergence convergence_{*this};
  int remedy_count_ = 0;
  bool has_heavy_loss_ = false;
  double limit_ = 0;
  uint64_t total_sent_bytes_ = 0;
};

TEST_F(PeerConvergenceTest, EachFasterMethodGetsASecondBeforeTheFirstLimit) {
  remedy_count_ = 2;
  RunRounds(30, kMiB);
  EXPECT_EQ(limit_, 0);
  RunRounds(1, kMiB);
  EXPECT_EQ(limit_, kPeerRate / 2);
}

TEST_F(PeerConvergenceTest, HeavyLossStartsALimitOnlyAfterHalfAMinute) {
  has_heavy_loss_ = true;
  RunRounds(320, kMiB);
  EXPECT_EQ(limit_, 0);
  RunRounds(1, kMiB);
  EXPECT_EQ(limit_, kPeerRate / 2);
}

TEST_F(PeerConvergenceTest, LimitEndsWhileTheAccessesFitFinal) {
  RunRounds(15, kMiB);
  EXPECT_EQ(limit_, kPeerRate / 8);
  RunRounds(10, kKiB);
  EXPECT_EQ(limit_, kPeerRate / 4);
  RunRounds(20, kKiB);
  EXPECT_EQ(limit_, 0);
}

TEST_F(PeerConvergenceTest, LimitEndsWhileTheGuestsPagesAreTheLargerRemainder) {
  RunRounds(11, kMiB);
  EXPECT_EQ(limit_, kPeerRate / 2);
  RunRounds(10, kMiB, 2 * kMiB);
  EXPECT_EQ(limit_, 0);
}

}  // namespace
}  // namespace cutover
