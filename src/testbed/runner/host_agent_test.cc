#include "runner/host_agent.h"

#include <gtest/gtest.h>

#include "scenario/parser.h"
#include "verify/run_record.h"

namespace cutover {
namespace {

class IdleEnvironment : public PhaseListener, public WorkerPool {
  void OnPhaseHit(const runner::PhaseHit& /*hit*/) override {}
  void Submit(std::function<void()> /*work*/, std::function<void()> /*done*/) override {}
};

TEST(HostAgentTest, RecordsAnArrivalBeforeTheHostIsAttached) {
  const Topology topology =
      Topology::Create(LoadScenario(CUTOVER_SOURCE_DIR "/scenarios/smoke.toml").value()).value();
  const VmIndex vm = topology.GetHosts().front().vms.back();
  ASSERT_GT(topology.GetProbeCount(vm), 0);
  const ManualClock clock;
  TimerQueue timers(clock);
  Ledger ledger;
  IdleEnvironment idle;
  const std::unique_ptr<HostAgent> agent = HostAgent::Create(
      {topology, topology.FindHost("r1h0").value_or(0), clock, timers, ledger, idle, idle});

  agent->GetObserver().OnMigrationEvent({MigrationPhase::kResumed,
                                         {Topology::GetVmId(vm), 2},
                                         topology.GetVmSpec(vm),
                                         HostRef::Create("r0h0", 1, ""),
                                         HostRef::Create("r1h0", 2, "")});

  RunRecord record(topology);
  ASSERT_TRUE(record.AddLedger(ledger.Export()).ok());
  EXPECT_EQ(record.GetRecords().phase_events.size(), 1);
}

}  // namespace
}  // namespace cutover
