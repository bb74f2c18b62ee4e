#include <gtest/gtest.h>

#include <string>
#include <tuple>
#include <vector>

#include "base/feature.h"
#include "base/random.h"
#include "datagram/datagram.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

// Whether the hosts use TLS, and whether the receiver offers Feature::kPaddedDatagrams.
class PaddingTest : public testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(PaddingTest, PacketsOfOneFlushArriveUnchanged) {
  const auto [uses_tls, accepts_padding] = GetParam();
  TestCluster cluster(uses_tls, {.max_mtu = 1500});
  TestHostOptions options = cluster.CreateOptions("receiver");
  if (!accepts_padding) {
    options.transport.features = FeatureSet::GetSupported().Without(Feature::kPaddedDatagrams);
  }
  const auto receiver = cluster.StartHost(options);
  const auto sender = cluster.StartHost("sender");
  ASSERT_TRUE(cluster.SendUntilReceived(*sender, *receiver, "first"));
  sender->Send(receiver->self, "second");
  ASSERT_TRUE(cluster.RunUntil([&] { return receiver->packets.back().bytes == "second"; }));

  Random random(1);
  for (int round = 0; round < 200; ++round) {
    receiver->packets.clear();
    const size_t min_bytes = 1 + random.DrawBelow(kMaxPacketBytes - 64);
    std::vector<std::string> packets;
    for (int count = 0; count < 6; ++count) {
      // In plaintext, each packet ends as padding does.
      std::string& packet = packets.emplace_back(min_bytes + random.DrawBelow(64), '\0');
      packet[random.DrawBelow(packet.size())] = static_cast<char>(kPaddingMarker);
      sender->Queue(receiver->self, packet);
    }
    sender->GetNetwork().Flush();
    ASSERT_TRUE(cluster.RunUntil([&] { return receiver->packets.size() == packets.size(); }));
    for (size_t index = 0; index < packets.size(); ++index) {
      ASSERT_TRUE(receiver->packets[index].bytes == packets[index]) << round << ", " << index;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Sessions, PaddingTest, testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace cutover
