#include "drain/scheduler/rack_solver.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace cutover {
namespace {

using Path = records::SourceReport::Path;
using Row = DestinationTable::Row;

// Equal senders on one link stay within this ratio of each other. A lower rate is slow, and a
// longer time is late.
constexpr double kSlowFraction = 0.75;
// A trial must raise the rate by this factor, which is over half of the way back from slow.
constexpr double kTrialGain = 1.2;
// A trial takes about this long to find a host and measure it, so it must gain more.
constexpr Duration kMinTrialTime = 1s;
// What pages get of 10 Gbit/s. It stands in for the typical rate where no source can show that.
constexpr double kAssumedRate = 1e9;

// Rates are averaged over this share of a source's drain, so that noise moves no VM, and a change
// costs little before it is noticed. The bounds are a few reports, and an operator's attention.
constexpr double kWindowFraction = 1.0 / 16;
constexpr Duration kMinWindow = 4 * kReportInterval;
constexpr Duration kMaxWindow = 5s;

// EgressScheduler serves this many paths at once. Further attempts would only be bound earlier.
constexpr uint32_t kMaxAttemptCount = 4;

// A destination may stall for this long and recover, so no trial cancels sooner or for less.
constexpr Duration kCancelMargin = 2s;
// The least gain for a cancel that is likely to be wasted.
constexpr Duration kSpeculativeCancelMargin = 30s;

// For a destination that is known to be the cause.
Duration GetCancelMargin(Duration window) { return std::min(window, kCancelMargin); }

const Path& FindPath(const records::SourceReport& report, const std::string& destination) {
  const auto found = std::ranges::find(report.paths(), destination, &Path::destination);
  return found == report.paths().end() ? Path::default_instance() : *found;
}

double GetFastestPathRate(const records::SourceReport& report, const std::string& excluded = "") {
  uint64_t rate = 0;
  for (const Path& path : report.paths()) {
    if (path.destination() != excluded) rate = std::max(rate, path.bytes_per_second());
  }
  return static_cast<double>(rate);
}

// A path's rate omits the time in which the source had nothing to send, but not its other paths.
double GetSourceRate(const records::SourceReport& report) {
  return std::max(GetFastestPathRate(report), static_cast<double>(report.bytes_per_second()));
}

// Paths that take turns each show the source's whole rate.
double GetPathShare(const records::SourceReport& report, const Path& path) {
  double sum = 0;
  for (const Path& other : report.paths()) sum += static_cast<double>(other.bytes_per_second());
  return static_cast<double>(path.bytes_per_second()) *
         std::min(1.0, GetSourceRate(report) / std::max(sum, 1.0));
}

// A small VM may arrive before its path has a rate. A jump that no noise explains then stands in.
bool ShowsTrial(const records::SourceReport& report, const std::string& destination,
                double base_rate) {
  const Path& path = FindPath(report, destination);
  return path.bytes_per_second() > 0 ||
         (!path.started_bytes().empty() &&
          static_cast<double>(report.bytes_per_second()) > 4 * base_rate);
}

double ApplyBandwidthLimit(const records::SourceReport& report, double rate) {
  const uint64_t limit = report.bandwidth_limit_bytes_per_second();
  return limit == 0 ? rate : std::min(rate, static_cast<double>(limit));
}

double GetQuantile(std::vector<double> values, double fraction) {
  const auto element =
      values.begin() + static_cast<ptrdiff_t>(fraction * static_cast<double>(values.size()));
  std::ranges::nth_element(values, element);
  return *element;
}

}  // namespace

records::Assignment RackSolver::Solve(const std::string& source_name, records::SourceReport report,
                                      const CandidateList& candidates, TimePoint now) {
  now_ = now;
  start_time_ = std::min(start_time_, now);
  needs_candidates_ = lacks_room_ = false;
  Source& source = sources_[source_name];
  if (report.bandwidth_limit_bytes_per_second() != source.report.bandwidth_limit_bytes_per_second())
    source = {};
  source.report = std::move(report);
  source.first_report_time = std::min(source.first_report_time, now);
  RecordRates(source, std::min(now - std::exchange(source.report_time, now), 2 * kReportInterval));

  records::Assignment assignment;
  assignment.set_are_planned_vms_started(ArePlannedVmsStarted());
  assignment.set_sequence_number(source.report.sequence_number());
  assignment.set_weight(GetWeight(source));
  if (!IsActive(source) || source.rate.GetRate() == 0) return assignment;
  if (!source.IsMeasured()) {
    // The read then ends before a trial can start.
    needs_candidates_ = GetTrialRate(source) > 0;
    return assignment;
  }
  if (source.trial) JudgeTrial(source);
  if (const double rate = GetTrialRate(source); rate > 0) StartTrial(source, rate, candidates);
  if (!source.trial && !source.is_rebalanced) {
    const bool awaits_candidates = needs_candidates_ && candidates.hosts.empty();
    if (!awaits_candidates && AreRatesEven()) assignment.set_mode(records::Assignment::FULL_QUEUE);
    return assignment;
  }
  needs_candidates_ = true;
  if (candidates.hosts.empty()) return assignment;
  assignment.set_mode(records::Assignment::LISTED_ONLY);
  DestinationTable table = BuildTable(source, candidates, GetExpectedRate(source));
  CancelStraggler(source, table, assignment);
  AssignMoves(source, table, assignment);
  return assignment;
}

std::set<std::string> RackSolver::ListNamedHosts() const {
  std::set<std::string> names;
  for (const Source& source : std::views::values(sources_)) {
    names.insert(source.report.spare_hosts().begin(), source.report.spare_hosts().end());
    names.insert(source.used_hosts.begin(), source.used_hosts.end());
    for (const Path& path : source.report.paths()) names.insert(path.destination());
  }
  return names;
}

bool RackSolver::IsActive(const Source& source) const {
  return source.report.remaining_bytes() > 0 && now_ - source.report_time <= kReportTimeout;
}

void RackSolver::RecordRates(Source& source, Duration interval) {
  const records::SourceReport& report = source.report;
  source.initial_bytes = std::max(source.initial_bytes, report.remaining_bytes());
  if (GetFastestPathRate(report) == 0) return;
  const double rate = GetSourceRate(report);
  const double reference_rate = measured_count_ > 2 ? typical_rate_ : kAssumedRate;
  source.window = std::clamp(
      FromSeconds(std::min(kWindowFraction * static_cast<double>(source.initial_bytes) /
                               std::max(rate, ApplyBandwidthLimit(report, reference_rate)),
                           ToSeconds(kMaxWindow))),
      kMinWindow, kMaxWindow);
  source.rate.AddSample(rate, interval, source.window);
  if (source.IsMeasured()) source.peak_rate = std::max(source.peak_rate, source.rate.GetRate());
  if (source.trial && ShowsTrial(report, source.trial->destination, source.trial->base_rate))
    source.trial->rate.AddSample(rate, interval, source.window);
  // The rate may still be falling while the trial waits for a slot.
  if (source.trial && FindPath(report, source.trial->destination).started_bytes().empty())
    source.trial->base_rate = std::min(source.trial->base_rate, source.rate.GetRate());
  UpdateTypicalRate();

  const bool is_at_limit =
      now_ < source.limit_expiry_time && rate >= kSlowFraction * source.limit_rate;
  for (const Path& path : report.paths()) {
    if (path.bytes_per_second() == 0) continue;
    double inflow = 0;
    for (const Source& sender : std::views::values(sources_)) {
      if (IsActive(sender))
        inflow += GetPathShare(sender.report, FindPath(sender.report, path.destination()));
    }
    // A source at its own limit does not show what its destination could take.
    const auto path_rate = static_cast<double>(path.bytes_per_second());
    const bool is_lower_bound = is_at_limit && path_rate >= kSlowFraction * rate;
    destination_rates_[path.destination()].AddSample(
        std::max({inflow, path_rate, is_lower_bound ? typical_rate_ : 0}), interval, source.window);
  }
}

// Sources that have finished count too, or the last and slowest would be typical.
void RackSolver::UpdateTypicalRate() {
  std::vector<double> rates;
  for (const Source& source : std::views::values(sources_)) {
    if (source.IsMeasured()) rates.push_back(source.rate.GetRate());
  }
  measured_count_ = rates.size();
  typical_rate_ = rates.empty() ? 0 : GetQuantile(std::move(rates), 0.5);
}

// What the source itself has reached, unless a trial has since found a lower limit.
double RackSolver::GetProvenRate(const Source& source) const {
  return now_ < source.limit_expiry_time ? std::min(source.peak_rate, source.limit_rate)
                                         : source.peak_rate;
}

// What the source would get from a typical destination.
double RackSolver::GetExpectedRate(const Source& source) const {
  double rate = measured_count_ > 1 ? typical_rate_ : source.peak_rate;
  if (now_ < source.limit_expiry_time) rate = std::min(rate, source.limit_rate);
  return std::max({ApplyBandwidthLimit(source.report, rate), source.rate.GetRate(), 1.0});
}

// A source need not end before three quarters of the sources can. The slowest quarter does not
// count, since a host that is empty sooner reboots sooner.
double RackSolver::GetGoalSeconds(const Source& source) const {
  const double own_seconds = source.GetSeconds(GetExpectedRate(source));
  std::vector<double> seconds = {own_seconds};
  for (const Source& other : std::views::values(sources_)) {
    if (&other != &source && IsActive(other) && other.IsMeasured())
      seconds.push_back(other.GetSeconds(GetExpectedRate(other)));
  }
  return std::max(own_seconds, GetQuantile(std::move(seconds), kSlowFraction));
}

double RackSolver::GetWeight(const Source& source) const {
  double total_bytes = 0;
  double source_count = 0;
  for (const Source& other : std::views::values(sources_)) {
    if (!IsActive(other)) continue;
    total_bytes += static_cast<double>(other.report.remaining_bytes());
    ++source_count;
  }
  if (!IsActive(source)) return 1;
  const double ratio = source.GetSeconds(total_bytes / source_count);
  // More than in proportion, so that a source which needs its whole link for the whole time gets
  // it.
  return std::clamp(ratio * ratio, 1 / kMaxWeight, kMaxWeight);
}

bool RackSolver::ArePlannedVmsStarted() const {
  const auto has_planned_vms = [&](const Source& source) {
    const auto& paths = source.report.paths();
    return IsActive(source) && std::ranges::any_of(paths, &Path::planned_bytes) &&
           std::ranges::any_of(paths, [](const Path& path) {
             return path.attempt_count() > 0 || !path.started_bytes().empty();
           });
  };
  return now_ - start_time_ >= kReportTimeout &&
         std::ranges::none_of(std::views::values(sources_), has_planned_vms);
}

// True if no source is likely to leave the plan.
bool RackSolver::AreRatesEven() const {
  return std::ranges::all_of(std::views::values(sources_), [&](const Source& source) {
    return !IsActive(source) || (source.IsMeasured() && !source.trial && !source.is_rebalanced &&
                                 source.rate.GetRate() >= kSlowFraction * typical_rate_);
  });
}

double RackSolver::GetTrialRate(const Source& source) const {
  if (source.trial || now_ < source.next_trial_time || GetFastestPathRate(source.report) == 0)
    return 0;
  const double rate = source.rate.GetRate();
  const auto is_worth_trial = [&](double trial_rate, double goal_seconds) {
    return rate < kSlowFraction * trial_rate &&
           kSlowFraction * source.GetSeconds(rate) >
               goal_seconds + ToSeconds(std::max(source.window, kMinTrialTime));
  };
  const double expected_rate = GetExpectedRate(source);
  // Several paths show where their queue is, unless the rate is still far from any limit.
  if (source.report.is_limited_at_source() && 4 * rate > expected_rate &&
      std::ranges::count_if(source.report.paths(), &Path::bytes_per_second) > 1) {
    return 0;
  }
  if (rate < kSlowFraction * expected_rate && is_worth_trial(expected_rate, GetGoalSeconds(source)))
    return expected_rate;
  // All destinations may be equally slow. One source at a time finds that out for all.
  const double assumed_rate = ApplyBandwidthLimit(source.report, kAssumedRate);
  const bool has_other_trial =
      std::ranges::any_of(std::views::values(sources_),
                          [&](const auto& other) { return other.trial && IsActive(other); });
  return !has_found_limit_ && !has_other_trial &&
                 is_worth_trial(assumed_rate, source.GetSeconds(assumed_rate))
             ? assumed_rate
             : 0;
}

void RackSolver::StartTrial(Source& source, double trial_rate, const CandidateList& candidates) {
  needs_candidates_ = true;
  if (candidates.hosts.empty()) return;
  const records::SourceReport& report = source.report;
  const v1::VmSpec* vm = report.next_vms().empty() ? nullptr : &report.next_vms(0).spec();
  for (const Path& path : report.paths()) {
    if (vm == nullptr && path.has_last_attempt()) vm = &path.last_attempt().spec();
  }
  if (vm == nullptr) return;
  const double rate = source.rate.GetRate();
  DestinationTable table = BuildTable(source, candidates, trial_rate);
  const Row* row = table.FindEarliestFinish(
      *vm, [](const Row& other) { return other.own_in_flight_bytes == 0; });
  lacks_room_ = row == nullptr;
  if (row != nullptr &&
      row->GetFinishSeconds(vm->memory_bytes()) < kSlowFraction * source.GetSeconds(rate)) {
    source.trial = {.destination = row->GetName(),
                    .base_rate = rate,
                    .is_speculative = trial_rate > GetExpectedRate(source)};
  } else {
    source.next_trial_time = now_ + source.window;
  }
}

void RackSolver::JudgeTrial(Source& source) {
  const Trial& trial = *source.trial;
  const double rate = trial.rate.GetRate();
  if (rate == 0) return;
  // If the other paths have become as fast, the gain is not the trial's.
  const double base_rate =
      std::max(trial.base_rate, GetFastestPathRate(source.report, trial.destination));
  // A gain of this much is no noise, however short the measurement.
  const bool is_clear = rate > 2 * base_rate;
  if (!is_clear && trial.rate.GetMeasuredTime() < source.window &&
      FindPath(source.report, trial.destination).attempt_count() > 0) {
    return;
  }
  if (rate > kTrialGain * base_rate) {
    source.is_rebalanced = true;
    source.used_hosts.insert(trial.destination);
  } else {
    // The intervals double, so a slow source costs few trials, and a wrong result is corrected.
    has_found_limit_ = true;
    source.limit_rate = rate;
    source.limit_expiry_time = now_ + std::max(now_ - source.first_report_time, 4 * source.window);
  }
  source.rate = {};
  source.rate.AddSample(rate, source.window, source.window);
  source.next_trial_time = now_ + source.window / 2;
  source.trial.reset();
}

DestinationTable RackSolver::BuildTable(const Source& source, const CandidateList& candidates,
                                        double idle_rate) const {
  DestinationTable table(source.report, candidates, GetExpectedRate(source),
                         GetGoalSeconds(source));
  for (const Source& other : std::views::values(sources_))
    table.AddLoad(other.report, other.report_time, now_);
  table.SetRates(
      [this](const std::string& name) {
        const auto found = destination_rates_.find(name);
        return found == destination_rates_.end() ? 0 : found->second.GetRate();
      },
      idle_rate);
  return table;
}

std::optional<Row*> RackSolver::ChooseRow(const Source& source, const DestinationTable::Vm& vm,
                                          DestinationTable& table) {
  Row* planned = table.FindRow(vm.destination());
  if (!source.is_rebalanced) {
    if (planned != nullptr && !planned->NeedsAttempt(vm.spec())) return std::nullopt;
    return planned;
  }
  const bool has_alternative = table.FindEarliestFinish(vm.spec(), [&](const Row& row) {
    return &row != planned;
  }) != nullptr;
  lacks_room_ |= !has_alternative;
  Row* row = table.SelectDestination(vm, source.used_hosts);
  if (row == nullptr && (planned != nullptr || has_alternative)) return std::nullopt;
  return row;
}

void RackSolver::AssignMoves(Source& source, DestinationTable& table,
                             records::Assignment& assignment) {
  const records::SourceReport& report = source.report;
  uint32_t attempt_count = 0;
  uint64_t in_flight_bytes = 0;
  for (const Path& path : report.paths()) {
    attempt_count += path.attempt_count();
    in_flight_bytes += path.in_flight_bytes();
  }
  Row* trial_row = source.trial ? table.FindRow(source.trial->destination) : nullptr;
  for (const DestinationTable::Vm& vm : report.next_vms()) {
    // A trial separates VMs from their peers, so it takes only as many as a measurement needs.
    const bool is_for_trial = trial_row != nullptr && source.trial->rate.GetRate() == 0 &&
                              IsQueueShort(trial_row->own_in_flight_bytes, 0, trial_row->rate) &&
                              trial_row->CanHold(vm.spec());
    if (std::cmp_equal(assignment.moves_size(), report.free_slot_count()) ||
        (!is_for_trial && attempt_count >= kMaxAttemptCount &&
         !IsQueueShort(in_flight_bytes, 0, source.rate.GetRate()))) {
      break;
    }
    const Row* planned = table.FindRow(vm.destination());
    const std::optional<Row*> choice = is_for_trial ? trial_row : ChooseRow(source, vm, table);
    if (!choice) continue;
    Row* row = *choice;
    records::Assignment::Move& move = *assignment.add_moves();
    move.set_vm_id(vm.spec().id());
    ++attempt_count;
    in_flight_bytes += vm.spec().memory_bytes();
    if (row == nullptr) continue;
    table.AddAttempt(vm, *row);
    *move.mutable_destination() = row->candidate->host.ToProto();
    if (row != planned && !is_for_trial) source.used_hosts.insert(row->GetName());
  }
  // The trial ends if its host has failed or is full.
  const bool could_start = !report.next_vms().empty() && report.free_slot_count() > 0;
  if (source.trial &&
      (trial_row == nullptr || (could_start && trial_row->own_in_flight_bytes == 0)))
    source.trial.reset();
}

void RackSolver::CancelStraggler(Source& source, DestinationTable& table,
                                 records::Assignment& assignment) {
  const auto& paths = source.report.paths();
  const auto straggler = std::ranges::find_if(
      paths, [&](const Path& path) { return IsStraggler(source, path, table); });
  source.straggler_time = straggler == paths.end() ? kNever : std::min(source.straggler_time, now_);
  const Duration margin = source.trial ? kCancelMargin : GetCancelMargin(source.window);
  if (source.straggler_time <= now_ - margin)
    assignment.add_cancelled_vm_ids(straggler->last_attempt().spec().id());
}

bool RackSolver::IsStraggler(const Source& source, const Path& path,
                             DestinationTable& table) const {
  if (!path.has_last_attempt() || path.bytes_per_second() == 0) return false;
  const records::SourceReport& report = source.report;
  const v1::VmSpec& vm = path.last_attempt().spec();
  const auto path_rate = static_cast<double>(path.bytes_per_second());
  Duration margin = GetCancelMargin(source.window);
  // Unless its other paths show that the source is not the cause, the VM is cancelled only for a
  // trial that has no other VM or slot, and only if little is lost should the trial fail.
  const bool was_left = source.is_rebalanced && !source.used_hosts.contains(path.destination()) &&
                        !report.is_limited_at_source();
  const double other_rate = std::max(static_cast<double>(report.bytes_per_second()),
                                     was_left ? GetProvenRate(source) : 0);
  if (!source.is_rebalanced || other_rate < 2 * path_rate) {
    const uint64_t copied_bytes = vm.memory_bytes() - path.last_attempt().remaining_bytes();
    if (!source.trial || FindPath(report, source.trial->destination).attempt_count() > 0 ||
        (!report.next_vms().empty() && report.free_slot_count() > 0) ||
        (4 * copied_bytes > report.remaining_bytes() && 2 * path_rate >= GetProvenRate(source))) {
      return false;
    }
    margin = source.trial->is_speculative || report.is_limited_at_source() ||
                     (source.limit_rate > 0 && 2 * path_rate >= source.limit_rate)
                 ? kSpeculativeCancelMargin
                 : kCancelMargin;
  }
  const Row* other = table.FindEarliestFinish(
      vm, [&](const Row& row) { return row.GetName() != path.destination(); });
  if (other == nullptr) return false;
  // The destination's other senders also finish or leave, so the time lies between that at this
  // source's share and that at its whole rate.
  const double whole_rate = destination_rates_.at(path.destination()).GetRate();
  const double finish_seconds = static_cast<double>(path.in_flight_bytes()) *
                                (1 / path_rate + 1 / std::max(path_rate, whole_rate)) / 2;
  const bool is_speculative = source.trial && source.trial->is_speculative;
  const double best_seconds =
      is_speculative ? source.GetSeconds(ApplyBandwidthLimit(report, kAssumedRate))
                     : std::max(GetGoalSeconds(source), other->GetFinishSeconds(vm.memory_bytes()));
  return finish_seconds > kGoalTolerance * best_seconds + ToSeconds(margin);
}

}  // namespace cutover
