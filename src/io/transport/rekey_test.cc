#include <gtest/gtest.h>

#include <string>

#include "transport/test_hosts.h"

namespace cutover {
namespace {

constexpr uint64_t kNoLimit = UINT64_MAX;

class RekeyTest : public testing::TestWithParam<ChannelProtocol> {
 protected:
  std::unique_ptr<TestHost> StartHost(const std::string& name, const KeyLimits& limits) {
    TestHostOptions options = cluster_.CreateOptions(name);
    options.transport.key_limits = limits;
    return cluster_.StartHost(options);
  }

  // Sends one packet once, so a loss fails.
  bool Deliver(const TestHost& sender, TestHost& receiver) {
    receiver.packets.clear();
    sender.Send(receiver.self, "packet", /*is_urgent=*/true);
    return cluster_.RunUntil([&] { return !receiver.packets.empty(); });
  }

  TestCluster cluster_{true, {.channel_protocol = GetParam()}};
};

TEST_P(RekeyTest, LosesNoPacketWithAPeerThatNeverRekeys) {
  const auto host = StartHost("host", {.rekey_record_count = 50});
  const auto peer = StartHost("peer", {kNoLimit, kNoLimit});
  // The sender that a receiver sees belongs to the session, so its address identifies the session.
  const HostRef* session = nullptr;
  int session_count = 0;
  peer->on_packet = [&](const HostRef& from) {
    if (std::exchange(session, &from) != &from) ++session_count;
  };
  const int expected_session_count = GetParam() == ChannelProtocol::kTcp ? 1 : 3;
  const TimePoint deadline = cluster_.GetLoop().Now() + 60s;
  for (int count = 0; count < 500 || session_count < expected_session_count; ++count) {
    ASSERT_TRUE(Deliver(*host, *peer) && Deliver(*peer, *host)) << count;
    ASSERT_LT(cluster_.GetLoop().Now(), deadline);
  }
}

TEST_P(RekeyTest, ClosesASessionWhoseKeyIsExhausted) {
  const auto host = StartHost("host", {.rekey_record_count = kNoLimit, .max_record_count = 50});
  const auto peer = StartHost("peer", {kNoLimit, kNoLimit});
  for (int count = 0; count < 50; ++count) ASSERT_TRUE(Deliver(*host, *peer));
  EXPECT_TRUE(cluster_.RunUntil([&] { return host->transport->GetSessionCount() == 0; }));
}

INSTANTIATE_TEST_SUITE_P(BothProtocols, RekeyTest,
                         testing::Values(ChannelProtocol::kUdp, ChannelProtocol::kTcp));

}  // namespace
}  // namespace cutover
