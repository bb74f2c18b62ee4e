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

}  // namespace
}  // namespace cutover
