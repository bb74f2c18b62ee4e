#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <numeric>
#include <string>
#include <tuple>

#include "datagram/datagram_io.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

using Parameters = std::tuple<ChannelProtocol, bool>;

class NetworkTest : public testing::TestWithParam<Parameters> {
 protected:
  void SetUp() override {
    const ChannelProtocol protocol = std::get<ChannelProtocol>(GetParam());
    if (protocol == ChannelProtocol::kUdpIoUring && !CreateUringIo(-1).ok()) {
      GTEST_SKIP() << "this kernel does not allow io_uring";
    }
    first_ = cluster_.StartHost("first");
    second_ = cluster_.StartHost("second");
  }

  // Opens the session, and forgets the packets that did so.
  void ConnectHosts() {
    first_->Send(second_->self, "open");
    ASSERT_TRUE(cluster_.RunUntil([&] { return !second_->packets.empty(); }));
    second_->packets.clear();
  }

  void RestartSecondHost(const std::string& address) {
    TestHostOptions options = cluster_.CreateOptions("second");
    options.incarnation = second_->self.incarnation + 1;
    options.address = address;
    second_ = nullptr;
    second_ = cluster_.StartHost(options);
  }

  TestCluster cluster_{std::get<bool>(GetParam()),
                       {.channel_protocol = std::get<ChannelProtocol>(GetParam())}};
  std::unique_ptr<TestHost> first_;
  std::unique_ptr<TestHost> second_;
};

TEST_P(NetworkTest, DeliversHeldPacketsInOrderWithTheSender) {
  const std::vector<std::string> packets = {"a", std::string(kMaxPacketBytes, 'b'), "c"};
  for (const std::string& packet : packets) first_->Send(second_->self, packet);
  ASSERT_TRUE(cluster_.RunUntil([&] { return second_->packets.size() == packets.size(); }));
  for (size_t index = 0; index < packets.size(); ++index) {
    EXPECT_EQ(second_->packets[index].bytes, packets[index]);
  }
  const HostRef& from = second_->packets.front().from;
  EXPECT_TRUE(from.IsSameIncarnation(first_->self));
  EXPECT_EQ(from.name, "first");
  EXPECT_EQ(from.address, first_->self.address);
}

TEST_P(NetworkTest, EchoesStayInOrderWhileTheLoopIsSaturatedAndAfterwards) {
  ConnectHosts();
  second_->on_packet = [&](const HostRef& from) {
    second_->Send(from, second_->packets.back().bytes);
  };
  EventLoop& loop = cluster_.GetLoop();
  constexpr size_t kMaxUnansweredCount = 4;
  const TimePoint deadline = loop.Now() + 60s;
  size_t sent_count = 0;
  // A loop that never sleeps is saturated, and moves its sessions to I/O threads.
  for (const bool is_saturated : {true, false, true, false}) {
    while (loop.IsSaturated() != is_saturated) {
      loop.WaitAndDispatch(is_saturated ? TimePoint() : loop.Now() + 1ms);
    }
    for (const size_t end = sent_count + 200; sent_count < end && loop.Now() < deadline;) {
      if (sent_count - first_->packets.size() < kMaxUnansweredCount) {
        first_->Send(second_->self, std::to_string(sent_count++) + std::string(2000, ' '));
      }
      loop.WaitAndDispatch(is_saturated ? TimePoint() : loop.Now() + 100us);
    }
  }
  ASSERT_TRUE(cluster_.RunUntil([&] { return first_->packets.size() == sent_count; }));
  ASSERT_EQ(sent_count, 800);
  for (size_t index = 0; index < sent_count; ++index) {
    ASSERT_EQ(std::stoul(first_->packets[index].bytes), index);
  }
}

TEST_P(NetworkTest, DeliversPacketsLargerThanTheMtu) {
  TestHostOptions options = cluster_.CreateOptions("first");
  options.transport.max_mtu = 1500;
  first_ = cluster_.StartHost(options);
  ConnectHosts();
  std::vector<size_t> sizes(100);
  std::iota(sizes.begin(), sizes.end(), 1380);
  sizes.push_back(kMaxPacketBytes);
  for (const size_t size : sizes) {
    std::vector<uint8_t> packet(size);
    GeneratePattern(size, packet);
    ASSERT_TRUE(cluster_.SendUntilReceived(*first_, *second_, AsText(packet))) << size;
  }
}

TEST_P(NetworkTest, ReceiverMayReplyAndDisconnect) {
  second_->on_packet = [&](const HostRef& from) {
    second_->Send(from, "reply");
    second_->GetNetwork().Disconnect(from.id);
    EXPECT_EQ(from.name, "first");
  };
  first_->Send(second_->self, "request");
  ASSERT_TRUE(cluster_.RunUntil([&] { return !first_->packets.empty(); }));
  EXPECT_EQ(first_->packets.front().bytes, "reply");
  EXPECT_EQ(second_->transport->GetSessionCount(), 0);
}

TEST_P(NetworkTest, SurvivesSimultaneousOpen) {
  for (int round = 0; round < 20; ++round) {
    const auto left = cluster_.StartHost("left");
    const auto right = cluster_.StartHost("right");
    left->Send(right->self, "from left");
    right->Send(left->self, "from right");
    ASSERT_TRUE(cluster_.RunUntil([&] { return !left->packets.empty(); }));
    ASSERT_TRUE(cluster_.RunUntil([&] { return !right->packets.empty(); }));
  }
}

TEST_P(NetworkTest, ResolvesHostNames) {
  second_->self.address = "localhost" + second_->self.address.substr(sizeof("127.0.0.1") - 1);
  EXPECT_TRUE(cluster_.SendUntilReceived(*first_, *second_, "by name"));
}

TEST_P(NetworkTest, ReopensSessionThatOnlyThePeerDropped) {
  ConnectHosts();
  second_->faults.SetForAllHosts({.drop_outbound = true});
  second_->GetNetwork().Disconnect(first_->self.id);
  second_->GetNetwork().Flush();
  second_->faults.SetForAllHosts({});
  EXPECT_TRUE(cluster_.SendUntilReceived(*first_, *second_, "again"));
}

TEST_P(NetworkTest, ReachesOnlyTheNamedIncarnationOnTheSamePort) {
  ConnectHosts();
  const HostRef old_incarnation = second_->self;
  RestartSecondHost(old_incarnation.address);
  ASSERT_TRUE(cluster_.RunUntil([&] {
    first_->Send(old_incarnation, "stale");
    return second_->transport->GetSessionCount() == 1;
  }));
  ASSERT_TRUE(cluster_.SendUntilReceived(*first_, *second_, "current"));
  EXPECT_THAT(second_->packets, testing::Each(testing::Field(&TestHost::Packet::bytes, "current")));
}

TEST_P(NetworkTest, FollowsRestartOnAnotherPort) {
  ConnectHosts();
  RestartSecondHost("127.0.0.1:0");
  ASSERT_TRUE(cluster_.SendUntilReceived(*second_, *first_, "restarted"));
  EXPECT_EQ(first_->packets.back().from.incarnation, 2);
  EXPECT_TRUE(cluster_.SendUntilReceived(*first_, *second_, "welcome"));
}

TEST_P(NetworkTest, PartitionSilencesOneHostUntilItHeals) {
  ConnectHosts();
  const auto third = cluster_.StartHost("third");
  second_->faults.SetForHost("first", {.drop_outbound = true, .drop_inbound = true});
  EXPECT_FALSE(cluster_.SendUntilReceived(*first_, *second_, "inbound", 50ms));
  EXPECT_FALSE(cluster_.SendUntilReceived(*second_, *first_, "outbound", 50ms));
  EXPECT_TRUE(cluster_.SendUntilReceived(*third, *second_, "unaffected"));
  EXPECT_EQ(first_->transport->GetSessionCount(), 1);

  second_->faults.SetForHost("first", {});
  EXPECT_TRUE(cluster_.SendUntilReceived(*first_, *second_, "healed"));
  EXPECT_TRUE(cluster_.SendUntilReceived(*second_, *first_, "healed"));
}

TEST_P(NetworkTest, HandshakeResumesAfterPartition) {
  second_->faults.SetForAllHosts({.drop_outbound = true});
  first_->Send(second_->self, "held");
  cluster_.RunFor(50ms);
  EXPECT_TRUE(second_->packets.empty());
  second_->faults.SetForAllHosts({});
  EXPECT_TRUE(cluster_.RunUntil([&] { return !second_->packets.empty(); }));
}

TEST_P(NetworkTest, OpensSessionsDespiteLoss) {
  for (int round = 0; round < 5; ++round) {
    const auto host = cluster_.StartHost("lossy" + std::to_string(round));
    host->faults.SetForAllHosts({.loss_probability = 0.4});
    second_->faults.SetForAllHosts({.loss_probability = 0.4});
    EXPECT_TRUE(cluster_.SendUntilReceived(*host, *second_, host->self.name));
  }
}

TEST_P(NetworkTest, AddsBothDelays) {
  ConnectHosts();
  first_->faults.SetForAllHosts({.outbound_delay = 10ms});
  second_->faults.SetForHost("first", {.inbound_delay = 10ms});
  const TimePoint start = cluster_.GetLoop().Now();
  first_->Send(second_->self, "late");
  ASSERT_TRUE(cluster_.RunUntil([&] { return !second_->packets.empty(); }));
  EXPECT_GE(cluster_.GetLoop().Now() - start, 20ms);
}

TEST_P(NetworkTest, UrgentPacketEndsBatchedWaitAndKeepsItsOrder) {
  ConnectHosts();
  first_->Send(second_->self, "ordinary");
  first_->Send(second_->self, "urgent", /*is_urgent=*/true);
  while (second_->packets.size() < 2)
    cluster_.GetLoop().WaitAndDispatch(kNever, WakeMode::kBatched);
  EXPECT_EQ(second_->packets[0].bytes, "ordinary");
  EXPECT_EQ(second_->packets[1].bytes, "urgent");
}

TEST_P(NetworkTest, BatchedWaitDoesNotSleepOnABacklog) {
  ConnectHosts();
  // More than one dispatch reads, and few enough for the kernel's default limit on a socket buffer.
  constexpr size_t kPacketCount = kMaxDatagramsPerDispatch + 20;
  for (size_t index = 1; index <= kPacketCount; ++index) {
    first_->Queue(second_->self, "x", /*is_urgent=*/index == kPacketCount);
  }
  first_->GetNetwork().Flush();
  while (second_->packets.size() < kPacketCount) {
    cluster_.GetLoop().WaitAndDispatch(kNever, WakeMode::kBatched);
  }
  EXPECT_EQ(second_->packets.size(), kPacketCount);
}

TEST_P(NetworkTest, NeedsOverlappingProtocolVersions) {
  TestHostOptions options = cluster_.CreateOptions("newer");
  options.transport.versions = {4, 5};
  const auto newer = cluster_.StartHost(options);
  EXPECT_FALSE(cluster_.SendUntilReceived(*first_, *newer, "too old", 100ms));
  EXPECT_FALSE(cluster_.SendUntilReceived(*newer, *first_, "too new", 100ms));

  options = cluster_.CreateOptions("bridge");
  options.transport.versions = {1, 4};
  const auto bridge = cluster_.StartHost(options);
  EXPECT_TRUE(cluster_.SendUntilReceived(*bridge, *first_, "version 3"));
  EXPECT_TRUE(cluster_.SendUntilReceived(*bridge, *newer, "version 4"));
}

TEST_P(NetworkTest, SessionHasTheFeaturesThatBothHostsOffer) {
  const auto start_host = [&](const std::string& name, uint64_t feature_bits) {
    TestHostOptions options = cluster_.CreateOptions(name);
    options.transport.features = FeatureSet(feature_bits);
    return cluster_.StartHost(options);
  };
  const auto get_common_bits = [&](const TestHost& sender, TestHost& receiver) {
    FeatureSet features;
    receiver.on_packet = [&](const HostRef& from) {
      if (from.id == sender.self.id) features = receiver.GetNetwork().GetSenderFeatures();
    };
    EXPECT_TRUE(cluster_.SendUntilReceived(sender, receiver, sender.self.name));
    receiver.on_packet = nullptr;
    return features.GetBits();
  };
  const auto low = start_host("low", 0b011);
  const auto high = start_host("high", 0b110);
  const auto released = start_host("released", 0);
  EXPECT_EQ(get_common_bits(*low, *high), 0b010);
  EXPECT_EQ(get_common_bits(*high, *low), 0b010);
  EXPECT_EQ(get_common_bits(*released, *low), 0);
  EXPECT_EQ(get_common_bits(*low, *released), 0);
}

TEST_P(NetworkTest, DeliversNothingToAnotherHostAtTheAddress) {
  const HostRef absent = HostRef::Create("absent", 1, second_->self.address);
  first_->Send(absent, "misdirected");
  cluster_.RunFor(100ms);
  EXPECT_TRUE(second_->packets.empty());
}

std::string FormatParameters(const testing::TestParamInfo<Parameters>& info) {
  constexpr std::array kNames = {"Udp", "Tcp", "IoUring"};
  const auto [protocol, uses_tls] = info.param;
  return std::string(kNames.at(static_cast<size_t>(protocol))) + (uses_tls ? "Tls" : "Plain");
}

INSTANTIATE_TEST_SUITE_P(AllProtocols, NetworkTest,
                         testing::Combine(testing::Values(ChannelProtocol::kUdp,
                                                          ChannelProtocol::kTcp,
                                                          ChannelProtocol::kUdpIoUring),
                                          testing::Bool()),
                         FormatParameters);

}  // namespace
}  // namespace cutover
