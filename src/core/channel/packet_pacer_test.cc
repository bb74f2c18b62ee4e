#include "channel/packet_pacer.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

TEST(PacketPacerTest, PongThatWaitedOutALongPauseSpacesPacketsOnlyBriefly) {
  const ChannelOptions options;
  const TimePoint now = TimePoint() + 100s;
  PacketPacer pacer;
  pacer.OnPong(100us, now - 20s, options);
  pacer.OnPong(17s, now, options);
  pacer.OnPacketSent(now + 1s);
  EXPECT_TRUE(pacer.IsPacing());
  pacer.OnPacketSent(now + 2100ms);
  EXPECT_FALSE(pacer.IsPacing());
}

TEST(PacketPacerTest, RequestedIntervalLastsUntilTheNextPong) {
  const TimePoint now = TimePoint() + 100s;
  PacketPacer pacer;
  pacer.OnPong(100us, now, {}, /*requested_interval=*/120us);
  pacer.OnPacketSent(now);
  EXPECT_EQ(pacer.GetNextSendTime(), now + 120us);
  pacer.OnPong(100us, now + 5ms, {});
  EXPECT_FALSE(pacer.IsPacing());
}

}  // namespace
}  // namespace cutover
