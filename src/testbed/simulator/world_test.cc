#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using WorldTest = TranscriptTest;

TEST_F(WorldTest, HostThatIsKilledInAPhaseEmitsNothingFurther) {
  bool has_sent_after_death = false;
  GetFabric().SetFilter([&](const Transmission& transmission) {
    has_sent_after_death |=
        &transmission.from == &GetWorld().GetMachine(kSource) && GetHost(kSource).IsDead();
    return FilterAction::kDeliver;
  });
  KillAtPhase(MigrationPhase::kCut, kSource);
  StartMigration(guest_, kDestination);
  RunFor(1s);
  EXPECT_TRUE(GetHost(kSource).IsDead());
  EXPECT_FALSE(has_sent_after_death);
  EXPECT_EQ(FindOwner(guest_), nullptr);
}

TEST_F(WorldTest, PausedHostAnswersOnlyOnceItIsResumed) {
  GetHost(kSource).GetProcess().Pause();
  const auto notify = StartCall(peer_, calls::Notify(peer_port_));
  RunFor(3s);
  EXPECT_FALSE(notify->has_value());
  GetHost(kSource).GetProcess().Resume();
  EXPECT_THAT(Await(notify, 5ms), Succeeded());
}

TEST_F(WorldTest, OneWayPartitionDeliversTheOtherDirection) {
  PartitionOneWay(kSource, kPeerHost);
  const auto notify = StartCall(peer_, calls::Notify(peer_port_));
  RunFor(50ms);
  EXPECT_FALSE(notify->has_value());
  EXPECT_THAT(TakePending(guest_), testing::ElementsAre(guest_port_));
}

TEST_F(WorldTest, RestartFencesThePredecessor) {
  const uint64_t incarnation = GetHost(kSource).GetRef().incarnation;
  GetWorld().RestartHost(kSource);
  RunFor(1s);
  EXPECT_GT(GetHost(kSource).GetRef().incarnation, incarnation);
  EXPECT_TRUE(GetWorld().ReadVm(guest_).value().IsLost());
}

// The parameter is the host whose bandwidth is limited.
class BandwidthTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(EachDirection, BandwidthTest, testing::Values(kSource, kDestination));

TEST_P(BandwidthTest, LimitSetsTheVirtualDurationOfATwoGibMigration) {
  constexpr uint64_t kSizeBytes = uint64_t{2} << 30;
  WorldOptions options = CreateWorldOptions(2);
  options.hosts[GetParam()].bandwidth_bytes_per_second = kSizeBytes / 4;
  Testbed testbed(options);
  auto image = std::make_shared<CompactMemory>(kSizeBytes);
  for (uint64_t address = 0; address < kSizeBytes; address += kPageSize)
    image->Fill(address, kPageSize, address + 1);
  v1::VmSpec spec;
  spec.set_memory_bytes(kSizeBytes);
  const VmId vm = testbed.CreateVm(kSource, spec, image);
  const TimePoint start = testbed.GetWorld().Now();
  EXPECT_THAT(testbed.Migrate(vm, kDestination), IsCompleted());
  EXPECT_NEAR(ToSeconds(testbed.GetWorld().Now() - start), 4, 0.2);
}

TEST(ProcessTest, TimersFollowTheSkewedClock) {
  Scheduler scheduler;
  Machine machine{"h0", scheduler, Random(1), {.offset = 100s, .drift_ppm = 250'000}};
  Process process(machine);
  std::optional<TimePoint> firing_time;
  Timer timer(process.GetTimers(), [&] { firing_time = scheduler.Now(); });
  process.Post([&] { timer.StartAfter(5s); });
  while (scheduler.RunNextEvent(kStartTime + 10s)) {
  }
  EXPECT_NEAR(ToSeconds(firing_time.value() - kStartTime), 4, 1e-5);
}

TEST(AttemptIntervalTest, HostSpacesTheCutsOfSmallVms) {
  Testbed testbed(CreateWorldOptions(2));
  const std::array vms = {testbed.CreateVm(0), testbed.CreateVm(0), testbed.CreateVm(0)};
  std::vector<TimePoint> cut_times;
  testbed.OnEveryPhase([&](const MigrationEvent& event) {
    if (event.phase == MigrationPhase::kCut) cut_times.push_back(testbed.GetWorld().Now());
  });
  for (const VmId vm : vms) testbed.StartMigration(vm, 1);
  testbed.GetWorld().RunFor(1s);
  ASSERT_EQ(cut_times.size(), vms.size());
  EXPECT_GE(cut_times[2] - cut_times[0], MigrationOptions().attempt_interval * 3 / 2);
}

TEST(AttemptIntervalTest, CancelledAttemptsDoNotDelayALaterOne) {
  Testbed testbed(CreateWorldOptions(2, {.migration = {.attempt_interval = 1s}}));
  std::vector<VmId> vms(10);
  for (VmId& vm : vms) vm = testbed.CreateVm(0);
  for (const VmId vm : vms) testbed.StartMigration(vm, 1);
  testbed.GetWorld().RunFor(100ms);
  testbed.GetHost(0).GetProcess().Post([&] {
    for (const VmId vm : vms) testbed.GetHost(0).GetCore().CancelMigration(vm);
  });
  testbed.GetWorld().RunFor(100ms);

  // Only the first attempt began, so the next may begin 1 s after it.
  EXPECT_THAT(testbed.Await(testbed.StartMigration(vms.back(), 1), 1s), IsCompleted());
}

}  // namespace
}  // namespace cutover::simulator
