#include "drain/agent/evacuator.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <span>
#include <tuple>
#include <utility>

#include "drain/drain_settings.h"
#include "drain/scheduler/migration_order.h"
#include "drain/scheduler/rate_model.h"

namespace cutover {
namespace {

// With the usage's groups and the manifest of 40,000 VMs, these two fill a transaction.
constexpr size_t kMaxReportBytes = kMaxTransactionBytes * 5 / 16;
constexpr size_t kMaxUnlistedBytes = kMaxTransactionBytes / 8;
constexpr int64_t kMaxDeadlineWaitMs = 60'000;
constexpr Duration kStalledHandoffTime = 2s;
// How long a stopping host waits for its drain's record, which brings a plan and counts the moves.
constexpr Duration kShutdownDrainTimeout = 3s;
// Several reports long, so that one burst does not show as the rate.
constexpr Duration kWireRateWindow = 2s;
// A write-heavy guest costs up to this many copies of its memory, and nothing shows that before its
// attempt starts.
constexpr int64_t kMaxCopyCount = 3;
// Ordering more would hold up the host loop for over a millisecond.
constexpr size_t kMaxOrderedVms = 128;

bool IsLeaving(const LocalVm& vm) {
  return vm.residency == Residency::kOutgoing || vm.residency == Residency::kSealed;
}

void AddTransfers(const std::vector<LocalVm>& vms, records::HostReport& report) {
  std::map<std::string_view, const LocalVm*> vms_by_destination;
  for (const LocalVm& vm : vms) {
    if (vm.bottleneck == v1::BOTTLENECK_UNSPECIFIED) continue;
    // Of several, the one that dirties most is the likeliest to keep the link.
    const LocalVm*& chosen = vms_by_destination[vm.destination];
    if (chosen == nullptr || vm.dirty_bytes_per_second >= chosen->dirty_bytes_per_second)
      chosen = &vm;
  }
  for (const auto& [destination, vm] : vms_by_destination) {
    v1::Transfer& transfer = *report.add_transfers();
    transfer.set_destination(vm->destination);
    transfer.set_bytes_per_second(vm->page_bytes_per_second);
    transfer.set_bottleneck(vm->bottleneck);
    transfer.set_vm(vm->spec->name());
    transfer.set_dirty_bytes_per_second(vm->dirty_bytes_per_second);
    transfer.set_dirty_limit_bytes_per_second(vm->dirty_limit_bytes_per_second);
  }
}

v1::VmDrainStatus DescribeRequirements(const v1::VmSpec& spec) {
  v1::VmDrainStatus status;
  status.set_memory_bytes(spec.memory_bytes());
  status.set_anti_affinity_group(spec.anti_affinity_group());
  status.set_anti_affinity_scope(spec.anti_affinity_scope());
  status.set_affinity_group(spec.affinity_group());
  status.set_pool(spec.pool());
  if (spec.has_native()) status.set_processor_features(spec.native().processor_features());
  return status;
}

// A plan needs no more of a VM than its requirements.
void AddUnlistedVms(std::span<const LocalVm> vms, records::HostReport& report) {
  std::map<std::string, records::HostReport::VmClass*> classes;
  size_t size_bytes = 0;
  uint32_t omitted_count = 0;
  for (const LocalVm& vm : vms) {
    if (IsLeaving(vm)) continue;
    const v1::VmDrainStatus requirements = DescribeRequirements(*vm.spec);
    records::HostReport::VmClass*& vm_class = classes[requirements.SerializeAsString()];
    if (vm_class == nullptr && size_bytes > kMaxUnlistedBytes) {
      ++omitted_count;
      continue;
    }
    if (vm_class == nullptr) {
      vm_class = report.add_unlisted_vms();
      *vm_class->mutable_vm() = requirements;
      size_bytes += vm_class->ByteSizeLong();
    }
    vm_class->set_vm_count(vm_class->vm_count() + 1);
  }
  report.set_omitted_vm_count(omitted_count);
}

}  // namespace

Evacuator::Evacuator(const DrainEnvironment& environment, LocalVms& vms, DrainLedger& ledger,
                     const records::HostRecord& self, std::function<void()> request_advance)
    : environment_(environment),
      rack_(self.has_rack() ? std::optional(self.rack()) : std::nullopt),
      vms_(vms),
      ledger_(ledger),
      request_advance_(std::move(request_advance)),
      chooser_(environment.store, vms, aborts_, HostRef::FromProto(self.ref()), request_advance_) {}

void Evacuator::SetDirective(const records::HostDirective& directive, const PatchLevel& patch_level,
                             uint64_t bandwidth_bytes_per_second) {
  // A watch may skip the cancel between two drains.
  const bool is_same_drain =
      std::ranges::find_first_of(drain_ids_, directive.drain_ids()) != drain_ids_.end();
  if (!is_same_drain) {
    ResetDrainState();
    chooser_.SetPlan(directive, patch_level);
    pacer_.Start(directive.plan().fleet_source_count());
    vms_.SetPageWeight(1);
    OrderPlannedVms(directive.plan());
    start_time_ =
        environment_.timers.Now() + std::chrono::milliseconds(directive.plan().start_delay_ms());
    if (shutdown_start_time_ && directive.drain_ids().empty()) start_time_ = *shutdown_start_time_;
  }
  if (directive.resume_generation() != resume_generation_) {
    stop_reason_.clear();
    aborts_.ResetAbortCount();
  }
  if (bandwidth_bytes_per_second != bandwidth_bytes_per_second_) {
    rate_ = {};
    wire_rate_ = {};
  }
  drain_ids_.assign(directive.drain_ids().begin(), directive.drain_ids().end());
  settings_ = FillDefaults(directive.settings());
  bandwidth_bytes_per_second_ = bandwidth_bytes_per_second;
  if (settings_.urgent() && !drain_ids_.empty()) start_time_ = environment_.timers.Now();
  required_page_rate_ = 0;
  resume_generation_ = directive.resume_generation();
  is_paused_ = directive.is_paused();
  if (shutdown_start_time_) BeginShutdown();
  ApplyPeerRequirement();
}

void Evacuator::OnAssignment(const HostRef& sender, records::Assignment assignment) {
  if (chooser_.GetScheduler().OnAssignment(sender, std::move(assignment))) request_advance_();
}

void Evacuator::BeginShutdown() {
  if (!shutdown_start_time_) {
    shutdown_start_time_ = environment_.timers.Now() + kShutdownDrainTimeout;
    if (drain_ids_.empty()) start_time_ = *shutdown_start_time_;
  }
  settings_ = AdaptToShutdown(settings_);
  is_paused_ = false;
  stop_reason_.clear();
}

// An attempt takes the setting at its start. One that is too strict fails, and is then repeated.
void Evacuator::ApplyPeerRequirement() {
  for (auto& [id, state] : vm_states_) {
    if (state.destination.empty() || state.requires_peers || !settings_.require_peers()) continue;
    if (!std::exchange(state.is_cancelled, true)) vms_.CancelMigration(id);
  }
}

void Evacuator::ResetDrainState() {
  for (auto& [id, state] : vm_states_) {
    state.failures = {};
    state.no_fit_reason.clear();
  }
  moved_bytes_ = 0;
  rate_ = {};
  wire_sample_time_ = kNever;
  aborts_ = {};
  stop_reason_.clear();
}

// Only VMs of one size and one destination trade their turns, so each link carries what the plan
// expects at each time.
void Evacuator::OrderPlannedVms(const records::EvacuationPlan& plan) {
  sort_keys_.clear();
  group_sizes_.clear();
  std::map<VmId, int> target_indexes;
  for (int index = 0; index < plan.targets_size(); ++index) {
    for (const uint64_t id : plan.targets(index).vm_ids()) target_indexes[VmId{id}] = index;
  }
  if (target_indexes.size() > kMaxOrderedVms) return;
  std::map<std::pair<int, uint64_t>, std::vector<VmId>> groups;
  for (const LocalVm& vm : vms_.ListVms()) {
    const auto target = target_indexes.find(VmId{vm.spec->id()});
    if (target == target_indexes.end()) continue;
    groups[{target->second, vm.spec->memory_bytes()}].push_back(target->first);
  }
  for (const auto& [key, ids] : groups) {
    if (ids.size() <= 2) continue;
    std::vector<PeerTraffic> traffic;
    for (const VmId id : ids) traffic.push_back(vms_.CountPeerTraffic(id));
    const std::vector<size_t> order = OrderByCommonPeers(traffic);
    for (size_t turn = 0; turn < ids.size(); ++turn) sort_keys_[ids[order[turn]]] = ids[turn];
  }
}

TimePoint Evacuator::Advance(std::vector<LocalVm>& vms, bool may_start_attempts) {
  const auto refresh_list = [&] {
    if (std::exchange(is_list_outdated_, false)) vms = vms_.ListVms();
  };
  const bool is_active = IsInDrain() && !HasDeadlinePassed(settings_, environment_.get_unix_ms());
  if (!is_active) CancelAttempts();
  SetSuspended(is_active && is_paused_);
  const bool is_urgent = is_active && settings_.urgent();
  vms_.SetMigrationsUrgent(is_urgent);
  vms_.SetRequiredPageRate(is_urgent ? std::numeric_limits<double>::max() : 0);
  refresh_list();
  if (!IsInDrain()) return kNever;
  if (drain_ids_.empty() && !environment_.store.IsAvailable())
    shutdown_start_time_ = start_time_ = environment_.timers.Now() + kShutdownDrainTimeout;

  if (GetHoldReason().empty()) RejectPausedArrivals(vms);
  MonitorAttempts(vms);
  refresh_list();
  is_short_of_time_ = settings_.urgent() || IsDeadlineAtRisk(vms);
  if (may_start_attempts && GetHoldReason().empty() && !IsStartDelayed()) StartAttempts(vms);
  refresh_list();
  const v1::DrainProgress progress = MeasureProgress(vms);
  // A source that only waits for its turn needs no share of a link. The reports of hundreds would
  // cost more than their moves, and the first one a handshake.
  const bool is_dormant = pacer_.IsWaitingForFirstTurn() ||
                          (progress.in_flight_count() == 0 && !vms.empty() &&
                           pacer_.GetNextStartTime() > environment_.timers.Now() + kReportTimeout);
  if (GetHoldReason().empty() && !is_dormant) ReportToScheduler(vms);
  const bool is_copying = progress.in_flight_count() > 0 && !is_suspended_;
  rate_.AddSample(environment_.timers.Now(), progress.moved_bytes(), progress.remaining_bytes(),
                  is_copying);
  MeasureWireRate(is_copying);
  const int64_t remaining_ms = settings_.deadline_unix_ms() - environment_.get_unix_ms();
  if (settings_.deadline_unix_ms() != 0 && remaining_ms > 0 && !is_urgent) {
    required_page_rate_ =
        std::max(required_page_rate_, static_cast<double>(progress.remaining_bytes()) * 1000 /
                                          static_cast<double>(remaining_ms));
    vms_.SetRequiredPageRate(required_page_rate_);
  }
  return is_active && may_start_attempts ? GetNextEventTime() : kNever;
}

bool Evacuator::IsDeadlineAtRisk(const std::vector<LocalVm>& vms) const {
  if (settings_.deadline_unix_ms() == 0) return false;
  const uint64_t size_bytes = MeasureProgress(vms).remaining_bytes();
  const Duration copy_time =
      rate_.EstimateTime(size_bytes, bandwidth_bytes_per_second_)
          .value_or(FromSeconds(GetTransferSeconds(size_bytes, /*bandwidth_bytes_per_second=*/0)));
  return HasDeadlinePassed(settings_,
                           environment_.get_unix_ms() + kMaxCopyCount * (copy_time / 1ms));
}

void Evacuator::SetSuspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) != is_suspended) {
    vms_.SetMigrationsSuspended(is_suspended);
    is_list_outdated_ = true;
  }
}

// Such a copy would hold this host for as long as the other drain is paused.
void Evacuator::RejectPausedArrivals(const std::vector<LocalVm>& vms) {
  if (std::ranges::none_of(vms, &LocalVm::is_source_paused)) return;
  vms_.RejectPausedCopies("the destination is being drained");
  is_list_outdated_ = true;
}

void Evacuator::CancelAttempts() {
  for (auto& [id, state] : vm_states_) {
    if (!state.destination.empty() && !std::exchange(state.is_cancelled, true)) {
      vms_.CancelMigration(id);
      is_list_outdated_ = true;
    }
  }
  std::erase_if(vm_states_, [](const auto& entry) { return entry.second.destination.empty(); });
}

void Evacuator::MonitorAttempts(const std::vector<LocalVm>& vms) {
  chooser_.MonitorAttempts(vms, bandwidth_bytes_per_second_);
  if (!GetHoldReason().empty() || !environment_.store.IsAvailable()) return;
  const std::optional<VmId> straggler = chooser_.GetScheduler().TakeCancellation();
  if (!straggler || !HasAttempt(*straggler)) return;
  vm_states_[*straggler].is_cancelled = true;
  vms_.CancelMigration(*straggler);
  is_list_outdated_ = true;
}

// An attempt that waits for an unreachable destination, a frozen guest or a required peer may last
// for any time, and uses no bandwidth, so it releases its slot.
size_t Evacuator::CountUsedSlots(const std::vector<LocalVm>& vms) {
  const TimePoint now = environment_.timers.Now();
  size_t slot_count = 0;
  for (const LocalVm& vm : vms) {
    TimePoint& stall_time = vm_states_[VmId{vm.spec->id()}].stall_time;
    const bool is_waiting = vm.residency == Residency::kSealed || vm.is_blocked;
    stall_time = is_waiting ? std::min(stall_time, now) : kNever;
    if (IsInFlight(vm) && stall_time > now - kStalledHandoffTime) ++slot_count;
  }
  return slot_count;
}

void Evacuator::StartAttempts(const std::vector<LocalVm>& vms) {
  size_t slot_count = CountUsedSlots(vms);
  is_choice_deferred_ = false;
  if (slot_count >= settings_.max_in_flight() || pacer_.IsWaiting()) return;
  // Starting one attempt invalidates the host's list.
  std::vector<std::pair<v1::VmSpec, VmState*>> queue;
  for (const QueuedVm& vm : ListStartableVms(vms)) queue.emplace_back(*vm.spec, vm.state);
  std::ranges::stable_partition(queue, [&](const auto& entry) {
    return chooser_.GetScheduler().IsForTrial(VmId{entry.first.id()});
  });
  const size_t max_deferred_count = chooser_.GetScheduler().IsParallel() ? kMaxListedVmCount : 1;
  size_t deferred_count = 0;
  for (const auto& [spec, state] : queue) {
    if (pacer_.IsWaiting()) return;
    if (StartAttempt(spec, *state) && ++slot_count == settings_.max_in_flight()) return;
    if (is_choice_deferred_ && ++deferred_count == max_deferred_count) return;
  }
}

void Evacuator::ReportToScheduler(const std::vector<LocalVm>& vms) {
  SchedulerClient& scheduler = chooser_.GetScheduler();
  const TimePoint now = environment_.timers.Now();
  if (!scheduler.IsReportDue(now, /*is_empty=*/vms.empty())) return;
  const size_t slot_count = std::min<size_t>(CountUsedSlots(vms), settings_.max_in_flight());
  SchedulerClient::SourceState state{
      .vms = vms,
      .free_slot_count = static_cast<uint32_t>(settings_.max_in_flight() - slot_count),
      .bandwidth_limit = bandwidth_bytes_per_second_,
      .rack = rack_,
      .is_cancelling = std::ranges::any_of(
          vm_states_, [](const auto& entry) { return entry.second.is_cancelled; })};
  state.excluded_hosts = chooser_.ListExcludedHosts();
  for (const QueuedVm& vm : ListStartableVms(vms)) {
    if (state.waiting_vms.size() == kMaxListedVmCount) break;
    state.waiting_vms.push_back(vm.spec);
    // Room must be found before the VM has a slot, while other sources can still yield theirs.
    const HostRef* host = scheduler.FindPlannedHost(VmId{vm.spec->id()});
    const bool has_lost_host = host != nullptr && vm.state->failures.HasFailedAt(*host) &&
                               state.excluded_hosts.contains(host->name);
    if (has_lost_host || !vm.state->no_fit_reason.empty())
      state.unplaced_vm_ids.insert(vm.spec->id());
  }
  scheduler.SendReport(state, now);
}

// Higher priorities go first. Among equals large VMs do, while the destinations still have room for
// them, or those with the least data if time is short. A VM that keeps failing yields to the
// others, but not after its first failure, since they would take the last room for it.
std::vector<Evacuator::QueuedVm> Evacuator::ListStartableVms(const std::vector<LocalVm>& vms) {
  struct Entry {
    std::tuple<uint32_t, int64_t, uint64_t, uint32_t, uint64_t, VmId> sort_key;
    const v1::VmSpec* spec;
    VmState* state;
  };
  const TimePoint now = environment_.timers.Now();
  const SchedulerClient& scheduler = chooser_.GetScheduler();
  // A group has the turn of its largest VM, also once that is in flight.
  for (const LocalVm& vm : vms) {
    uint64_t& size_bytes = group_sizes_[scheduler.GetGroupId(VmId{vm.spec->id()})];
    size_bytes = std::max(size_bytes, vm.spec->memory_bytes());
  }
  std::vector<Entry> entries;
  for (const LocalVm& vm : vms) {
    if (vm.residency == Residency::kIncoming || IsLeaving(vm)) continue;
    const VmId id{vm.spec->id()};
    VmState& state = vm_states_[id];
    if (!state.destination.empty() || state.failures.retry_time > now) continue;
    if (held_vms_.contains(id)) continue;
    const auto key = sort_keys_.find(id);
    const uint64_t size_bytes = vm.spec->memory_bytes();
    const uint32_t group_id = is_short_of_time_ ? 0 : scheduler.GetGroupId(id);
    const uint64_t order_bytes = is_short_of_time_ ? scheduler.GetEstimator().GetCopyBytes(*vm.spec)
                                 : group_id == 0   ? ~size_bytes
                                                   : ~group_sizes_[group_id];
    entries.push_back(
        {{std::max(state.failures.count, 1U), -int64_t{vm.spec->priority()}, order_bytes, group_id,
          ~size_bytes, key == sort_keys_.end() ? id : key->second},
         vm.spec,
         &state});
  }
  std::ranges::sort(entries, {}, &Entry::sort_key);
  std::vector<QueuedVm> queue;
  queue.reserve(entries.size());
  for (const Entry& entry : entries) queue.push_back({entry.spec, entry.state});
  return queue;
}

bool Evacuator::StartAttempt(const v1::VmSpec& spec, VmState& state) {
  DestinationChooser::Choice choice = chooser_.Choose(spec, state.failures);
  is_choice_deferred_ = choice.is_deferred;
  if (choice.is_deferred) state.no_fit_reason.clear();
  if (!choice.host) {
    if (!choice.no_fit_reason.empty()) state.no_fit_reason = std::move(choice.no_fit_reason);
    return false;
  }
  state.no_fit_reason.clear();
  const VmId vm{spec.id()};
  is_list_outdated_ = true;
  const absl::Status status = vms_.StartMigration(
      vm, *choice.host, {.require_peers = settings_.require_peers()},
      [this, vm, size_bytes = spec.memory_bytes(), host = *choice.host](const auto& summary) {
        FinishAttempt(vm, size_bytes, host, summary);
      });
  if (status.ok()) {
    pacer_.RecordStart();
    state.destination = choice.host->name;
    state.requires_peers = settings_.require_peers();
  } else {
    state.failures.Record(*choice.host, std::string(status.message()), environment_.timers.Now(),
                          environment_.store.GetRandom());
  }
  return status.ok();
}

void Evacuator::RecordMove(VmId vm, uint64_t memory_bytes) {
  ledger_.RecordMove(vm);
  moved_bytes_ += memory_bytes;
}

bool Evacuator::HasAttempt(VmId vm) const {
  const auto state = vm_states_.find(vm);
  return state != vm_states_.end() && !state->second.destination.empty();
}

void Evacuator::FinishAttempt(VmId vm, uint64_t memory_bytes, const HostRef& destination,
                              const v1::AttemptSummary& summary) {
  request_advance_();
  if (summary.outcome() == v1::MIGRATION_OUTCOME_COMPLETED) {
    vm_states_.erase(vm);
    aborts_.RecordCompletion(destination);
    chooser_.RecordAttempt(destination, summary.outcome());
    RecordMove(vm, memory_bytes);
    return;
  }
  VmState& state = vm_states_[vm];
  state.destination.clear();
  if (std::exchange(state.is_cancelled, false) || summary.was_cancelled()) return;

  const TimePoint now = environment_.timers.Now();
  ledger_.RecordFailedAttempt();
  chooser_.RecordAttempt(destination, summary.outcome());
  state.failures.Record(destination, summary.reason(), now, environment_.store.GetRandom());
  // An abort during an outage of the directory says nothing of the destination.
  if (summary.outcome() != v1::MIGRATION_OUTCOME_REFUSED && environment_.store.IsAvailable()) {
    aborts_.RecordAbort(destination, now);
    CheckAbortLimit(summary.reason());
  }
}

void Evacuator::CheckAbortLimit(const std::string& last_reason) {
  const Duration window = std::chrono::milliseconds(settings_.abort_window_ms());
  if (!aborts_.IsAbortLimitReached(settings_.max_aborts(), window)) return;
  stop_reason_ = fmt::format("{} or more attempts aborted in a row; the last: {}",
                             aborts_.GetAbortCount(), last_reason);
}

TimePoint Evacuator::GetNextEventTime() const {
  const TimePoint now = environment_.timers.Now();
  TimePoint next_time = IsStartDelayed() ? start_time_ : kNever;
  if (pacer_.IsWaiting()) next_time = std::min(next_time, pacer_.GetNextStartTime());
  if (settings_.deadline_unix_ms() != 0) {
    const int64_t wait_ms = settings_.deadline_unix_ms() - environment_.get_unix_ms();
    next_time =
        std::min(next_time, now + std::chrono::milliseconds(std::min(wait_ms, kMaxDeadlineWaitMs)));
  }
  for (const auto& [id, state] : vm_states_) {
    if (state.failures.retry_time > now) next_time = std::min(next_time, state.failures.retry_time);
  }
  return next_time;
}

const Evacuator::VmState& Evacuator::GetState(const LocalVm& vm) const {
  static const VmState kInitialState;
  const auto state = vm_states_.find(VmId{vm.spec->id()});
  return state == vm_states_.end() ? kInitialState : state->second;
}

bool Evacuator::IsInFlight(const LocalVm& vm) const {
  return IsLeaving(vm) || !GetState(vm).destination.empty();
}

std::string Evacuator::GetHoldReason() const {
  if (HasDeadlinePassed(settings_, environment_.get_unix_ms())) return "the deadline has passed";
  if (is_paused_) return "the drain is paused";
  if (!stop_reason_.empty()) return "the host has stopped draining";
  return "";
}

void Evacuator::MeasureWireRate(bool is_copying) {
  const TimePoint now = environment_.timers.Now();
  const uint64_t sent_bytes = vms_.GetSentPageBytes();
  if (!is_copying || wire_sample_time_ == kNever) {
    wire_rate_ = {};
  } else if (const Duration interval = now - wire_sample_time_; interval > Duration::zero()) {
    wire_rate_.AddSample(static_cast<double>(sent_bytes - wire_sample_bytes_) / ToSeconds(interval),
                         interval, kWireRateWindow);
  }
  wire_sample_time_ = is_copying ? now : kNever;
  wire_sample_bytes_ = sent_bytes;
}

v1::DrainProgress Evacuator::MeasureProgress(const std::vector<LocalVm>& vms) const {
  v1::DrainProgress progress;
  progress.set_moved_bytes(IsInDrain() ? moved_bytes_ : 0);
  for (const LocalVm& vm : vms) {
    const uint64_t size_bytes = vm.spec->memory_bytes();
    const uint64_t remaining_bytes =
        IsLeaving(vm) ? std::min(vm.remaining_bytes, size_bytes) : size_bytes;
    progress.set_remaining_vm_count(progress.remaining_vm_count() + 1);
    progress.set_in_flight_count(progress.in_flight_count() + (IsInFlight(vm) ? 1 : 0));
    progress.set_remaining_bytes(progress.remaining_bytes() + remaining_bytes);
    progress.set_moved_bytes(progress.moved_bytes() + size_bytes - remaining_bytes);
  }
  return progress;
}

void Evacuator::DescribeWait(const LocalVm& vm, v1::VmDrainStatus& status) const {
  const VmState& state = GetState(vm);
  const auto set_wait = [&](v1::WaitReason reason, std::string detail) {
    status.set_wait_reason(reason);
    status.set_wait_detail(std::move(detail));
  };
  status.set_failure_count(state.failures.count);
  if (IsInFlight(vm)) {
    status.set_destination(IsLeaving(vm) ? vm.destination : state.destination);
    status.set_dirty_bytes_per_second(vm.dirty_bytes_per_second);
    status.set_dirty_limit_bytes_per_second(vm.dirty_limit_bytes_per_second);
    set_wait(v1::WAIT_REASON_MIGRATING, is_suspended_ ? GetHoldReason() : vm.wait_reason);
  } else if (vm.residency == Residency::kIncoming) {
    set_wait(v1::WAIT_REASON_INCOMING, vm.wait_reason);
  } else if (!IsInDrain()) {
    set_wait(v1::WAIT_REASON_NOT_DRAINING, "");
  } else if (!GetHoldReason().empty()) {
    set_wait(v1::WAIT_REASON_NOT_DRAINING, GetHoldReason());
  } else if (held_vms_.contains(VmId{vm.spec->id()})) {
    set_wait(v1::WAIT_REASON_QUEUED, "smaller VMs are leaving its destination to make room");
  } else if (!state.no_fit_reason.empty()) {
    set_wait(v1::WAIT_REASON_NO_DESTINATION, state.no_fit_reason);
  } else if (state.failures.retry_time > environment_.timers.Now()) {
    set_wait(v1::WAIT_REASON_BACKOFF, state.failures.last_reason);
  } else if (IsStartDelayed()) {
    set_wait(v1::WAIT_REASON_QUEUED, "the hosts of a drain start one after another");
  } else if (pacer_.IsWaiting()) {
    set_wait(v1::WAIT_REASON_QUEUED, "attempts are paced, so that etcd is not overloaded");
  } else if (is_choice_deferred_) {
    set_wait(v1::WAIT_REASON_QUEUED, "its destination is chosen when the link has room");
  } else {
    set_wait(v1::WAIT_REASON_QUEUED, fmt::format("max_in_flight is {}", settings_.max_in_flight()));
  }
}

void Evacuator::FillReport(const std::vector<LocalVm>& vms, records::HostReport& report) const {
  report.set_stop_reason(stop_reason_);
  AddTransfers(vms, report);
  if (IsInDrain()) {
    report.set_bytes_per_second(vms.empty() ? 0 : static_cast<uint64_t>(wire_rate_.GetRate()));
    report.set_bandwidth_limit_bytes_per_second(bandwidth_bytes_per_second_);
  }
  size_t report_bytes = 0;
  bool is_blocked = !IsInDrain() || !GetHoldReason().empty();
  for (const LocalVm& vm : vms) {
    if (report_bytes > kMaxReportBytes) break;
    v1::VmDrainStatus& status = *report.add_vms() = DescribeRequirements(*vm.spec);
    status.set_id(vm.spec->id());
    status.set_name(vm.spec->name());
    status.set_priority(vm.spec->priority());
    DescribeWait(vm, status);
    is_blocked |= status.wait_reason() == v1::WAIT_REASON_NO_DESTINATION;
    report_bytes += status.ByteSizeLong();
  }
  AddUnlistedVms(std::span(vms).subspan(report.vms_size()), report);
  v1::DrainProgress& progress = *report.mutable_progress();
  progress = MeasureProgress(vms);
  const std::optional<Duration> estimate =
      rate_.EstimateTime(progress.remaining_bytes(), bandwidth_bytes_per_second_);
  if (estimate && !is_blocked) progress.set_estimated_remaining_ms(*estimate / 1ms);
}

}  // namespace cutover
