#include "workload/workload.h"

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <utility>

#include "workload/guest.h"
#include "workload/probes.h"
#include "workload/program.h"
#include "workload/trace_reader.h"

namespace cutover {
namespace {

class HostWorkload final : public Workload {
 public:
  HostWorkload(const Topology& topology, HostIndex host, const Clock& clock, Ledger& ledger,
               SignalFunction signal_vm, Duration clock_offset)
      : topology_(topology),
        ledger_(ledger),
        totals_(ledger.Append(HostTotals{.host = host})),
        violations_(ledger),
        recorder_(topology, host, ledger, violations_),
        context_{topology.GetScenario(), clock_offset, totals_, recorder_},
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

  void OnTrace(VmId id, Epoch epoch, bool is_migrating, ByteSpan trace) override {
    const std::optional<VmIndex> index = topology_.FindVm(id);
    if (!index) return;
    last_id_ = {};
    HostedVm& vm = vms_[id];
    if (vm.trace_reader == nullptr) {
      vm.trace_reader =
          std::make_unique<TraceReader>(topology_, *index, ledger_, totals_, violations_);
    }
    const TraceHeader header = vm.trace_reader->ReadTrace(trace, epoch, is_migrating);
    ++step_count_;
    vm.stage = header.stage;
    vm.is_busy = header.is_busy;
  }

  void OnMigrationEvent(const MigrationEvent& event) override {
    const std::optional<AttemptKey> attempt =
        FindAttempt(event.attempt, event.source.name, event.destination.name);
    if (!attempt) return;
    ledger_.Append(PhaseEvent{*attempt, GetClockTime(), static_cast<uint64_t>(event.phase)});
    SignalProbes(topology_, attempt->vm, event, signal_vm_);
  }

  void OnAttemptEnded(const v1::AttemptSummary& summary) override {
    const std::optional<AttemptKey> attempt = FindAttempt({VmId{summary.vm_id()}, summary.epoch()},
                                                          summary.source(), summary.destination());
    if (!attempt) return;
    ledger_.Append(AttemptEnd{
        *attempt, GetClockTime(), static_cast<uint64_t>(summary.outcome()),
        summary.longest_throttle_us(), summary.wire_bytes(),
        summary.has_first_round_us() ? static_cast<int64_t>(summary.first_round_us()) : -1,
        summary.first_round_bytes(), static_cast<uint64_t>(summary.bottleneck())});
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
    WorkloadStatus status{.vm_count = static_cast<uint32_t>(running_vms_.size()),
                          .step_count = step_count_,
                          .boot_error_count = violations_.GetCount(ViolationKind::kBootError)};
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
    if (totals_.is_closed != 0) return;
    for (const VmIndex vm : running_vms_) {
      ledger_.Append(SurvivingVm{vm, totals_.host});
    }
    totals_.is_closed = 1;
  }

 private:
  struct HostedVm {
    // As of its last callback here.
    WorkloadStage stage = WorkloadStage::kCreated;
    bool is_busy = false;
    Resident resident;
    // Instead of `resident`, for a native VM.
    std::unique_ptr<TraceReader> trace_reader;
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
    vm.is_busy = guest.IsBusy();
  }

  HostedVm& GetHostedVm(const Vcpu& vcpu, VmId id) {
    const auto [entry, is_new] = vms_.try_emplace(id);
    if (is_new) {
      Resident& resident = entry->second.resident;
      vcpu.Load(0, ViewMutableBytes(resident.layout));
      resident.claims = ledger_.AppendZeroed<ChannelClaim>(resident.layout.outbound_count);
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
    const std::optional<VmIndex> vm = topology_.FindVm(attempt.vm);
    const std::optional<HostIndex> source = topology_.FindHost(source_name);
    const std::optional<HostIndex> destination = topology_.FindHost(destination_name);
    if (!vm || !source || !destination) return std::nullopt;
    return AttemptKey{
        .vm = *vm, .source = *source, .destination = *destination, .epoch = attempt.epoch};
  }

  std::optional<VmIndex> RecordVcpuEvent(VmId id, Epoch epoch, bool is_start) {
    const std::optional<VmIndex> vm = topology_.FindVm(id);
    if (vm) {
      ledger_.Append(VcpuEvent{*vm, totals_.host, epoch, GetClockTime(), is_start});
    }
    return vm;
  }

  const Topology& topology_;
  Ledger& ledger_;
  HostTotals& totals_;
  ViolationLog violations_;
  LedgerRecorder recorder_;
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
