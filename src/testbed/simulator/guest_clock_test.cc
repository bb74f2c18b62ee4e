#include "vm/guest_clock.h"

#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

constexpr Duration kTimerDelay = 2s;

// Sets its timer on a signal.
class TimerProgram final : public GuestProgram {
 public:
  void OnSignal(Vcpu& vcpu, Cookie /*value*/) override {
    start_time = vcpu.GetTime();
    vcpu.SetTimer(start_time + kTimerDelay);
  }
  void OnTimer(Vcpu& vcpu) override { elapsed = vcpu.GetTime() - start_time; }
  void OnInterrupt(Vcpu& /*vcpu*/) override {}
  void OnCompletions(Vcpu& /*vcpu*/, std::span<const Completion> /*completions*/) override {}
  void OnWritable(Vcpu& /*vcpu*/) override {}

  TimePoint start_time;
  std::optional<Duration> elapsed;
};

TEST(GuestClockTest, TimerAndClockContinueOnHostsWithLongerAndShorterUptimes) {
  TimerProgram program;
  Testbed testbed(CreateWorldOptions(3), &program);
  World& world = testbed.GetWorld();
  v1::VmSpec spec;
  spec.set_memory_bytes(kPageSize);
  spec.set_has_program(true);
  const VmId vm = testbed.CreateVm(1, spec);
  for (const uint32_t destination : {2, 0}) {
    VirtualHost& source = *testbed.FindOwner(vm);
    const TimePoint start = world.Now();
    program.elapsed.reset();
    source.GetProcess().Post([&] { source.GetCore().SignalVm(vm, {}); });
    ASSERT_THAT(testbed.Migrate(vm, destination), IsCompleted());
    ASSERT_TRUE(world.RunUntil([&] { return program.elapsed.has_value(); }, 2 * kTimerDelay));
    EXPECT_NEAR(ToSeconds(world.Now() - start), ToSeconds(kTimerDelay), 0.001);
    EXPECT_NEAR(ToSeconds(*program.elapsed), ToSeconds(kTimerDelay), 0.001);
  }
}

}  // namespace
}  // namespace cutover::simulator
