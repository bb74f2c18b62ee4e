#include "directory/records/store_vm_directory.h"

#include <gmock/gmock.h>

#include "directory/test_fleet.h"

namespace cutover {
namespace {

using records::VmRecord;
using Fault = MemoryStore::Fault;

constexpr VmId kVm{7};
constexpr AttemptId kAttempt{kVm, 2};

class VmDirectoryTest : public DirectoryTest {
 protected:
  VmDirectoryTest() { CUTOVER_CHECK(CreateVm(source_, kVm, "web").ok()); }

  TransitionRequest CreateBegin(AttemptId attempt = kAttempt) const {
    return {Transition::kBegin, attempt, destination_.session->GetSelf()};
  }

  static RequestHandle StartApply(TestHost& host, const TransitionRequest& request,
                                  std::optional<VmView>& result) {
    return host.GetVms().Apply(request, [&result](const VmView& view) { result = view; });
  }

  absl::StatusOr<std::vector<v1::AttemptSummary>> GetHistory() {
    return Await<absl::StatusOr<std::vector<v1::AttemptSummary>>>(source_.GetFleet(),
                                                                  &FleetDirectory::GetHistory, kVm);
  }

  void RecordAttempt(Epoch epoch, bool is_followed = false) {
    v1::AttemptSummary summary;
    summary.set_vm_id(static_cast<uint64_t>(kVm));
    summary.set_vm_name("web");
    summary.set_epoch(epoch);
    source_.GetVms().RecordAttempt(summary, is_followed, nullptr);
    RunFor(10ms);
  }

  TestHost& source_ = RegisterHost("a", {.get_unix_ms = [] { return 1234; }});
  TestHost& destination_ = RegisterHost("b");
};

TEST_F(VmDirectoryTest, CreateRefusesATakenNameOrIdAndABadName) {
  EXPECT_TRUE(absl::IsAlreadyExists(CreateVm(destination_, VmId{8}, "web")));
  EXPECT_TRUE(absl::IsAlreadyExists(CreateVm(destination_, kVm, "other")));
  EXPECT_TRUE(absl::IsInvalidArgument(CreateVm(destination_, VmId{8}, "../hosts/a")));
  EXPECT_TRUE(absl::IsNotFound(ReadVm(destination_, VmId{8}).status()));
}

TEST_F(VmDirectoryTest, OfferedRecordSavesARoundTripAndAWrongOneChangesNothing) {
  VmRecord record = Apply(source_, CreateBegin()).record;
  const uint64_t commit_count = destination_.store.GetCommitCount();
  destination_.GetVms().OfferRecord(kVm, record.SerializeAsString());
  EXPECT_EQ(Apply(destination_, {Transition::kSettle, kAttempt}).record.epoch(), 2);
  EXPECT_EQ(destination_.store.GetCommitCount(), commit_count + 1);

  source_.GetVms().OfferRecord(kVm, "malformed");
  source_.GetVms().OfferRecord(kVm, record.SerializeAsString());
  EXPECT_EQ(Apply(source_, {Transition::kAbort, kAttempt}).record.state(), VmRecord::SETTLED);
}

TEST_F(VmDirectoryTest, CachedTransitionTakesOneRoundTrip) {
  const uint64_t source_count = source_.store.GetCommitCount();
  EXPECT_EQ(Apply(source_, CreateBegin()).record.state(), VmRecord::MIGRATING);
  EXPECT_EQ(source_.store.GetCommitCount(), source_count + 1);

  ASSERT_TRUE(ReadVm(destination_, kVm).ok());
  const uint64_t destination_count = destination_.store.GetCommitCount();
  EXPECT_EQ(Apply(destination_, {Transition::kCommit, kAttempt}).record.state(),
            VmRecord::COMMITTED);
  EXPECT_EQ(Apply(destination_, {Transition::kSettle, kAttempt}).record.owner().name(), "b");
  EXPECT_EQ(destination_.store.GetCommitCount(), destination_count + 2);
}

TEST_F(VmDirectoryTest, LoserOfAbortAndCommitSeesTheWinner) {
  Apply(source_, CreateBegin());
  Apply(destination_, {Transition::kCommit, kAttempt});
  EXPECT_EQ(Apply(source_, {Transition::kAbort, kAttempt}).record.state(), VmRecord::COMMITTED);
  // The cache now says that the condition is false, and the view must still be current.
  Apply(destination_, {Transition::kSettle, kAttempt});
  EXPECT_EQ(Apply(source_, {Transition::kAbort, kAttempt}).record.state(), VmRecord::SETTLED);
}

TEST_F(VmDirectoryTest, RecognisesWritesWhoseRepliesWereLost) {
  source_.store.SetFault(Fault::kLoseReplies);
  std::optional<VmView> view;
  std::optional<absl::Status> creation;
  const RequestHandle begin = StartApply(source_, CreateBegin(), view);
  const RequestHandle create = source_.GetVms().CreateVm(
      CreateSpec(VmId{8}, "second"), [&](const absl::Status& status) { creation = status; });
  RunFor(5s);
  EXPECT_FALSE(view || creation);

  source_.store.SetFault(Fault::kNone);
  RunUntil([&] { return view && creation; });
  EXPECT_EQ(view->record.state(), VmRecord::MIGRATING);
  EXPECT_EQ(view->record.attempt_epoch(), 2);
  EXPECT_EQ(creation, absl::OkStatus());
}

TEST_F(VmDirectoryTest, MutationTakesAnUnknownResultForSuccess) {
  TestHost& mutant = RegisterHost("c", {.mutation = Mutation::kUnknownResultIsSuccess});
  Apply(source_, CreateBegin());
  ASSERT_TRUE(ReadVm(mutant, kVm).ok());
  mutant.store.SetFault(Fault::kLoseRequests);
  EXPECT_TRUE(Apply(mutant, {Transition::kAbort, kAttempt}).record.is_abort_decided());
  EXPECT_FALSE(ReadVm(source_, kVm)->record.is_abort_decided());
}

TEST_F(VmDirectoryTest, BeginWaitsUntilTheLastAttemptIsRecorded) {
  Apply(source_, CreateBegin());
  std::optional<VmView> view;
  const RequestHandle begin = StartApply(source_, CreateBegin({kVm, 4}), view);
  RunFor(1s);
  EXPECT_FALSE(view);
  Apply(source_, {Transition::kRecordAbort, kAttempt});
  RunUntil([&] { return view.has_value(); });
  EXPECT_EQ(view->record.attempt_epoch(), 4);
  EXPECT_EQ(view->record.epoch(), 3);
}

TEST_F(VmDirectoryTest, FencedHostWritesNothingAndIsToldOnce) {
  Apply(source_, CreateBegin());
  ASSERT_EQ(Fence(source_, destination_), absl::OkStatus());
  std::optional<VmView> view;
  const RequestHandle commit = StartApply(destination_, {Transition::kCommit, kAttempt}, view);
  const RequestHandle create = destination_.GetVms().CreateVm(
      CreateSpec(VmId{8}, "second"), [](const absl::Status&) { ADD_FAILURE(); });
  RunFor(10s);
  EXPECT_FALSE(view);
  EXPECT_EQ(destination_.fence_report_count, 1);
  EXPECT_EQ(ReadVm(source_, kVm)->record.state(), VmRecord::MIGRATING);
  EXPECT_TRUE(absl::IsNotFound(FindVm(source_, "second").status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(Fence(destination_, source_)));
}

TEST_F(VmDirectoryTest, VmIsLostOnlyOnceEveryHostThatMayHoldItIsFenced) {
  TestHost& peer = RegisterHost("c");
  const auto list_vms = [&] {
    return *Await<absl::StatusOr<std::vector<VmView>>>(peer.GetFleet(), &FleetDirectory::ListVms);
  };
  const auto destroy = [&] {
    return Await<absl::Status>(peer.GetFleet(), &FleetDirectory::DestroyLostVm, kVm);
  };
  Apply(source_, CreateBegin());
  ASSERT_EQ(Fence(peer, source_), absl::OkStatus());
  EXPECT_TRUE(ReadVm(peer, kVm)->is_owner_fenced);
  EXPECT_FALSE(ReadVm(peer, kVm)->IsLost());
  EXPECT_FALSE(list_vms().at(0).IsLost());
  EXPECT_TRUE(absl::IsFailedPrecondition(destroy()));

  RegisterHost("b", {.is_proved_dead = [](const auto&) { return true; }});
  EXPECT_TRUE(ReadVm(peer, kVm)->IsLost());
  EXPECT_TRUE(list_vms().at(0).IsLost());
  EXPECT_EQ(destroy(), absl::OkStatus());
  EXPECT_EQ(destroy(), absl::OkStatus());
  EXPECT_TRUE(list_vms().empty());
  EXPECT_EQ(CreateVm(peer, VmId{8}, "web"), absl::OkStatus());
}

TEST_F(VmDirectoryTest, HistoryIsBoundedAndEndsWithTheVm) {
  for (Epoch epoch = 2; epoch <= 100; epoch += 2) RecordAttempt(epoch);
  const std::vector<v1::AttemptSummary> history = *GetHistory();
  ASSERT_EQ(history.size(), kHistoryLength);
  EXPECT_EQ(history.back().epoch(), 100);
  EXPECT_EQ(history.back().end_unix_ms(), 1234);

  Apply(source_, {Transition::kDestroy, {kVm, 1}});
  RecordAttempt(102);
  EXPECT_TRUE(GetHistory()->empty());
  EXPECT_TRUE(absl::IsNotFound(FindVm(source_, "web").status()));
  EXPECT_EQ(ReadVm(destination_, kVm)->record.state(), VmRecord::DESTROYED);
}

TEST_F(VmDirectoryTest, LastAttemptWritesAllSummariesWhileBackgroundWritesPause) {
  source_.store.SetLatency(500ms);
  ASSERT_TRUE(ReadVm(source_, kVm).ok());
  source_.store.SetLatency(1ms);
  RecordAttempt(2, /*is_followed=*/true);
  EXPECT_TRUE(GetHistory()->empty());
  RecordAttempt(4);
  EXPECT_EQ(GetHistory()->size(), 2);
}

TEST_F(VmDirectoryTest, NewerFormatIsRefusedAndNeverOverwritten) {
  VmRecord record = ReadVm(source_, kVm)->record;
  record.set_format_version(kRecordFormatVersion + 1);
  const std::string value = record.SerializeAsString();
  ASSERT_TRUE(database_.Execute({.on_success = {StoreOperation::Put(GetVmKey(kVm), value)}}).ok());
  EXPECT_THAT(std::string(FindVm(source_, "web").status().message()),
              testing::HasSubstr("format_version 2"));

  std::optional<VmView> view;
  const RequestHandle begin = StartApply(source_, CreateBegin(), view);
  RunFor(10s);
  EXPECT_FALSE(view);
  EXPECT_EQ(source_.errors.size(), 1);
  EXPECT_EQ(database_.Get(GetVmKey(kVm))->value, value);
}

}  // namespace
}  // namespace cutover
