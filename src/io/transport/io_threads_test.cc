#include <gtest/gtest.h>

#include <deque>
#include <string>

#include "datagram/udp_network.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

constexpr size_t kBulkBytes = kMaxPacketBytes / 2;
constexpr Duration kTimeout = 120s;

class RefusingAccount final : public MemoryAccount {
 public:
  absl::Status Charge(uint64_t size_bytes, MemoryUse /*use*/) override {
    if (size_bytes < IoThread::kMemoryBytes) return absl::OkStatus();
    ++refusal_count;
    return absl::ResourceExhaustedError("no memory for the test");
  }

  std::atomic<int> refusal_count = 0;
};

// The server echoes numbered packets to its clients, which check their order.
class IoThreadsTest : public testing::Test {
 protected:
  struct Client {
    std::unique_ptr<TestHost> host;
    size_t sent_count = 0;
    size_t echo_count = 0;
  };

  void StartServer(MemoryAccount& memory = MemoryAccount::GetUnlimited()) {
    TestHostOptions options = cluster_.CreateOptions("server");
    options.transport.memory = &memory;
    server_ = cluster_.StartHost(options);
    SetCoreShare(1);
    server_->on_packet = [this](const HostRef& from) {
      server_->Send(from, server_->packets.back().bytes);
      server_->packets.clear();
    };
  }

  void AddClient() {
    Client& client = clients_.emplace_back();
    client.host = cluster_.StartHost("client" + std::to_string(clients_.size()));
    client.host->on_packet = [&client](const HostRef& /*from*/) {
      EXPECT_EQ(std::stoul(client.host->packets.back().bytes), client.echo_count++);
      client.host->packets.clear();
    };
  }

  IoThreadPool& GetPool() const {
    return static_cast<UdpNetwork&>(server_->GetNetwork()).GetIoThreads();
  }
  bool IsUsingThreads() const { return GetPool().IsActive(); }

  // Each of the server's threads then reports this share of the elapsed time as its CPU time.
  void SetCoreShare(double share) {
    GetPool().SetCpuTimeSource(
        [share] { return FromSeconds(share * ToSeconds(SteadyClock().Now().time_since_epoch())); });
  }

  // A loop that never sleeps is saturated. Few packets are unanswered, so no socket overflows.
  bool ExchangeUntil(bool is_saturated, const std::function<bool()>& condition) {
    EventLoop& loop = cluster_.GetLoop();
    for (const TimePoint deadline = loop.Now() + kTimeout; !condition();) {
      if (loop.Now() >= deadline || HasFailure()) return false;
      for (Client& client : clients_) {
        if (client.sent_count - client.echo_count == 4) continue;
        client.host->Send(server_->self, std::to_string(client.sent_count++) +
                                             std::string(is_saturated ? kBulkBytes : 0, ' '));
      }
      is_saturated ? loop.WaitAndDispatch(TimePoint()) : cluster_.RunFor(5ms);
    }
    return true;
  }

  bool ExchangePackets(size_t packet_count) {
    const size_t end_count = clients_.back().sent_count + packet_count;
    return ExchangeUntil(/*is_saturated=*/true,
                         [&] { return clients_.back().echo_count >= end_count; });
  }

  bool WaitForEchoes() {
    return cluster_.RunUntil(
        [this] {
          return std::ranges::all_of(clients_, [](const Client& client) {
            return client.echo_count == client.sent_count;
          });
        },
        kTimeout);
  }

  RefusingAccount refusing_account_;
  TestCluster cluster_{/*uses_tls=*/true, {.max_mtu = 1500}};
  std::unique_ptr<TestHost> server_;
  std::deque<Client> clients_;
};

TEST_F(IoThreadsTest, NoPacketIsLostOrReorderedAsSessionsMoveToThreadsAndBack) {
  StartServer();
  for (int count = 0; count < 3; ++count) AddClient();
  ASSERT_TRUE(ExchangePackets(1));
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(ExchangeUntil(/*is_saturated=*/true, [this] { return IsUsingThreads(); }));
    ASSERT_TRUE(ExchangePackets(100));
    ASSERT_TRUE(ExchangeUntil(/*is_saturated=*/false, [this] { return !IsUsingThreads(); }));
  }
  EXPECT_TRUE(WaitForEchoes());
}

TEST_F(IoThreadsTest, SessionOpensAndIsResetWhileTheThreadsAreInUse) {
  StartServer();
  AddClient();
  ASSERT_TRUE(ExchangeUntil(/*is_saturated=*/true, [this] { return IsUsingThreads(); }));
  AddClient();
  ASSERT_TRUE(ExchangePackets(100));
  ASSERT_EQ(server_->transport->GetSessionCount(), 2);
  Client& client = clients_.back();
  EventLoop& loop = cluster_.GetLoop();
  const auto poll_until = [&](const std::function<bool()>& condition) {
    const TimePoint deadline = loop.Now() + kTimeout;
    while (!condition() && loop.Now() < deadline) loop.WaitAndDispatch(TimePoint());
    return condition();
  };
  ASSERT_TRUE(poll_until([&] { return client.echo_count == client.sent_count; }));
  client.host->GetNetwork().Disconnect(server_->self.id);
  client.host->GetNetwork().Flush();
  EXPECT_TRUE(poll_until([&] { return server_->transport->GetSessionCount() == 1; }));
  EXPECT_TRUE(IsUsingThreads());
}

TEST_F(IoThreadsTest, HolesAreFilledWithAndWithoutTheThreads) {
  StartServer();
  AddClient();
  const std::unique_ptr<TestHost> receiver = cluster_.StartHost("receiver");
  const SharedPayload contents(AsBytes("xx"));
  // The first round has no session yet.
  for (const bool uses_threads : {false, false, true}) {
    ASSERT_TRUE(ExchangeUntil(uses_threads, [&] { return IsUsingThreads() == uses_threads; }));
    for (const uint32_t first_offset : {0, 1}) {
      std::vector<uint8_t> packet = {'a', 'b', 'c', 'd', 'e', 'f'};
      std::vector<PacketHole> holes = {{first_offset, 2, contents},
                                       {5 - first_offset, 1, contents}};
      server_->GetNetwork().SendWithHoles(receiver->self, packet, holes, /*is_urgent=*/false);
    }
    server_->GetNetwork().Flush();
    ASSERT_TRUE(cluster_.RunUntil([&] { return receiver->packets.size() == 2; }, kTimeout));
    EXPECT_EQ(receiver->packets[0].bytes, "xxcdex");
    EXPECT_EQ(receiver->packets[1].bytes, "axxdxf");
    receiver->packets.clear();
  }
}

// The loop has its own clocks, so that a busy machine changes nothing.
class IoThreadPoolTest : public testing::Test {
 protected:
  IoThreadPoolTest() {
    pool_.SetCpuTimeSource([this] { return cpu_time_; });
  }

  void RunWithoutSleep(Duration duration, Duration cpu_time, size_t size_bytes = kBulkBytes) {
    clock_.Advance(duration);
    cpu_time_ += cpu_time;
    loop_.WaitAndDispatch(TimePoint());
    pool_.CountPacket(size_bytes);
    loop_.WaitAndDispatch(TimePoint());
  }

  ManualClock clock_;
  Duration cpu_time_{};
  EventLoop loop_{clock_};
  const BoundEndpoint endpoint_ = BindEndpoint("127.0.0.1:0").value();
  const LocalHost local_{HostRef{.id = HostId{1}}, TransportOptions{}};
  DatagramSocket socket_{
      loop_,  endpoint_.data_socket.Get(),    CreateMmsgIo(endpoint_.data_socket.Get()),
      local_, FdWatch::Priority::kDeferrable, [](auto /*datagrams*/) {}};
  IoThreadPool pool_{loop_, endpoint_, socket_, local_, {.list_sessions = [] {
                       return std::vector<std::shared_ptr<SessionCodec>>();
                     }}};
};

TEST_F(IoThreadPoolTest, OneStallDoesNotStartTheThreadsButABacklogDoes) {
  RunWithoutSleep(50ms, 5ms);
  EXPECT_FALSE(pool_.IsActive());
  RunWithoutSleep(10ms, 10ms);
  EXPECT_FALSE(pool_.IsActive());
  RunWithoutSleep(20ms, 20ms);
  EXPECT_TRUE(pool_.IsActive());
}

TEST_F(IoThreadPoolTest, BusyLoopWithoutABacklogStartsTheThreadsOnlyAfter200Milliseconds) {
  for (int count = 1; count <= 40; ++count) {
    ASSERT_FALSE(pool_.IsActive()) << count;
    clock_.Advance(5ms);
    cpu_time_ += 5ms;
    // The task ends a wait that may sleep.
    loop_.Post([] {});
    loop_.WaitAndDispatch(kNever);
    pool_.CountPacket(5 << 20);
    loop_.WaitAndDispatch(TimePoint());
  }
  EXPECT_TRUE(pool_.IsActive());
}

TEST_F(IoThreadPoolTest, BulkTrafficStartsTheThreadsWithinMillisecondsUnlessTheLoopLacksACore) {
  RunWithoutSleep(5ms, 1ms, 5 << 20);
  EXPECT_FALSE(pool_.IsActive());
  RunWithoutSleep(5ms, 5ms, 5 << 20);
  EXPECT_TRUE(pool_.IsActive());
}

TEST_F(IoThreadPoolTest, BulkBacklogStartsTheThreadsAtTheEndOfItsFirstWindow) {
  RunWithoutSleep(3ms, 3ms, 5 << 20);
  EXPECT_TRUE(pool_.IsActive());
}

TEST_F(IoThreadPoolTest, BackloggedLoopThatGetsHalfOfACoreEndsTheThreadsAfter200Milliseconds) {
  RunWithoutSleep(30ms, 30ms);
  for (int count = 1; count <= 20; ++count) {
    ASSERT_TRUE(pool_.IsActive()) << count;
    RunWithoutSleep(10ms, 5ms);
  }
  EXPECT_FALSE(pool_.IsActive());
}

TEST_F(IoThreadsTest, LoopThatWaitsForACoreTakesItsSessionsBackAndKeepsThem) {
  StartServer();
  AddClient();
  ASSERT_TRUE(ExchangeUntil(/*is_saturated=*/true, [this] { return IsUsingThreads(); }));

  EventLoop& loop = cluster_.GetLoop();
  SetCoreShare(0.05);
  ASSERT_TRUE(ExchangeUntil(/*is_saturated=*/true, [this] { return !IsUsingThreads(); }));
  const TimePoint end_time = loop.Now() + 500ms;
  ASSERT_TRUE(ExchangeUntil(/*is_saturated=*/true,
                            [&] { return IsUsingThreads() || loop.Now() >= end_time; }));
  EXPECT_FALSE(IsUsingThreads());
  EXPECT_TRUE(WaitForEchoes());
}

TEST_F(IoThreadsTest, LoopKeepsItsSessionsIfTheHostHasNoMemoryForTheThreads) {
  StartServer(refusing_account_);
  AddClient();
  ASSERT_TRUE(
      ExchangeUntil(/*is_saturated=*/true, [this] { return refusing_account_.refusal_count > 1; }));
  EXPECT_FALSE(IsUsingThreads());
  EXPECT_TRUE(WaitForEchoes());
}

}  // namespace
}  // namespace cutover
