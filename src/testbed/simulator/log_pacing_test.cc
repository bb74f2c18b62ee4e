// A guest whose streams are paced, as a native guest's are, writes faster than its logs can be
// copied.
#include "simulator/transcript_test.h"
#include "vm/domain.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kLinkBytesPerSecond = 12 << 20;
constexpr MappingHandle kSinkCount = 32;
// As the SDK allows.
constexpr uint32_t kMaxUnfinishedWrites = 128;

// Every 5 ms, it writes a page through each mapping and notifies port 1.
class StreamerProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie /*value*/) override { OnTimer(vcpu); }
  void OnTimer(Vcpu& vcpu) override {
    const auto time_us = ToMicroseconds(vcpu.GetTime() - TimePoint());
    for (MappingHandle handle = 1; handle <= kSinkCount; ++handle) {
      if (unfinished_counts_[handle] == kMaxUnfinishedWrites) continue;
      CountCall(handle, vcpu.WriteGrant(handle, 0, AsBytes(page_), {handle, time_us}));
    }
    CountCall(0, vcpu.Notify(1, {0, time_us}));
    vcpu.SetTimer(vcpu.GetTime() + 5ms);
  }
  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override {
    for (const Completion& completion : completions) {
      --unfinished_counts_[completion.cookie[0]];
      if (completion.cookie[0] != 0) continue;
      max_notify_latency =
          std::max(max_notify_latency, vcpu.GetTime() - TimePoint(completion.cookie[1] * 1us));
    }
  }
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnWritable(Vcpu& /*vcpu*/) override {}

  uint64_t refused_count = 0;
  Duration max_notify_latency{};

 private:
  void CountCall(MappingHandle handle, CallResult result) {
    if (result.IsOk()) {
      ++unfinished_counts_[handle];
    } else {
      ++refused_count;
    }
  }

  const std::string page_ = std::string(kPageSize, 'x');
  // By handle, and at 0 for the port.
  std::array<uint32_t, kSinkCount + 1> unfinished_counts_{};
};

TEST(LogPacingTest, GuestMovesWithNoRefusedCallAndNoLateNotification) {
  StreamerProgram program;
  Testbed testbed(CreateWorldOptions(4), &program);
  v1::VmSpec spec;
  spec.set_memory_bytes(kPageSize);
  spec.set_has_program(true);
  const VmId streamer = testbed.CreateVm(kSource, spec);
  for (MappingHandle handle = 1; handle <= kSinkCount; ++handle) {
    const VmId sink = testbed.CreateVm(kPeerHost, 1);
    testbed.Call(streamer, calls::Map(sink, testbed.Call(sink, calls::Grant(streamer, 0)).ref()));
  }
  const VmId listener = testbed.CreateVm(kSpareHost);
  testbed.Call(listener,
               calls::Bind(streamer, testbed.Call(streamer, calls::AllocatePort(listener)).port()));
  testbed.GetFabric().SetOptions({.latency = 2ms});
  for (const auto& [host_index, bytes_per_second] :
       {std::pair(kPeerHost, 2 * kLinkBytesPerSecond), {kDestination, kLinkBytesPerSecond}}) {
    DuplexLink& link = testbed.GetWorld().GetMachine(host_index).link;
    link.SetCapacity(uint64_t{10} << 30, 1 << 20);
    link.ingress.bytes_per_second = bytes_per_second;
  }
  VirtualHost& host = testbed.GetHost(kSource);
  host.GetProcess().Post([&] {
    const_cast<Domain*>(host.GetCore().FindOpenDomain(streamer))
        ->GetEndpoint()
        .EnableLogLimitByPacing();
    host.GetCore().SignalVm(streamer, {});
  });
  testbed.GetWorld().RunFor(10s);

  const v1::AttemptSummary summary =
      testbed.Await(testbed.StartMigration(streamer, kDestination), 30s);
  testbed.GetWorld().RunFor(1s);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_LT(summary.final_bytes(), kLinkBytesPerSecond / 10);
  EXPECT_EQ(program.refused_count, 0);
  EXPECT_LT(program.max_notify_latency / 1ms, 200);
  EXPECT_THAT(testbed.GetViolations().GetMessages(), testing::IsEmpty());
}

}  // namespace
}  // namespace cutover::simulator
