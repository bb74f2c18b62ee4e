#include "runner/host_agent.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.h"
#include "drain/agent/drain_agent.h"
#include "runner/phase_triggers.h"
#include "runner/status_callbacks.h"
#include "verify/host_checker.h"
#include "vm/hypervisor.h"
#include "workload/image.h"
#include "workload/native_memory.h"
#include "workload/workload.h"

namespace cutover {
namespace {

class WorkloadHostAgent final : public HostAgent, private MigrationObserver {
 public:
  explicit WorkloadHostAgent(const HostAgentEnvironment& environment)
      : environment_(environment),
        topology_(environment.topology),
        workload_(Workload::Create(
            topology_, environment.host_index, environment.clock, environment.ledger,
            [this](VmId vm, Cookie value) { SignalVm(vm, value); }, environment.clock_offset)),
        triggers_(topology_.GetScenario().faults, environment.timers, environment.clock_offset,
                  environment.listener, [this](VmId vm) { return LocatePeers(vm); }) {}

  MigrationObserver& GetObserver() override { return *this; }
  GuestProgram& GetProgram() override { return *workload_; }

  void Attach(Host& host, MemoryAllocator& allocator, DrainAgent& drain_agent) override {
    host_ = &host;
    allocator_ = &allocator;
    drain_agent_ = &drain_agent;
    for (const auto& [vm, value] : std::exchange(early_signals_, {})) host.SignalVm(vm, value);
  }

  void EnableNativeVms(NativePlatform& platform, std::string_view image) override {
    native_platform_ = &platform;
    native_image_ = image;
    platform.ObserveTraces([this](const Domain& domain, ByteSpan trace) {
      const Endpoint& endpoint = domain.GetEndpoint();
      workload_->OnTrace(endpoint.GetVmId(), endpoint.GetEpoch(), domain.GetMemory().HasDirtyLog(),
                         trace);
    });
  }

  void Execute(const runner::HostCommand& command, ReplyCallback done) override {
    if (command.has_create_vms()) {
      CreateVms(command.create_vms(), done);
    } else if (command.has_migrate()) {
      Migrate(command.migrate(), done);
    } else if (command.has_check_claims()) {
      CheckVms(command.check_claims(), done);
    } else {
      done(ExecuteAtOnce(command));
    }
  }

 private:
  // A VM may arrive at a restarted host before that is ready and calls Attach.
  void SignalVm(VmId vm, Cookie value) {
    if (host_ == nullptr) {
      early_signals_.emplace_back(vm, value);
    } else {
      host_->SignalVm(vm, value);
    }
  }

  void OnMigrationEvent(const MigrationEvent& event) override {
    // The ledger first: a trigger may end this process.
    workload_->OnMigrationEvent(event);
    triggers_.OnMigrationEvent(event);
  }

  void OnAttemptEnded(const v1::AttemptSummary& summary) override {
    workload_->OnAttemptEnded(summary);
    triggers_.OnAttemptEnded({VmId{summary.vm_id()}, summary.epoch()});
    ++(summary.outcome() == v1::MIGRATION_OUTCOME_COMPLETED ? completed_count_ : failed_count_);
  }

  void OnVcpuStarted(VmId vm, Epoch epoch) override { workload_->OnVcpuStarted(vm, epoch); }
  void OnVcpuStopped(VmId vm, Epoch epoch) override { workload_->OnVcpuStopped(vm, epoch); }

  absl::StatusOr<runner::HostReply> ExecuteAtOnce(const runner::HostCommand& command) {
    runner::HostReply reply;
    switch (command.kind_case()) {
      case runner::HostCommand::kIdentify:
        *reply.mutable_host() = host_->GetSelf().ToProto();
        return reply;
      case runner::HostCommand::kRequestStage:
        if (command.request_stage().stage() > static_cast<uint32_t>(WorkloadStage::kStopped)) break;
        workload_->RequestStage(static_cast<WorkloadStage>(command.request_stage().stage()),
                                TimePoint(Duration(command.request_stage().time_ns())));
        return reply;
      case runner::HostCommand::kGetStatus:
        *reply.mutable_status() = GetStatus();
        return reply;
      case runner::HostCommand::kSetTriggers:
        CUTOVER_RETURN_IF_ERROR(triggers_.SetTriggers(command.set_triggers()));
        return reply;
      case runner::HostCommand::kCloseLedger:
        if (!std::exchange(is_ledger_closed_, true)) CloseLedger();
        return reply;
      default:
        break;
    }
    return absl::InvalidArgumentError("unknown command: " + command.ShortDebugString());
  }

  bool IsNative(VmIndex vm) const { return native_platform_ != nullptr && topology_.IsNative(vm); }

  // A native VM keeps its claims in its memory.
  void CloseLedger() {
    for (const LocalVm& local : host_->ListVms()) {
      const VmId id{local.spec->id()};
      const std::optional<VmIndex> vm = topology_.FindVm(id);
      if (!vm || !IsNative(*vm)) continue;
      if (const std::optional<v1::GuestExit> exit = host_->GetGuestExit(id)) {
        ViolationLog(environment_.ledger)
            .Add(ViolationKind::kMemoryMismatch,
                 fmt::format("{}: its program crashed: {}", local.spec->name(),
                             exit->crash_reason()));
      }
      if (const std::optional<VmInspection> inspection = host_->InspectVm(id)) {
        NativeMemoryMap(topology_, *vm).AppendClaims(*inspection->memory, environment_.ledger);
      }
    }
    workload_->CloseLedger();
  }

  // The state of the program, in the addresses of its VmLayout.
  std::optional<VmInspection> InspectProgram(VmIndex vm) const {
    std::optional<VmInspection> inspection = host_->InspectVm(Topology::GetVmId(vm));
    if (!inspection || !IsNative(vm)) return inspection;
    const NativeMemoryMap map(topology_, vm);
    inspection->registers = map.ReadRegisters(*inspection->memory);
    inspection->memory = map.CreateLayoutView(inspection->memory);
    for (GrantEntry& grant : inspection->grants) {
      if (!grant.IsFree()) grant.page -= map.GetFirstPage();
    }
    return inspection;
  }

  runner::HostStatus GetStatus() const {
    const WorkloadStatus workload = workload_->GetStatus();
    runner::HostStatus status;
    status.set_vm_count(workload.vm_count);
    status.set_lagging_vm_count(workload.lagging_vm_count);
    status.set_busy_vm_count(std::max(workload.busy_vm_count, host_->CountBusyGuests()));
    status.set_step_count(workload.step_count);
    status.set_boot_error_count(workload.boot_error_count);
    status.set_unsettled_vm_count(std::ranges::count_if(
        host_->ListVms(), [](const LocalVm& vm) { return vm.residency != Residency::kResident; }));
    status.set_in_flight_count(triggers_.GetInFlightCount());
    status.set_completed_count(completed_count_);
    status.set_failed_attempt_count(failed_count_);
    return status;
  }

  std::vector<std::string> LocatePeers(VmId id) const {
    std::vector<std::string> hosts;
    const std::optional<VmIndex> vm = topology_.FindVm(id);
    if (!vm.has_value()) return hosts;
    for (const VmIndex peer : topology_.ListPeers(*vm)) {
      if (auto owner = host_->FindOwner(Topology::GetVmId(peer)))
        hosts.push_back(*std::move(owner));
    }
    return hosts;
  }

  void CreateVms(const runner::HostCommand::CreateVms& command, const ReplyCallback& done) {
    std::map<std::string, HostRef> refs;
    for (const v1::HostRef& ref : command.peer_hosts()) refs[ref.name()] = HostRef::FromProto(ref);
    for (const VmIndex peer : topology_.ListHostPeers(environment_.host_index)) {
      const auto ref = refs.find(topology_.GetHosts()[topology_.GetStartHost(peer)].name);
      if (ref != refs.end()) host_->AddRouteHint(Topology::GetVmId(peer), ref->second);
    }
    const std::vector<VmIndex>& vms = topology_.GetHosts()[environment_.host_index].vms;
    const Fleet::StatusCallback barrier =
        CreateBarrier(vms.size(), [done](const absl::Status& status) {
          done(status.ok() ? absl::StatusOr<runner::HostReply>(runner::HostReply()) : status);
        });
    for (const VmIndex vm : vms) CreateVm(vm, barrier);
  }

  void CreateVm(VmIndex vm, const Fleet::StatusCallback& done) {
    const auto finish = [done, name = topology_.GetVmName(vm)](const absl::Status& status) {
      done(AddContext(name, status));
    };
    if (IsNative(vm)) return CreateNativeVm(vm, finish);
    const absl::StatusOr<std::shared_ptr<GuestMemory>> image =
        allocator_->Allocate(topology_.GetMemoryBytes(vm));
    if (!image.ok()) {
      finish(image.status());
      return;
    }
    environment_.workers.Submit(
        [this, vm, memory = image->get()] { BuildImage(topology_, vm, *memory); },
        [this, vm, memory = *image, finish] {
          host_->CreateVm(topology_.GetVmSpec(vm), memory, finish);
        });
  }

  void CreateNativeVm(VmIndex vm, const Fleet::StatusCallback& done) {
    const NativeMemoryMap map(topology_, vm);
    v1::VmSpec spec = topology_.GetVmSpec(vm);
    spec.clear_has_program();
    spec.set_memory_bytes(map.GetSizeBytes());
    native_platform_->StartLoading(
        spec, std::string(native_image_), map.ListArguments(),
        [this, map, done](const absl::StatusOr<LoadedImage>& loaded) {
          if (!loaded.ok()) return done(loaded.status());
          environment_.workers.Submit(
              [map, memory = loaded->memory] { map.BuildImage(memory); },
              [this, image = *loaded, done] { host_->CreateVm(image.spec, image.memory, done); });
        });
  }

  void Migrate(const runner::HostCommand::Migrate& command, const ReplyCallback& done) {
    drain_agent_->MigrateVm(
        {.vm = VmId{command.vm_id()}, .migration = {.require_peers = command.require_peers()}},
        [done](const absl::StatusOr<v1::AttemptSummary>& summary) {
          if (!summary.ok()) {
            done(summary.status());
            return;
          }
          runner::HostReply reply;
          *reply.mutable_attempt() = *summary;
          done(reply);
        });
  }

  void CheckVms(const std::string& claims, const ReplyCallback& done) {
    absl::StatusOr<HostChecker> created = HostChecker::Create(topology_, claims);
    if (!created.ok()) {
      done(created.status());
      return;
    }
    const auto checker = std::make_shared<const HostChecker>(*std::move(created));
    const auto reply = std::make_shared<runner::HostReply>();
    const Fleet::StatusCallback barrier = CreateBarrier(
        checker->GetVms().size(), [reply, done](const absl::Status&) { done(*reply); });
    for (const VmIndex vm : checker->GetVms()) {
      std::optional<VmInspection> inspection = InspectProgram(vm);
      if (!inspection.has_value()) {
        barrier(absl::OkStatus());
        continue;
      }
      environment_.workers.Submit(
          [this, checker, vm, inspection = *std::move(inspection),
           findings = reply->add_findings()] {
            *findings = checker->CheckVm(vm, inspection, *environment_.create_page_model());
          },
          [barrier] { barrier(absl::OkStatus()); });
    }
  }

  const HostAgentEnvironment environment_;
  const Topology& topology_;
  std::unique_ptr<Workload> workload_;
  PhaseTriggers triggers_;
  Host* host_ = nullptr;
  std::vector<std::pair<VmId, Cookie>> early_signals_;
  MemoryAllocator* allocator_ = nullptr;
  DrainAgent* drain_agent_ = nullptr;
  NativePlatform* native_platform_ = nullptr;
  std::string_view native_image_;
  uint64_t completed_count_ = 0;
  uint64_t failed_count_ = 0;
  bool is_ledger_closed_ = false;
};

}  // namespace

std::unique_ptr<HostAgent> HostAgent::Create(const HostAgentEnvironment& environment) {
  return std::make_unique<WorkloadHostAgent>(environment);
}

}  // namespace cutover
