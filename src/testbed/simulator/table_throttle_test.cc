// A peer changes a VM's ports faster than its host can copy their entries to the destination.
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kLinkBytesPerSecond = 6 << 20;
constexpr PortNumber kPortCount = 40'000;
constexpr int kCallsPerMillisecond = 500;

// A signal names the other VM, and says whether to offer it ports or to bind and notify them in
// turn.
class NotifierProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie value) override {
    if (value[1] == 0) {
      for (PortNumber port = 1; port <= kPortCount; ++port) vcpu.AllocatePort(VmId{value[0]});
    } else {
      remote_ = VmId{value[0]};
      OnTimer(vcpu);
    }
  }
  void OnTimer(Vcpu& vcpu) override {
    for (int count = 0; count < kCallsPerMillisecond; ++count, ++call_count_) {
      const auto port = static_cast<PortNumber>(1 + (call_count_ % kPortCount));
      if (!(call_count_ < kPortCount ? vcpu.Bind(remote_, port, {}) : vcpu.Notify(port, {})).IsOk())
        break;
    }
    vcpu.SetTimer(vcpu.GetTime() + 1ms);
  }
  void OnCompletions(Vcpu& /*vcpu*/, std::span<const Completion> completions) override {
    for (const Completion& completion : completions) EXPECT_TRUE(completion.result.IsOk());
  }
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnWritable(Vcpu& /*vcpu*/) override {}

 private:
  VmId remote_{};
  uint64_t call_count_ = 0;
};

TEST(TableThrottleTest, NotifierOfManyPortsIsSlowedUntilFinalFitsTheHandoff) {
  NotifierProgram program;
  Testbed testbed(CreateWorldOptions(4), &program);
  v1::VmSpec spec;
  spec.set_memory_bytes(kPageSize);
  spec.set_has_program(true);
  const VmId guest = testbed.CreateVm(kSource, spec);
  const VmId notifier = testbed.CreateVm(kPeerHost, spec);
  const auto signal_vm = [&](uint32_t host_index, VmId vm, Cookie value) {
    VirtualHost& host = testbed.GetHost(host_index);
    host.GetProcess().Post([&] { host.GetCore().SignalVm(vm, value); });
    testbed.GetWorld().RunFor(500ms);
  };
  signal_vm(kSource, guest, {static_cast<uint64_t>(notifier), 0});
  signal_vm(kPeerHost, notifier, {static_cast<uint64_t>(guest), 1});
  DuplexLink& link = testbed.GetWorld().GetMachine(kDestination).link;
  link.SetCapacity(uint64_t{10} << 30, 1 << 20);
  link.ingress.bytes_per_second = kLinkBytesPerSecond;

  const v1::AttemptSummary summary =
      testbed.Await(testbed.StartMigration(guest, kDestination), 60s);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_LT(summary.final_bytes(), kLinkBytesPerSecond / 10);
  EXPECT_LT(summary.blackout_us(), 200'000);
  EXPECT_THAT(testbed.GetViolations().GetMessages(), testing::IsEmpty());
}

}  // namespace
}  // namespace cutover::simulator
