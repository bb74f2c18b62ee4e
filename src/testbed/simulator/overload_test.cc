// A full mesh of hosts whose cores are too slow for retries without backoff.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/testbed.h"

namespace cutover::simulator {
namespace {

constexpr uint32_t kHostCount = 64;
constexpr size_t kChannelCount = kHostCount * (kHostCount - 1) / 2;
// About twice what each core needs for its handshakes and binds.
constexpr Duration kConnectTimeout = 2s;
constexpr Duration kRecoveryTimeout = 300ms;

// One VM on each host, and a channel between each two.
class Mesh : public Testbed {
 public:
  // Starts every bind at the same time.
  explicit Mesh(Mutation mutation = Mutation::kNone) : Testbed(CreateOptions(mutation)) {
    for (uint32_t index = 0; index < kHostCount; ++index) vms_.push_back(CreateVm(index, 1));
    for (const VmId vm : vms_) {
      for (const VmId remote : vms_) {
        if (remote < vm)
          ports_.push_back({vm, remote, Call(vm, calls::AllocatePort(remote)).port()});
      }
    }
    for (const auto& [vm, remote, port] : ports_)
      calls_.push_back(StartCall(remote, calls::Bind(vm, port)));
  }

  void StartNotifications() {
    calls_.clear();
    for (const auto& [vm, remote, port] : ports_)
      calls_.push_back(StartCall(vm, calls::Notify(port)));
  }

  size_t CountSuccessesAfter(Duration duration) {
    GetWorld().RunFor(duration);
    return std::ranges::count_if(
        calls_, [](const auto& call) { return call->has_value() && (*call)->error().empty(); });
  }

  // The time in which every channel acknowledges one notification, up to kRecoveryTimeout.
  Duration MeasureNotificationTime() {
    StartNotifications();
    Duration elapsed = 1ms;
    while (CountSuccessesAfter(1ms) < kChannelCount && elapsed < kRecoveryTimeout) elapsed += 1ms;
    return elapsed;
  }

  uint64_t MeasureRate(uint32_t host, Counter counter) {
    const uint64_t initial_count = GetHost(host).GetCounters().Get(counter);
    GetWorld().RunFor(10s);
    return (GetHost(host).GetCounters().Get(counter) - initial_count) / 10;
  }

 private:
  struct Port {
    VmId vm;
    VmId remote;
    uint32_t port;
  };

  static WorldOptions CreateOptions(Mutation mutation) {
    WorldOptions options = CreateWorldOptions(kHostCount, {.mutation = mutation});
    for (VirtualHostOptions& host : options.hosts) {
      host.network_costs = {.packet = 300us, .handshake_flight = 5ms};
    }
    return options;
  }

  std::vector<VmId> vms_;
  std::vector<Port> ports_;
  std::vector<Future<v1::GuestReply>> calls_;
};

TEST(CollapseTest, MeshDoesNotConnectWithoutBackoff) {
  EXPECT_LT(Mesh(Mutation::kNoBackoff).CountSuccessesAfter(kConnectTimeout), kChannelCount / 2);
}

class OverloadTest : public testing::Test, protected Mesh {
 protected:
  static constexpr uint32_t kLastHost = kHostCount - 1;

  void SetUp() override { ASSERT_EQ(CountSuccessesAfter(kConnectTimeout), kChannelCount); }
  void TearDown() override { EXPECT_THAT(GetViolations().GetMessages(), testing::IsEmpty()); }

  // Call it when the overload ends. The backlog must be gone, and the latency normal again.
  void ExpectRecovery(Duration normal_time) {
    EXPECT_EQ(CountSuccessesAfter(kRecoveryTimeout), kChannelCount);
    EXPECT_LE(MeasureNotificationTime(), normal_time * 5 / 4);
  }
};

TEST_F(OverloadTest, PartitionedRackRetriesWithinItsBudgetAndRecovers) {
  constexpr uint32_t kFirstRackHost = kHostCount - 4;
  const Duration normal_time = MeasureNotificationTime();
  for (uint32_t inside = kFirstRackHost; inside < kHostCount; ++inside) {
    for (uint32_t outside = 0; outside < kFirstRackHost; ++outside) {
      PartitionOneWay(inside, outside);
      PartitionOneWay(outside, inside);
    }
  }
  StartNotifications();
  EXPECT_LT(CountSuccessesAfter(70s), kChannelCount);
  // Jitter shortens the intervals by an eighth on average.
  EXPECT_LT(MeasureRate(kLastHost, Counter::kPacketsSent), RetryBudget::kRetriesPerSecond * 5 / 4);
  EXPECT_LE(MeasureRate(kLastHost, Counter::kRouteLookups), 2);
  GetFabric().RemoveAllFaults();
  ExpectRecovery(normal_time);
}

TEST_F(OverloadTest, PausedHostWorksOffItsBacklog) {
  const Duration normal_time = MeasureNotificationTime();
  GetHost(0).GetProcess().Pause();
  StartNotifications();
  EXPECT_EQ(CountSuccessesAfter(10s), kChannelCount - kLastHost);
  GetHost(0).GetProcess().Resume();
  ExpectRecovery(normal_time);
}

TEST_F(OverloadTest, IdleLinksAreCheckedInTurnAndEveryPeerLearnsOfALoss) {
  // 16 checks, and on average as many answers.
  EXPECT_LE(MeasureRate(kLastHost, Counter::kPacketsSent), 40);
  GetHost(0).Kill();
  GetWorld().FenceHost(0);
  GetWorld().RunFor(8s);
  EXPECT_EQ(GetWorld().SumCounters().Get(Counter::kPeersLost), kLastHost);
}

}  // namespace
}  // namespace cutover::simulator
