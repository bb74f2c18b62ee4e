#include "directory/recovery/host_report.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "directory/records/transitions.h"
#include "directory/recovery/directory_opener.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/host_restoration.h"
#include "directory/test_fleet.h"

namespace cutover {
namespace {

constexpr VmId kMoved{1};
constexpr VmId kCreated{2};
constexpr VmId kNamesake{3};

class HostReportTest : public DirectoryTest {
 protected:
  struct ReportingHost final : ReportSource {
    explicit ReportingHost(TestHost& test_host) : host(test_host) {}

    std::vector<VmId> ListCopies() const override {
      std::vector<VmId> vms;
      for (const auto& [vm, claim] : claims) vms.push_back(vm);
      return vms;
    }

    std::optional<TransitionRequest> GetClaim(VmId vm) const override {
      const auto found = claims.find(vm);
      return found == claims.end() ? std::nullopt : std::optional(found->second);
    }

    std::vector<HostRef> ListPeerHosts() const override { return peers; }

    void RevertPeerHost(const HostRef& peer) override { peers = {peer}; }

    void StopDuplicate(VmId vm, const VmView& /*view*/) override { claims.erase(vm); }

    void RunVm(VmId vm, const std::string& name, Epoch epoch) {
      claims[vm] = {.transition = Transition::kClaimOwnership,
                    .attempt = {vm, epoch},
                    .spec = CreateSpec(vm, name)};
    }

    HostRef GetRef() const { return host.session->GetSelf(); }
    void SetCutOff(bool is_cut_off) const {
      host.store.SetFault(is_cut_off ? MemoryStore::Fault::kLoseRequests
                                     : MemoryStore::Fault::kNone);
    }

    TestHost& host;
    std::map<VmId, TransitionRequest> claims;
    std::vector<HostRef> peers;
    RequestHandle report;
  };

  ReportingHost& StartHost(const std::string& name,
                           HostSessionOptions options = {
                               .is_proved_dead = [](const auto&) { return true; }}) {
    ReportingHost& host =
        reporting_hosts_.emplace_back(RegisterAttachedHost(name, std::move(options)));
    host.report = host.host.session->EnableReports(host);
    RunFor(50ms);
    return host;
  }

  static void KillHost(ReportingHost& host) {
    host.report = nullptr;
    host.host.session.reset();
    host.SetCutOff(true);
  }

  bool IsOpen() const {
    const Generation generation = *DecodeGeneration(database_.Get(std::string(kGenerationKey)));
    return generation.is_open && generation.id != 0 && generation.id != restored_generation_;
  }

  void Restore(const MemoryDatabase::Backup& backup) {
    restored_generation_ = first_.host.client.GetGenerationId();
    database_.Restore(backup);
  }

  void WaitUntilOpen() {
    RunUntil([&] { return IsOpen(); });
    RunFor(1s);
  }

  HostView GetHost(const std::string& name) const {
    return DecodeHost(database_.Get(GetHostKey(name)).value_or(KeyValue())).value();
  }

  void FenceHost(const HostRef& host) {
    EXPECT_TRUE(Await<absl::StatusOr<HostView>>(first_.host.GetFleet(), &FleetDirectory::FenceHost,
                                                host.name, host.incarnation)
                    .ok());
  }

  void WriteRecord(const std::string& key, const std::string& value) {
    EXPECT_TRUE(database_.Execute({.on_success = {StoreOperation::Put(key, value)}}).ok());
  }

  void CreateRunningVms(uint64_t count) {
    for (uint64_t id = 1; id <= count; ++id) {
      ASSERT_EQ(CreateVm(first_.host, VmId{id}, fmt::format("vm{}", id)), absl::OkStatus());
      first_.RunVm(VmId{id}, fmt::format("vm{}", id), 1);
    }
  }

  // True if the record has the first host's claim in a generation after the restore.
  bool HasClaim(VmId vm) const {
    records::VmRecord record;
    const GenerationId generation = first_.host.client.GetGenerationId();
    return record.ParseFromString(database_.Get(GetVmKey(vm)).value_or(KeyValue()).value) &&
           record.owner().name() == "a" && generation != restored_generation_ &&
           HasOwnerClaim(record, generation);
  }

  // After the backup, "moved" leaves b for a, b restarts, and "created" takes a destroyed VM's
  // name.
  MemoryDatabase::Backup DivergeFromBackup() {
    EXPECT_EQ(CreateVm(second_->host, kMoved, "moved"), absl::OkStatus());
    EXPECT_EQ(CreateVm(first_.host, kNamesake, "created"), absl::OkStatus());
    MemoryDatabase::Backup backup = database_.CreateBackup();
    Migrate({kMoved, 2}, second_->host, first_.host);
    Apply(first_.host, {Transition::kDestroy, {kNamesake, 1}});
    KillHost(*second_);
    second_ = &StartHost("b");
    EXPECT_EQ(CreateVm(second_->host, kCreated, "created"), absl::OkStatus());
    first_.RunVm(kMoved, "moved", 2);
    second_->RunVm(kCreated, "created", 1);
    return backup;
  }

  void ExpectRecovery() {
    for (int step = 0; step < 250; ++step) {
      const absl::StatusOr<VmView> view = ReadVm(first_.host, kMoved);
      EXPECT_FALSE(view.ok() && view->IsLost());
      RunFor(100ms);
    }
    ASSERT_TRUE(IsOpen());
    EXPECT_EQ(first_.host.fence_report_count + second_->host.fence_report_count, 0);
    EXPECT_EQ(GetHost("b").record.ref().incarnation(), 2);
    const VmView moved = FindVm(first_.host, "moved").value();
    EXPECT_EQ(moved.record.owner().name(), "a");
    EXPECT_TRUE(moved.HasOwnerClaim());
    EXPECT_EQ(FindVm(first_.host, "created")->record.spec().id(), 2);
    Migrate({kMoved, 4}, first_.host, second_->host);
  }

  std::set<VmId> ListVmIds(const std::string& name) {
    return Await<absl::StatusOr<std::set<VmId>>>(first_.host.GetFleet(),
                                                 &FleetDirectory::ListVmIdsByName, name)
        .value();
  }

  std::deque<ReportingHost> reporting_hosts_;
  GenerationId restored_generation_ = 0;
  ReportingHost& first_ = StartHost("a");
  ReportingHost* second_ = &StartHost("b");
};

TEST_F(HostReportTest, HostsUpdateAStaleDirectory) {
  Restore(DivergeFromBackup());
  ExpectRecovery();
}

TEST_F(HostReportTest, HostsRebuildAnEmptyDirectory) {
  DivergeFromBackup();
  Restore({});
  ExpectRecovery();
}

TEST_F(HostReportTest, ReportOfCurrentRecordsChangesNoOwnerAndThenWritesNothing) {
  DivergeFromBackup();
  Migrate({kMoved, 4}, first_.host, second_->host);
  first_.claims.clear();
  second_->RunVm(kMoved, "moved", 4);
  // The claim of kCreated stays, as if the host had listed its copies before the destruction.
  Apply(second_->host, {Transition::kDestroy, {kCreated, 1}});
  Restore(database_.CreateBackup());
  WaitUntilOpen();
  const VmView moved = ReadVm(first_.host, kMoved).value();
  EXPECT_EQ(moved.record.owner().name(), "b");
  EXPECT_EQ(moved.record.epoch(), 4);
  EXPECT_EQ(ReadVm(first_.host, kCreated)->record.state(), records::VmRecord::DESTROYED);
  const Revision revision = database_.GetRevision();
  RunFor(30s);
  EXPECT_EQ(database_.GetRevision(), revision);
}

TEST_F(HostReportTest, OwnerRepairsAStaleRecordWithoutANewGeneration) {
  ASSERT_EQ(CreateVm(first_.host, kMoved, "moved"), absl::OkStatus());
  second_->RunVm(kMoved, "moved", 5);
  Apply(second_->host, {Transition::kRecordAbort, {kMoved, 4}});
  const VmView moved = FindVm(first_.host, "moved").value();
  EXPECT_EQ(moved.record.owner().name(), "b");
  EXPECT_EQ(moved.record.epoch(), 5);
}

TEST_F(HostReportTest, ReportAndAuditBoundTheirConcurrentRequests) {
  constexpr uint64_t kVmCount = 600;
  for (uint64_t id = 1; id <= kVmCount; ++id) first_.RunVm(VmId{id}, fmt::format("vm{}", id), 1);
  // Each request takes 1 ms, so those of one step are concurrent.
  const auto run_until = [&](const std::function<bool()>& is_done) {
    while (!is_done()) {
      const uint64_t count = first_.host.store.GetCommitCount();
      RunFor(500us);
      ASSERT_LE(first_.host.store.GetCommitCount() - count, 256);
    }
  };
  const auto has_all_records = [&] {
    return std::ranges::all_of(first_.claims,
                               [&](const auto& claim) { return HasClaim(claim.first); });
  };
  Restore({});
  run_until(has_all_records);
  RunFor(1s);
  ASSERT_FALSE(IsOpen());
  // Only the audit at the opening restores these.
  for (const auto& [vm, claim] : first_.claims) {
    WriteRecord(GetVmKey(vm),
                CreateIdleRecord(claim.spec, second_->GetRef(), 1, 0).SerializeAsString());
  }
  run_until([&] { return IsOpen(); });
  const TimePoint open_time = clock_.Now();
  run_until([&] { return clock_.Now() > open_time + 5s || has_all_records(); });
  EXPECT_TRUE(has_all_records());
}

TEST_F(HostReportTest, RestartCostsOneRequestForDozensOfVms) {
  CreateRunningVms(1000);
  const uint64_t count = first_.host.store.GetCommitCount();
  Restore(database_.CreateBackup());
  WaitUntilOpen();

  for (const auto& [vm, claim] : first_.claims) ASSERT_TRUE(HasClaim(vm));
  EXPECT_LT(first_.host.store.GetCommitCount() - count, 150);
}

TEST_F(HostReportTest, BatchOfClaimsDoesNotUndoAMove) {
  CreateRunningVms(100);
  uint64_t last_id = 0;
  // The host's state and the record both change at each step of its report.
  for (Duration delay = 0s; delay < 20ms; delay += 500us) {
    Restore(database_.CreateBackup());
    RunUntil([&] { return first_.host.client.GetGenerationId() != restored_generation_; });
    RunFor(delay);
    const VmId vm{++last_id};
    const v1::VmSpec spec = first_.claims.extract(vm).mapped().spec;
    const records::VmRecord moved =
        CreateIdleRecord(spec, second_->GetRef(), 2, first_.host.client.GetGenerationId());
    WriteRecord(GetVmKey(vm), moved.SerializeAsString());
    WaitUntilOpen();

    ASSERT_EQ(database_.Get(GetVmKey(vm))->value, moved.SerializeAsString());
    for (const auto& [other, claim] : first_.claims) ASSERT_TRUE(HasClaim(other));
  }
}

TEST_F(HostReportTest, FewReadsCheckTheRecordsOfManyPeers) {
  first_.peers.assign(1000, second_->GetRef());
  const uint64_t commit_count = first_.host.store.GetCommitCount();
  Restore(database_.CreateBackup());
  WaitUntilOpen();
  EXPECT_LT(first_.host.store.GetCommitCount() - commit_count, 200);
}

TEST_F(HostReportTest, HostRewritesItsRecordBeforeItsFirstReport) {
  ReportingHost& host = reporting_hosts_.emplace_back(RegisterAttachedHost("c"));
  Restore({});
  host.report = host.host.session->EnableReports(host);
  WaitUntilOpen();
  EXPECT_EQ(GetHost("c").record.reported_generation(), host.host.client.GetGenerationId());
}

TEST_F(HostReportTest, DirectoryOpensOnlyOnceEachHostHasReportedOrIsFenced) {
  ReportingHost& third = StartHost("c");
  const HostRef dead = third.GetRef();
  KillHost(third);
  second_->SetCutOff(true);
  Restore(database_.CreateBackup());
  RunFor(60s);
  FenceHost(dead);
  RunFor(60s);
  EXPECT_FALSE(IsOpen());
  second_->SetCutOff(false);
  WaitUntilOpen();
}

TEST_F(HostReportTest, AnotherHostOpensWhenTheOpenerDies) {
  ReportingHost& third = StartHost("c");
  const HostRef dead = third.GetRef();
  first_.SetCutOff(true);
  second_->SetCutOff(true);
  Restore(database_.CreateBackup());
  RunFor(10s);
  first_.SetCutOff(false);
  second_->SetCutOff(false);
  RunUntil([&] { return first_.host.client.GetGenerationId() != restored_generation_; });
  KillHost(third);
  FenceHost(dead);
  WaitUntilOpen();
}

TEST_F(HostReportTest, SilentHostThatTheBackupLacksIsAwaited) {
  const MemoryDatabase::Backup backup = database_.CreateBackup();
  ReportingHost& third = StartHost("c");
  third.SetCutOff(true);
  Restore(backup);
  RunFor(60s);
  EXPECT_FALSE(IsOpen());
  EXPECT_FALSE(IsStub(GetHost("c").record));
  third.SetCutOff(false);
  WaitUntilOpen();
}

TEST_F(HostReportTest, FenceCoversAnIncarnationThatTheBackupLacks) {
  const MemoryDatabase::Backup backup = DivergeFromBackup();
  const HostRef dead = second_->GetRef();
  KillHost(*second_);
  Restore(backup);
  RunFor(30s);
  EXPECT_EQ(GetHost("b").record.ref().incarnation(), dead.incarnation);
  FenceHost(dead);
  WaitUntilOpen();
}

TEST_F(HostReportTest, HostRestoresAFenceThatItHasRead) {
  const MemoryDatabase::Backup backup = database_.CreateBackup();
  const HostRef dead = second_->GetRef();
  KillHost(*second_);
  FenceHost(dead);
  RunFor(11s);
  Restore(backup);
  WaitUntilOpen();
  EXPECT_TRUE(GetHost("b").is_fenced);
}

TEST_F(HostReportTest, HostOfALinkIsAwaitedAsAStub) {
  first_.peers = {HostRef::Create("linked", 7, "")};
  Restore({});
  RunFor(60s);
  EXPECT_FALSE(IsOpen());
  EXPECT_TRUE(IsStub(GetHost("linked").record));
  FenceHost(first_.peers.front());
  WaitUntilOpen();
}

TEST_F(HostReportTest, SuccessorProvesAStubDeadByTheProcessThatAnyPeerKnows) {
  records::ProcessIdentity process;
  process.set_pid(1234);
  first_.peers = second_->peers = {HostRef::Create("linked", 7, "")};
  second_->report = nullptr;
  Restore({});
  RunFor(20s);
  ASSERT_EQ(GetHost("linked").record.process().pid(), 0);
  second_->report = second_->host.session->EnableReports(
      *second_, [&](const HostRef& /*host*/) { return process.SerializeAsString(); });
  RunFor(1s);
  StartHost("linked", {.is_proved_dead = [](const records::HostRecord& predecessor) {
              return predecessor.process().pid() == 1234;
            }});
  EXPECT_EQ(GetHost("linked").record.ref().incarnation(), 8);
  WaitUntilOpen();
}

TEST_F(HostReportTest, UnnamedHostReopensTheDirectoryAndItsLowerEpochStops) {
  ReportingHost& third = reporting_hosts_.emplace_back(RegisterAttachedHost("c"));
  third.RunVm(kMoved, "moved", 3);
  first_.RunVm(kMoved, "moved", 2);
  Restore({});
  WaitUntilOpen();
  EXPECT_EQ(FindVm(first_.host, "moved")->record.owner().name(), "a");
  third.report = third.host.session->EnableReports(third);
  RunUntil([&] { return !IsOpen(); });
  WaitUntilOpen();
  EXPECT_TRUE(first_.claims.empty());
  EXPECT_EQ(third.claims.size(), 1);
  EXPECT_EQ(FindVm(first_.host, "moved")->record.owner().name(), "c");
}

TEST_F(HostReportTest, TwoCopiesEndInOneWithoutANewGeneration) {
  ASSERT_EQ(CreateVm(first_.host, kMoved, "moved"), absl::OkStatus());
  first_.RunVm(kMoved, "moved", 1);
  second_->RunVm(kMoved, "moved", 2);
  RunFor(30s);
  EXPECT_TRUE(first_.claims.empty());
  EXPECT_EQ(second_->claims.size(), 1);
}

// The write applies to the restored records, in which the name is free, before a new generation.
TEST_F(HostReportTest, CreationThatCrossesARestoreDoesNotTakeALiveVmsName) {
  second_->RunVm(kCreated, "web", 1);
  first_.host.store.SetFault(MemoryStore::Fault::kLoseReplies);
  std::optional<absl::Status> status;
  const RequestHandle creation = first_.host.GetVms().CreateVm(
      CreateSpec(kNamesake, "web"), [&](const absl::Status& result) { status = result; });
  RunUntil([&] { return database_.Get(GetVmKey(kNamesake)).has_value(); });
  Restore(database_.CreateBackup());
  first_.SetCutOff(false);
  WaitUntilOpen();
  EXPECT_TRUE(IsRecoveryError(status.value()));
  EXPECT_EQ(ListVmIds("web"), std::set{kCreated});
}

TEST_F(HostReportTest, ReportWaitsForACreation) {
  first_.claims[kCreated] = {Transition::kNone};
  Restore({});
  RunFor(30s);
  EXPECT_FALSE(IsOpen());
  first_.RunVm(kCreated, "created", 1);
  WaitUntilOpen();
  EXPECT_TRUE(FindVm(first_.host, "created")->HasOwnerClaim());
}

TEST_F(HostReportTest, HostOfAnUnsupportedVersionIsAwaitedUntilItIsFenced) {
  HostView old_host = GetHost("b");
  *old_host.record.mutable_ref() = HostRef::Create("old", 1, "").ToProto();
  old_host.record.clear_reported_generation();
  WriteRecord(GetHostKey("old"), EncodeHost(old_host));
  Restore(database_.CreateBackup());
  RunFor(60s);
  EXPECT_FALSE(IsOpen());
  old_host.is_fenced = true;
  WriteRecord(GetHostKey("old"), EncodeHost(old_host));
  WaitUntilOpen();
}

TEST_F(HostReportTest, SuccessorReplacesABackupsRecordOfAnUnsupportedVersion) {
  HostView old_host = GetHost("b");
  KillHost(*second_);
  second_ = &StartHost("b");
  second_->RunVm(kCreated, "created", 1);
  old_host.record.clear_reported_generation();
  MemoryDatabase backup;
  ASSERT_TRUE(
      backup.Execute({.on_success = {StoreOperation::Put(GetHostKey("b"), EncodeHost(old_host))}})
          .ok());
  Restore(backup.CreateBackup());
  WaitUntilOpen();
  EXPECT_TRUE(IsIncarnationFenced(database_.Get(GetHostKey("b")), 1));
  EXPECT_EQ(GetHost("b").record.reported_generation(), second_->host.client.GetGenerationId());
  EXPECT_TRUE(FindVm(first_.host, "created")->HasOwnerClaim());
}

TEST_F(HostReportTest, DaemonGivesWayToANamesakeOfItsIncarnationOnlyWithoutVms) {
  first_.RunVm(kCreated, "created", 1);
  for (const std::string name : {"a", "b"}) {
    HostView other = GetHost(name);
    other.record.set_registration_id(1);
    WriteRecord(GetHostKey(name), EncodeHost(other));
  }
  RunFor(1s);
  EXPECT_EQ(first_.host.fence_report_count, 0);
  EXPECT_NE(GetHost("a").record.registration_id(), 1);
  EXPECT_EQ(second_->host.fence_report_count, 1);
}

TEST_F(HostReportTest, RequestsOfARecoveryDoNotGrowWithTheFleet) {
  const auto count_requests_per_host = [&](size_t host_count) {
    while (reporting_hosts_.size() < host_count) {
      StartHost(fmt::format("host-{}", reporting_hosts_.size()));
    }
    uint64_t count = 0;
    for (const ReportingHost& host : reporting_hosts_) count -= host.host.store.GetCommitCount();
    Restore({});
    WaitUntilOpen();
    for (const ReportingHost& host : reporting_hosts_) count += host.host.store.GetCommitCount();
    return count / host_count;
  };
  const uint64_t small_count = count_requests_per_host(20);
  EXPECT_LT(count_requests_per_host(200), small_count * 3 / 2);
}

TEST_F(HostReportTest, ReleasedVersionsReadAStubAsAnUnfencedPredecessor) {
  first_.peers = {HostRef::Create("linked", 7, "")};
  Restore({});
  RunFor(60s);
  const std::optional<KeyValue> entry = database_.Get(GetHostKey("linked"));
  const std::string value = entry.value_or(KeyValue()).value;
  records::HostRecord record;
  ASSERT_TRUE(record.ParseFromString(value.substr(20)));
  EXPECT_EQ(record.ref().incarnation(), 6);
  EXPECT_EQ(value.substr(0, 20), "00000000000000000005");
  EXPECT_TRUE(IsIncarnationFenced(entry, 6));
  EXPECT_FALSE(IsIncarnationFenced(entry, 7));
}

// Incarnation 10 of host c runs a VM, and incarnation 20 registers in a directory that lacks it.
class NameConflictTest : public HostReportTest {
 protected:
  NameConflictTest() {
    const HostRef second = second_->GetRef();
    KillHost(*second_);
    FenceHost(second);
    RunFor(11s);
    live_.RunVm(kCreated, "created", 1);
    live_.SetCutOff(true);
    first_.report = nullptr;
    Restore({});
    first_.report = first_.host.session->EnableReports(first_);
    WaitUntilOpen();
    duplicate_ = &StartIncarnation(20);
  }

  ReportingHost& StartIncarnation(uint64_t incarnation) {
    return StartHost("c", {.get_min_incarnation = [incarnation] { return incarnation; }});
  }

  void ReconnectLiveHost() {
    live_.SetCutOff(false);
    RunFor(30s);
  }

  void ExpectLiveHostHasName() {
    RunFor(30s);
    EXPECT_EQ(live_.host.fence_report_count, 0);
    EXPECT_FALSE(live_.host.session->IsWaitingForName());
    EXPECT_EQ(GetHost("c").GetRef().incarnation, 10);
    EXPECT_TRUE(FindVm(first_.host, "created")->MayOwnerHoldCopy());
  }

  ReportingHost& live_ = StartIncarnation(10);
  ReportingHost* duplicate_ = nullptr;
};

TEST_F(NameConflictTest, EmptyDuplicateReleasesTheName) {
  first_.peers = {duplicate_->GetRef()};
  ReconnectLiveHost();
  EXPECT_TRUE(duplicate_->host.session->HasReleasedName());
  EXPECT_EQ(duplicate_->host.fence_report_count, 1);
  FenceHost(duplicate_->GetRef());
  ExpectLiveHostHasName();
  EXPECT_EQ(first_.peers.front().incarnation, 10);
}

TEST_F(NameConflictTest, DuplicateSeesARequestFromBeforeItsReports) {
  duplicate_->report = nullptr;
  ReconnectLiveHost();
  duplicate_->report = duplicate_->host.session->EnableReports(*duplicate_);
  RunFor(5s);
  EXPECT_TRUE(duplicate_->host.session->HasReleasedName());
}

TEST_F(NameConflictTest, BothContinueUntilTheDuplicateIsEmpty) {
  duplicate_->RunVm(kMoved, "moved", 1);
  ReconnectLiveHost();
  EXPECT_EQ(live_.host.fence_report_count + duplicate_->host.fence_report_count, 0);
  EXPECT_TRUE(live_.host.session->IsWaitingForName());
  duplicate_->claims.clear();
  RunFor(5s);
  EXPECT_TRUE(duplicate_->host.session->HasReleasedName());
}

TEST_F(NameConflictTest, RequestOfADaemonThatHasEndedStopsNoOther) {
  duplicate_->RunVm(kMoved, "moved", 1);
  ReconnectLiveHost();
  live_.claims.clear();
  RunFor(5s);
  EXPECT_EQ(live_.host.fence_report_count, 1);
  duplicate_->claims.clear();
  RunFor(30s);
  EXPECT_EQ(duplicate_->host.fence_report_count, 0);
}

TEST_F(NameConflictTest, FencedDuplicateStaysFencedAndItsVmIsLost) {
  ASSERT_EQ(CreateVm(duplicate_->host, kMoved, "moved"), absl::OkStatus());
  duplicate_->RunVm(kMoved, "moved", 1);
  duplicate_->SetCutOff(true);
  ReconnectLiveHost();
  FenceHost(duplicate_->GetRef());
  RunFor(30s);
  duplicate_->SetCutOff(false);
  ExpectLiveHostHasName();
  EXPECT_EQ(duplicate_->host.fence_report_count, 1);
  EXPECT_TRUE(FindVm(first_.host, "moved")->IsLost());
  const HostRef live = live_.GetRef();
  KillHost(live_);
  FenceHost(live);
  EXPECT_EQ(StartIncarnation(15).GetRef().incarnation, 21);
}

TEST_F(NameConflictTest, BackupWithTheDuplicateDoesNotFenceTheLiveHost) {
  const MemoryDatabase::Backup backup = database_.CreateBackup();
  const HostRef duplicate = duplicate_->GetRef();
  KillHost(*duplicate_);
  FenceHost(duplicate);
  ReconnectLiveHost();
  Restore(backup);
  ExpectLiveHostHasName();
}

TEST_F(HostReportTest, HostWithVmsStopsIfItsSuccessorKnewItsFence) {
  second_->RunVm(kCreated, "created", 1);
  second_->SetCutOff(true);
  FenceHost(second_->GetRef());
  for (uint64_t count = 1; count <= kMaxDeadIncarnations + 1; ++count) {
    KillHost(StartHost("b", {.get_min_incarnation = [count] { return 10 * count; },
                             .is_proved_dead = [](const auto&) { return true; }}));
    EXPECT_TRUE(second_->host.session->CheckFence(database_.Get(GetHostKey("b"))));
  }
}

class NamesakeTest : public HostReportTest {
 protected:
  NamesakeTest() {
    Restore(DivergeFromBackup());
    WaitUntilOpen();
    EXPECT_EQ(ListVmIds("created"), std::set({kCreated, kNamesake}));
  }

  // Leaves the name free while kNamesake runs.
  void DestroyOwnerWithoutRepair() {
    first_.RunVm(kNamesake, "created", 1);
    Apply(first_.host, first_.claims[kNamesake]);
    const std::string key = GetNamesakeKey("created", kNamesake);
    const std::string value = database_.Get(key)->value;
    // Without the key, the destruction repairs nothing, as if its host had died.
    ASSERT_TRUE(database_.Execute({.on_success = {StoreOperation::Delete(key)}}).ok());
    Apply(second_->host, {Transition::kDestroy, {kCreated, 1}});
    WriteRecord(key, value);
  }
};

TEST_F(NamesakeTest, DestructionOfALostNamesakeKeepsTheName) {
  ASSERT_EQ(Fence(second_->host, first_.host), absl::OkStatus());
  EXPECT_EQ(
      Await<absl::Status>(second_->host.GetFleet(), &FleetDirectory::DestroyLostVm, kNamesake),
      absl::OkStatus());
  EXPECT_EQ(ListVmIds("created"), std::set({kCreated}));
}

TEST_F(NamesakeTest, DestructionOfARunningNamesakeKeepsTheName) {
  Apply(first_.host, {Transition::kDestroy, {kNamesake, 1}});
  EXPECT_EQ(ListVmIds("created"), std::set({kCreated}));
}

TEST_F(NamesakeTest, DestructionGivesTheNameToARunningNamesake) {
  first_.RunVm(kNamesake, "created", 1);
  Apply(first_.host, first_.claims[kNamesake]);
  Apply(second_->host, {Transition::kDestroy, {kCreated, 1}});
  EXPECT_EQ(FindVm(first_.host, "created").value_or(VmView()).record.spec().id(), 3);
  Apply(first_.host, {Transition::kDestroy, {kNamesake, 1}});
  EXPECT_TRUE(absl::IsNotFound(FindVm(first_.host, "created").status()));
}

TEST_F(NamesakeTest, DestructionOfALostVmGivesTheNameToARunningNamesake) {
  first_.RunVm(kNamesake, "created", 1);
  Apply(first_.host, first_.claims[kNamesake]);
  FenceHost(second_->GetRef());
  EXPECT_EQ(Await<absl::Status>(first_.host.GetFleet(), &FleetDirectory::DestroyLostVm, kCreated),
            absl::OkStatus());
  EXPECT_EQ(FindVm(first_.host, "created").value_or(VmView()).record.spec().id(), 3);
}

TEST_F(NamesakeTest, LookupGivesTheNameToARunningNamesakeIfTheDestructionDidNot) {
  DestroyOwnerWithoutRepair();
  EXPECT_EQ(FindVm(first_.host, "created").value_or(VmView()).record.spec().id(), 3);
  EXPECT_TRUE(absl::IsAlreadyExists(CreateVm(second_->host, VmId{4}, "created")));
}

TEST_F(NamesakeTest, CreationBeforeTheRepairLeavesARunningNamesakeListed) {
  DestroyOwnerWithoutRepair();
  ASSERT_EQ(CreateVm(second_->host, VmId{4}, "created"), absl::OkStatus());
  EXPECT_EQ(FindVm(first_.host, "created").value_or(VmView()).record.spec().id(), 4);
  EXPECT_EQ(ListVmIds("created"), std::set({kNamesake, VmId{4}}));
  Apply(second_->host, {Transition::kDestroy, {VmId{4}, 1}});
  EXPECT_EQ(FindVm(first_.host, "created").value_or(VmView()).record.spec().id(), 3);
}

TEST_F(NamesakeTest, OpeningGivesTheNameToTheNamesakeThatRuns) {
  second_->claims.clear();
  first_.RunVm(kNamesake, "created", 1);
  Restore(database_.CreateBackup());
  WaitUntilOpen();
  EXPECT_EQ(FindVm(first_.host, "created")->record.spec().id(), 3);
  EXPECT_EQ(ListVmIds("created"), std::set({kCreated, kNamesake}));
}

TEST_F(HostReportTest, SealedCopyDoesNotTakeTheNameOfAVmWhoseHostReportsLater) {
  ASSERT_EQ(CreateVm(second_->host, kCreated, "web"), absl::OkStatus());
  second_->RunVm(kCreated, "web", 1);
  first_.claims[kNamesake] = {.transition = Transition::kClaimHandoff,
                              .attempt = {kNamesake, 2},
                              .destination = HostRef::Create("gone", 1, ""),
                              .spec = CreateSpec(kNamesake, "web"),
                              .source = first_.GetRef()};
  second_->SetCutOff(true);
  Restore(database_.CreateBackup());
  RunUntil([&] { return database_.Get(GetVmKey(kNamesake)).has_value(); });
  EXPECT_TRUE(IsRecoveryError(Await<absl::StatusOr<VmId>>(first_.host.GetFleet(),
                                                          &FleetDirectory::ResolveVmName,
                                                          std::string("web"))
                                  .status()));
  second_->SetCutOff(false);
  WaitUntilOpen();
  EXPECT_EQ(FindVm(first_.host, "web")->record.spec().id(), 2);
}

TEST_F(NamesakeTest, NamesakeIsListedAfterTheNameIsFreed) {
  Apply(second_->host, {Transition::kDestroy, {kCreated, 1}});
  EXPECT_EQ(ListVmIds("created"), std::set({kNamesake}));
}

}  // namespace
}  // namespace cutover
