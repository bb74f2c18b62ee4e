#include "directory/record_repair.h"

#include <gtest/gtest.h>

#include "directory/test_fleet.h"

namespace cutover {
namespace {

constexpr VmId kMoved{1};
constexpr VmId kCreated{2};

class RecordRepairTest : public DirectoryTest {
 protected:
  static std::string GetEndKey() { return GetPrefixEnd(std::string(kKeyPrefix)); }

  std::vector<KeyValue> TakeBackup() {
    return database_
        .Execute({.on_success = {StoreOperation::GetRange(std::string(kKeyPrefix), GetEndKey())}})
        ->results.front()
        .entries;
  }

  void Restore(const std::vector<KeyValue>& backup) {
    Transaction writes;
    for (const KeyValue& entry : backup) {
      writes.on_success.push_back(StoreOperation::Put(entry.key, entry.value));
    }
    const StoreOperation erase = StoreOperation::DeleteRange(std::string(kKeyPrefix), GetEndKey());
    ASSERT_TRUE(database_.Execute({.on_success = {erase}}).ok());
    ASSERT_TRUE(database_.Execute(writes).ok());
  }

  void EnableRepair(TestHost& host, const std::vector<OwnedVm>& vms) {
    RunFor(10ms);
    repairs_.push_back(host.session->EnableRepair([vms] { return vms; }));
  }

  // After the backup, "moved" leaves a for b, a restarts, and "created" takes a destroyed VM's
  // name.
  std::vector<KeyValue> DivergeFromBackup() {
    EXPECT_EQ(CreateVm(first_, kMoved, "moved"), absl::OkStatus());
    EXPECT_EQ(CreateVm(second_, VmId{3}, "created"), absl::OkStatus());
    std::vector<KeyValue> backup = TakeBackup();
    Migrate({kMoved, 2}, first_, second_);
    Apply(second_, {Transition::kDestroy, {VmId{3}, 1}});
    first_.session.reset();
    StartSession(first_, "a", {.is_proved_dead = [](const auto&) { return true; }});
    RunFor(1s);
    EXPECT_EQ(CreateVm(first_, kCreated, "created"), absl::OkStatus());
    EnableRepair(first_, {{CreateSpec(kCreated, "created"), 1}});
    EnableRepair(second_, {{CreateSpec(kMoved, "moved"), 2}});
    return backup;
  }

  void ExpectRepair() {
    for (int step = 0; step < 250; ++step) {
      const absl::StatusOr<VmView> view = ReadVm(second_, kMoved);
      EXPECT_FALSE(view.ok() && view->IsLost());
      RunFor(100ms);
    }
    EXPECT_EQ(first_.fence_report_count + second_.fence_report_count, 0);
    EXPECT_EQ(DecodeHost(*database_.Get(GetHostKey("a")))->record.ref().incarnation(), 2);
    EXPECT_EQ(FindVm(first_, "moved")->record.owner().name(), "b");
    EXPECT_EQ(FindVm(first_, "created")->record.spec().id(), 2);
    Migrate({kMoved, 4}, second_, first_);
  }

  TestHost& first_ = RegisterHost("a");
  TestHost& second_ = RegisterHost("b");
  std::vector<RequestHandle> repairs_;
};

TEST_F(RecordRepairTest, HostsRepairAStaleDirectory) {
  Restore(DivergeFromBackup());
  ExpectRepair();
}

TEST_F(RecordRepairTest, HostsRebuildAnEmptyDirectory) {
  DivergeFromBackup();
  Restore({});
  ExpectRepair();
}

TEST_F(RecordRepairTest, PassWithAnOldListWritesNothingToACurrentDirectory) {
  DivergeFromBackup();
  Migrate({kMoved, 4}, second_, first_);
  Apply(first_, {Transition::kDestroy, {kCreated, 1}});
  Restore(TakeBackup());
  const Revision revision = database_.GetRevision();
  const uint64_t commit_count = second_.store.GetCommitCount();
  RunFor(30s);
  EXPECT_EQ(second_.store.GetCommitCount(), commit_count + 2);
  EXPECT_EQ(database_.GetRevision(), revision);
}

TEST_F(RecordRepairTest, HostRepairsARecordThatWasErasedBeforeItsFirstWatchReport) {
  TestHost& host = RegisterHost("c");
  Restore({});
  EnableRepair(host, {});
  RunFor(10s);
  EXPECT_TRUE(database_.Get(GetHostKey("c")));
}

TEST_F(RecordRepairTest, SettleRecordsAnErasedAttempt) {
  ASSERT_EQ(CreateVm(first_, kMoved, "moved"), absl::OkStatus());
  const VmView view = Apply(first_, {Transition::kSettle, {kMoved, 2}, second_.session->GetSelf()});
  EXPECT_EQ(view.record.owner().name(), "b");
  EXPECT_EQ(view.record.epoch(), 2);
}

TEST_F(RecordRepairTest, AbortReplacesAStaleRecord) {
  ASSERT_EQ(CreateVm(first_, kMoved, "moved"), absl::OkStatus());
  EXPECT_EQ(Apply(second_, {Transition::kRecordAbort, {kMoved, 4}}).record.epoch(), 5);
  EXPECT_EQ(FindVm(first_, "moved")->record.owner().name(), "b");
}

class NamesakeTest : public RecordRepairTest {
 protected:
  static constexpr VmId kNamesake{3};

  NamesakeTest() {
    Restore(DivergeFromBackup());
    RunFor(30s);
    EXPECT_EQ(ListVmIds(), std::set({kCreated, kNamesake}));
  }

  std::set<VmId> ListVmIds() {
    return Await<absl::StatusOr<std::set<VmId>>>(
               first_.GetFleet(), &FleetDirectory::ListVmIdsByName, std::string("created"))
        .value();
  }
};

TEST_F(NamesakeTest, DestructionOfALostNamesakeKeepsTheName) {
  ASSERT_EQ(Fence(first_, second_), absl::OkStatus());
  EXPECT_EQ(Await<absl::Status>(first_.GetFleet(), &FleetDirectory::DestroyLostVm, kNamesake),
            absl::OkStatus());
  EXPECT_EQ(ListVmIds(), std::set({kCreated}));
}

TEST_F(NamesakeTest, DestructionOfARunningNamesakeKeepsTheName) {
  Apply(second_, {Transition::kDestroy, {kNamesake, 1}});
  EXPECT_EQ(ListVmIds(), std::set({kCreated}));
}

TEST_F(NamesakeTest, NamesakeIsListedAfterTheNameIsFreed) {
  Apply(first_, {Transition::kDestroy, {kCreated, 1}});
  EXPECT_EQ(ListVmIds(), std::set({kNamesake}));
}

}  // namespace
}  // namespace cutover
