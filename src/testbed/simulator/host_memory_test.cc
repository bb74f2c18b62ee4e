// What hosts do when their memory account refuses a charge.
#include "simulator/transcript_test.h"
#include "vm/domain.h"

namespace cutover::simulator {
namespace {

using testing::HasSubstr;

class HostMemoryTest : public TranscriptTest {
 protected:
  static constexpr uint32_t kWriteCount = 200;

  // Refuses each charge of at least `min_bytes` that is for `use`, or for a use that yields to it.
  void RefuseCharges(uint32_t host, MemoryUse use, uint64_t min_bytes = 0) {
    GetHost(host).SetChargeFilter([use, min_bytes](uint64_t size_bytes, MemoryUse charged_use) {
      return charged_use <= use && size_bytes >= min_bytes;
    });
  }

  uint32_t MapPageOf(VmId granter) {
    const uint32_t ref = Call(granter, calls::Grant(guest_, kSharedPage)).ref();
    return Call(guest_, calls::Map(granter, ref)).handle();
  }

  // Starts `kWriteCount` writes of a page that `guest_` has mapped, which stay unacknowledged.
  void FillSendLog(uint32_t handle) {
    FilterStreamFramesFrom(kPeerHost, FilterAction::kDrop);
    for (uint32_t index = 0; index < kWriteCount; ++index) {
      calls_.push_back(
          StartCall(guest_, calls::WriteGrant(handle, 0, std::string(kPageSize, 'x'))));
    }
    RunFor(50ms);
  }

  // Starts reads of `guest_`'s page whose results stay in its cache.
  void FillResultCache() {
    FilterStreamFramesFrom(kSource, FilterAction::kDrop);
    for (uint32_t index = 0; index < kWriteCount; ++index) {
      calls_.push_back(StartCall(peer_, calls::ReadGrant(handle_, 0, kPageSize)));
    }
    RunFor(50ms);
  }

  void ExpectCallsToSucceed() {
    Deliver();
    for (const auto& call : calls_) EXPECT_THAT(Await(call), Succeeded());
  }

  std::vector<Future<v1::GuestReply>> calls_;
};

TEST_F(HostMemoryTest, DestinationRejectsTheAttemptWhenMemoryRunsShortDuringTheCopy) {
  const Future<v1::AttemptSummary> migration = StartStalledMigration();
  RefuseCharges(kDestination, MemoryUse::kArrival);
  EXPECT_THAT(Await(migration, 1s).reason(), HasSubstr("the destination has no memory"));
  Deliver();
  EXPECT_EQ(WaitForOwner(guest_), kSource);
  GetHost(kDestination).SetChargeFilter(nullptr);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
}

TEST_F(HostMemoryTest, RefusedTakePendingLeavesThePortsPending) {
  constexpr int kPortCount = 1000;
  Call(guest_, calls::TakePending());
  for (int index = 0; index < kPortCount; ++index) {
    Call(guest_, calls::Bind(peer_, Call(peer_, calls::AllocatePort(guest_)).port()));
  }
  RefuseCharges(kSource, MemoryUse::kEssential, uint64_t{64} << 10);
  absl::Status status;
  GetHost(kSource).GetProcess().Post([&] {
    v1::GuestCall call = calls::TakePending().call;
    call.set_client_id(1000);
    call.set_sequence(1);
    GetHost(kSource).GetCore().CallGuest(
        guest_, call, VmId{}, [&status](const auto& reply) { status = reply.status(); }, nullptr);
  });
  RunFor(10ms);
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_THAT(status.message(), HasSubstr("too little memory for the reply"));

  GetHost(kSource).SetChargeFilter(nullptr);
  EXPECT_EQ(Call(guest_, calls::TakePending()).ports_size(), kPortCount);
  // A short list needs little, however large the table is.
  RefuseCharges(kSource, MemoryUse::kEssential, uint64_t{64} << 10);
  EXPECT_THAT(Call(guest_, calls::TakePending()), Succeeded());
}

TEST_F(HostMemoryTest, AdmissionCountsTheSendLogs) {
  FillSendLog(MapPageOf(peer_));
  RefuseCharges(kDestination, MemoryUse::kArrival, uint64_t{kWriteCount} * kPageSize);
  EXPECT_THAT(Migrate(guest_, kDestination), HasOutcome(v1::MIGRATION_OUTCOME_REFUSED));
  ExpectCallsToSucceed();
}

TEST_F(HostMemoryTest, DestinationRejectsStateThatGrewAfterAdmission) {
  const uint32_t handle = MapPageOf(peer_);
  const Future<v1::AttemptSummary> migration = StartStalledMigration();
  RefuseCharges(kDestination, MemoryUse::kArrival, uint64_t{kWriteCount} * kPageSize);
  FillSendLog(handle);
  GetFabric().ReleaseHeld();
  EXPECT_THAT(Await(migration).reason(), HasSubstr("the destination has no memory"));
  ExpectCallsToSucceed();
  EXPECT_EQ(WaitForOwner(guest_), kSource);
}

TEST_F(HostMemoryTest, SourceAbortsBeforeAnOversizedFinalThatItCannotHold) {
  constexpr uint64_t kEventBytes = uint64_t{1} << 20;
  RefuseCharges(kSource, MemoryUse::kEssential, 2 * kEventBytes);
  OnNextPhase(MigrationPhase::kPaused, [this](const MigrationEvent&) {
    for (uint64_t index = 0; index < kEventBytes / sizeof(GuestEvent); ++index) {
      GetHost(kSource).GetCore().SignalVm(guest_, {});
    }
  });
  const v1::AttemptSummary summary = Migrate(guest_, kDestination);
  EXPECT_THAT(summary.reason(), HasSubstr("the source has no memory"));
  EXPECT_EQ(summary.final_bytes(), 0);
  EXPECT_EQ(WaitForOwner(guest_), kSource);
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
}

TEST_F(HostMemoryTest, WritesWaitInsteadOfGrowingTheSendLog) {
  const uint32_t handle = MapPageOf(peer_);
  RefuseCharges(kSource, MemoryUse::kBuffer);
  FillSendLog(handle);
  EXPECT_LE(GetHost(kSource).GetCore().InspectVm(guest_)->unfinished_call_count, 8);
  ExpectCallsToSucceed();
}

TEST_F(HostMemoryTest, ReadsWaitInsteadOfGrowingTheResultCache) {
  RefuseCharges(kSource, MemoryUse::kBuffer);
  FilterStreamFramesFrom(kSource, FilterAction::kDrop);
  const auto count_applied = [&] {
    return GetHost(kSource).GetCounters().Get(Counter::kOperationsApplied);
  };
  const uint64_t first_count = count_applied();
  for (int index = 0; index < 40; ++index) {
    calls_.push_back(StartCall(peer_, calls::ReadGrant(handle_, 0, kPageSize)));
  }
  RunFor(50ms);
  EXPECT_LE(count_applied() - first_count, 8);
  ExpectCallsToSucceed();
}

TEST_F(HostMemoryTest, ResultsThatTheHostCannotHoldAreFetchedAgain) {
  WritePage(kSharedPage, "abc");
  RefuseCharges(kPeerHost, MemoryUse::kEssential, 2 * kPageSize);
  const Future<v1::GuestReply> read = StartCall(peer_, calls::ReadGrant(handle_, 0, kPageSize));
  RunFor(200ms);
  EXPECT_FALSE(read->has_value());
  GetHost(kPeerHost).SetChargeFilter(nullptr);
  EXPECT_THAT(Await(read).data(), testing::StartsWith("abc"));
}

TEST_F(HostMemoryTest, ReadsInFlightAreBoundedByTheirResults) {
  FilterStreamFramesFrom(kSource, FilterAction::kDrop);
  for (int index = 0; index < 400; ++index) {
    calls_.push_back(StartCall(peer_, calls::ReadGrant(handle_, 0, kPageSize)));
  }
  RunFor(50ms);
  EXPECT_EQ(GetHost(kPeerHost).GetCore().InspectVm(peer_)->unfinished_call_count,
            ChannelOptions().send_log_bytes / kPageSize);
  ExpectCallsToSucceed();
}

TEST_F(HostMemoryTest, TablesGrowOnlyWithinTheAccount) {
  RefuseCharges(kSource, MemoryUse::kState);
  v1::GuestReply reply;
  for (int count = 0; count < 300 && reply.error().empty(); ++count) {
    reply = Call(guest_, calls::Grant(peer_, kSharedPage));
  }
  EXPECT_EQ(reply.error(), "table_full");
  GetHost(kSource).SetChargeFilter(nullptr);
  EXPECT_THAT(Call(guest_, calls::Grant(peer_, kSharedPage)), Succeeded());
}

TEST_F(HostMemoryTest, PeersGrowOnlyWithinTheAccount) {
  RefuseCharges(kSource, MemoryUse::kState);
  v1::GuestReply reply;
  for (uint64_t id = 1000; id < 1300 && reply.error().empty(); ++id) {
    reply = Call(guest_, calls::AllocatePort(VmId{id}));
    if (reply.error().empty()) Call(guest_, calls::Close(reply.port()));
  }
  EXPECT_EQ(reply.error(), "table_full");
  EXPECT_THAT(Call(guest_, calls::AllocatePort(peer_)), Succeeded());
}

TEST_F(HostMemoryTest, FirstFrameOfAPeerWaitsForMemoryForItsStream) {
  const VmId new_peer = CreateVm(kSpareHost, kPageCount);
  RefuseCharges(kSource, MemoryUse::kEssential);
  const auto bind = StartCall(new_peer, calls::Bind(guest_, 1000));
  RunFor(1s);
  EXPECT_FALSE(bind->has_value());
  EXPECT_THAT(Call(peer_, calls::Notify(peer_port_)), Succeeded());

  GetHost(kSource).SetChargeFilter(nullptr);
  EXPECT_EQ(Await(bind).error(), "port_not_offered");
}

TEST_F(HostMemoryTest, SourceThatIsShortOfMemoryExportsOneSendLogInEachRound) {
  std::vector<uint32_t> handles;
  for (int count = 0; count < 4; ++count) handles.push_back(MapPageOf(CreateVm(kPeerHost)));
  for (const uint32_t handle : handles) FillSendLog(handle);
  RefuseCharges(kSource, MemoryUse::kState);
  // The destination charges three times a state's size, and one log has about 0.8 MiB.
  OnNextPhase(MigrationPhase::kPrecopy, [this](const MigrationEvent&) {
    RefuseCharges(kDestination, MemoryUse::kArrival, 6 << 20);
  });
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  ExpectCallsToSucceed();
}

TEST_F(HostMemoryTest, SourceWithoutMemoryExportsSendLogsInParts) {
  std::vector<uint32_t> handles;
  for (int count = 0; count < 3; ++count) handles.push_back(MapPageOf(CreateVm(kPeerHost)));
  for (const uint32_t handle : handles) FillSendLog(handle);
  RefuseCharges(kSource, MemoryUse::kEssential, 64 << 10);
  const v1::AttemptSummary summary = Await(StartMigration(guest_, kDestination), 2s);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_LT(summary.round_count(), 40);
  ExpectCallsToSucceed();
}

TEST_F(HostMemoryTest, SourceWithoutMemoryExportsResultsInParts) {
  WritePage(kSharedPage, "abc");
  const uint64_t first_count = GetHost(kSource).GetCounters().Get(Counter::kOperationsApplied);
  FillResultCache();
  const uint64_t cached_count =
      GetHost(kSource).GetCounters().Get(Counter::kOperationsApplied) - first_count;
  ASSERT_GE(cached_count * kPageSize, 256 << 10);
  WritePage(kSharedPage, "new");
  RefuseCharges(kSource, MemoryUse::kEssential, 64 << 10);
  const v1::AttemptSummary summary = Await(StartMigration(guest_, kDestination), 7s);
  EXPECT_THAT(summary, IsCompleted());
  EXPECT_LT(summary.round_count(), 40);
  ExpectCallsToSucceed();
  for (uint64_t index = 0; index < cached_count; ++index) {
    EXPECT_EQ(Await(calls_[index]).data().substr(0, 3), "abc") << index;
  }
}

TEST_F(HostMemoryTest, SourceWithoutMemoryMovesAVmThatAPeerKeepsReading) {
  GetFabric().AddFault({.from = &GetWorld().GetMachine(kSource),
                        .to = &GetWorld().GetMachine(kPeerHost),
                        .is_partitioned = false,
                        .delay = 20ms});
  const auto continue_reads = [&] {
    std::erase_if(calls_, [](const auto& call) { return call->has_value(); });
    while (calls_.size() < kWriteCount) {
      calls_.push_back(StartCall(peer_, calls::ReadGrant(handle_, 0, kPageSize)));
    }
    RunFor(1ms);
  };
  for (int count = 0; count < 200; ++count) continue_reads();
  RefuseCharges(kSource, MemoryUse::kEssential, 64 << 10);
  const Future<v1::AttemptSummary> migration = StartMigration(guest_, kDestination);
  for (int count = 0; count < 10'000 && !migration->has_value(); ++count) continue_reads();
  EXPECT_THAT(Await(migration), IsCompleted());
  ExpectCallsToSucceed();
}

TEST_F(HostMemoryTest, ResultsFollowThePartsOfALogOnceTheSourceHasMemory) {
  WritePage(kSharedPage, "abc");
  const uint32_t handle = MapPageOf(peer_);
  FillResultCache();
  const Future<v1::GuestReply> read = calls_.front();
  for (uint32_t index = 0; index < kWriteCount; ++index) {
    calls_.push_back(StartCall(guest_, calls::WriteGrant(handle, 0, std::string(kPageSize, 'x'))));
  }
  RunFor(50ms);
  RefuseCharges(kSource, MemoryUse::kEssential, 64 << 10);
  const Future<v1::AttemptSummary> migration = StartMigration(guest_, kDestination);
  RunFor(1s);
  GetHost(kSource).SetChargeFilter(nullptr);
  EXPECT_THAT(Await(migration), IsCompleted());
  EXPECT_LT(Await(migration).round_count(), 40);
  ExpectCallsToSucceed();
  EXPECT_THAT(Await(read).data(), testing::StartsWith("abc"));
}

}  // namespace
}  // namespace cutover::simulator
