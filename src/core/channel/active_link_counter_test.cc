#include "channel/active_link_counter.h"

#include <gtest/gtest.h>

#include <array>
#include <utility>

namespace cutover {
namespace {

class ActiveLinkCounterTest : public testing::Test {
 protected:
  // The first `link_count` links take turns for three windows.
  void ReceivePackets(size_t link_count) {
    const TimePoint end = now_ + 3 * ActiveLinkCounter::kWindow;
    for (size_t index = 0; now_ < end; ++index) ReceivePacket(index % link_count, 50us);
  }

  void ReceivePacket(size_t link_index, Duration gap) {
    now_ += gap;
    counter_.OnPacket(std::exchange(last_heard_.at(link_index), now_), now_);
  }

  ActiveLinkCounter counter_;
  std::array<TimePoint, 20> last_heard_{};
  TimePoint now_{1s};
};

TEST_F(ActiveLinkCounterTest, CountsEachLinkOnceAndForgetsSilentOnes) {
  ReceivePackets(20);
  EXPECT_EQ(counter_.GetCount(now_), 20);
  ReceivePackets(1);
  EXPECT_EQ(counter_.GetCount(now_), 1);
}

TEST_F(ActiveLinkCounterTest, CountEndsWithoutAFurtherPacket) {
  ReceivePackets(20);
  EXPECT_EQ(counter_.GetCount(now_ + 2 * ActiveLinkCounter::kWindow), 0);
}

TEST_F(ActiveLinkCounterTest, FirstPacketAfterASilenceSeesNoActiveLink) {
  ReceivePackets(20);
  ReceivePacket(0, 1s);
  EXPECT_EQ(counter_.GetCount(now_), 0);
}

}  // namespace
}  // namespace cutover
