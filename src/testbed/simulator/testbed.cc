#include "simulator/testbed.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/check.h"

namespace cutover::simulator {
namespace {

constexpr std::array kPhaseNames = {"started",  "precopy", "prepared",     "paused",
                                    "cut",      "ready",   "release_sent", "committed",
                                    "released", "resumed", "gate_opened"};

}  // namespace

class Testbed::Extension final : public HostExtension, public MigrationObserver {
 public:
  Extension(Testbed& testbed, VirtualHost& host)
      : testbed_(testbed), host_(host), machine_(host.GetProcess().GetMachine()) {}

  MigrationObserver& GetObserver() override { return *this; }
  GuestProgram* GetProgram() override { return testbed_.program_; }

  void OnMigrationEvent(const MigrationEvent& event) override {
    testbed_.GetFabric().Trace(machine_, "PHASE {}: vm {} epoch {}, {} to {}",
                               kPhaseNames.at(static_cast<size_t>(event.phase)), event.attempt.vm,
                               event.attempt.epoch, event.source.name, event.destination.name);
    testbed_.OnMigrationEvent(event);
  }

  void OnAttemptEnded(const v1::AttemptSummary& summary) override {
    testbed_.GetFabric().Trace(machine_, "ENDED: vm {} epoch {} {} {}", summary.vm_id(),
                               summary.epoch(), v1::MigrationOutcome_Name(summary.outcome()),
                               summary.reason());
    testbed_.attempts_.push_back(summary);
  }

  void OnVcpuStarted(VmId vm, Epoch epoch) override {
    testbed_.GetFabric().Trace(machine_, "vCPU of vm {} started at epoch {}", vm, epoch);
    testbed_.execution_checker_.OnVcpuStarted(host_, vm, epoch);
  }

  void OnVcpuStopped(VmId vm, Epoch epoch) override {
    testbed_.GetFabric().Trace(machine_, "vCPU of vm {} stopped at epoch {}", vm, epoch);
    testbed_.execution_checker_.OnVcpuStopped(host_, vm);
  }

 private:
  Testbed& testbed_;
  VirtualHost& host_;
  Machine& machine_;
};

WorldOptions CreateWorldOptions(uint32_t host_count, const HostOptions& core) {
  WorldOptions options;
  for (uint32_t index = 0; index < host_count; ++index) {
    options.hosts.push_back(
        {.name = fmt::format("h{}", index), .core = core, .skew = GetDefaultSkew(index)});
  }
  return options;
}

Testbed::Testbed(WorldOptions options, GuestProgram* program)
    : program_(program), world_(std::move(options), [this](VirtualHost& host) {
        return std::make_unique<Extension>(*this, host);
      }) {
  CUTOVER_CHECK(world_.RunUntil([this] { return world_.AreAllHostsReady(); }, kDefaultTimeout));
}

VmId Testbed::CreateVm(uint32_t host_index, v1::VmSpec spec, std::shared_ptr<GuestMemory> image) {
  const VmId vm{GetVmCount() + 1};
  spec.set_id(static_cast<uint64_t>(vm));
  if (spec.name().empty()) spec.set_name(GetVmName(vm));
  vm_names_[vm] = spec.name();
  VirtualHost& host = GetHost(host_index);
  const auto result = std::make_shared<std::optional<absl::Status>>();
  host.GetProcess().Post([&host, spec, image = std::move(image), result] {
    host.GetCore().CreateVm(spec, image,
                            [result](const absl::Status& status) { *result = status; });
  });
  if (const absl::Status status = Await(result); !status.ok()) {
    violations_.Add("vm {} was not created: {}", vm, status.ToString());
  }
  return vm;
}

VmId Testbed::CreateVm(uint32_t host_index, PageIndex page_count) {
  v1::VmSpec spec;
  spec.set_memory_bytes(uint64_t{page_count} * kPageSize);
  return CreateVm(host_index, spec);
}

void Testbed::RestoreDirectory(const MemoryDatabase::Backup& backup) {
  RememberRecordedEpochs();
  world_.GetDirectory().Restore(backup);
}

void Testbed::RememberRecordedEpochs() {
  for (const auto& [vm, name] : vm_names_) {
    const records::VmRecord record = world_.ReadVm(vm).value_or(VmView()).record;
    const bool is_destroyed = record.state() == records::VmRecord::DESTROYED;
    Epoch& epoch = epochs_before_restore_[vm];
    epoch = is_destroyed ? std::numeric_limits<Epoch>::max() : std::max(epoch, record.epoch());
  }
}

VirtualHost* Testbed::FindOwner(VmId vm) {
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    VirtualHost& host = GetHost(index);
    if (host.IsReady() && host.GetCore().InspectVm(vm)) return &host;
  }
  return nullptr;
}

Future<v1::GuestReply> Testbed::StartCall(VmId vm, const ApiCall& call) {
  auto result = std::make_shared<std::optional<v1::GuestReply>>();
  // Each call has its own client, until that would fill a VM's session table.
  constexpr size_t kMinClientCount = 256;
  decltype(idle_clients_)::node_type idle;
  if (clients_.size() >= kMinClientCount) idle = idle_clients_.extract(vm);
  GuestClient& client =
      idle ? *idle.mapped() : clients_.emplace_back(world_, vm, clients_.size() + 1);
  // Posted, because a phase hook may not call a host.
  world_.GetOperator().Post([this, vm, &client, call, result] {
    client.Call(call.call, call.remote, [this, vm, &client, result](const auto& reply) {
      idle_clients_.emplace(vm, &client);
      v1::GuestReply failure;
      failure.set_error("status");
      failure.set_message(reply.status().ToString());
      *result = reply.value_or(failure);
    });
  });
  return result;
}

Future<v1::AttemptSummary> Testbed::StartMigration(VmId vm, uint32_t destination_index,
                                                   const MigrationRequest& request) {
  auto result = std::make_shared<std::optional<v1::AttemptSummary>>();
  const auto fail = [result](std::string_view reason) {
    result->emplace().set_reason(std::string(reason));
  };
  world_.GetOperator().Post([=, this] {
    VirtualHost* source = FindOwner(vm);
    if (source == nullptr) {
      fail("no host owns the VM");
      return;
    }
    source->GetProcess().Post([=, this, destination = GetHost(destination_index).GetRef()] {
      is_starting_migration_ = true;
      const absl::Status status = source->GetCore().StartMigration(
          vm, destination, request, [=, this](const v1::AttemptSummary& summary) {
            if (source->IsDead()) return;
            if (request.waits_for_record) CheckAttemptIsRecorded(summary);
            *result = summary;
          });
      is_starting_migration_ = false;
      if (!status.ok()) fail(status.ToString());
    });
  });
  return result;
}

void Testbed::CheckAttemptIsRecorded(const v1::AttemptSummary& summary) {
  if (epochs_before_restore_[VmId{summary.vm_id()}] >= summary.epoch()) return;
  const records::VmRecord record = world_.ReadVm(VmId{summary.vm_id()}).value_or(VmView()).record;
  if (record.state() == records::VmRecord::DESTROYED || record.epoch() > summary.epoch() + 1)
    return;
  const bool has_moved = summary.outcome() == v1::MIGRATION_OUTCOME_COMPLETED;
  if (record.epoch() != summary.epoch() + (has_moved ? 0 : 1) ||
      record.owner().name() != (has_moved ? summary.destination() : summary.source())) {
    violations_.Add("a request was answered with {{{}}}, and the record is {{{}}}",
                    summary.ShortDebugString(), record.ShortDebugString());
  }
}

void Testbed::OnNextPhase(MigrationPhase phase, PhaseHook hook) {
  next_phase_hooks_.emplace_back(phase, std::move(hook));
}

void Testbed::RunUntilPhase(MigrationPhase phase) {
  const auto is_reached = std::make_shared<std::optional<bool>>();
  OnNextPhase(phase, [is_reached](const MigrationEvent&) { *is_reached = true; });
  Await(is_reached);
}

void Testbed::OnMigrationEvent(const MigrationEvent& event) {
  const VirtualHost* destination = nullptr;
  for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
    if (GetHost(index).GetRef().IsSameIncarnation(event.destination)) destination = &GetHost(index);
  }
  execution_checker_.OnMigrationEvent(event, destination);
  if (every_phase_hook_) every_phase_hook_(event);
  std::vector<PhaseHook> due_hooks;
  next_phase_hooks_.remove_if([&](const auto& entry) {
    if (entry.first == event.phase) due_hooks.push_back(entry.second);
    return entry.first == event.phase;
  });
  for (const PhaseHook& hook : due_hooks) hook(event);
}

uint64_t Testbed::PartitionOneWay(uint32_t from, uint32_t to) {
  return GetFabric().AddFault({.from = &world_.GetMachine(from), .to = &world_.GetMachine(to)});
}

}  // namespace cutover::simulator
