// Four hosts send to one whose core is the bottleneck. All times are virtual.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <utility>
#include <vector>

#include "simulator/guest_calls.h"
#include "simulator/testbed.h"

namespace cutover::simulator {
namespace {

constexpr uint32_t kSenderCount = 4;
constexpr uint32_t kFloodersPerSender = 4;
constexpr Duration kPacketCost = 50us;
// A full packet holds three pages, and its acknowledgment costs as much.
constexpr double kMaxWritesPerSecond = 3 * (1s / (2 * kPacketCost));

// The interval at which the flooding VMs together offer `load` times the receiver's capacity.
Duration GetWriteInterval(double load) {
  return FromSeconds(kSenderCount * kFloodersPerSender / (load * kMaxWritesPerSecond));
}

// From its first signal on, each VM writes a page through mapping 1 in each `write_interval`, or as
// soon after that as its log has room.
class WriterProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie /*value*/) override {
    next_times_[vcpu.GetVmId()] = vcpu.GetTime();
    OnWritable(vcpu);
  }
  void OnTimer(Vcpu& vcpu) override { OnWritable(vcpu); }
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnWritable(Vcpu& vcpu) override {
    TimePoint& time = next_times_.at(vcpu.GetVmId());
    for (; time <= vcpu.GetTime(); time += write_interval) {
      const Cookie cookie = {static_cast<uint64_t>(time.time_since_epoch().count()), 0};
      if (!vcpu.WriteGrant(1, 0, page_, cookie).IsOk()) return;
    }
    vcpu.SetTimer(time);
  }
  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override {
    max_latency =
        std::max(max_latency, vcpu.GetTime() - TimePoint(Duration(completions.front().cookie[0])));
    completed_count += completions.size();
  }

  Duration write_interval = 1us;
  uint64_t completed_count = 0;
  // From a write's scheduled time.
  Duration max_latency{};

 private:
  std::map<VmId, TimePoint> next_times_;
  std::array<uint8_t, kPageSize> page_{};
};

class BusyReceiverTest : public testing::Test {
 protected:
  static WorldOptions CreateOptions() {
    WorldOptions options = CreateWorldOptions(kSenderCount + 1);
    for (VirtualHostOptions& host : options.hosts) host.network_costs = NetworkCosts{};
    options.hosts.front().network_costs = {.packet = kPacketCost};
    return options;
  }

  void SetUp() override {
    const uint32_t port = testbed_.Call(target_, calls::AllocatePort(quiet_vm_)).port();
    ASSERT_EQ(testbed_.Call(quiet_vm_, calls::Bind(target_, port)).port(), 1);
  }
  void TearDown() override {
    EXPECT_THAT(testbed_.GetViolations().GetMessages(), testing::IsEmpty());
  }

  void StartFlood() {
    v1::VmSpec spec;
    spec.set_memory_bytes(kPageSize);
    spec.set_has_program(true);
    for (uint32_t index = 0; index < kSenderCount * kFloodersPerSender; ++index) {
      const uint32_t host_index = 1 + (index % kSenderCount);
      const VmId writer = testbed_.CreateVm(host_index, spec);
      const uint32_t ref = testbed_.Call(target_, calls::Grant(writer, 0)).ref();
      ASSERT_EQ(testbed_.Call(writer, calls::Map(target_, ref)).handle(), 1);
      writers_.emplace_back(&testbed_.GetHost(host_index), writer);
    }
    for (const auto& writer : writers_) {
      writer.first->GetProcess().Post(
          [writer] { writer.first->GetCore().SignalVm(writer.second, {}); });
    }
  }

  // Notifies from the quiet VM, one call at a time. Returns the longest latency.
  Duration MeasureQuietLatency(Duration duration) {
    World& world = testbed_.GetWorld();
    Duration max_latency{};
    for (const TimePoint end_time = world.Now() + duration; world.Now() < end_time;) {
      const TimePoint call_time = world.Now();
      EXPECT_EQ(testbed_.Call(quiet_vm_, calls::Notify(1)).error(), "");
      max_latency = std::max(max_latency, world.Now() - call_time);
    }
    return max_latency;
  }

  WriterProgram program_;
  Testbed testbed_{CreateOptions(), &program_};
  VmId target_ = testbed_.CreateVm(0, 1);
  VmId quiet_vm_ = testbed_.CreateVm(1, 1);
  std::vector<std::pair<VirtualHost*, VmId>> writers_;
};

TEST_F(BusyReceiverTest, FloodKeepsItsGoodputAndDoesNotDelayAQuietVm) {
  StartFlood();
  testbed_.GetWorld().RunFor(200ms);
  program_.completed_count = 0;
  EXPECT_LT(MeasureQuietLatency(1s) / 1ms, 10);
  EXPECT_GT(static_cast<double>(program_.completed_count), 0.85 * kMaxWritesPerSecond);
}

TEST_F(BusyReceiverTest, TwiceTheCapacityDelaysOnlyTheFloodAndEndsWithItsBacklog) {
  program_.write_interval = GetWriteInterval(2);
  StartFlood();
  EXPECT_LT(MeasureQuietLatency(1s) / 1ms, 20);
  EXPECT_GT(static_cast<double>(program_.completed_count), 0.85 * kMaxWritesPerSecond);

  // The backlog is about one second of the receiver's capacity.
  program_.write_interval = GetWriteInterval(0.25);
  EXPECT_LT(MeasureQuietLatency(1500ms) / 1ms, 10);
  program_.max_latency = {};
  EXPECT_LT(MeasureQuietLatency(1s) / 1ms, 2);
  EXPECT_LT(program_.max_latency / 1ms, 2);
}

}  // namespace
}  // namespace cutover::simulator
