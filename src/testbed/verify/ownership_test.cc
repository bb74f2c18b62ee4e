// The verdicts on interrupted handoffs, from ledgers that are written by hand.
#include <gtest/gtest.h>

#include "verify/report_builder.h"
#include "verify/test_fleet.h"

namespace cutover::test {
namespace {

constexpr VmIndex kBackend = 0;
constexpr VmIndex kGuest = 2;
constexpr HostIndex kSource = 0;
constexpr HostIndex kDestination = 3;
constexpr HostIndex kBackendHost = 4;
constexpr AttemptKey kAttempt{
    .vm = kGuest, .source = kSource, .destination = kDestination, .epoch = 2};

constexpr int64_t ToNanoseconds(int milliseconds) { return int64_t{milliseconds} * 1'000'000; }

// Starts with kGuest sealed on its source at 100 ms, after 50 steps.
class OwnershipTest : public ::testing::Test {
 protected:
  OwnershipTest() {
    for (HostIndex host = 0; host < ledgers_.size(); ++host) {
      totals_[host] = &ledgers_[host].Append(HostTotals{.host = host, .is_closed = 1});
    }
    for (VmIndex vm = 0; vm < topology_.GetVmCount(); ++vm) {
      if (vm != kGuest) findings_.Append(CheckedVm{vm, topology_.GetStartHost(vm)});
    }
    Run(kSource, 1, 0, {.first_step = 1, .last_step = 50, .last_ungated_step = 50});
    AddPhase(kSource, MigrationPhase::kStarted, 10);
    ledgers_[kSource].Append(VcpuEvent{kGuest, kSource, 1, ToNanoseconds(99), 0});
    AddPhase(kSource, MigrationPhase::kPaused, 99);
    AddPhase(kSource, MigrationPhase::kCut, 100);
  }

  void AddPhase(HostIndex host, MigrationPhase phase, int time_ms) {
    ledgers_[host].Append(
        PhaseEvent{kAttempt, ToNanoseconds(time_ms), static_cast<uint64_t>(phase)});
  }

  void Release() {
    AddPhase(kSource, MigrationPhase::kReady, 101);
    AddPhase(kSource, MigrationPhase::kReleaseSent, 101);
  }

  void Run(HostIndex host, Epoch epoch, int time_ms, Execution execution) {
    execution.vm = kGuest;
    execution.host = host;
    execution.epoch = epoch;
    ledgers_[host].Append(VcpuEvent{kGuest, host, epoch, ToNanoseconds(time_ms), 1});
    ledgers_[host].Append(execution);
  }

  void Reclaim(int time_ms) {
    Run(kSource, 3, time_ms, {.first_step = 51, .last_step = 90, .last_ungated_step = 90});
    End(v1::MIGRATION_OUTCOME_RECLAIMED, time_ms);
    findings_.Append(CheckedVm{kGuest, kSource});
  }

  void End(v1::MigrationOutcome outcome, int time_ms) {
    ledgers_[kSource].Append(
        AttemptEnd{kAttempt, ToNanoseconds(time_ms), static_cast<uint64_t>(outcome)});
  }

  void AddFault(FaultAction action, HostIndex host, int start_ms, int end_ms,
                std::optional<HostIndex> remote_host = std::nullopt) {
    if (action == FaultAction::kKill) totals_[host]->is_closed = 0;
    facts_.faults.push_back(
        {action, host, remote_host, TimePoint(start_ms * 1ms), TimePoint(end_ms * 1ms)});
  }

  void AddSlowOperation(int start_ms, int end_ms) {
    ledgers_[kBackendHost].Append(SlowOperations{kBackend, kGuest, 1,
                                                 ToNanoseconds(end_ms - start_ms),
                                                 ToNanoseconds(start_ms), ToNanoseconds(end_ms)});
  }

  Report Check() {
    RunRecord record(topology_);
    for (const Ledger& ledger : ledgers_) EXPECT_TRUE(record.AddLedger(ledger.Export()).ok());
    EXPECT_TRUE(record.AddFindings(findings_.Export()).ok());
    return BuildReport(record, facts_);
  }

  const Topology topology_ = *Topology::Create(MakeSmallScenario());
  std::array<Ledger, 5> ledgers_;
  std::array<HostTotals*, 5> totals_{};
  Ledger findings_;
  RunFacts facts_;
};

TEST_F(OwnershipTest, AReclaimMayRepeatTheGatedStepsOfADeadDestination) {
  Release();
  Run(kDestination, 2, 102, {.first_step = 51, .last_step = 55});
  AddFault(FaultAction::kKill, kDestination, 103, 1000);
  Reclaim(1100);
  const Report report = Check();
  EXPECT_EQ(report.violations.dual_execution, 0);
  EXPECT_EQ(report.migrations.reclaimed, 1);
  EXPECT_DOUBLE_EQ(report.blackout_ms.max, 1001);
}

TEST_F(OwnershipTest, AReclaimMayNotRepeatUngatedSteps) {
  Release();
  Run(kDestination, 2, 102, {.first_step = 51, .last_step = 55, .last_ungated_step = 55});
  AddFault(FaultAction::kKill, kDestination, 103, 1000);
  Reclaim(1100);
  EXPECT_EQ(Check().violations.dual_execution, 1);
}

TEST_F(OwnershipTest, AReclaimFromALiveDestinationIsDualExecution) {
  Release();
  Run(kDestination, 2, 102, {.first_step = 51, .last_step = 55});
  Reclaim(1100);
  EXPECT_EQ(Check().violations.dual_execution, 1);
}

TEST_F(OwnershipTest, DualExecutionIsFoundWhateverTheClocksSay) {
  Release();
  Run(kDestination, 2, 9000, {.first_step = 50, .last_step = 60, .last_ungated_step = 60});
  EXPECT_EQ(Check().violations.dual_execution, 1);
}

TEST_F(OwnershipTest, ASourceKilledBeforeReadyLosesTheVm) {
  AddFault(FaultAction::kKill, kSource, 100, 1000);
  const VmCounts counts = Check().vms;
  EXPECT_EQ(counts.lost, 1);
  EXPECT_EQ(counts.lost_unexplained + counts.lost_with_live_copy, 0);
}

TEST_F(OwnershipTest, ADestinationThatSentReadyHasALiveCopy) {
  AddPhase(kSource, MigrationPhase::kReady, 101);
  AddFault(FaultAction::kKill, kSource, 101, 1000);
  EXPECT_EQ(Check().vms.lost_with_live_copy, 1);
  AddFault(FaultAction::kKill, kDestination, 102, 1000);
  EXPECT_EQ(Check().vms.lost_with_live_copy, 0);
}

TEST_F(OwnershipTest, ASourceHasALiveCopyUntilItHearsOfTheResumption) {
  Release();
  Run(kDestination, 2, 102, {.first_step = 51, .last_step = 55});
  AddFault(FaultAction::kKill, kDestination, 103, 1000);
  EXPECT_EQ(Check().vms.lost_with_live_copy, 1);
  End(v1::MIGRATION_OUTCOME_COMPLETED, 103);
  EXPECT_EQ(Check().vms.lost, 1);
}

TEST_F(OwnershipTest, ADeadDestinationExemptsOnlyOnceItIsTheOwner) {
  AddFault(FaultAction::kKill, kDestination, 100, 500);
  Reclaim(1100);
  AddSlowOperation(600, 1101);
  EXPECT_DOUBLE_EQ(Check().healthy_latency_ms.max, 501);
  Release();
  EXPECT_EQ(Check().healthy_latency_ms.count, 0);
}

TEST_F(OwnershipTest, ASourceKilledAfterReadyExemptsNothing) {
  AddPhase(kSource, MigrationPhase::kReady, 101);
  AddFault(FaultAction::kKill, kSource, 101, 5000);
  AddPhase(kDestination, MigrationPhase::kCommitted, 400);
  Run(kDestination, 2, 400, {.first_step = 51, .last_step = 55, .last_ungated_step = 55});
  AddSlowOperation(100, 402);
  EXPECT_DOUBLE_EQ(Check().healthy_latency_ms.max, 302);
}

TEST_F(OwnershipTest, AnEarlierFaultOfAnOwnerExemptsOnlyFromTheUntouchedLatency) {
  AddSlowOperation(100, 400);
  AddFault(FaultAction::kPartition, kDestination, 10, 90);
  AddFault(FaultAction::kPartition, kBackendHost, 410, 500);
  EXPECT_EQ(Check().untouched_latency_ms.count, 1);
  AddFault(FaultAction::kPartition, kBackendHost, 10, 90);
  EXPECT_EQ(Check().untouched_latency_ms.count, 0);
  EXPECT_EQ(Check().healthy_latency_ms.count, 1);
}

TEST_F(OwnershipTest, ALinkFaultExemptsOnlyTheOperationsBetweenItsEnds) {
  AddSlowOperation(100, 400);
  AddFault(FaultAction::kPartition, kSource, 100, 390, kDestination);
  EXPECT_EQ(Check().healthy_latency_ms.count, 1);
  AddFault(FaultAction::kPartition, kBackendHost, 100, 390, kSource);
  EXPECT_EQ(Check().healthy_latency_ms.count, 0);
}

}  // namespace
}  // namespace cutover::test
