#pragma once

#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "base/check.h"
#include "verify/host_checker.h"
#include "verify/report_builder.h"
#include "verify/test_hypervisor.h"
#include "workload/image.h"
#include "workload/workload.h"

namespace cutover::test {

// Hosts 0 and 1 start with three guests each and are drained, and host 4 has two backends. The
// guests of host 2 stay.
inline Scenario MakeSmallScenario() {
  Scenario scenario{.name = "small"};
  scenario.cluster.hosts_per_rack = 2;
  scenario.backends.memory_bytes = kMiB;
  const GuestGroup moving{.name = "web",
                          .per_host = 3,
                          .memory_bytes = 512 * kKiB,
                          .dirty_rate = kMiB,
                          .backend_channels = 6,
                          .sibling_channels = 5};
  GuestGroup staying = moving;
  staying.name = "db";
  staying.racks = {1};
  staying.resident_fraction = 0.5;
  staying.dirty_bytes_per_page = 4;
  scenario.guests = {moving, staying};
  scenario.traffic = {.notifications_per_host = 4000,
                      .grant_writes_per_host = 500,
                      .ring_requests_per_host = 500,
                      .rebinds_per_host = 100,
                      .warmup = 400ms};
  scenario.steps = {{.action = StepAction::kDrain, .racks = {0}}};
  return scenario;
}

// Runs the workload on the test hypervisor. Its constructor ends with the warm-up.
class TestFleet {
 public:
  explicit TestFleet(const Scenario& scenario, uint32_t stream_capacity = 100000)
      : topology(*Topology::Create(scenario)), is_killed_(topology.GetHosts().size()) {
    world.stream_capacity = stream_capacity;
    for (HostIndex host = 0; host < topology.GetHosts().size(); ++host) {
      workloads.push_back(Workload::Create(
          topology, host, world.clock, ledgers_.emplace_back(),
          [this](VmId vm, Cookie value) { GetVm(*topology.FindVm(vm)).Signal(value); }));
    }
    for (VmIndex vm = 0; vm < topology.GetVmCount(); ++vm) {
      world.vms.push_back(std::make_unique<TestVm>(world, vm, topology.GetMemoryBytes(vm)));
      BuildImage(topology, vm, *GetVm(vm).memory);
      hosts_.push_back(topology.GetStartHost(vm));
      GetVm(vm).program = workloads[hosts_[vm]].get();
      workloads[hosts_[vm]]->OnVcpuStarted(Topology::GetVmId(vm), 1);
    }
    ReachStage(WorkloadStage::kAllocated);
    ReachStage(WorkloadStage::kConnected);
    for (const auto& workload : workloads) {
      workload->RequestStage(WorkloadStage::kRunning, world.clock.Now());
    }
    world.RunFor(scenario.traffic.warmup);
    facts.steps_start = world.clock.Now();
  }

  TestVm& GetVm(VmIndex vm) { return *world.vms.at(vm); }

  // The VM is frozen for `blackout`, from its pause and cut until it runs on `destination`.
  // `on_cut` runs just after the cut.
  void Migrate(
      VmIndex vm, HostIndex destination, Duration blackout,
      const std::function<void()>& on_cut = [] {}) {
    TestVm& guest = GetVm(vm);
    const HostIndex source = hosts_[vm];
    const v1::VmSpec spec = topology.GetVmSpec(vm);
    const HostRef from = HostRef::Create(topology.GetHosts()[source].name, 1, "");
    const HostRef to = HostRef::Create(topology.GetHosts()[destination].name, 1, "");
    const AttemptId attempt{guest.GetVmId(), guest.epoch == 1 ? 2 : guest.epoch + 2};
    const auto report_phase = [&](HostIndex host, MigrationPhase phase, Duration duration) {
      workloads[host]->OnMigrationEvent({phase, attempt, spec, from, to});
      world.RunFor(duration);
    };
    guest.is_migrating = true;
    report_phase(source, MigrationPhase::kStarted, 1ms);
    report_phase(source, MigrationPhase::kPrecopy, 40ms);
    report_phase(source, MigrationPhase::kPrepared, 1ms);
    guest.Freeze();
    workloads[source]->OnVcpuStopped(attempt.vm, guest.epoch);
    report_phase(source, MigrationPhase::kPaused, {});
    on_cut();
    report_phase(source, MigrationPhase::kCut, blackout);
    report_phase(source, MigrationPhase::kReady, {});
    report_phase(source, MigrationPhase::kReleaseSent, {});
    report_phase(destination, MigrationPhase::kReleased, {});
    hosts_[vm] = destination;
    guest.program = workloads[destination].get();
    guest.epoch = attempt.epoch;
    guest.is_migrating = false;
    workloads[destination]->OnVcpuStarted(attempt.vm, attempt.epoch);
    guest.Thaw();
    report_phase(destination, MigrationPhase::kResumed, {});
    report_phase(destination, MigrationPhase::kGateOpened, 1ms);
    v1::AttemptSummary summary;
    summary.set_vm_id(spec.id());
    summary.set_epoch(attempt.epoch);
    summary.set_source(from.name);
    summary.set_destination(to.name);
    summary.set_outcome(v1::MIGRATION_OUTCOME_COMPLETED);
    workloads[source]->OnAttemptEnded(summary);
  }

  void KillHost(HostIndex host) {
    is_killed_[host] = true;
    facts.faults.push_back(
        {.action = FaultAction::kKill, .host = host, .start = world.clock.Now()});
    for (VmIndex vm = 0; vm < hosts_.size(); ++vm) {
      if (hosts_[vm] == host) GetVm(vm).Destroy();
    }
  }

  void StopTraffic() {
    facts.steps_end = facts.end = world.clock.Now();
    ReachStage(WorkloadStage::kStopped);
  }

  Report Check() {
    RunRecord record(topology);
    return Check(record);
  }

  // The ledger of `truncated_host` is marked as having outgrown its region.
  Report Check(RunRecord& record, std::optional<HostIndex> truncated_host = std::nullopt) {
    for (HostIndex host = 0; host < workloads.size(); ++host) {
      if (!is_killed_[host]) workloads[host]->CloseLedger();
      std::string ledger = ledgers_[host].Export();
      if (host == truncated_host) ledger[0] = 1;
      CUTOVER_CHECK(record.AddLedger(ledger).ok() == (host != truncated_host));
    }
    for (HostIndex host = 0; host < workloads.size(); ++host) {
      const HostChecker checker = *HostChecker::Create(topology, record.ExportClaims(host));
      for (const VmIndex vm : checker.GetVms()) {
        BytePageModel model;
        CUTOVER_CHECK(record.AddFindings(checker.CheckVm(vm, GetVm(vm).Inspect(), model)).ok());
      }
    }
    return BuildReport(record, facts);
  }

  Report Finish() {
    world.RunFor(200ms);
    StopTraffic();
    return Check();
  }

  const Topology topology;
  TestWorld world;
  std::vector<std::unique_ptr<Workload>> workloads;
  RunFacts facts;

 private:
  void ReachStage(WorkloadStage stage) {
    for (const auto& workload : workloads) workload->RequestStage(stage, world.clock.Now());
    world.RunFor(10s);
  }

  std::deque<Ledger> ledgers_;
  std::vector<HostIndex> hosts_;
  std::vector<bool> is_killed_;
};

}  // namespace cutover::test
