// Late packets that arrive after a host has forgotten what they belong to. Each transcript runs
// with and without the check that makes forgetting safe.
#include "channel/gone_peers.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

class ForgottenStateTest : public TranscriptTest, public testing::WithParamInterface<Mutation> {
 protected:
  explicit ForgottenStateTest(bool has_attachment = true)
      : TranscriptTest(kPeerHost, CreateForgetfulOptions(has_attachment)) {}

  static WorldOptions CreateForgetfulOptions(bool has_attachment) {
    WorldOptions options = CreateOptions(GetParam());
    for (VirtualHostOptions& host : options.hosts) {
      host.has_attachment = has_attachment;
      host.core.migration.max_tombstones = 0;
      host.core.channel.max_gone_streams = 0;
    }
    return options;
  }

  static bool IsRuleKept() { return GetParam() == Mutation::kNone; }

  uint64_t GetCount(uint32_t host, Counter counter) {
    return GetHost(host).GetCore().GetCounters().Get(counter);
  }

  void DestroyVm(uint32_t host, VmId vm) {
    GetHost(host).GetProcess().Post(
        [=, this] { GetHost(host).GetCore().DestroyVm(vm, [](const absl::Status&) {}); });
  }

  // Gives the guest `count` peers that are destroyed, and that no port names.
  void OutlivePeers(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const VmId visitor = CreateVm(kSpareHost, 1);
      const uint32_t port = Call(guest_, calls::AllocatePort(visitor)).port();
      ASSERT_THAT(Call(visitor, calls::Bind(guest_, port)), Succeeded());
      ASSERT_THAT(Call(guest_, calls::Close(port)), Succeeded());
      DestroyVm(kSpareHost, visitor);
    }
    RunFor(3s);
    ASSERT_EQ(GetCount(kSource, Counter::kStreamsForgotten), count);
  }
};

using ForgottenAttemptTest = ForgottenStateTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, ForgottenAttemptTest,
                         testing::Values(Mutation::kNone, Mutation::kTrustForgottenAttempts));

using RestoredAttemptTest = ForgottenStateTest;
INSTANTIATE_TEST_SUITE_P(Kept, RestoredAttemptTest, testing::Values(Mutation::kNone));

using RestoredDestructionTest = ForgottenStateTest;
INSTANTIATE_TEST_SUITE_P(Kept, RestoredDestructionTest, testing::Values(Mutation::kNone));

TEST_P(RestoredDestructionTest, DestroyedVmDoesNotTakeTheNameOfItsSuccessor) {
  VirtualDirectory& directory = GetWorld().GetDirectory();
  const MemoryDatabase::Backup backup = directory.GetDatabase().CreateBackup();
  v1::VmSpec spec;
  spec.set_name("web");
  spec.set_memory_bytes(kPageSize);
  const VmId destroyed = CreateVm(kSpareHost, spec);
  const auto read_name = [&] {
    return directory.GetDatabase().Get(GetNameKey("web")).value_or(KeyValue()).value;
  };
  GetFabric().AddFault({&directory.GetMachine(), &GetWorld().GetMachine(kSpareHost)});
  DestroyVm(kSpareHost, destroyed);
  ASSERT_TRUE(GetWorld().RunUntil([&] { return read_name().empty(); }, 1s));
  CutOffFromDirectory(kSpareHost);
  const VmId successor = CreateVm(kDestination, spec);
  RestartDirectoryFrom(backup);
  ASSERT_TRUE(GetWorld().RunUntil([&] { return !read_name().empty(); }, 30s));
  // The report then precedes the next retry of the destruction.
  RunFor(5s);
  GetFabric().RemoveAllFaults();
  RunFor(30s);
  EXPECT_TRUE(GetHost(kSpareHost).GetCore().IsEmpty());
  EXPECT_EQ(read_name(), EncodeNameRecord(successor));
}

TEST_P(RestoredAttemptTest, DestinationDoesNotAbortAnAttemptThatItRanAndForgot) {
  VirtualDirectory& directory = GetWorld().GetDirectory();
  const auto read_view = [&] { return GetWorld().ReadVm(guest_).value(); };
  const uint64_t fault = CutOffFromDirectory(kDestination);
  KillAtPhase(MigrationPhase::kReady, kSource);
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kReady);
  GetWorld().FenceHost(kSource);
  ASSERT_TRUE(GetWorld().RunUntil([&] { return read_view().is_owner_fenced; }, 1s));
  const MemoryDatabase::Backup backup = directory.GetDatabase().CreateBackup();
  GetFabric().RemoveFault(fault);
  RunUntilPhase(MigrationPhase::kGateOpened);
  ASSERT_THAT(Migrate(guest_, kSpareHost), IsCompleted());
  RunFor(5s);

  directory.SetAllMembersUp(false);
  RestoreDirectory(backup);
  directory.SetAllMembersUp(true);
  VirtualHost& host = GetHost(kDestination);
  host.GetProcess().Post([&host, view = read_view()] { host.GetCore().OfferView(view); });
  EXPECT_FALSE(GetWorld().RunUntil([&] { return read_view().IsLost(); }, 30s));
  EXPECT_EQ(read_view().record.owner().name(), GetHost(kSpareHost).GetName());
}

TEST_P(RestoredAttemptTest, DestinationDoesNotRejectAnAttemptThatItRanAndTheBackupLacks) {
  const MemoryDatabase::Backup backup = GetWorld().GetDirectory().GetDatabase().CreateBackup();
  OnNextPhase(MigrationPhase::kReleased, [&](const MigrationEvent&) {
    CutOffFromDirectory(kSource);
    PartitionOneWay(kDestination, kSource);
  });
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kGateOpened);
  ASSERT_THAT(Migrate(guest_, kSpareHost), IsCompleted());
  RunFor(2s);
  ASSERT_GT(GetCount(kDestination, Counter::kTombstonesForgotten), 0);

  // Only the destination reaches the restored directory, and only then hears from the source.
  const uint64_t fault = PartitionOneWay(kSource, kDestination);
  CutOffFromDirectory(kSpareHost);
  RestartDirectoryFrom(backup);
  RunFor(5s);
  GetFabric().RemoveFault(fault);
  RunFor(3s);
  GetFabric().RemoveAllFaults();
  RunFor(15s);
  EXPECT_EQ(GetCount(kSource, Counter::kAbortsByReject), 0);
  EXPECT_EQ(WaitForOwner(guest_), kSpareHost);
}

class SecondReservationTest : public TranscriptTest {
 protected:
  SecondReservationTest() : TranscriptTest(kPeerHost, CreateOptionsWithLongSourceTimeout()) {}

  static WorldOptions CreateOptionsWithLongSourceTimeout() {
    WorldOptions options = CreateOptions();
    for (VirtualHostOptions& host : options.hosts) host.has_attachment = true;
    options.hosts[kSource].core.migration.silence_timeout = 80s;
    options.hosts[kDestination].core.migration.silence_timeout = 15s;
    options.hosts[kDestination].core.migration.max_tombstones = 0;
    return options;
  }
};

// A destination forgets an expired reservation, a restore reopens it, and its source continues.
TEST_F(SecondReservationTest, RejectsTheFinalOfPagesThatWentToTheFirst) {
  WritePage(kPrivatePage, "old");
  const auto migration = StartStalledMigration();
  const MemoryDatabase::Backup backup = GetWorld().GetDirectory().GetDatabase().CreateBackup();
  PartitionOneWay(kSource, kDestination);
  PartitionOneWay(kDestination, kSource);
  CutOffFromDirectory(kSource);
  RunFor(25s);
  ASSERT_GT(GetHost(kDestination).GetCounters().Get(Counter::kTombstonesForgotten), 0);
  RestartDirectoryFrom(backup);
  RunFor(10s);
  GetFabric().RemoveAllFaults();
  RunFor(20s);
  Deliver();
  EXPECT_THAT(Await(migration, 30s).reason(), testing::HasSubstr("an earlier reservation"));
  EXPECT_EQ(ReadPage(kPrivatePage), "old");
}

class ForgottenDestinationTest : public ForgottenStateTest {
 protected:
  void RestoreAfterDestinationHasForgottenItsRun() {
    const MemoryDatabase::Backup backup = CommitWithoutSource();
    RunFor(2s);
    DestroyVm(kDestination, guest_);
    RunFor(2s);
    ASSERT_GT(GetCount(kDestination, Counter::kTombstonesForgotten), 0);
    RestartDirectoryFrom(backup);
    GetFabric().RemoveAllFaults();
    Deliver();
    RunFor(30s);
    EXPECT_EQ(FindOwner(guest_), nullptr);
  }
};

INSTANTIATE_TEST_SUITE_P(Kept, ForgottenDestinationTest, testing::Values(Mutation::kNone));

TEST_P(ForgottenDestinationTest, SourceWithoutWitnessesNeedsADecision) {
  RemoveWitnessCandidates();
  RestoreAfterDestinationHasForgottenItsRun();
  EXPECT_TRUE(GetWorld().ReadVm(guest_)->NeedsDecision());
}

TEST_P(ForgottenDestinationTest, SourceFreesItsCopyOnTheWordOfAWitness) {
  RestoreAfterDestinationHasForgottenItsRun();
  EXPECT_TRUE(GetHost(kSource).GetCore().IsEmpty());
  EXPECT_TRUE(GetWorld().ReadVm(guest_)->IsLost());
}

TEST_P(RestoredAttemptTest, DestinationRemembersARejectionThatOnlyItHasRecorded) {
  OnNextPhase(MigrationPhase::kPaused, [&](const MigrationEvent&) {
    CutOffFromDirectory(kSource);
    PartitionOneWay(kSource, kDestination);
    PartitionOneWay(kDestination, kSource);
    GetWorld().GetDirectory().EndStreams();
  });
  StartMigration(guest_, kDestination);
  RunFor(20s);
  ASSERT_TRUE(GetHost(kDestination).GetCore().IsEmpty());
  // The source claims its copy before it hears from the destination.
  GetFabric().RemoveAllFaults();
  const uint64_t fault = PartitionOneWay(kSource, kDestination);
  RunFor(10s);
  GetFabric().RemoveFault(fault);
  RunFor(5s);
  EXPECT_EQ(WaitForOwner(guest_), kSource);
}

TEST_P(RestoredAttemptTest, DestroyedVmIsNotClaimedByTheRecordOfItsArrival) {
  const MemoryDatabase::Backup backup = GetWorld().GetDirectory().GetDatabase().CreateBackup();
  StartMigration(guest_, kDestination);
  RunUntilPhase(MigrationPhase::kGateOpened);
  // The settle applies, and its reply is lost.
  const uint64_t fault = GetFabric().AddFault(
      {&GetWorld().GetDirectory().GetMachine(), &GetWorld().GetMachine(kDestination)});
  RunFor(5s);
  GetFabric().RemoveFault(fault);
  DestroyVm(kDestination, guest_);
  ASSERT_TRUE(GetWorld().RunUntil([&] { return FindOwner(guest_) == nullptr; }, 10s));
  RestartDirectoryFrom(backup);
  RunFor(30s);
  EXPECT_TRUE(GetWorld().ReadVm(guest_)->IsGone());
}

TEST_P(ForgottenAttemptTest, LateReleaseIsNotRejected) {
  OnNextPhase(MigrationPhase::kReleased, [&](const MigrationEvent&) {
    CutOffFromDirectory(kSource);
    FilterPackets(FilterAction::kDrop, [](const auto&, const DecodedPacket& packet) {
      return packet.Contains(wire::AttemptMessage::RESUMED) ||
             packet.Contains(wire::AttemptMessage::SETTLED);
    });
  });
  StartMigration(guest_, kDestination);
  RunFor(2s);
  EXPECT_GT(GetCount(kDestination, Counter::kTombstonesForgotten), 0);
  EXPECT_EQ(GetCount(kSource, Counter::kAbortsByReject) == 0, IsRuleKept());
  EXPECT_EQ(std::exchange(GetViolations(), {}).GetMessages().empty(), IsRuleKept());
}

using ForgottenPeerTest = ForgottenStateTest;
INSTANTIATE_TEST_SUITE_P(KeptAndBroken, ForgottenPeerTest,
                         testing::Values(Mutation::kNone, Mutation::kTrustForgottenPeers));

TEST_P(ForgottenPeerTest, LateFrameIsNotAppliedAgain) {
  const VmId visitor = CreateVm(kSpareHost);
  const uint32_t port = Call(guest_, calls::AllocatePort(visitor)).port();
  // The first copy of the visitor's bind is held, and its retransmission is applied.
  FilterPackets(FilterAction::kHold,
                [&, is_first = std::make_shared<bool>(true)](const Transmission& transmission,
                                                             const DecodedPacket& packet) {
                  return &transmission.from == &GetWorld().GetMachine(kSpareHost) &&
                         !packet.stream_frames.empty() && std::exchange(*is_first, false);
                });
  ASSERT_THAT(Call(visitor, calls::Bind(guest_, port)), Succeeded());
  DestroyVm(kSpareHost, visitor);
  RunFor(3s);
  EXPECT_EQ(GetCount(kSource, Counter::kStreamsForgotten), 0) << "a port still names the visitor";
  ASSERT_THAT(Call(guest_, calls::Close(port)), Succeeded());
  // Long enough for the route to expire too.
  RunFor(100s);
  EXPECT_EQ(GetCount(kSource, Counter::kStreamsForgotten), 1);
  ASSERT_THAT(Migrate(guest_, kDestination), IsCompleted());
  RunFor(1s);
  ASSERT_THAT(Migrate(guest_, kSource), IsCompleted());
  RunFor(1s);

  const uint64_t fault = CutOffFromDirectory(kSource);
  EXPECT_EQ(Call(guest_, calls::AllocatePort(visitor)).error(), IsRuleKept() ? "remote_gone" : "");
  const uint64_t applied_count = GetCount(kSource, Counter::kOperationsApplied);
  GetFabric().ReleaseHeld();
  RunFor(1ms);
  EXPECT_EQ(GetCount(kSource, Counter::kOperationsApplied) == applied_count, IsRuleKept());
  GetFabric().RemoveFault(fault);
  RunFor(5s);
  EXPECT_EQ(Call(guest_, calls::AllocatePort(visitor)).error(), "remote_gone");
}

using ForgetfulHostTest = ForgottenStateTest;
INSTANTIATE_TEST_SUITE_P(Kept, ForgetfulHostTest, testing::Values(Mutation::kNone));

TEST_P(ForgetfulHostTest, NewPeerNeedsNoDirectory) {
  OutlivePeers(1);
  const VmId newcomer = CreateVm(kSpareHost);
  CutOffFromDirectory(kSource);
  const uint32_t port = Call(guest_, calls::AllocatePort(newcomer)).port();
  EXPECT_THAT(Await(StartCall(newcomer, calls::Bind(guest_, port)), 200ms), Succeeded());
}

TEST_P(ForgetfulHostTest, IdsOfGonePeersGrowOnlyWithinTheAccount) {
  const VmId visitor = CreateVm(kSpareHost, 1);
  const uint32_t port = Call(guest_, calls::AllocatePort(visitor)).port();
  ASSERT_THAT(Call(visitor, calls::Bind(guest_, port)), Succeeded());
  DestroyVm(kSpareHost, visitor);
  RunFor(5s);
  ASSERT_EQ(Call(guest_, calls::AllocatePort(visitor)).error(), "remote_gone");
  ASSERT_THAT(Call(guest_, calls::Close(port)), Succeeded());
  GetHost(kSource).SetChargeFilter([](uint64_t /*size_bytes*/, MemoryUse /*use*/) { return true; });
  RunFor(5s);
  EXPECT_EQ(GetCount(kSource, Counter::kStreamsForgotten), 0);
  GetHost(kSource).SetChargeFilter(nullptr);
  RunFor(3s);
  EXPECT_EQ(GetCount(kSource, Counter::kStreamsForgotten), 1);
}

TEST_P(ForgetfulHostTest, MoreIdsThanOneExportHoldsAllMigrateAndNoneAtTheCut) {
  constexpr size_t kPeerCount = GonePeers::kMaxIdsPerExport * 5 / 2;
  OutlivePeers(kPeerCount);
  const v1::AttemptSummary summary = Migrate(guest_, kDestination);
  ASSERT_THAT(summary, IsCompleted());
  EXPECT_LT(summary.final_bytes(), 16 << 10) << "most of that is API sessions";

  RunFor(1s);
  CutOffFromDirectory(kDestination);
  const auto first_id = static_cast<uint64_t>(peer_) + 1;
  for (const uint64_t id : {first_id, first_id + (kPeerCount / 2), first_id + kPeerCount - 1}) {
    EXPECT_EQ(Call(guest_, calls::AllocatePort(VmId{id})).error(), "remote_gone") << id;
  }
}

class MissingRecordTest : public ForgottenStateTest {
 protected:
  explicit MissingRecordTest(bool has_attachment = true) : ForgottenStateTest(has_attachment) {}

  // The destination's requests in `duration`, after 5 s in which earlier ones end.
  uint64_t CountRequests(Duration duration) {
    RunFor(5s);
    const uint64_t first_count = GetHost(kDestination).GetStore().GetRequestCount();
    RunFor(duration);
    return GetHost(kDestination).GetStore().GetRequestCount() - first_count;
  }

  void MoveAndForgetAttempt() {
    ASSERT_THAT(Migrate(guest_, kDestination), IsCompleted());
    RunFor(1s);
    ASSERT_EQ(GetCount(kDestination, Counter::kTombstonesForgotten), 1);
  }

  void ExpectRequestCountAfterReleases(Duration duration, uint64_t expected_count) {
    wire::Control control;
    wire::AttemptMessage& release = *control.mutable_to_destination();
    release.set_kind(wire::AttemptMessage::RELEASE);
    release.set_vm(999);
    release.set_destination_incarnation(GetHost(kDestination).GetRef().incarnation);
    // An epoch that the host may have forgotten is checked. A higher one leaves a tombstone.
    for (const Epoch epoch : {2, 4}) {
      release.set_epoch(epoch);
      InjectControl(control);
      EXPECT_EQ(CountRequests(duration), expected_count) << epoch;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Kept, MissingRecordTest, testing::Values(Mutation::kNone));

// An attached host has periodic reads of its own.
TEST_P(MissingRecordTest, VmWithNoRecordAddsNoRequest) {
  MoveAndForgetAttempt();
  ExpectRequestCountAfterReleases(115s, CountRequests(115s));
}

class UnattachedHostTest : public MissingRecordTest {
 protected:
  UnattachedHostTest() : MissingRecordTest(/*has_attachment=*/false) {}
};
INSTANTIATE_TEST_SUITE_P(Kept, UnattachedHostTest, testing::Values(Mutation::kNone));

TEST_P(UnattachedHostTest, VmWithNoRecordIsNotPolled) {
  MoveAndForgetAttempt();
  ExpectRequestCountAfterReleases(30s, 0);
}

}  // namespace
}  // namespace cutover::simulator
