#include "directory/records/transitions.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace cutover {
namespace {

using records::VmRecord;
using enum Transition;

class TransitionsTest : public testing::Test {
 protected:
  TransitionPlan CreatePlan(const VmRecord& record, Transition transition, Epoch epoch,
                            const HostRef& requester) const {
    const TransitionRequest request{.transition = transition,
                                    .attempt = {VmId{1}, epoch},
                                    .destination = destination_,
                                    .source = source_,
                                    .source_epoch = epoch - 1};
    return PlanTransition(record, request, requester, generation_);
  }

  // The record after a transition of the attempt at epoch 2, which must write.
  VmRecord Apply(const VmRecord& record, Transition transition, const HostRef& requester) const {
    const TransitionPlan plan = CreatePlan(record, transition, 2, requester);
    EXPECT_EQ(plan.action, TransitionPlan::Action::kWrite);
    return plan.record;
  }

  VmRecord BuildRecord(const std::vector<Transition>& transitions) const {
    VmRecord record = CreateIdleRecord({}, source_, 1, generation_);
    for (const Transition transition : transitions) record = Apply(record, transition, source_);
    return record;
  }

  // Each side with a claim follows in brackets.
  std::string DescribePlan(const VmRecord& record, Transition transition, Epoch epoch,
                           const HostRef& requester) const {
    const auto [action, result] = CreatePlan(record, transition, epoch, requester);
    if (action == TransitionPlan::Action::kKeep) return "keep";
    if (action == TransitionPlan::Action::kWait) return "wait";
    return fmt::format(
        "{} at {} {} [{}{}]",
        result.is_abort_decided() ? "abort decided" : VmRecord::State_Name(result.state()),
        result.owner().name(), result.epoch(),
        HasOwnerClaim(result, generation_) ? result.owner().name() : "",
        HasDestinationClaim(result, generation_) ? result.destination().name() : "");
  }

  // In the order begin, abort, commit, settle, reclaim.
  std::string DescribePlans(const VmRecord& record, Epoch epoch, const HostRef& requester) const {
    std::vector<std::string> plans;
    for (const Transition transition : {kBegin, kAbort, kCommit, kSettle, kReclaim}) {
      plans.push_back(DescribePlan(record, transition, epoch, requester));
    }
    return fmt::format("{}", fmt::join(plans, ", "));
  }

  // Every record that a backup from before the end of the attempt, or a write that has crossed the
  // restore, can leave. Starts a new generation.
  std::vector<VmRecord> ListRestoredRecords() {
    std::vector<VmRecord> records = {{},
                                     CreateIdleRecord({}, other_, 1, generation_),
                                     BuildRecord({}),
                                     BuildRecord({kBegin}),
                                     BuildRecord({kBegin, kCommit}),
                                     BuildRecord({kBegin, kAbort}),
                                     BuildRecord({kBegin, kAbort, kRecordAbort})};
    ++generation_;
    return records;
  }

  HostRef source_ = HostRef::Create("a", 1, "");
  HostRef destination_ = HostRef::Create("b", 1, "");
  HostRef other_ = HostRef::Create("c", 1, "");
  GenerationId generation_ = 1;
};

TEST_F(TransitionsTest, OnlyTheOwnerChangesAClaimedIdleRecordAtItsEpoch) {
  const VmRecord record = BuildRecord({});
  EXPECT_EQ(DescribePlan(record, kBegin, 2, source_), "MIGRATING at a 1 [ab]");
  EXPECT_EQ(DescribePlan(record, kRecordAbort, 2, source_), "ABORTED at a 3 [a]");
  EXPECT_EQ(DescribePlan(record, kDestroy, 1, source_), "DESTROYED at a 1 [a]");
  for (const HostRef& host : {destination_, HostRef::Create("a", 2, "")}) {
    EXPECT_EQ(DescribePlan(record, kBegin, 2, host), "keep");
    EXPECT_EQ(DescribePlan(record, kDestroy, 1, host), "keep");
    EXPECT_EQ(DescribePlan(record, kClaimOwnership, 1, host), "keep");
  }
}

TEST_F(TransitionsTest, OnlyASettleDecidesAnAttemptThatAClaimedIdleRecordLacks) {
  EXPECT_EQ(DescribePlans(BuildRecord({}), 2, source_),
            "MIGRATING at a 1 [ab], MIGRATING at a 1 [a], MIGRATING at a 1 [a], SETTLED at b 2 [], "
            "MIGRATING at a 1 [a]");
  EXPECT_EQ(DescribePlans(BuildRecord({}), 2, destination_),
            "keep, MIGRATING at a 1 [b], MIGRATING at a 1 [b], SETTLED at b 2 [b], MIGRATING at a "
            "1 [b]");
  EXPECT_EQ(DescribePlans(BuildRecord({}), 2, HostRef::Create("a", 2, "")),
            "keep, MIGRATING at a 1 [a], MIGRATING at a 1 [a], SETTLED at b 2 [], MIGRATING at a 1 "
            "[a]");
}

TEST_F(TransitionsTest, CommitExcludesAbortButNotReclaim) {
  EXPECT_EQ(DescribePlans(BuildRecord({kBegin}), 2, source_),
            "keep, abort decided at a 1 [ab], COMMITTED at a 1 [ab], SETTLED at b 2 [b], ABORTED "
            "at a 3 [a]");
  EXPECT_EQ(DescribePlans(BuildRecord({kBegin, kCommit}), 2, source_),
            "keep, keep, keep, SETTLED at b 2 [b], ABORTED at a 3 [a]");
  EXPECT_EQ(DescribePlan(BuildRecord({kBegin}), kDestroy, 1, source_), "wait");
}

TEST_F(TransitionsTest, DecidedAbortExcludesCommit) {
  const VmRecord decided = BuildRecord({kBegin, kAbort});
  EXPECT_EQ(DescribePlan(decided, kCommit, 2, destination_), "keep");
  EXPECT_EQ(DescribePlan(decided, kAbandon, 2, destination_), "ABORTED at a 3 [a]");
}

TEST_F(TransitionsTest, AbandonmentIsBelievedInEachGeneration) {
  const VmRecord abandoned = Apply(BuildRecord({kBegin}), kAbandon, destination_);
  ++generation_;
  for (const Transition transition : {kClaimHandoff, kAbort, kReclaim}) {
    EXPECT_EQ(DescribePlan(abandoned, transition, 2, source_), "ABORTED at a 3 [a]");
  }
}

TEST_F(TransitionsTest, EndedAttemptNeverChanges) {
  const std::string expected = "keep, keep, keep, keep, keep";
  EXPECT_EQ(DescribePlans(BuildRecord({kBegin, kAbort, kRecordAbort}), 2, destination_), expected);
  EXPECT_EQ(DescribePlans(BuildRecord({kBegin, kSettle}), 2, source_), expected);
  EXPECT_EQ(DescribePlans(BuildRecord({kDestroy}), 2, source_), expected);
  EXPECT_EQ(DescribePlan(BuildRecord({kRecordAbort}), kBegin, 2, source_), "keep");
}

TEST_F(TransitionsTest, DestructionWaitsForACommitAndIgnoresAHostThatIsNotTheOwner) {
  EXPECT_EQ(DescribePlan(BuildRecord({kBegin, kCommit}), kDestroy, 1, source_), "wait");
  EXPECT_EQ(DescribePlan(BuildRecord({kBegin, kAbort, kRecordAbort}), kDestroy, 2, destination_),
            "keep");
  EXPECT_EQ(DescribePlan(BuildRecord({kBegin, kSettle}), kDestroy, 1, source_), "keep");
  EXPECT_EQ(DescribePlan(BuildRecord({kDestroy}), kDestroy, 1, source_), "keep");
}

TEST_F(TransitionsTest, LateClaimChangesNoRecordOfAMovedOrDestroyedVm) {
  EXPECT_EQ(DescribePlan(BuildRecord({kBegin, kSettle}), kClaimOwnership, 1, source_), "keep");
  EXPECT_EQ(DescribePlan(BuildRecord({kDestroy}), kClaimOwnership, 1, source_), "keep");
}

TEST_F(TransitionsTest, NextAttemptWaitsForTheLastAndEarlierOnesAreIgnored) {
  VmRecord record = BuildRecord({kBegin});
  for (const Transition transition : {kBegin, kRecordAbort, kDestroy}) {
    EXPECT_EQ(DescribePlan(record, transition, 4, destination_), "wait");
  }
  EXPECT_EQ(DescribePlans(record, 4, destination_),
            "wait, MIGRATING at a 3 [b], MIGRATING at a 3 [b], SETTLED at b 4 [b], MIGRATING at a "
            "3 [b]");
  record.set_attempt_epoch(4);
  EXPECT_EQ(DescribePlan(record, kDestroy, 2, source_), "wait");
  EXPECT_EQ(DescribePlans(record, 2, source_), "keep, keep, keep, keep, keep");
}

TEST_F(TransitionsTest, AbandonEndsOnlyARecordedAttemptAndKeepsTheOwnersClaim) {
  const VmRecord committed = BuildRecord({kBegin, kCommit});
  EXPECT_EQ(DescribePlan(committed, kAbandon, 2, destination_), "ABORTED at a 3 [a]");
  // A restored record can name the destination of a later attempt as the owner.
  EXPECT_EQ(DescribePlan(BuildRecord({kBegin, kSettle}), kAbandon, 6, destination_), "keep");
  ++generation_;
  EXPECT_EQ(DescribePlan(committed, kAbandon, 2, destination_), "ABORTED at a 3 []");
}

TEST_F(TransitionsTest, SourceDecidesARestoredAttemptOnlyAfterTheDestinationsClaim) {
  for (const VmRecord& restored : ListRestoredRecords()) {
    for (const Transition transition : {kAbort, kReclaim}) {
      EXPECT_EQ(DescribePlan(restored, transition, 2, source_), "MIGRATING at a 1 [a]");
      const VmRecord claimed = Apply(restored, transition, source_);
      EXPECT_EQ(DescribePlan(claimed, transition, 2, source_), "wait");
      EXPECT_EQ(DescribePlan(Apply(claimed, kClaimHandoff, destination_), transition, 2, source_),
                transition == kAbort ? "abort decided at a 1 [ab]" : "ABORTED at a 3 [a]");
    }
  }
}

TEST_F(TransitionsTest, DestinationCommitsARestoredAttemptOnlyAfterTheSourcesClaim) {
  for (const VmRecord& restored : ListRestoredRecords()) {
    EXPECT_EQ(DescribePlan(restored, kCommit, 2, destination_), "MIGRATING at a 1 [b]");
    const VmRecord claimed = Apply(restored, kCommit, destination_);
    EXPECT_EQ(DescribePlan(claimed, kCommit, 2, destination_), "wait");
    EXPECT_EQ(DescribePlan(Apply(claimed, kClaimHandoff, source_), kCommit, 2, destination_),
              "COMMITTED at a 1 [ab]");
  }
}

TEST_F(TransitionsTest, HostThatKnowsTheOutcomeReplacesEachRestoredRecord) {
  for (const VmRecord& restored : ListRestoredRecords()) {
    EXPECT_EQ(DescribePlan(restored, kBegin, 2, source_), "MIGRATING at a 1 [ab]");
    EXPECT_EQ(DescribePlan(restored, kRecordAbort, 2, source_), "ABORTED at a 3 [a]");
    EXPECT_EQ(DescribePlan(restored, kSettle, 2, destination_), "SETTLED at b 2 [b]");
    EXPECT_EQ(DescribePlan(restored, kSettle, 2, source_), "SETTLED at b 2 []");
    EXPECT_EQ(DescribePlan(restored, kClaimOwnership, 2, destination_), "SETTLED at b 2 [b]");
  }
}

TEST_F(TransitionsTest, SettlementIsBelievedInEachGeneration) {
  const VmRecord settled = BuildRecord({kBegin, kSettle});
  ++generation_;
  for (const Transition transition : {kClaimHandoff, kAbort, kReclaim, kSettle}) {
    EXPECT_EQ(DescribePlan(settled, transition, 2, source_), "keep");
  }
}

TEST_F(TransitionsTest, RecordIsBehindOnlyAnEpochThatItHasNotPassed) {
  EXPECT_FALSE(IsRecordBehind(BuildRecord({}), 1));
  EXPECT_TRUE(IsRecordBehind(BuildRecord({}), 6));
  EXPECT_FALSE(IsRecordBehind(BuildRecord({kBegin}), 1));
  EXPECT_TRUE(IsRecordBehind(BuildRecord({kBegin}), 2));
  EXPECT_FALSE(IsRecordBehind(BuildRecord({kBegin, kAbort, kRecordAbort}), 2));
  EXPECT_FALSE(IsRecordBehind(BuildRecord({kDestroy}), 6));
}

}  // namespace
}  // namespace cutover
