#include "drain/agent/drain_agent.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/check.h"
#include "directory/records/vm_attributes.h"
#include "drain/agent/directive_tracker.h"
#include "drain/agent/evacuator.h"
#include "drain/agent/foreign_attempt_monitor.h"
#include "drain/agent/load_sampler.h"
#include "drain/agent/peer_monitor.h"
#include "drain/agent/rack_admission.h"
#include "drain/agent/relocator.h"
#include "drain/agent/single_migration.h"
#include "drain/agent/usage_publisher.h"
#include "drain/commands/drain_report.h"
#include "drain/scheduler/rack_scheduler.h"
#include "drain/snapshot_io.h"

namespace cutover {
namespace {

// The host does not announce that a VM has arrived or that it is empty, so the agent polls, but
// only while one of the two is expected.
constexpr Duration kPollInterval = 50ms;
constexpr Duration kPacedPollInterval = 250ms;
constexpr Duration kFirstEmptyPollInterval = 1ms;

// The least time between two writes of the host's usage.
constexpr Duration kWriteInterval = 20ms;
constexpr Duration kWriteIntervalWhileMigrating = 500ms;
// Up to 300 sources then write 100 reports a second together, and none seems unreachable.
constexpr Duration kWriteIntervalPerSource = 10ms;
constexpr Duration kMaxSourceWriteInterval = 3s;

// An update lists every VM, and a write holds them all. These bound the share of the host's loop
// and of the directory that a host with thousands of VMs spends on them.
constexpr Duration kUpdateIntervalPerVm = 10us;
constexpr Duration kWriteIntervalPerVm = 200us;
// A drain of up to this many VMs refills its slots at once.
constexpr ptrdiff_t kMaxUnthrottledDrainVmCount = 512;

// Keeps a write within a transaction. Admission still refuses a VM of a group that is left out.
constexpr size_t kMaxPublishedGroupBytes = kMaxTransactionBytes / 8;

// A drain's cap lets a stopping host copy its VMs in this time. systemd forces a reboot after three
// times as long.
constexpr Duration kShutdownCopyTime = 600s;

// Half of the time that a client waits for a host's status.
constexpr Duration kConfirmationTimeout = 500ms;

bool IsMigrating(const LocalVm& vm) {
  return vm.residency != Residency::kResident && vm.residency != Residency::kSettling;
}

class DrainAgentImpl final : public DrainAgent {
 public:
  DrainAgentImpl(const records::HostRecord& self, DrainAgentOptions options,
                 const DrainEnvironment& environment)
      : self_(self),
        options_(std::move(options)),
        environment_(environment),
        bandwidth_bytes_per_second_(options_.bandwidth_bytes_per_second),
        publisher_(
            environment, HostRef::FromProto(self.ref()),
            [this](bool is_complete) { return CollectRecords(is_complete); },
            [this] { OnRecordsWritten(); }),
        update_timer_(environment.timers, [this] { Update(); }) {}

  void Start(LocalVms& vms, std::function<void()> on_ready) override {
    vms_ = &vms;
    on_ready_ = std::move(on_ready);
    evacuator_ = std::make_unique<Evacuator>(environment_, vms, ledger_, self_,
                                             [this] { NotifyVmsChanged(); });
    relocator_.emplace(environment_, vms, *this, [this] { return evacuator_->IsRunning(); });
    foreign_attempts_.emplace(environment_, vms);
    peer_monitor_.emplace(environment_.timers, vms, [this] { NotifyVmsChanged(); });
    load_sampler_.emplace(environment_.timers, vms);
    vms.SetSchedulerMessageCallback(std::bind_front(&DrainAgentImpl::OnSchedulerMessage, this));
    capacity_monitor_.emplace(
        environment_.timers, vms, self_.memory_bytes(), options_.measure_admissible_bytes,
        std::vector{options_.get_max_vm_count, options_.get_max_native_guest_count,
                    options_.get_max_native_guest_bytes},
        [this] { NotifyVmsChanged(); });
    tracker_ = std::make_unique<DirectiveTracker>(environment_, HostRef::FromProto(self_.ref()),
                                                  [this] { ApplyDirective(); });
  }

  absl::Status Admit(const v1::VmSpec& spec) override {
    if (!is_directive_known_) return absl::UnavailableError("the host is starting");
    // A directive that this build cannot read may be a cordon.
    CUTOVER_RETURN_IF_ERROR(tracker_->GetStatus());
    if (IsCordoned()) {
      return absl::FailedPreconditionError(
          fmt::format("host {} is cordoned{}", GetName(),
                      is_closed_for_patch_ ? ", since its maintenance.command has started"
                      : is_stopping_       ? ", since it was asked to stop"
                                           : ""));
    }
    HostCapacity capacity{.pool = self_.pool(),
                          .capacity_bytes = self_.memory_bytes(),
                          .used_bytes = vms_->GetUsedBytes()};
    if (!spec.anti_affinity_group().empty()) {
      for (const LocalVm& vm : vms_->ListVms()) {
        // A VM that returns while its sealed copy is still here does not conflict with itself.
        if (vm.spec->id() == spec.id()) continue;
        capacity.anti_affinity_groups.insert(vm.spec->anti_affinity_group());
      }
    }
    NotifyVmsChanged();
    CUTOVER_RETURN_IF_ERROR(capacity.Admit(spec, GetName()));
    const auto has_vm = [&](const records::HostUsage& usage) {
      return std::ranges::count(usage.anti_affinity_vm_ids(), spec.id()) > 0;
    };
    return rack_admission_.Admit(spec, has_vm(published_usage_) && has_vm(collected_usage_));
  }

  void MigrateVm(const MigrateVmRequest& request, MigrateCallback done) override {
    const uint64_t id = next_migration_id_++;
    uint64_t memory_bytes = 0;
    for (const LocalVm& vm : vms_->ListVms()) {
      if (VmId{vm.spec->id()} == request.vm) memory_bytes = vm.spec->memory_bytes();
    }
    const auto attempt_unix_ms = std::make_shared<int64_t>();
    auto finish = [this, id, memory_bytes, vm = request.vm, attempt_unix_ms,
                   done = std::move(done)](const auto& result) {
      const MigrateCallback callback = done;
      if (result.ok() && result->outcome() == v1::MIGRATION_OUTCOME_COMPLETED) {
        evacuator_->RecordMove(vm, memory_bytes);
        // The result may arrive long after the VM has left.
        const int64_t duration_ms = result->end_unix_ms() - GetStartUnixMs(*result);
        ledger_.RecordDeparture(vm, *attempt_unix_ms + duration_ms);
      }
      migrations_.erase({vm, id});
      NotifyVmsChanged();
      callback(result);
    };
    if (evacuator_->IsSuspended()) {
      const absl::Status error = absl::FailedPreconditionError(
          fmt::format("the drain of host {} is paused; resume or cancel it first", GetName()));
      migrations_[{request.vm, id}].rejection = environment_.store.Schedule(
          0s, [=] { finish(absl::StatusOr<v1::AttemptSummary>(error)); });
      return;
    }
    migrations_[{request.vm, id}].migration = std::make_unique<SingleMigration>(
        environment_.store, *vms_, GetName(), GetPatchLevel(), request,
        [this, attempt_unix_ms] { *attempt_unix_ms = environment_.get_unix_ms(); }, finish);
  }

  bool CancelMigration(VmId vm) override {
    bool is_cancelled = std::ranges::any_of(vms_->ListVms(), [&](const LocalVm& local) {
      return VmId{local.spec->id()} == vm && local.residency == Residency::kOutgoing;
    });
    for (auto& [key, call] : migrations_) {
      if (key.first == vm && call.migration != nullptr) is_cancelled |= call.migration->Cancel();
    }
    vms_->CancelMigration(vm);
    return is_cancelled;
  }

  void RunRelocations(const std::vector<Relocation>& relocations,
                      std::function<bool()> is_abandoned, RelocationCallback done) override {
    relocator_->Run(relocations, std::move(is_abandoned), std::move(done));
  }

  void QueryLoad(const HostRef& host, LoadCallback done) override {
    load_sampler_->QueryLoad(host, std::move(done));
  }

  void NotifyVmsChanged() override {
    empty_poll_interval_ = kFirstEmptyPollInterval;
    if (!is_directive_known_) return;
    update_timer_.StartNoLaterThan(std::max(environment_.timers.Now(), next_update_time_));
  }

  void BeginShutdown() override {
    is_stopping_ = true;
    // The source of such a copy may be paused for any time.
    vms_->RejectIncomingCopies(fmt::format("host {} was asked to stop", GetName()));
    evacuator_->BeginShutdown();
    min_cap_bytes_per_second_ = vms_->GetUsedBytes() / (kShutdownCopyTime / 1s);
    EnforceDirective();
  }

  void CloseForPatch() override {
    is_closed_for_patch_ = true;
    BeginShutdown();
  }

  bool IsShutdownRecorded() const override {
    return directive_.cordon_generation() != 0 &&
           (!directive_.drain_ids().empty() || vms_->IsEmpty());
  }

  bool HasPublishedShutdown() const override {
    return published_usage_.is_stopping() && IsSafeToReboot() && ledger_.IsRecorded() &&
           published_usage_.safe_cordon_generation() == directive_.cordon_generation();
  }

  records::HostReport CreateReport() const override { return CreateReport(vms_->ListVms()); }

  records::HostReport CreateReport(const std::vector<LocalVm>& vms) const {
    records::HostReport report;
    evacuator_->FillReport(vms, report);
    ledger_.FillReport(report);
    peer_monitor_->FillReport(report);
    if (IsCordoned() && !IsSafeToReboot())
      report.set_witness_hold_reason(vms_->GetWitnessHoldReason());
    return report;
  }

  bool IsCordoned() const override { return directive_.cordon_generation() != 0 || is_stopping_; }
  bool IsDraining() const override {
    return (!directive_.drain_ids().empty() || is_stopping_) && !IsSafeToReboot();
  }
  bool IsSafeToReboot() const override {
    // A hold does not take back an answer on which the operator may have acted.
    const bool is_held = vms_->IsHeldAsWitness() && collected_usage_.safe_cordon_generation() !=
                                                        directive_.cordon_generation();
    return directive_.cordon_generation() != 0 && vms_->IsEmpty() && !ledger_.HasRemainingVms() &&
           !is_held;
  }
  uint64_t GetDirectiveGeneration() const override { return directive_.generation(); }

  RequestHandle ConfirmSafeToReboot(std::function<void(bool)> done) override {
    if (IsMutated(environment_.mutation, Mutation::kTrustAppliedCordon))
      return environment_.store.Schedule(0s, [this, done] { done(IsSafeToReboot()); });
    SnapshotQuery query{.is_logged = true};
    query.AddHost(GetName());
    return ReadSnapshot(
        environment_.store, query, {}, kConfirmationTimeout,
        [this, done = std::move(done)](const absl::StatusOr<DrainSnapshot>& snapshot) {
          done(snapshot.ok() && IsSafeToReboot() &&
               snapshot->GetHost(GetName()).directive.cordon_generation() ==
                   directive_.cordon_generation());
        });
  }

 private:
  // It has one of the two.
  struct MigrateCall {
    std::unique_ptr<SingleMigration> migration;
    RequestHandle rejection;
  };

  const std::string& GetName() const { return self_.ref().name(); }
  PatchLevel GetPatchLevel() const { return {self_.version(), directive_.last_drained_id()}; }

  void OnSchedulerMessage(const HostRef& sender, const std::string& bytes) {
    records::SchedulerMessage message;
    if (!message.ParseFromString(bytes)) return;
    if (message.has_assignment()) {
      evacuator_->OnAssignment(sender, std::move(*message.mutable_assignment()));
    } else if (message.has_relocation_request()) {
      relocator_->OnRequest(sender, message.relocation_request());
    } else if (message.has_relocation_reply()) {
      relocator_->OnReply(message.relocation_reply());
    } else if (message.has_load_query()) {
      load_sampler_->OnQuery(sender, message.load_query());
    } else if (message.has_load()) {
      load_sampler_->OnLoad(sender, message.load());
    } else if (message.has_report()) {
      records::SchedulerMessage answer;
      *answer.mutable_assignment() =
          scheduler_.AnswerReport(sender.name, std::move(*message.mutable_report()));
      vms_->SendSchedulerMessage(sender, answer.SerializeAsString());
    }
  }

  void ApplyDirective() {
    // This also runs after each reconnection, when the stored usage may have been lost.
    // A new directive leads to a write, whose compare shows that too.
    if (std::exchange(is_directive_known_, true) &&
        tracker_->GetDirective().generation() == directive_.generation()) {
      publisher_.RequestCheck();
    }
    directive_ = tracker_->GetDirective();
    ledger_.SetDrains(directive_);
    EnforceDirective();
  }

  void EnforceDirective() {
    vms_->SetWitnessStatus(IsCordoned(),
                           self_.has_rack() ? std::optional(self_.rack()) : std::nullopt);
    const uint64_t cap = directive_.settings().bandwidth_bytes_per_second();
    const uint64_t limit = GetLowerLimit(options_.bandwidth_bytes_per_second,
                                         cap == 0 ? 0 : std::max(cap, min_cap_bytes_per_second_));
    if (std::exchange(bandwidth_bytes_per_second_, limit) != limit) {
      options_.set_bandwidth_limit(limit);
    }
    evacuator_->SetDirective(directive_, GetPatchLevel(), limit);
    relocator_->SetDirective(directive_);
    Update();
    publisher_.RequestWrite(0s);
  }

  void UpdateLedger(const std::vector<LocalVm>& vms) {
    ledger_.Update(vms, [this](VmId vm) {
      const auto migration = migrations_.lower_bound({vm, 0});
      return evacuator_->HasAttempt(vm) ||
             (migration != migrations_.end() && migration->first.first == vm);
    });
  }

  void OnRecordsWritten() {
    if (!ledger_.IsRecorded()) NotifyVmsChanged();
    ledger_.MarkRecorded();
    published_usage_ = collected_usage_;
    if (published_usage_.safe_cordon_generation() != 0 && !directive_.drain_ids().empty() &&
        options_.on_drained) {
      options_.on_drained();
    }
    if (on_ready_) std::exchange(on_ready_, nullptr)();
  }

  void Update() {
    std::vector<LocalVm> vms = vms_->ListVms();
    if (evacuator_->IsInDrain()) UpdateLedger(vms);
    if (foreign_attempts_->EndOverdueAttempts(vms, *evacuator_, directive_.settings()))
      vms = vms_->ListVms();
    peer_monitor_->SetVmCount(vms.size());
    evacuator_->SetHeldVms(relocator_->ListHeldVms());
    // If this host died, nothing else would show that a VM which has left belongs to the drain.
    const TimePoint next_event_time = evacuator_->Advance(vms, ledger_.IsRecorded());
    if (!ledger_.IsRecorded()) publisher_.RequestWrite(0s);
    const TimePoint now = environment_.timers.Now();
    const ptrdiff_t exempt_count = IsDraining() ? kMaxUnthrottledDrainVmCount : 0;
    // The update of an uncordoned host only leads to a write.
    next_update_time_ = now + std::max<ptrdiff_t>(std::ssize(vms) - exempt_count, 0) *
                                  (IsCordoned() ? kUpdateIntervalPerVm : kWriteIntervalPerVm);
    if (IsSafeToReboot()) {
      publisher_.RequestWrite(0s);
      return;
    }
    const bool is_migrating = IsDraining() || std::ranges::any_of(vms, IsMigrating);
    publisher_.RequestWrite(
        std::max({is_migrating ? kWriteIntervalWhileMigrating : kWriteInterval,
                  std::ssize(vms) * kWriteIntervalPerVm,
                  std::min(directive_.plan().fleet_source_count() * kWriteIntervalPerSource,
                           kMaxSourceWriteInterval)}));

    update_timer_.StartNoLaterThan(std::max(next_event_time, next_update_time_));
    if (IsCordoned() && vms.empty()) {
      update_timer_.StartNoLaterThan(now + empty_poll_interval_);
      empty_poll_interval_ = std::min(2 * empty_poll_interval_, kPollInterval);
    } else if (is_migrating ||
               std::ranges::count(vms, Residency::kSettling, &LocalVm::residency) > 0) {
      const bool is_idle = !environment_.store.IsAvailable() ||
                           ((evacuator_->IsPaced() || evacuator_->IsSuspended()) &&
                            std::ranges::none_of(vms, IsMigrating));
      update_timer_.StartNoLaterThan(
          std::max(now + (is_idle ? kPacedPollInterval : kPollInterval), next_update_time_));
    }
  }

  void AddGuestLimits(const std::vector<LocalVm>& vms, records::HostUsage& usage) const {
    if (options_.get_max_vm_count)
      usage.set_vm_slots(std::max<uint64_t>(options_.get_max_vm_count(), vms.size()) - vms.size());
    if (options_.get_max_native_guest_count) {
      const auto is_native = [](const LocalVm& vm) { return vm.spec->has_native(); };
      const uint64_t count = std::ranges::count_if(vms, is_native);
      usage.set_native_guest_slots(std::max(options_.get_max_native_guest_count(), count) - count);
    }
    if (options_.get_max_native_guest_bytes)
      usage.set_max_native_guest_bytes(options_.get_max_native_guest_bytes());
  }

  // Those that other hosts' admissions depend on come first.
  void AddGroups(const std::vector<LocalVm>& vms, records::HostUsage& usage) const {
    std::set<std::pair<std::string, uint64_t>> rack_members;
    std::set<std::pair<std::string, uint64_t>> host_members;
    std::set<std::string> affinity_groups;
    rack_admission_.AddPendingGroups(rack_members);
    for (const LocalVm& vm : vms) {
      const v1::VmSpec& spec = *vm.spec;
      if (!spec.affinity_group().empty()) affinity_groups.insert(spec.affinity_group());
      if (spec.anti_affinity_group().empty()) continue;
      (HasRackScope(spec) ? rack_members : host_members)
          .emplace(spec.anti_affinity_group(), spec.id());
    }
    size_t size_bytes = 0;
    for (const auto* members : {&rack_members, &host_members}) {
      for (const auto& [group, id] : *members) {
        size_bytes += group.size() + sizeof(id);
        if (size_bytes > kMaxPublishedGroupBytes) return;
        usage.add_anti_affinity_groups(group);
        usage.add_anti_affinity_vm_ids(id);
      }
    }
    for (const std::string& group : affinity_groups) {
      size_bytes += group.size();
      if (size_bytes > kMaxPublishedGroupBytes) return;
      usage.add_affinity_groups(group);
    }
  }

  UsagePublisher::Records CollectRecords(bool is_complete) {
    const std::vector<LocalVm> vms = vms_->ListVms();
    UpdateLedger(vms);
    UsagePublisher::Records current{.shows_liveness = IsDraining()};
    records::HostUsage& usage = current.usage;
    for (const LocalVm& vm : vms) {
      usage.set_used_bytes(usage.used_bytes() + vm.spec->memory_bytes());
      if (vm.residency == Residency::kIncoming) {
        usage.set_incoming_bytes(usage.incoming_bytes() + vm.spec->memory_bytes());
        // A VM that is being created has no epoch yet.
        current.expects_transition |= vm.epoch > 0 && !IsDraining();
      } else {
        usage.set_vm_count(usage.vm_count() + 1);
      }
    }
    usage.set_runs_scheduler(true);
    AddGroups(vms, usage);
    usage.set_bandwidth_bytes_per_second(options_.bandwidth_bytes_per_second);
    usage.set_directive_generation(directive_.generation());
    usage.set_directory_generation(tracker_->GetCheckedGeneration());
    if (IsSafeToReboot()) usage.set_safe_cordon_generation(directive_.cordon_generation());
    // The hold may have arrived since Update found the host safe, and stopped polling.
    if (IsCordoned() && vms_->IsHeldAsWitness()) {
      update_timer_.StartNoLaterThan(environment_.timers.Now() + kPollInterval);
    }
    usage.set_processor_features(options_.processor_features);
    AddGuestLimits(vms, usage);
    usage.set_is_stopping(is_stopping_);
    usage.set_is_closed_for_patch(is_closed_for_patch_);
    if (const uint64_t bytes = capacity_monitor_->GetCapacityBytes(); bytes < self_.memory_bytes())
      usage.set_limited_capacity_bytes(bytes);
    collected_usage_ = usage;
    current.report = CreateReport(vms);
    current.manifests = ledger_.CollectManifests(current.report, is_complete);
    return current;
  }

  records::HostRecord self_;
  DrainAgentOptions options_;
  DrainEnvironment environment_;
  LocalVms* vms_ = nullptr;
  std::function<void()> on_ready_;

  // Null before Start.
  std::unique_ptr<DirectiveTracker> tracker_;
  records::HostDirective directive_;
  DrainLedger ledger_{HostRef::FromProto(self_.ref())};
  // Of the write in progress, and of the last one that has applied.
  records::HostUsage collected_usage_;
  records::HostUsage published_usage_;
  bool is_stopping_ = false;
  bool is_closed_for_patch_ = false;
  uint64_t min_cap_bytes_per_second_ = 0;
  bool is_directive_known_ = false;
  uint64_t bandwidth_bytes_per_second_;

  std::unique_ptr<Evacuator> evacuator_;
  std::optional<Relocator> relocator_;
  std::optional<PeerMonitor> peer_monitor_;
  std::optional<ForeignAttemptMonitor> foreign_attempts_;
  RackAdmission rack_admission_{environment_.store, self_, [this] { publisher_.RequestWrite(0s); }};
  RackScheduler scheduler_{environment_.store};
  std::optional<LoadSampler> load_sampler_;
  std::optional<CapacityMonitor> capacity_monitor_;
  UsagePublisher publisher_;
  // By VM and call.
  std::map<std::pair<VmId, uint64_t>, MigrateCall> migrations_;
  uint64_t next_migration_id_ = 0;
  Timer update_timer_;
  TimePoint next_update_time_;
  Duration empty_poll_interval_ = kFirstEmptyPollInterval;
};

}  // namespace

std::unique_ptr<DrainAgent> DrainAgent::Create(const records::HostRecord& self,
                                               DrainAgentOptions options,
                                               const DrainEnvironment& environment) {
  return std::make_unique<DrainAgentImpl>(self, std::move(options), environment);
}

}  // namespace cutover
