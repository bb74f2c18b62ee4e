#include "directory/transitions.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace cutover {
namespace {

using records::VmRecord;

class TransitionsTest : public testing::Test {
 protected:
  // The record after `transitions` of the attempt at epoch 2.
  VmRecord BuildRecord(const std::vector<Transition>& transitions) const {
    VmRecord record = CreateIdleRecord({}, source_, 1);
    for (const Transition transition : transitions) {
      record = PlanTransition(record, {transition, {VmId{1}, 2}, destination_}, source_).record;
    }
    return record;
  }

  std::string DescribePlan(const VmRecord& record, Transition transition, Epoch epoch,
                           const HostRef& requester) const {
    const TransitionPlan plan =
        PlanTransition(record, {transition, {VmId{1}, epoch}, destination_}, requester);
    if (plan.action == TransitionPlan::Action::kKeep) return "keep";
    if (plan.action == TransitionPlan::Action::kWait) return "wait";
    return fmt::format("{} at {} {}", VmRecord::State_Name(plan.record.state()),
                       plan.record.owner().name(), plan.record.epoch());
  }

  // In the order begin, abort, commit, settle, reclaim, destroy.
  std::string DescribePlans(const VmRecord& record, Epoch epoch, const HostRef& requester) const {
    std::vector<std::string> plans;
    for (const Transition transition :
         {Transition::kBegin, Transition::kAbort, Transition::kCommit, Transition::kSettle,
          Transition::kReclaim, Transition::kDestroy}) {
      plans.push_back(DescribePlan(record, transition, epoch, requester));
    }
    return fmt::format("{}", fmt::join(plans, ", "));
  }

  HostRef source_ = HostRef::Create("a", 1, "");
  HostRef destination_ = HostRef::Create("b", 1, "");
};

TEST_F(TransitionsTest, OnlyTheOwnerOrTheSettleOfAnErasedAttemptChangesAnIdleRecord) {
  EXPECT_EQ(
      DescribePlans(BuildRecord({}), 2, source_),
      "MIGRATING at a 1, ABORTED at a 3, keep, SETTLED at b 2, ABORTED at a 3, DESTROYED at a 1");
  EXPECT_EQ(DescribePlans(BuildRecord({}), 2, destination_),
            "keep, keep, keep, SETTLED at b 2, keep, keep");
  EXPECT_EQ(DescribePlans(BuildRecord({}), 2, HostRef::Create("a", 2, "")),
            "keep, keep, keep, SETTLED at b 2, keep, keep");
}

TEST_F(TransitionsTest, CommitExcludesAbortButNotReclaim) {
  EXPECT_EQ(DescribePlans(BuildRecord({Transition::kBegin}), 2, source_),
            "keep, ABORTED at a 3, COMMITTED at a 1, SETTLED at b 2, ABORTED at a 3, wait");
  EXPECT_EQ(DescribePlans(BuildRecord({Transition::kBegin, Transition::kCommit}), 2, source_),
            "keep, keep, keep, SETTLED at b 2, ABORTED at a 3, wait");
}

TEST_F(TransitionsTest, EndedAttemptNeverChanges) {
  EXPECT_EQ(DescribePlans(BuildRecord({Transition::kBegin, Transition::kAbort}), 2, destination_),
            "keep, keep, keep, keep, keep, keep");
  EXPECT_EQ(DescribePlans(BuildRecord({Transition::kBegin, Transition::kSettle}), 2, source_),
            "keep, keep, keep, keep, keep, keep");
  EXPECT_EQ(DescribePlans(BuildRecord({Transition::kDestroy}), 2, source_),
            "keep, keep, keep, keep, keep, keep");
  EXPECT_EQ(DescribePlan(BuildRecord({Transition::kAbort}), Transition::kBegin, 2, source_),
            "keep");
}

TEST_F(TransitionsTest, NextAttemptWaitsForTheLastAndEarlierOnesAreIgnored) {
  VmRecord record = BuildRecord({Transition::kBegin});
  EXPECT_EQ(DescribePlans(record, 4, destination_), "wait, wait, keep, SETTLED at b 4, wait, wait");
  record.set_attempt_epoch(4);
  EXPECT_EQ(DescribePlans(record, 2, source_), "keep, keep, keep, keep, keep, wait");
}

TEST_F(TransitionsTest, AbandonEndsOnlyARecordedAttempt) {
  EXPECT_EQ(DescribePlan(BuildRecord({Transition::kBegin, Transition::kCommit}),
                         Transition::kAbandon, 2, destination_),
            "ABORTED at a 3");
  // A restored record can name the destination of a later attempt as the owner.
  const VmRecord settled = BuildRecord({Transition::kBegin, Transition::kSettle});
  EXPECT_EQ(DescribePlan(settled, Transition::kAbandon, 6, destination_), "keep");
}

TEST_F(TransitionsTest, RecordIsBehindOnlyAnEpochThatItHasNotPassed) {
  EXPECT_FALSE(IsRecordBehind(BuildRecord({}), 1));
  EXPECT_TRUE(IsRecordBehind(BuildRecord({}), 6));
  EXPECT_FALSE(IsRecordBehind(BuildRecord({Transition::kBegin}), 1));
  EXPECT_TRUE(IsRecordBehind(BuildRecord({Transition::kBegin}), 2));
  EXPECT_FALSE(IsRecordBehind(BuildRecord({Transition::kBegin, Transition::kAbort}), 2));
  EXPECT_FALSE(IsRecordBehind(BuildRecord({Transition::kDestroy}), 6));
}

}  // namespace
}  // namespace cutover
