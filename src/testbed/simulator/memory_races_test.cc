// Ways in which a pre-copy can lose a write.
#include "hypervisor/grant_table.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

using MemoryRacesTest = TranscriptTest;

// The parameter is the peer's host: on kSource, it writes through a direct mapping.
class PeerWriteTest : public TranscriptTest, public testing::WithParamInterface<uint32_t> {
 protected:
  PeerWriteTest() : TranscriptTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(DirectAndStream, PeerWriteTest, testing::Values(kSource, kPeerHost));

TEST_P(PeerWriteTest, PageThatOnlyAPeerWritesAfterItsCopyIsSentAgain) {
  const auto migration = StartStalledMigration();
  EXPECT_THAT(Call(peer_, calls::WriteGrant(handle_, 0, "new")), Succeeded());
  Deliver();
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_EQ(ReadPage(kSharedPage), "new");
}

TEST_P(PeerWriteTest, MappingThatIsUnmappedDuringThePrecopyKeepsItsWrites) {
  const auto migration = StartStalledMigration();
  EXPECT_THAT(Call(peer_, calls::WriteGrant(handle_, 0, "new")), Succeeded());
  EXPECT_THAT(Call(peer_, calls::Unmap(handle_)), Succeeded());
  Deliver();
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_EQ(ReadPage(kSharedPage), "new");
}

TEST_P(PeerWriteTest, WriteInEachPhaseSurvives) {
  std::vector<Future<v1::GuestReply>> writes;
  for (uint32_t index = 0; index < kAllPhases.size(); ++index) {
    OnNextPhase(kAllPhases[index], [&, index](const MigrationEvent&) {
      writes.push_back(StartCall(peer_, calls::WriteGrant(handle_, index, "x")));
    });
  }
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  RunFor(10ms);
  for (const auto& write : writes) EXPECT_THAT(Await(write), Succeeded());
  EXPECT_EQ(ReadPage(kSharedPage, kAllPhases.size()), std::string(kAllPhases.size(), 'x'));
}

TEST_F(MemoryRacesTest, OldCopyOfAPageCannotOvertakeANewOne) {
  WritePage(kPrivatePage, "old");
  HoldPage(kPrivatePage);
  const auto migration = StartMigration(guest_, kDestination);
  RunFor(10ms);
  ASSERT_EQ(GetFabric().GetHeldCount(), 1);
  GetFabric().SetFilter(nullptr);
  WritePage(kPrivatePage, "new");
  RunFor(10ms);
  Deliver();
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_EQ(ReadPage(kPrivatePage), "new");
}

TEST_F(MemoryRacesTest, PageThatBecomesZeroAfterItsCopyArrivesAsZero) {
  const std::string zeroes(3, '\0');
  WritePage(kPrivatePage, "old");
  const auto migration = StartStalledMigration();
  WritePage(kPrivatePage, zeroes);
  Deliver();
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_EQ(ReadPage(kPrivatePage), zeroes);
}

TEST_F(MemoryRacesTest, ReturningVmFindsNoBytesOfItsEarlierCopy) {
  const std::string zeroes(3, '\0');
  WritePage(kPrivatePage, "old");
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  WritePage(kPrivatePage, zeroes);
  EXPECT_THAT(Migrate(guest_, kSource), IsCompleted());
  EXPECT_EQ(ReadPage(kPrivatePage), zeroes);
}

TEST_F(MemoryRacesTest, RetryAfterAnAbortSendsThePagesOfTheFirstAttempt) {
  WritePage(kPrivatePage, "old");
  const auto migration = StartStalledMigration();
  GetHost(kSource).GetProcess().Post([&] { GetHost(kSource).GetCore().CancelMigration(guest_); });
  EXPECT_THAT(Await(migration), IsAborted());
  WritePage(kLastPage, "new");
  GetFabric().SetFilter(nullptr);
  // The first attempt's copy of the last page arrives during the second.
  OnNextPhase(MigrationPhase::kPaused, [&](const MigrationEvent&) { Deliver(); });
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_EQ(ReadPage(kPrivatePage), "old");
  EXPECT_EQ(ReadPage(kLastPage), "new");
}

TEST_F(MemoryRacesTest, DirectMappingWaitsForTheUnacknowledgedWritesOfItsStream) {
  FilterStreamFramesFrom(kPeerHost, FilterAction::kDrop);
  const auto first_write = StartCall(peer_, calls::WriteGrant(handle_, 0, "old"));
  RunFor(1ms);
  Future<v1::GuestReply> second_write;
  OnNextPhase(MigrationPhase::kCut, [&](const MigrationEvent&) {
    second_write = StartCall(peer_, calls::WriteGrant(handle_, 0, "new"));
  });
  EXPECT_THAT(Migrate(guest_, kPeerHost), IsCompleted());
  Deliver();
  EXPECT_THAT(Await(first_write), Succeeded());
  EXPECT_THAT(Await(second_write), Succeeded());
  EXPECT_EQ(ReadPage(kSharedPage), "new");
}

TEST_F(MemoryRacesTest, TableThatTakesSeveralRoundsArrivesWhole) {
  constexpr uint32_t kGrantCount = (2 * GrantTable::kMaxInitialEntriesPerExport) + 1;
  std::vector<uint32_t> refs;
  while (refs.size() < kGrantCount)
    refs.push_back(Call(guest_, calls::Grant(peer_, kPrivatePage)).ref());
  const v1::AttemptSummary summary = Migrate(guest_, kDestination);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_GE(summary.round_count(), 1 + 3);
  for (const uint32_t ref : refs) ASSERT_THAT(Call(guest_, calls::Revoke(ref)), Succeeded());
}

// The peer writes through a direct mapping. Each migration is held in its first round for a first
// store, which makes the page count as mapped.
class HashAtCutTest : public TranscriptTest {
 protected:
  HashAtCutTest() : TranscriptTest(kSource, CreateHashingOptions()) {}

  static WorldOptions CreateHashingOptions() {
    WorldOptions options = CreateOptions();
    for (auto& host : options.hosts) {
      host.core.migration.direct_mapping_policy = DirectMappingPolicy::kHashAtCut;
      // Each dirty page then takes a round.
      host.core.migration.final_budget_bytes = kPageSize - 1;
    }
    return options;
  }

  void StoreDirectly(const std::string& data) {
    EXPECT_THAT(Call(peer_, calls::WriteGrant(handle_, 0, data)), Succeeded());
  }

  // Returns once the page has been hashed with `data`. Its copy is held until Deliver.
  Future<v1::AttemptSummary> MigrateUntilHashed(const std::string& data) {
    const auto migration = StartStalledMigration();
    StoreDirectly(data);
    Deliver();
    GetFabric().SetFilter([](const Transmission& transmission) {
      return transmission.packet.size() > kPageSize ? FilterAction::kHold : FilterAction::kDeliver;
    });
    EXPECT_TRUE(GetWorld().RunUntil([&] { return GetFabric().GetHeldCount() > 0; }, 1s));
    return migration;
  }

  uint64_t GetUnchangedPageCount() {
    return GetHost(kSource).GetCore().GetCounters().Get(Counter::kUnchangedMappedPages);
  }
};

TEST_F(HashAtCutTest, UnchangedPageIsNotSentAgain) {
  const auto migration = MigrateUntilHashed("old");
  Deliver();
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_EQ(ReadPage(kSharedPage), "old");
  EXPECT_EQ(GetUnchangedPageCount(), 1);
}

TEST_F(HashAtCutTest, StoreAfterTheHashIsSent) {
  const auto migration = MigrateUntilHashed("old");
  StoreDirectly("new");
  Deliver();
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_EQ(ReadPage(kSharedPage), "new");
  EXPECT_EQ(GetUnchangedPageCount(), 0);
}

TEST_F(HashAtCutTest, PageThatReturnsToItsHashAfterAnotherCopyIsSent) {
  const auto migration = MigrateUntilHashed("old");
  WritePage(kSharedPage, "new");
  Deliver();
  HoldPage(kSharedPage);
  ASSERT_TRUE(GetWorld().RunUntil([&] { return GetFabric().GetHeldCount() > 0; }, 1s));
  StoreDirectly("old");
  Deliver();
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_EQ(ReadPage(kSharedPage), "old");
}

}  // namespace
}  // namespace cutover::simulator
