#include "drain/scheduler/rack_solver.h"

#include <algorithm>
#include <climits>
#include <functional>
#include <limits>
#include <ranges>
#include <utility>

namespace cutover {
namespace {

// Measured rates are this uncertain, so a smaller excess over the goal moves no VM.
constexpr double kGoalTolerance = 1.1;
// A host that is chosen for a VM should end well within that.
constexpr double kChoiceTolerance = (1 + kGoalTolerance) / 2;
// A group that needs less than this share of the goal on a healthy host gains too little by a
// split.
constexpr double kMinSplitFraction = 0.5;
// An attempt takes up to this long to start, so small VMs need more than one in the queue.
constexpr double kAttemptStartSeconds = 0.1;

// The least gain for a cancel that is likely to be wasted.
constexpr Duration kSpeculativeCancelMargin = 30s;

// A search that has failed is repeated once each source has reported again.
constexpr Duration kSearchInterval = 2 * kReportInterval;
// Long enough for the evictions, and for the wait before a cancel.
constexpr Duration kClaimLifetime = kReportTimeout + kCancelMargin;
// How many VMs a trial tries, and how many hosts an eviction. Each costs a pass over the table.
constexpr size_t kMaxSearchCount = 8;

constexpr double kNeverSeconds = std::numeric_limits<double>::infinity();

bool HasAffinity(const records::SourceReport::Vm& vm) {
  return !vm.spec().affinity_group().empty();
}

// The rate that the source has shown, and that nothing of its own prevents now.
double GetReachableRate(const RateModel::Source& source) {
  const double rate = source.rate.GetRate();
  return std::ranges::any_of(source.report.paths(), IsLimitedAtSource)
             ? std::clamp(static_cast<double>(source.report.bytes_per_second()), 1.0,
                          std::max(rate, 1.0))
             : std::max(
                   {rate, source.proven_rate, source.limit_rate > 0 ? 0 : source.peak_rate, 1.0});
}

bool NeedsCancelForTrial(const RateModel::Source& source) {
  const records::SourceReport& report = source.report;
  return source.trial && FindPath(report, source.trial->destination).attempt_count() == 0 &&
         (report.waiting_vms().empty() || report.free_slot_count() == 0);
}

bool IsExcluded(const records::SourceReport& report, const std::string& destination) {
  return std::ranges::count(report.excluded_hosts(), destination) > 0;
}

// The waiting VMs from the last, and then each path's newest attempt.
std::vector<const records::SourceReport::Vm*> ListTrialVms(const records::SourceReport& report) {
  std::vector<const records::SourceReport::Vm*> vms;
  for (const auto& vm : std::views::reverse(report.waiting_vms())) vms.push_back(&vm);
  for (const auto& path : report.paths()) {
    if (!path.attempts().empty()) vms.push_back(&path.attempts(0));
  }
  return vms;
}

}  // namespace

bool RackSolver::Context::IsMoved(const Vm& vm) const {
  return std::ranges::count(plan.moves, &vm, &Move::vm) > 0;
}

WaitingGroup RackSolver::Context::GetGroup(const Vm& vm) const {
  return {source.report, vm, std::bind_front(&Context::IsMoved, this)};
}

bool IsQueueShort(uint64_t in_flight_bytes, uint64_t vm_bytes, double rate) {
  return in_flight_bytes <= vm_bytes ||
         GetTransferSeconds(in_flight_bytes, static_cast<uint64_t>(rate)) <= kAttemptStartSeconds;
}

records::Assignment RackSolver::Solve(const std::string& source_name, records::SourceReport report,
                                      const CandidateList& candidates, TimePoint now) {
  now_ = now;
  lacks_room_ = false;
  Plan& plan = plans_[source_name];
  plan.moves.clear();
  Source& source = model_.AddReport(source_name, std::move(report), now);
  const double trial_rate = model_.GetTrialRate(source);
  needs_candidates_ =
      model_.IsActive(source) && (trial_rate > 0 || source.trial || !plan.evicted_vm_ids.empty() ||
                                  source.report.has_unplaced_vms() || HasLatePath(source));
  if (needs_candidates_) listing_end_time_ = now + kReportTimeout;
  if (!needs_candidates_) plan.straggler_time = kNever;
  if (needs_candidates_ && source.report.lists_vms() && !candidates.hosts.empty())
    ChangePlan(source, plan, source.IsMeasured() ? trial_rate : 0, candidates);

  records::Assignment assignment;
  assignment.set_sequence_number(source.report.sequence_number());
  assignment.set_are_planned_vms_started(ArePlannedVmsStarted(source.report.drain_id()));
  assignment.set_weight(source.weight);
  assignment.set_needs_vms(now < listing_end_time_);
  if (source.trial && source.trial->rate.GetRate() == 0)
    assignment.set_trial_destination(source.trial->destination);
  if (source.trial || source.proven_rate > 0) {
    assignment.set_mode(records::Assignment::PARALLEL);
  } else if (!needs_candidates_ && model_.IsActive(source) && model_.AreRatesEven()) {
    assignment.set_mode(records::Assignment::FULL_QUEUE);
  }
  for (const Move& move : plan.moves) {
    records::Assignment::Move& added = *assignment.add_moves();
    added.set_vm_id(move.vm->spec().id());
    *added.mutable_destination() = move.destination.ToProto();
    if (move.has_attempt) assignment.set_cancelled_vm_id(added.vm_id());
  }
  return assignment;
}

void RackSolver::RemoveDrain(uint64_t drain_id) {
  model_.RemoveDrain(drain_id);
  std::erase_if(plans_,
                [&](const auto& entry) { return !model_.GetSources().contains(entry.first); });
}

std::set<std::string> RackSolver::ListNamedHosts() const {
  std::set<std::string> names;
  for (const Source& source : std::views::values(model_.GetSources())) {
    names.insert(source.report.spare_hosts().begin(), source.report.spare_hosts().end());
    for (const Path& path : source.report.paths()) names.insert(path.destination());
  }
  return names;
}

bool RackSolver::ArePlannedVmsStarted(uint64_t drain_id) const {
  TimePoint start_time = kNever;
  for (const Source& source : std::views::values(model_.GetSources())) {
    if (source.report.drain_id() != drain_id) continue;
    start_time = std::min(start_time, source.first_report_time);
    const auto& paths = source.report.paths();
    if (model_.IsActive(source) && std::ranges::any_of(paths, &Path::planned_memory_bytes) &&
        std::ranges::any_of(paths, [](const Path& path) {
          return path.attempt_count() > 0 || !path.started_memory_bytes().empty();
        })) {
      return false;
    }
  }
  return now_ - start_time >= kReportTimeout;
}

// True during a first trial that is almost certain to succeed, for whose result no VM need wait.
bool RackSolver::IsSuspected(const Source& source, const std::string& destination) const {
  return source.trial && source.trial->slow_destination == destination && source.proven_rate == 0 &&
         source.limit_rate == 0 &&
         source.trial->base_rate < kUnhealthyFraction * model_.GetExpectedRate(source);
}

bool RackSolver::IsLate(const Source& source, const std::string& destination, double load_bytes,
                        double goal_seconds) const {
  const RateModel::Destination& measured = model_.GetDestination(destination);
  if (!measured.is_proven) return IsSuspected(source, destination);
  const double rate = measured.rate.GetRate();
  return load_bytes > rate * (kGoalTolerance * goal_seconds + ToSeconds(source.window / 2)) ||
         rate < kUnhealthyFraction * model_.GetExpectedRate(source);
}

bool RackSolver::HasLatePath(const Source& source) const {
  return std::ranges::any_of(source.report.paths(), [&](const Path& path) {
    if (!model_.GetDestination(path.destination()).is_proven) return false;
    double load_bytes = 0;
    for (const Source& sender : std::views::values(model_.GetSources())) {
      const Path& other = FindPath(sender.report, path.destination());
      if (model_.IsActive(sender))
        load_bytes += static_cast<double>(other.in_flight_bytes() + other.planned_bytes());
    }
    return IsLate(source, path.destination(), load_bytes, model_.GetGoalSeconds(source));
  });
}

void RackSolver::ChangePlan(Source& source, Plan& plan, double trial_rate,
                            const CandidateList& candidates) {
  const double expected_rate = model_.GetExpectedRate(source);
  const double goal_seconds = model_.GetGoalSeconds(source);
  Context context{source, plan, expected_rate, goal_seconds,
                  DestinationTable(model_, candidates, expected_rate,
                                   std::max({expected_rate, trial_rate,
                                             source.trial ? source.trial->target_rate : 0}),
                                   goal_seconds)};
  for (const auto& [name, other] : model_.GetSources()) {
    for (const Move& move : plans_.at(name).moves) {
      if (Row* row = context.table.FindRow(move.destination.name))
        context.table.MoveVm(other.report, *move.vm, *row, move.has_attempt);
    }
  }
  std::erase_if(claims_, [&](const Claim& claim) { return claim.end_time <= now_; });
  for (const Claim& claim : claims_) claim.AddTo(context.table.FindRow(claim.host));
  if (trial_rate > 0) StartTrial(context, trial_rate);
  CancelStraggler(context);
  if (source.trial) FeedTrial(context);
  MoveWaitingVms(context);
  plan.evicted_vm_ids.clear();
}

// Another host of the source's plan if that is no worse, or else one with room for a whole group,
// since no VM must then leave its peers.
const DestinationTable::Row* RackSolver::SelectTrialRow(Context& context,
                                                        const DestinationTable::RowFilter& filter) {
  const records::SourceReport& report = context.source.report;
  DestinationTable& table = context.table;
  for (const Vm& vm : report.waiting_vms()) {
    const Row* planned = table.FindRow(vm.destination());
    if (planned != nullptr && filter(*planned) && planned->rate > context.source.rate.GetRate())
      return planned;
  }
  const Row* row = nullptr;
  if (!report.waiting_vms().empty()) {
    row = table.SelectRow(report, context.GetGroup(*report.waiting_vms().rbegin()).GetTotal(),
                          /*goal_seconds=*/0, filter);
  }
  const std::vector<const Vm*> vms = ListTrialVms(report);
  for (const Vm* vm : vms | std::views::take(kMaxSearchCount)) {
    if (row == nullptr) row = table.SelectRow(report, *vm, /*goal_seconds=*/0, filter);
  }
  return row;
}

// If no source is faster, the limit may be a downlink, so it prefers another rack.
void RackSolver::StartTrial(Context& context, double trial_rate) {
  Source& source = context.source;
  const records::SourceReport& report = source.report;
  const double rate = source.rate.GetRate();
  const double max_seconds = kSlowFraction * source.GetSeconds(rate);
  const bool is_speculative = trial_rate > context.expected_rate;
  const auto is_idle = [&](const Row& row) {
    return FindPath(report, row.GetName()).attempt_count() == 0 &&
           row.rate >= kUnhealthyFraction * rate && row.GetFinishSeconds() < max_seconds &&
           !IsExcluded(report, row.GetName());
  };
  const auto used_racks = context.table.ListReceivingRacks(report);
  const auto is_in_other_rack = [&](const Row& row) {
    return is_idle(row) && !used_racks.contains(row.candidate->rack);
  };
  const Row* row = is_speculative ? SelectTrialRow(context, is_in_other_rack) : nullptr;
  if (row == nullptr && is_speculative && source.limit_rate == 0 && source.proven_rate == 0 &&
      model_.SeemsLimitedAtSource(source)) {
    // Only another rack could refute the bottleneck that it names.
    source.limit_rate = rate;
    return;
  }
  if (row == nullptr) row = SelectTrialRow(context, is_idle);
  if (const std::vector<const Vm*> vms = ListTrialVms(report); row == nullptr && !vms.empty())
    row = FindFasterRow(context, *vms.front(), max_seconds);
  if (row == nullptr || !is_idle(*row)) {
    source.next_trial_time = now_ + kSearchInterval;
    return;
  }
  source.trial = {.destination = row->GetName(),
                  .target_rate = trial_rate,
                  .base_rate = rate,
                  .is_speculative = is_speculative};
  for (const Path& path : report.paths()) {
    if (IsLimitedBeyondSource(path)) source.trial->slow_destination = path.destination();
  }
}

// A trial takes only as many VMs as a measurement needs, the last of the queue first, and with
// their peers if possible. It ends if its host has failed or is full.
void RackSolver::FeedTrial(Context& context) {
  const records::SourceReport& report = context.source.report;
  const RateModel::Trial& trial = *context.source.trial;
  Row* row = context.table.FindRow(trial.destination);
  if (row == nullptr || IsExcluded(report, trial.destination)) return context.source.trial.reset();
  if (trial.rate.GetRate() > 0) return;
  const Path& path = FindPath(report, trial.destination);
  const double rate =
      std::min(row->rate, std::max(context.expected_rate, trial.base_rate / kUnhealthyFraction));
  uint64_t queued_bytes = path.in_flight_bytes() + path.planned_bytes();
  for (const Vm& vm : std::views::reverse(report.waiting_vms())) {
    if (static_cast<double>(queued_bytes) > rate * ToSeconds(2 * kReportInterval)) break;
    if (context.IsMoved(vm) || std::cmp_less(row->free_bytes, vm.spec().memory_bytes()) ||
        (HasAffinity(vm) && !std::ranges::all_of(report.waiting_vms(), HasAffinity)) ||
        !context.table.MayMove(report, vm, *row)) {
      continue;
    }
    const WaitingGroup group = context.GetGroup(vm);
    const bool takes_peers = !group.HasStartedPeer() && group.FitsOn(context.table, *row);
    for (const Vm* member : group.GetVms() | std::views::take(takes_peers ? INT_MAX : 1)) {
      AddMove(context, *member, *row, /*has_attempt=*/false);
      queued_bytes += member->copy_bytes();
    }
  }
  if (queued_bytes == 0 && context.plan.moves.empty() && context.plan.straggler_time == kNever)
    context.source.trial.reset();
}

std::optional<Duration> RackSolver::GetCancelMargin(const Source& source, const Path& path) const {
  const records::SourceReport& report = source.report;
  const auto path_rate = static_cast<double>(path.bytes_per_second());
  if (path.attempts().empty() || path_rate == 0) return std::nullopt;
  const RateModel::Destination& measured = model_.GetDestination(path.destination());
  const double own_rate = IsLimitedAtSource(path) ? measured.rate.GetRate() : path_rate;
  const double rate_fraction = own_rate / GetReachableRate(source);
  if (measured.is_proven && rate_fraction <= 0.5)
    return std::min(rate_fraction < kUnhealthyFraction ? source.window : kCancelMargin,
                    kCancelMargin);
  if (IsSuspected(source, path.destination())) return kCancelMargin;
  // Otherwise only for a trial that has no other VM or slot, and if little is lost should it fail.
  const Vm& vm = path.attempts(0);
  if (!NeedsCancelForTrial(source) ||
      (4 * (vm.copy_bytes() - vm.remaining_bytes()) > report.remaining_bytes() &&
       2 * path_rate >= source.peak_rate)) {
    return std::nullopt;
  }
  const bool is_doubtful = source.trial->is_speculative || IsLimitedAtSource(path) ||
                           2 * path_rate >= source.trial->target_rate ||
                           (source.limit_rate > 0 && 2 * path_rate >= source.limit_rate);
  return is_doubtful ? kSpeculativeCancelMargin : kCancelMargin;
}

void RackSolver::CancelStraggler(Context& context) {
  const Source& source = context.source;
  for (const Path& path : source.report.paths()) {
    const std::optional<Duration> margin = GetCancelMargin(source, path);
    if (!margin) continue;
    // The destination's other senders also finish or leave, so the time lies between that at this
    // source's share and that at its whole rate.
    const auto path_rate = static_cast<double>(path.bytes_per_second());
    const double whole_rate = model_.GetDestination(path.destination()).rate.GetRate();
    const double seconds_per_byte = (1 / path_rate + 1 / std::max(path_rate, whole_rate)) / 2;
    // The source would not end sooner than this anyway.
    const bool is_proven = model_.GetDestination(path.destination()).is_proven;
    const double min_seconds =
        source.trial && !is_proven
            ? std::max(source.trial->is_speculative ? 0 : context.goal_seconds,
                       source.GetSeconds(source.trial->target_rate))
            : std::max(context.goal_seconds, source.GetSeconds(GetReachableRate(source)));
    auto queued_bytes = static_cast<double>(path.in_flight_bytes());
    for (const Vm& vm : path.attempts()) {
      const double max_seconds =
          (queued_bytes * seconds_per_byte - ToSeconds(*margin)) / kGoalTolerance;
      if (max_seconds < min_seconds) break;
      if (static_cast<double>(vm.copy_bytes()) >
          max_seconds * source.GetMaxPathRate(path.destination()))
        continue;
      Row* row = FindFasterRow(context, vm, max_seconds);
      if (row == nullptr) continue;
      // The waiting VMs would otherwise take that room.
      ClaimRoom(vm, *row);
      if (!std::exchange(context.has_straggler, true)) CancelWhenDue(context, path, vm, *row);
      queued_bytes -= static_cast<double>(vm.remaining_bytes());
    }
  }
  if (!context.has_straggler) context.plan.straggler_time = kNever;
}

// The destination may recover, so an attempt gets as long as a new one needs to catch up. A new
// path may also take seconds to get its share, unless it has lost a trial.
void RackSolver::CancelWhenDue(Context& context, const Path& path, const Vm& vm, Row& row) {
  TimePoint& straggler_time = context.plan.straggler_time;
  straggler_time = std::min(straggler_time, now_);
  // Once a trial has gained nothing, no host is taken to be faster than the source has been.
  const double new_rate =
      std::max(context.expected_rate, context.source.limit_rate == 0 ? row.rate : 0);
  const Duration repeat_time =
      FromSeconds(static_cast<double>(vm.copy_bytes() - vm.remaining_bytes()) / new_rate);
  const RateModel::Destination& measured = model_.GetDestination(path.destination());
  const bool is_for_trial = NeedsCancelForTrial(context.source);
  const Duration min_time = measured.is_proven && measured.has_lost_trial ? 0s : kCancelMargin;
  const bool is_due = (measured.is_proven || is_for_trial) &&
                      now_ - straggler_time >= std::max(repeat_time, min_time);
  if (!is_due) return;
  if (is_for_trial) context.source.trial->destination = row.GetName();
  AddMove(context, vm, row, /*has_attempt=*/true);
}

void RackSolver::ClaimRoom(const Vm& vm, Row& row) {
  if (std::ranges::count(claims_, vm.spec().id(), &Claim::vm_id) > 0) return;
  claims_.push_back({vm.spec().id(), row.GetName(), static_cast<int64_t>(vm.spec().memory_bytes()),
                     static_cast<double>(vm.copy_bytes()), now_ + kClaimLifetime});
  claims_.back().AddTo(&row);
}

void RackSolver::Claim::AddTo(Row* row, int sign) const {
  if (row == nullptr) return;
  row->free_bytes -= sign * memory_bytes;
  row->load_bytes += sign * copy_bytes;
}

std::optional<double> RackSolver::GetMaxMoveSeconds(Context& context, const Vm& vm) const {
  const Row* planned = context.table.FindRow(vm.destination());
  const std::optional<RateModel::Trial>& trial = context.source.trial;
  if (planned == nullptr || (trial && trial->destination == vm.destination()) ||
      !IsLate(context.source, vm.destination(), HasAffinity(vm) ? 0 : planned->load_bytes,
              context.goal_seconds)) {
    return std::nullopt;
  }
  // From an unhealthy host it moves even if that gains no time.
  return std::max(planned->GetFinishSeconds() / kGoalTolerance,
                  kGoalTolerance * context.goal_seconds);
}

// A late host first loses the VMs and the whole groups that leave no peer behind. Only if it is
// still late does it lose the rest of a group that has started, or else single members.
void RackSolver::MoveWaitingVms(Context& context) {
  for (const bool may_split : {false, true}) {
    std::set<std::pair<uint32_t, std::string_view>> visited_groups;
    for (const Vm& vm : context.source.report.waiting_vms()) {
      if (context.IsMoved(vm)) continue;
      if (vm.group_id() == 0 || vm.is_unplaced() ||
          context.plan.evicted_vm_ids.contains(vm.spec().id())) {
        if (!may_split) MoveWaitingVm(context, vm);
        continue;
      }
      if (visited_groups.emplace(vm.group_id(), vm.destination()).second)
        MoveLateGroup(context, vm, may_split);
    }
  }
}

void RackSolver::MoveLateGroup(Context& context, const Vm& vm, bool may_split) {
  const std::optional<double> max_seconds = GetMaxMoveSeconds(context, vm);
  if (!max_seconds) return;
  const WaitingGroup group = context.GetGroup(vm);
  const Row& planned = *context.table.FindRow(vm.destination());
  const double seconds = static_cast<double>(group.GetTotal().copy_bytes()) / planned.rate;
  if (may_split && context.IsHealthy(planned) && seconds < kMinSplitFraction * context.goal_seconds)
    return;
  const bool has_moved =
      group.HasStartedPeer() == may_split && MoveGroup(context, group, *max_seconds);
  if (has_moved || !may_split) return;
  for (const Vm* member : group.GetVms()) MoveWaitingVm(context, *member);
}

bool RackSolver::MoveGroup(Context& context, const WaitingGroup& group, double max_seconds) {
  const records::SourceReport& report = context.source.report;
  DestinationTable& table = context.table;
  const Vm& first = *group.GetVms().front();
  // Any host beats an unhealthy one, so the group must do about as well as its members would apart.
  if (!context.IsHealthy(*table.FindRow(first.destination()))) {
    const Row* best = table.SelectRow(report, first, /*goal_seconds=*/0,
                                      std::bind_front(&Context::IsHealthy, &context));
    if (best == nullptr) return false;
    max_seconds = std::min(max_seconds,
                           kChoiceTolerance * std::max(context.goal_seconds,
                                                       best->GetFinishSeconds(first.copy_bytes())));
  }
  Row* row = table.SelectRow(report, group.GetTotal(), context.goal_seconds, [&](const Row& other) {
    return other.GetFinishSeconds(group.GetTotal().copy_bytes()) < max_seconds &&
           context.IsHealthy(other) && group.FitsOn(table, other);
  });
  if (row == nullptr) return false;
  for (const Vm* vm : group.GetVms()) AddMove(context, *vm, *row, /*has_attempt=*/false);
  return true;
}

void RackSolver::MoveWaitingVm(Context& context, const Vm& vm) {
  Row* row = nullptr;
  if (vm.is_unplaced()) {
    row = FindFasterRow(context, vm, kNeverSeconds);
  } else if (context.plan.evicted_vm_ids.contains(vm.spec().id())) {
    row = context.table.SelectRow(context.source.report, vm, context.goal_seconds,
                                  [](const Row&) { return true; });
  } else if (const std::optional<double> max_seconds = GetMaxMoveSeconds(context, vm)) {
    row = FindFasterRow(context, vm, *max_seconds);
  }
  if (row != nullptr) AddMove(context, vm, *row, /*has_attempt=*/false);
}

DestinationTable::Row* RackSolver::FindFasterRow(Context& context, const Vm& vm,
                                                 double max_seconds) {
  const records::SourceReport& report = context.source.report;
  DestinationTable& table = context.table;
  if (const auto claim = std::ranges::find(claims_, vm.spec().id(), &Claim::vm_id);
      claim != claims_.end()) {
    Row* row = table.FindRow(claim->host);
    const bool is_ready = row != nullptr && row->free_bytes >= 0 &&
                          table.MayMove(report, vm, *row) && row->GetFinishSeconds() < max_seconds;
    return is_ready ? row : nullptr;
  }
  const double goal_seconds = kChoiceTolerance * context.goal_seconds;
  const auto is_faster = [&](const Row& row) {
    return row.GetFinishSeconds(vm.copy_bytes()) < max_seconds;
  };
  Row* row = table.SelectRow(report, vm, goal_seconds, [&](const Row& other) {
    return is_faster(other) && context.IsHealthy(other);
  });
  if (row != nullptr) return row;

  const Row* planned = vm.is_unplaced() ? nullptr : table.FindRow(vm.destination());
  row = table.SelectRow(report, vm, goal_seconds, [&](const Row& other) {
    return is_faster(other) &&
           (planned == nullptr ||
            kGoalTolerance * other.GetFinishSeconds(vm.copy_bytes()) < planned->GetFinishSeconds());
  });
  const Row* best = row != nullptr ? row : planned;
  const double seconds =
      best == nullptr ? kNeverSeconds : static_cast<double>(vm.copy_bytes()) / best->rate;
  lacks_room_ |= best == nullptr || !context.IsHealthy(*best);
  if (seconds <= context.goal_seconds) return row;
  return MakeRoom(context, vm, std::min(max_seconds, kSlowFraction * seconds)) ? nullptr : row;
}

// It tries the hosts that lack the least.
bool RackSolver::MakeRoom(Context& context, const Vm& vm, double max_seconds) {
  if (now_ < next_eviction_time_) return false;
  std::vector<const Row*> rows;
  for (const Row& row : std::views::values(context.table.GetRows())) {
    if (row.GetFinishSeconds(vm.copy_bytes()) < max_seconds &&
        context.table.MayMove(context.source.report, vm, row)) {
      rows.push_back(&row);
    }
  }
  std::ranges::stable_sort(rows, std::greater(), &Row::free_bytes);
  for (const Row* row : rows | std::views::take(kMaxSearchCount)) {
    if (!EvictVms(context, vm, *row, max_seconds)) continue;
    ClaimRoom(vm, *context.table.FindRow(row->GetName()));
    return true;
  }
  if (!rows.empty()) next_eviction_time_ = now_ + kSearchInterval;
  return false;
}

// Marks waiting VMs that are smaller than `vm` to leave `row`, if that makes room and each has
// another host that is in time.
bool RackSolver::EvictVms(Context& context, const Vm& vm, const Row& row, double max_seconds) {
  DestinationTable table = context.table;
  const Row& full_row = *table.FindRow(row.GetName());
  std::vector<std::pair<Plan*, uint64_t>> evictions;
  for (const auto& [name, owner] : model_.GetSources()) {
    Plan& plan = plans_.at(name);
    for (const Vm& other : std::views::reverse(owner.report.waiting_vms())) {
      if (!model_.IsActive(owner) || other.destination() != row.GetName() ||
          other.spec().memory_bytes() >= vm.spec().memory_bytes() || HasAffinity(other) ||
          plan.evicted_vm_ids.contains(other.spec().id()) ||
          std::ranges::count(plan.moves, &other, &Move::vm) > 0) {
        continue;
      }
      Row* next_row =
          table.SelectRow(owner.report, other, context.goal_seconds, [&](const Row& next) {
            return next.GetFinishSeconds(other.copy_bytes()) < max_seconds &&
                   !(vm.is_unplaced() && next.GetName() == vm.destination());
          });
      if (next_row == nullptr) continue;
      table.MoveVm(owner.report, other, *next_row, /*has_attempt=*/false);
      evictions.emplace_back(&plan, other.spec().id());
      if (std::cmp_less(full_row.free_bytes, vm.spec().memory_bytes())) continue;
      for (const auto& [evicting_plan, id] : evictions) evicting_plan->evicted_vm_ids.insert(id);
      return true;
    }
  }
  return false;
}

void RackSolver::AddMove(Context& context, const Vm& vm, Row& row, bool has_attempt) {
  if (const auto claim = std::ranges::find(claims_, vm.spec().id(), &Claim::vm_id);
      claim != claims_.end()) {
    claim->AddTo(context.table.FindRow(claim->host), -1);
    claims_.erase(claim);
  }
  context.table.MoveVm(context.source.report, vm, row, has_attempt);
  context.plan.moves.push_back({&vm, row.candidate->host, has_attempt});
}

}  // namespace cutover
