#include "workload/workload.h"

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <utility>

#include "workload/guest.h"
#include "workload/probes.h"
#include "workload/program.h"

namespace cutover {
namespace {

class HostWorkload final : public Workload {
 public:
  HostWorkload(const Topology& topology, HostIndex host, const Clock& clock, Ledger& ledger,
               SignalFunction signal_vm, Duration clock_offset)
      : context_(topology, host, ledger, clock_offset),
        clock_(clock),
        signal_vm_(std::move(signal_vm)) {}

  void OnTimer(Vcpu& vcpu) override { RunCallback(vcpu, HandleTimer); }
  void OnInterrupt(Vcpu& vcpu) override { RunCallback(vcpu, HandleInterrupt); }
  void OnWritable(Vcpu& vcpu) override { RunCallback(vcpu, HandleWritable); }

  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override {
    RunCallback(vcpu, [&](Guest& guest) { HandleCompletions(guest, completions); });
  }

  void OnSignal(Vcpu& vcpu, Cookie value) override {
    RunCallback(vcpu, [&](Guest& guest) { HandleSignal(guest, value); });
  }

  void OnMigrationEvent(const MigrationEvent& event) override {
    const std::optional<AttemptKey> attempt =
        FindAttempt(event.attempt, event.source.name, event.destination.name);
    if (!attempt) return;
    context_.ledger.Append(
        PhaseEvent{*attempt, GetClockTime(), static_cast<uint64_t>(event.phase)});
    SignalProbes(context_.topology, attempt->vm, event, signal_vm_);
  }

  void OnAttemptEnded(const v1::AttemptSummary& summary) override {
    const std::optional<AttemptKey> attempt = FindAttempt({VmId{summary.vm_id()}, summary.epoch()},
                                                          summary.source(), summary.destination());
    if (!attempt) return;
    context_.ledger.Append(AttemptEnd{*attempt, GetClockTime(),
                                      static_cast<uint64_t>(summary.outcome()),
                                      summary.longest_throttle_us(), summary.wire_bytes()});
  }

  void OnVcpuStarted(VmId id, Epoch epoch) override {
    const std::optional<VmIndex> vm = RecordVcpuEvent(id, epoch, /*is_start=*/true);
    if (!vm) return;
    running_vms_.insert(*vm);
    if (requested_stage_ == WorkloadStage::kStopped) SignalStage(*vm);
  }

  void OnVcpuStopped(VmId id, Epoch epoch) override {
    if (const auto vm = RecordVcpuEvent(id, epoch, /*is_start=*/false)) running_vms_.erase(*vm);
  }

  void RequestStage(WorkloadStage stage, TimePoint time) override {
    requested_stage_ = stage;
    stage_time_ = time;
    for (const VmIndex vm : running_vms_) SignalStage(vm);
  }

  WorkloadStatus GetStatus() const override {
    WorkloadStatus status{
        .vm_count = static_cast<uint32_t>(running_vms_.size()),
        .step_count = step_count_,
        .boot_error_count = context_.violations.GetCount(ViolationKind::kBootError)};
    for (const VmIndex vm : running_vms_) {
      const auto entry = vms_.find(Topology::GetVmId(vm));
      const bool has_run = entry != vms_.end();
      if ((has_run ? entry->second.stage : WorkloadStage::kCreated) < requested_stage_) {
        ++status.lagging_vm_count;
      }
      if (has_run && entry->second.is_busy) ++status.busy_vm_count;
    }
    return status;
  }

  void CloseLedger() override {
    if (context_.totals.is_closed != 0) return;
    for (const VmIndex vm : running_vms_) {
      context_.ledger.Append(SurvivingVm{vm, context_.totals.host});
    }
    context_.totals.is_closed = 1;
  }

 private:
  struct HostedVm {
    // As of its last callback here.
    WorkloadStage stage = WorkloadStage::kCreated;
    bool is_busy = false;
    Resident resident;
  };

  template <typename Handler>
  void RunCallback(Vcpu& vcpu, const Handler& handle) {
    const VmId id = vcpu.GetVmId();
    if (id != last_id_) {
      last_vm_ = &GetHostedVm(vcpu, id);
      last_id_ = id;
    }
    HostedVm& vm = *last_vm_;
    Guest guest(vcpu, context_, vm.resident);
    handle(guest);
    ++step_count_;
    vm.stage = guest.registers.stage;
    vm.is_busy = guest.registers.outstanding_call_count > 0 || guest.registers.queue_length > 0;
  }

  HostedVm& GetHostedVm(const Vcpu& vcpu, VmId id) {
    const auto [entry, is_new] = vms_.try_emplace(id);
    if (is_new) {
      Resident& resident = entry->second.resident;
      vcpu.Load(0, ViewMutableBytes(resident.layout));
      resident.claims = context_.ledger.AppendZeroed<ChannelClaim>(resident.layout.outbound_count);
    }
    return entry->second;
  }

  int64_t GetClockTime() const {
    return (clock_.Now() - context_.clock_offset).time_since_epoch().count();
  }

  void SignalStage(VmIndex vm) {
    const Signal signal{SignalKind::kRequestStage, static_cast<uint32_t>(requested_stage_),
                        stage_time_.time_since_epoch().count()};
    signal_vm_(Topology::GetVmId(vm), signal.Encode());
  }

  // Nullopt for a VM or a host that is not the scenario's.
  std::optional<AttemptKey> FindAttempt(AttemptId attempt, std::string_view source_name,
                                        std::string_view destination_name) const {
    const std::optional<VmIndex> vm = context_.topology.FindVm(attempt.vm);
    const std::optional<HostIndex> source = context_.topology.FindHost(source_name);
    const std::optional<HostIndex> destination = context_.topology.FindHost(destination_name);
    if (!vm || !source || !destination) return std::nullopt;
    return AttemptKey{
        .vm = *vm, .source = *source, .destination = *destination, .epoch = attempt.epoch};
  }

  std::optional<VmIndex> RecordVcpuEvent(VmId id, Epoch epoch, bool is_start) {
    const std::optional<VmIndex> vm = context_.topology.FindVm(id);
    if (vm) {
      context_.ledger.Append(VcpuEvent{*vm, context_.totals.host, epoch, GetClockTime(), is_start});
    }
    return vm;
  }

  ProgramContext context_;
  const Clock& clock_;
  const SignalFunction signal_vm_;
  WorkloadStage requested_stage_ = WorkloadStage::kCreated;
  TimePoint stage_time_;
  uint64_t step_count_ = 0;
  std::set<VmIndex> running_vms_;
  // Every VM that has ever run here.
  absl::flat_hash_map<VmId, HostedVm> vms_;
  VmId last_id_{};
  // Set again after each insertion, which may move the entries.
  HostedVm* last_vm_ = nullptr;
};

}  // namespace

std::unique_ptr<Workload> Workload::Create(const Topology& topology, HostIndex host,
                                           const Clock& clock, Ledger& ledger,
                                           SignalFunction signal_vm, Duration clock_offset) {
  return std::make_unique<HostWorkload>(topology, host, clock, ledger, std::move(signal_vm),
                                        clock_offset);
}

}  // namespace cutover
