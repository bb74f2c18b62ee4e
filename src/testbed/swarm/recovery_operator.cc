#include "swarm/recovery_operator.h"

#include <algorithm>

#include "directory/recovery/host_restoration.h"
#include "swarm/draw.h"
#include "swarm/random_operator.h"

namespace cutover::swarm {
namespace {

using simulator::VirtualHost;

constexpr const char* kReusedName = "reused";
// Above the ids of the testbed's VMs.
constexpr uint64_t kFirstExtraVmId = 1000;

}  // namespace

VirtualHost& RecoveryOperator::DrawHost() {
  return world_.GetHost(DrawBetween(random_, 0, world_.GetHostCount() - 1));
}

VmId RecoveryOperator::ReuseName(const std::function<void()>& take_backup) {
  // The last host may be full.
  const uint32_t host_index = DrawBetween(random_, 0, world_.GetHostCount() - 2);
  v1::VmSpec spec;
  spec.set_name(kReusedName);
  spec.set_memory_bytes(kPageSize);
  const VmId first = testbed_.CreateVm(host_index, spec);
  losses_.AddVm(first);
  take_backup();
  losses_.AddDestroyRequest(first);
  const auto result = std::make_shared<std::optional<absl::Status>>();
  PostToCore(world_.GetHost(host_index), [first, result](Host& core) {
    core.DestroyVm(first, [result](const absl::Status& status) { *result = status; });
  });
  testbed_.Await(result).IgnoreError();
  namesakes_ = {first, testbed_.CreateVm(host_index, spec)};
  return namesakes_.back();
}

void RecoveryOperator::CheckNamesakes() {
  if (namesakes_.empty()) return;
  FleetDirectory fleet(world_.GetOperatorEnvironment().store);
  const auto result = std::make_shared<std::optional<std::set<VmId>>>();
  RequestHandle request;
  world_.GetOperator().Post([&] {
    request = fleet.ListVmIdsByName(
        kReusedName, [result](const auto& ids) { *result = ids.value_or(std::set<VmId>()); });
  });
  const std::set<VmId> ids = testbed_.Await(result);
  for (const VmId vm : namesakes_) {
    const std::optional<VmView> view = world_.ReadVm(vm);
    if (view && view->record.state() != records::VmRecord::DESTROYED && !ids.contains(vm)) {
      testbed_.GetViolations().Add("vm {} has a record, and is not found by its name", vm);
    }
  }
}

void RecoveryOperator::Start(std::vector<VmId> vms) {
  vms_ = std::move(vms);
  ScheduleRepair();
  ScheduleQuery();
}

void RecoveryOperator::ScheduleRepair() {
  world_.GetOperator().Post(
      [this] {
        FenceDeadHosts();
        for (const VmId vm : vms_) DestroyIfUndecidable(vm);
        ScheduleRepair();
      },
      DrawLogDuration(random_, 100ms, 5s));
}

// An operator names only the host, so the fence covers whichever incarnation is recorded.
void RecoveryOperator::FenceDeadHosts() {
  bool has_live_host = false;
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    const VirtualHost& host = world_.GetHost(index);
    has_live_host |= !host.IsDead();
    const std::optional<HostView> stored = losses_.ReadHost(host);
    if (!stored || stored->is_fenced) continue;
    // A successor cannot prove a stub dead.
    if (host.IsDead() || (host.GetRef().incarnation == 0 && IsStub(stored->record))) {
      world_.FenceIncarnation(host.GetName(), stored->record.ref().incarnation());
    }
  }
  if (!has_live_host) world_.RestartHost(DrawHost().GetIndex());
}

bool RecoveryOperator::HasForgottenAttempts(const VmView& view) const {
  const VirtualHost& host = world_.FindHost(view.record.destination().name());
  // A later attempt to the same host also replaces what it knew.
  return host.GetCounters().Get(Counter::kTombstonesForgotten) > 0 ||
         testbed_.GetExecutionChecker().MayBeLost(VmId{view.record.spec().id()});
}

// Neither side has won, and most of the witnesses still run.
bool RecoveryOperator::MustTakeOver(AttemptId attempt) const {
  const std::vector<HostRef> witnesses = testbed_.GetExecutionChecker().GetWitnesses(attempt);
  const size_t live_count = std::ranges::count_if(witnesses, [this](const HostRef& witness) {
    const VirtualHost& host = world_.FindHost(witness.name);
    return !host.IsDead() && host.GetRef().IsSameIncarnation(witness);
  });
  return 2 * live_count > witnesses.size() && !losses_.WasDecided(attempt);
}

void RecoveryOperator::DestroyIfUndecidable(VmId vm) {
  const VmView view = world_.ReadVm(vm).value_or(VmView());
  if (!losses_.HasCurrentGeneration() || !view.NeedsDecision()) return;
  if (MustTakeOver({vm, view.record.attempt_epoch()})) {
    return testbed_.GetViolations().Add("P4: vm {} stays suspended, although it has witnesses", vm);
  }
  // Two live hosts must finish by themselves, unless the destination may have forgotten the
  // attempt.
  if (!view.is_owner_fenced && !view.is_destination_fenced && !HasForgottenAttempts(view)) return;
  VirtualHost& host = DrawHost();
  if (!host.IsReady()) return;
  world_.GetFabric().Trace(host.GetProcess().GetMachine(), "OPERATOR destroys suspended vm {}", vm);
  losses_.AddDestroyRequest(vm);
  host.GetProcess().Post([&host, vm] {
    host.KeepRequest(host.GetFleetDirectory().DestroyLostVm(vm, [](const absl::Status&) {}));
  });
}

void RecoveryOperator::ScheduleQuery() {
  world_.GetOperator().Post(
      [this] {
        if (!is_querying_) return;
        ScheduleQuery();
        VirtualHost& host = DrawHost();
        const VmId vm = vms_[random_.DrawBelow(vms_.size())];
        if (!host.IsReady() || losses_.IsGone(vm)) return;
        random_.DrawBool(0.8) ? LookUpVm(host, vm) : TakeName(host, vm);
      },
      DrawLogDuration(random_, 5ms, 500ms));
}

void RecoveryOperator::LookUpVm(VirtualHost& host, VmId vm) {
  host.GetProcess().Post([this, &host, vm] {
    host.KeepRequest(
        host.GetVmDirectory().ReadVm(vm, [this, &host, vm](const absl::StatusOr<VmView>& view) {
          if (view.ok() ? view->IsGone() : absl::IsNotFound(view.status())) {
            losses_.CheckLoss(vm, host.GetName());
          }
        }));
  });
}

void RecoveryOperator::TakeName(VirtualHost& host, VmId vm) {
  if (std::ranges::count(namesakes_, vm) > 0) return;
  v1::VmSpec spec;
  spec.set_id(kFirstExtraVmId + creation_count_++);
  spec.set_name(simulator::GetVmName(vm));
  spec.set_memory_bytes(kPageSize);
  PostToCore(host, [this, spec, vm](Host& core) {
    core.CreateVm(spec, nullptr, [this, &core, vm, id = VmId{spec.id()}](const auto& status) {
      if (!status.ok()) return;
      losses_.CheckLoss(vm, "a new VM with its name");
      core.DestroyVm(id, [](const absl::Status&) {});
    });
  });
}

}  // namespace cutover::swarm
