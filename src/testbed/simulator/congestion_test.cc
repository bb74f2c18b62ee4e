// What a host sends on a link that reorders packets, is full, or becomes slower.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

constexpr uint32_t kPeerCount = 8;
// A page from each peer in each interval is 8 MB/s.
constexpr Duration kCallInterval = 4ms;

class CongestionTest : public TranscriptTest {
 protected:
  CongestionTest() {
    for (uint32_t index = 0; index < kPeerCount; ++index) {
      const VmId peer = CreateVm(kPeerHost);
      const uint32_t ref = Call(guest_, calls::Grant(peer, kSharedPage)).ref();
      handles_.emplace_back(peer, Call(peer, calls::Map(guest_, ref)).handle());
    }
    FilterPackets(FilterAction::kDeliver, [this](const auto&, const auto& packet) {
      for (const StreamFrame& frame : packet.stream_frames) {
        sent_page_count_ += (frame.operations.size() + frame.results.size()) / kPageSize;
      }
      return false;
    });
  }

  void StartCalls(Duration duration, bool is_read = false) {
    for (; duration > 0s; duration -= kCallInterval) {
      for (const auto& [peer, handle] : handles_) {
        calls_.push_back(
            StartCall(peer, is_read ? calls::ReadGrant(handle, 0, kPageSize)
                                    : calls::WriteGrant(handle, 0, std::string(kPageSize, 'x'))));
      }
      RunFor(kCallInterval);
    }
  }

  // Returns how often a page was sent on average.
  double FinishCalls() {
    for (const auto& call : calls_) EXPECT_THAT(Await(call), Succeeded());
    return static_cast<double>(sent_page_count_) / static_cast<double>(calls_.size());
  }

  uint64_t GetCount(Counter counter) { return GetHost(kPeerHost).GetCounters().Get(counter); }

  std::vector<std::pair<VmId, uint32_t>> handles_;
  std::vector<Future<v1::GuestReply>> calls_;
  size_t sent_page_count_ = 0;
};

constexpr LinkOptions kReorderingLink{
    .jitter = 30ms, .egress_bytes_per_second = 10'000'000, .egress_queue_bytes = 500'000};

TEST_F(CongestionTest, ReorderedWritesAreRarelySentAgain) {
  GetFabric().SetOptions(kReorderingLink);
  StartCalls(1s);
  EXPECT_LT(FinishCalls(), 1.1);
}

TEST_F(CongestionTest, ReorderedResultsAreRarelySentAgain) {
  GetFabric().SetOptions(kReorderingLink);
  StartCalls(1s, /*is_read=*/true);
  EXPECT_LT(FinishCalls(), 1.2);
}

TEST_F(CongestionTest, OverloadOfAShallowQueueLosesLittle) {
  GetFabric().SetOptions(
      {.latency = 10ms, .egress_bytes_per_second = 4'000'000, .egress_queue_bytes = 50'000});
  StartCalls(500ms);
  EXPECT_LT(FinishCalls(), 1.4);
  EXPECT_GT(GetCount(Counter::kCongestionEvents), 0);
}

TEST_F(CongestionTest, OverloadOfADeepQueueLeavesItShort) {
  GetFabric().SetOptions({.egress_bytes_per_second = 4'000'000, .egress_queue_bytes = 100'000'000});
  StartCalls(800ms);
  EXPECT_LT(GetWorld().GetMachine(kPeerHost).link.egress.idle_time - GetWorld().Now(), 100ms);
  EXPECT_LT(FinishCalls(), 1.1);
}

TEST_F(CongestionTest, FallOfTheCapacityUnderSteadyTrafficLeavesTheQueueBounded) {
  StartCalls(1s);
  GetFabric().SetOptions({.egress_bytes_per_second = 7'500'000, .egress_queue_bytes = 100'000'000});
  StartCalls(4s);
  EXPECT_LT(GetWorld().GetMachine(kPeerHost).link.egress.idle_time - GetWorld().Now(), 200ms);
  EXPECT_LT(FinishCalls(), 1.1);
}

TEST_F(CongestionTest, SenderMigratesWhileItsLinkIsFull) {
  GetFabric().SetOptions({.egress_bytes_per_second = 4'000'000, .egress_queue_bytes = 200'000});
  StartCalls(400ms);
  ASSERT_GT(GetCount(Counter::kCongestionEvents), 0);
  EXPECT_THAT(Migrate(peer_, kSource), IsCompleted());
  EXPECT_FALSE(std::ranges::all_of(calls_, [](const auto& call) { return call->has_value(); }));
  FinishCalls();
}

TEST_F(CongestionTest, RandomLossIsNotCongestion) {
  GetFabric().SetOptions({.latency = 5ms, .loss_probability = 0.05});
  StartCalls(1s);
  FinishCalls();
  EXPECT_EQ(GetCount(Counter::kCongestionEvents), 0);
}

TEST_F(CongestionTest, SuddenRiseOfTheRoundTripIsNeitherAnOutageNorCongestion) {
  StartCalls(100ms);
  GetFabric().SetOptions({.latency = 75ms});
  StartCalls(600ms);
  EXPECT_LT(FinishCalls(), 1.1);
  EXPECT_EQ(GetCount(Counter::kLinkOutages), 0);
  EXPECT_EQ(GetCount(Counter::kCongestionEvents), 0);
}

class TinyWindowTest : public TranscriptTest {
 protected:
  static WorldOptions CreateTinyWindowOptions() {
    WorldOptions options = CreateOptions();
    for (VirtualHostOptions& host : options.hosts) host.core.channel.window_bytes = 64;
    return options;
  }

  TinyWindowTest() : TranscriptTest(kPeerHost, CreateTinyWindowOptions()) {}
};

// The result of each read fills the window of the peer's link, and its pong may be lost. The write
// follows while its stream is still watched for the previous one.
TEST_F(TinyWindowTest, CallThatFindsTheWindowFullProbesTheLink) {
  const uint32_t ref = Call(peer_, calls::Grant(guest_, kSharedPage)).ref();
  const uint32_t handle = Call(guest_, calls::Map(peer_, ref)).handle();
  const std::string page(kPageSize, 'x');
  GetFabric().SetOptions({.loss_probability = 0.3});
  for (int index = 0; index < 2000; ++index) {
    ASSERT_THAT(Call(guest_, calls::ReadGrant(handle, 0, kPageSize)), Succeeded());
    const TimePoint call_time = GetWorld().Now();
    ASSERT_THAT(Call(peer_, calls::WriteGrant(handle_, 0, page)), Succeeded());
    ASSERT_LT((GetWorld().Now() - call_time) / 1ms, 900);
  }
}

}  // namespace
}  // namespace cutover::simulator
