// How a source divides its bandwidth cap among its attempts. All times are virtual.
#include "simulator/compact_memory.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kGuestBytes = uint64_t{64} << 20;
constexpr uint32_t kSlowHost = 2;

// Each host's cap carries one guest per second, and kSlowHost's a quarter of that.
class LinkSharingTest : public testing::Test, protected Testbed {
 protected:
  LinkSharingTest() : Testbed(CreateOptions()) {}

  static WorldOptions CreateOptions() {
    WorldOptions options = CreateWorldOptions(4);
    for (auto& host : options.hosts) host.bandwidth_bytes_per_second = kGuestBytes;
    options.hosts[kSlowHost].bandwidth_bytes_per_second /= 4;
    return options;
  }

  VmId CreateFullVm(uint64_t leading_zero_bytes = 0) {
    const auto image = std::make_shared<CompactMemory>(kGuestBytes);
    for (uint64_t address = leading_zero_bytes; address < kGuestBytes; address += kPageSize) {
      image->Fill(address, kPageSize, address + 1);
    }
    v1::VmSpec spec;
    spec.set_memory_bytes(kGuestBytes);
    return CreateVm(kSource, spec, image);
  }

  // Returns how many seconds each of two migrations from kSource takes.
  std::pair<double, double> MigrateTwoVms(uint32_t older_destination,
                                          uint32_t younger_destination) {
    const VmId older_vm = CreateFullVm();
    const VmId younger_vm = CreateFullVm();
    const auto older = StartMigration(older_vm, older_destination);
    GetWorld().RunFor(10ms);
    const auto younger = StartMigration(younger_vm, younger_destination);
    return {AwaitSeconds(older), AwaitSeconds(younger)};
  }

  // Limits the host's link to an eighth of its cap.
  void LimitLink(uint32_t host) {
    GetWorld().GetMachine(host).link.SetCapacity(kGuestBytes / 8, /*queue_bytes=*/1 << 20);
  }

  double AwaitSeconds(const Future<v1::AttemptSummary>& migration) {
    const v1::AttemptSummary summary = Await(migration);
    EXPECT_THAT(summary, IsCompleted());
    return static_cast<double>(summary.queued_us() + summary.precopy_us() + summary.prepared_us()) /
           1e6;
  }
};

TEST_F(LinkSharingTest, OldestAttemptGetsTheWholeLink) {
  const auto [older_seconds, younger_seconds] = MigrateTwoVms(kDestination, kSpareHost);
  EXPECT_NEAR(older_seconds, 1, 0.05);
  EXPECT_NEAR(younger_seconds, 2, 0.05);
}

TEST_F(LinkSharingTest, AttemptThatItsDestinationLimitsYieldsTheRestOfTheLink) {
  const auto [older_seconds, younger_seconds] = MigrateTwoVms(kSlowHost, kDestination);
  EXPECT_NEAR(older_seconds, 4, 0.1);
  EXPECT_NEAR(younger_seconds, 4.0 / 3, 0.1);
}

TEST_F(LinkSharingTest, AttemptsToOneSlowDestinationStayInOrder) {
  const auto [older_seconds, younger_seconds] = MigrateTwoVms(kSlowHost, kSlowHost);
  EXPECT_NEAR(older_seconds, 4, 0.1);
  EXPECT_NEAR(younger_seconds, 8, 0.1);
}

TEST_F(LinkSharingTest, LeadingZeroPagesTakeAlmostNoneOfTheCap) {
  const VmId vm = CreateFullVm(/*leading_zero_bytes=*/kGuestBytes / 4 * 3);
  EXPECT_NEAR(AwaitSeconds(StartMigration(vm, kDestination)), 0.25, 0.08);
}

TEST_F(LinkSharingTest, AttemptNamesTheSourcesCapAsItsBottleneck) {
  EXPECT_EQ(Migrate(CreateFullVm(), kDestination).bottleneck(), v1::BOTTLENECK_LIMIT);
}

TEST_F(LinkSharingTest, AttemptNamesTheDestinationsCapAsItsBottleneck) {
  EXPECT_EQ(Migrate(CreateFullVm(), kSlowHost).bottleneck(), v1::BOTTLENECK_DESTINATION);
}

TEST_F(LinkSharingTest, AttemptNamesASourceThatRunsATenthOfTheTimeAsItsBottleneck) {
  const auto migration = StartMigration(CreateFullVm(), kDestination);
  for (int period = 0; period < 100; ++period) {
    GetHost(kSource).GetProcess().Pause();
    GetWorld().RunFor(45ms);
    GetHost(kSource).GetProcess().Resume();
    GetWorld().RunFor(5ms);
  }
  EXPECT_EQ(Await(migration).bottleneck(), v1::BOTTLENECK_SOURCE);
}

// Between two pauses it sends fewer probes than a jittery path needs for one decision.
TEST_F(LinkSharingTest, SourceThatPausesOftenStillRaisesItsRate) {
  GetWorld().GetFabric().SetOptions({.latency = 20ms, .jitter = 4ms});
  const auto migration = StartMigration(CreateFullVm(), kDestination);
  while (!migration->has_value()) {
    GetHost(kSource).GetProcess().Pause();
    GetWorld().RunFor(30ms);
    GetHost(kSource).GetProcess().Resume();
    GetWorld().RunFor(30ms);
  }
  // Its cap allows 2 s, since it runs half of the time.
  EXPECT_LT(AwaitSeconds(migration), 4);
}

TEST_F(LinkSharingTest, AttemptNamesASlowPathAsItsBottleneckAndItsSiblingDoesNot) {
  LimitLink(kDestination);
  const auto slow = StartMigration(CreateFullVm(), kDestination);
  EXPECT_EQ(Migrate(CreateFullVm(), kSpareHost).bottleneck(), v1::BOTTLENECK_LIMIT);
  EXPECT_EQ(Await(slow).bottleneck(), v1::BOTTLENECK_PATH);
}

TEST_F(LinkSharingTest, AttemptsOnOneSlowPathNeverNameTheSourcesLink) {
  LimitLink(kDestination);
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(Migrate(CreateFullVm(), kDestination).bottleneck(), v1::BOTTLENECK_PATH);
  }
}

TEST_F(LinkSharingTest, LoneAttemptNamesItsSourcesLinkAsItsBottleneck) {
  LimitLink(kSource);
  EXPECT_EQ(Migrate(CreateFullVm(), kDestination).bottleneck(), v1::BOTTLENECK_LINK);
}

TEST_F(LinkSharingTest, FirstAttemptOnASlowPathNeverNamesTheSourcesLink) {
  LimitLink(kDestination);
  EXPECT_EQ(Migrate(CreateFullVm(), kDestination).bottleneck(), v1::BOTTLENECK_PATH);
}

TEST_F(LinkSharingTest, LoneAttemptOnASlowPathNeverNamesTheSourcesLink) {
  Migrate(CreateFullVm(), kSpareHost);
  LimitLink(kDestination);
  EXPECT_EQ(Migrate(CreateFullVm(), kDestination).bottleneck(), v1::BOTTLENECK_PATH);
}

TEST_F(LinkSharingTest, OneOfTwoAttemptsNamesTheLinkThatTheyShareAsItsBottleneck) {
  LimitLink(kSource);
  const auto older = StartMigration(CreateFullVm(), kDestination);
  const auto younger = StartMigration(CreateFullVm(), kSpareHost);
  EXPECT_THAT(Await(older), IsCompleted());
  EXPECT_THAT(Await(younger), IsCompleted());
  // The one that started alone may keep a path rate that the shared queue has lowered.
  EXPECT_THAT((std::array{Await(older).bottleneck(), Await(younger).bottleneck()}),
              testing::Contains(v1::BOTTLENECK_LINK));
}

}  // namespace
}  // namespace cutover::simulator
