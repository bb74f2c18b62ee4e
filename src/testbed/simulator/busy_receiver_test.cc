// Four hosts send to one whose core is the bottleneck. All times are virtual.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <utility>
#include <vector>

#include "channel/load_monitor.h"
#include "simulator/guest_calls.h"
#include "simulator/testbed.h"

namespace cutover::simulator {
namespace {

constexpr uint32_t kSenderCount = 4;
constexpr uint32_t kFloodersPerSender = 4;
constexpr Duration kPacketCost = 50us;
// A full packet holds three pages, and its acknowledgment costs as much.
constexpr double kMaxWritesPerSecond = 3 * (1s / (2 * kPacketCost));

// Writes pages through mapping 1 while its log has room, from the first signal on.
class WriterProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie /*value*/) override { OnWritable(vcpu); }
  void OnTimer(Vcpu& /*vcpu*/) override {}
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnWritable(Vcpu& vcpu) override {
    while (vcpu.WriteGrant(1, 0, page_, {}).IsOk()) continue;
  }
  void OnCompletions(Vcpu& /*vcpu*/, std::span<const Completion> completions) override {
    completed_count += completions.size();
  }

  uint64_t completed_count = 0;

 private:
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

  // As the daemon's loop does while it never sleeps.
  void ReportSaturation() {
    VirtualHost& host = testbed_.GetHost(0);
    host.GetProcess().Post(
        [this, &host] {
          host.GetCore().AddLoadSample(1);
          ReportSaturation();
        },
        LoadMonitor::kSampleInterval);
  }

  WriterProgram program_;
  Testbed testbed_{CreateOptions(), &program_};
  VmId target_ = testbed_.CreateVm(0, 1);
  std::vector<std::pair<VirtualHost*, VmId>> writers_;
};

TEST_F(BusyReceiverTest, FloodKeepsItsGoodputAndDoesNotDelayAQuietVm) {
  const VmId quiet_vm = testbed_.CreateVm(1, 1);
  const uint32_t port = testbed_.Call(target_, calls::AllocatePort(quiet_vm)).port();
  ASSERT_EQ(testbed_.Call(quiet_vm, calls::Bind(target_, port)).port(), 1);
  StartFlood();
  ReportSaturation();
  World& world = testbed_.GetWorld();
  world.RunFor(200ms);

  program_.completed_count = 0;
  const TimePoint start_time = world.Now();
  Duration max_latency{};
  while (world.Now() - start_time < 1s) {
    const TimePoint call_time = world.Now();
    ASSERT_EQ(testbed_.Call(quiet_vm, calls::Notify(1)).error(), "");
    max_latency = std::max(max_latency, world.Now() - call_time);
  }
  EXPECT_LT(max_latency / 1ms, 10);
  EXPECT_GT(static_cast<double>(program_.completed_count), 0.85 * kMaxWritesPerSecond);
  EXPECT_THAT(testbed_.GetViolations().GetMessages(), testing::IsEmpty());
}

}  // namespace
}  // namespace cutover::simulator
