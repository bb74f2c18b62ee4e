// Many peers offer one host ten times the packets or handshakes that its core can serve.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/guest_calls.h"
#include "simulator/testbed.h"

namespace cutover::simulator {
namespace {

constexpr uint32_t kPeerCount = 200;
constexpr Duration kPacketCost = 100us;
// Notifications a second, if each takes one packet and its acknowledgment another.
constexpr double kCapacity = 1s / (2 * kPacketCost);

struct Measurement {
  double goodput = 0;
  Duration max_latency{};
};

// Notifies port 1 in an open loop, from the first signal on.
class NotifyProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie /*value*/) override {
    if (vcpu.GetPort(1).state == PortState::kBound) SetNextTimer(vcpu);
  }
  void OnTimer(Vcpu& vcpu) override {
    vcpu.Notify(1, {static_cast<uint64_t>(vcpu.GetTime().time_since_epoch().count())});
    SetNextTimer(vcpu);
  }
  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override {
    for (const Completion& completion : completions) {
      ++acknowledged_count;
      max_latency =
          std::max(max_latency, vcpu.GetTime() - TimePoint(Duration(completion.cookie[0])));
    }
  }
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnWritable(Vcpu& /*vcpu*/) override {}

  double total_rate = kCapacity / 2;
  uint64_t acknowledged_count = 0;
  Duration max_latency{};

 private:
  void SetNextTimer(Vcpu& vcpu) {
    const double mean_seconds = kPeerCount / total_rate;
    vcpu.SetTimer(vcpu.GetTime() + FromSeconds(2 * mean_seconds * random_.DrawFraction()));
  }

  Random random_{1};
};

class IncastTest : public testing::Test {
 protected:
  void SetUp() override {
    const VmId target = testbed_.CreateVm(0, 1);
    v1::VmSpec spec;
    spec.set_memory_bytes(kPageSize);
    spec.set_has_program(true);
    for (uint32_t index = 1; index <= kPeerCount; ++index) {
      const VmId peer = testbed_.CreateVm(index, spec);
      const uint32_t port = testbed_.Call(target, calls::AllocatePort(peer)).port();
      ASSERT_EQ(testbed_.Call(peer, calls::Bind(target, port)).port(), 1);
    }
    for (uint32_t index = 1; index <= kPeerCount; ++index) {
      VirtualHost& host = testbed_.GetHost(index);
      host.GetProcess().Post([&host, index] { host.GetCore().SignalVm(VmId{index + 1}, {}); });
    }
  }
  void TearDown() override {
    EXPECT_THAT(testbed_.GetViolations().GetMessages(), testing::IsEmpty());
  }

  Measurement OfferLoad(double total_rate, Duration duration) {
    program_.total_rate = total_rate;
    program_.acknowledged_count = 0;
    program_.max_latency = {};
    testbed_.GetWorld().RunFor(duration);
    return {static_cast<double>(program_.acknowledged_count) / ToSeconds(duration),
            program_.max_latency};
  }

  static WorldOptions CreateOptions() {
    WorldOptions options = CreateWorldOptions(kPeerCount + 1);
    for (VirtualHostOptions& host : options.hosts) host.network_costs = {.packet = kPacketCost};
    return options;
  }

  NotifyProgram program_;
  Testbed testbed_{CreateOptions(), &program_};
};

TEST_F(IncastTest, GoodputHoldsAtTenTimesThePacketRateAndLatencyRecovers) {
  const Duration normal_latency = OfferLoad(kCapacity / 2, 1s).max_latency;
  OfferLoad(10 * kCapacity, 1s);
  const Measurement overload = OfferLoad(10 * kCapacity, 2s);
  EXPECT_GT(overload.goodput, 0.8 * 10 * kCapacity);
  OfferLoad(kCapacity / 2, 2s);
  EXPECT_LE(OfferLoad(kCapacity / 2, 1s).max_latency, 2 * normal_latency);
}

TEST_F(IncastTest, LatencyRecoversAfterAPauseOfTheBusyHost) {
  const Duration normal_latency = OfferLoad(kCapacity / 2, 1s).max_latency;
  testbed_.GetHost(0).GetProcess().Pause();
  OfferLoad(kCapacity / 2, 10s);
  testbed_.GetHost(0).GetProcess().Resume();
  OfferLoad(kCapacity / 2, 2s);
  EXPECT_LE(OfferLoad(kCapacity / 2, 1s).max_latency, 2 * normal_latency);
}

TEST_F(IncastTest, IdlePeersShareOneRateOfChecksAndAllLearnOfALoss) {
  World& world = testbed_.GetWorld();
  OfferLoad(/*total_rate=*/1e-3, 3s);
  const uint64_t initial_count = testbed_.GetHost(0).GetCounters().Get(Counter::kPacketsSent);
  world.RunFor(10s);
  // 16 checks a second, and as many answers.
  EXPECT_LE(testbed_.GetHost(0).GetCounters().Get(Counter::kPacketsSent) - initial_count, 400);
  testbed_.GetHost(0).Kill();
  world.FenceHost(0);
  world.RunFor(kPeerCount / 16 * 1s + 4s);
  EXPECT_EQ(world.SumCounters().Get(Counter::kPeersLost), kPeerCount);
}

TEST(HandshakeIncastTest, GoodputHoldsWhenAllPeersConnectAtOnce) {
  constexpr Duration kFlightCost = 7ms;
  // Two flights with cryptography, and five round trips with the bind's.
  constexpr Duration kSessionCost = 2 * kFlightCost + 10 * kPacketCost;
  WorldOptions options = CreateWorldOptions(kPeerCount + 1);
  for (VirtualHostOptions& host : options.hosts) {
    host.network_costs = {.packet = kPacketCost, .handshake_flight = kFlightCost};
  }
  Testbed testbed(options);
  const VmId target = testbed.CreateVm(0, 1);
  std::vector<std::pair<VmId, uint32_t>> ports;
  for (uint32_t index = 1; index <= kPeerCount; ++index) {
    const VmId peer = testbed.CreateVm(index, 1);
    ports.emplace_back(peer, testbed.Call(target, calls::AllocatePort(peer)).port());
  }
  const TimePoint start = testbed.GetWorld().Now();
  std::vector<Future<v1::GuestReply>> binds;
  for (const auto& [peer, port] : ports) {
    binds.push_back(testbed.StartCall(peer, calls::Bind(target, port)));
  }
  for (const auto& bind : binds) ASSERT_EQ(testbed.Await(bind).port(), 1);
  EXPECT_GT(ToSeconds(kPeerCount * kSessionCost) / ToSeconds(testbed.GetWorld().Now() - start),
            0.8);
}

}  // namespace
}  // namespace cutover::simulator
