#include "drain/scheduler/destination_table.h"

#include <algorithm>
#include <tuple>

namespace cutover {
namespace {

// An attempt takes up to this long to start, so small VMs need more than one in the queue.
constexpr double kAttemptStartSeconds = 0.1;
// A host below this share of the source's rate is likely to be slow for its guests too. It gets VMs
// only if no other host has room.
constexpr double kUnhealthyFraction = 0.25;

}  // namespace

bool IsQueueShort(uint64_t in_flight_bytes, uint64_t vm_bytes, double rate) {
  return in_flight_bytes <= vm_bytes ||
         GetTransferSeconds(in_flight_bytes, static_cast<uint64_t>(rate)) <= kAttemptStartSeconds;
}

bool DestinationTable::Row::CanHold(const v1::VmSpec& vm) const {
  return candidate->capacity.CanHold(vm) &&
         reserved_bytes + vm.memory_bytes() <= candidate->capacity.GetFreeBytes() &&
         !reserved_groups.contains(vm.anti_affinity_group());
}

DestinationTable::DestinationTable(const records::SourceReport& report,
                                   const CandidateList& candidates, double expected_rate,
                                   double goal_seconds)
    : report_(report),
      usage_time_(candidates.usage_time),
      expected_rate_(expected_rate),
      goal_seconds_(goal_seconds) {
  for (const Candidate& candidate : candidates.hosts) {
    const bool is_planned = std::ranges::count(report.paths(), candidate.host.name,
                                               &records::SourceReport::Path::destination) > 0;
    if (is_planned || candidate.is_patched || !report.requires_patched_hosts())
      rows_[candidate.host.name].candidate = &candidate;
  }
  for (const std::string& name : report.excluded_hosts()) rows_.erase(name);
}

void DestinationTable::AddLoad(const records::SourceReport& report, TimePoint report_time,
                               TimePoint now) {
  for (const records::SourceReport::Path& path : report.paths()) {
    Row* row = FindRow(path.destination());
    if (row == nullptr) continue;
    row->reserved_bytes += path.planned_bytes();
    for (int index = 0; index < path.started_bytes_size(); ++index) {
      if (report_time - index * kReportInterval >= usage_time_)
        row->reserved_bytes += path.started_bytes(index);
    }
    row->reserved_groups.insert(path.anti_affinity_groups().begin(),
                                path.anti_affinity_groups().end());
    if (now - report_time <= kReportTimeout)
      row->load_bytes += path.in_flight_bytes() + path.planned_bytes();
    if (&report != &report_) continue;
    row->own_in_flight_bytes = path.in_flight_bytes();
    row->own_planned_bytes = path.planned_bytes();
  }
}

void DestinationTable::SetRates(const std::function<double(const std::string&)>& get_rate,
                                double idle_rate) {
  for (auto& [name, row] : rows_) {
    const double measured_rate = get_rate(row.GetName());
    const bool is_idle = row.load_bytes == 0 && row.candidate->inbound_bytes == 0;
    const double assumed_rate = is_idle ? idle_rate : expected_rate_;
    row.rate = measured_rate > 0 ? measured_rate : assumed_rate;
    if (const uint64_t limit = row.candidate->bandwidth_bytes_per_second; limit != 0)
      row.rate = std::min(row.rate, static_cast<double>(limit));
    // It receives from a source that does not report here, for an unknown time.
    if (measured_rate == 0 && row.load_bytes == 0 && !is_idle)
      row.load_bytes = static_cast<uint64_t>(row.rate * goal_seconds_);
  }
}

DestinationTable::Row* DestinationTable::FindRow(std::string_view name) {
  const auto found = rows_.find(name);
  return found == rows_.end() ? nullptr : &found->second;
}

DestinationTable::Row* DestinationTable::FindEarliestFinish(
    const v1::VmSpec& vm, const std::function<bool(const Row&)>& filter) {
  const auto get_key = [&](const Row& row) {
    const HostCapacity& capacity = row.candidate->capacity;
    return std::tuple(row.GetFinishSeconds(vm.memory_bytes()), capacity.pool != vm.pool(),
                      !row.candidate->is_patched, ~capacity.GetFreeBytes());
  };
  Row* best = nullptr;
  for (auto& [name, row] : rows_) {
    if (row.CanHold(vm) && filter(row) && (best == nullptr || get_key(row) < get_key(*best)))
      best = &row;
  }
  return best;
}

// A source copies its VMs in order, so the times for its destinations add up.
bool DestinationTable::MeetsGoal(const Row& planned) const {
  const auto own_bytes =
      static_cast<double>(planned.own_in_flight_bytes + planned.own_planned_bytes);
  const double source_seconds =
      own_bytes / planned.rate +
      (static_cast<double>(report_.remaining_bytes()) - own_bytes) / expected_rate_;
  return std::max(source_seconds, planned.GetFinishSeconds()) <= kGoalTolerance * goal_seconds_;
}

// The hosts that would receive `vm` before its planned host has received its load, best first.
std::vector<DestinationTable::Row*> DestinationTable::ListAlternatives(
    const Vm& vm, const std::set<std::string>& used_hosts) {
  const Row* planned = FindRow(vm.destination());
  std::vector<Row*> rows;
  for (auto& [name, row] : rows_) {
    if (&row == planned || !row.CanHold(vm.spec())) continue;
    if (planned == nullptr || row.rate > kGoalTolerance * planned->rate ||
        row.GetFinishSeconds(vm.spec().memory_bytes()) < planned->GetFinishSeconds()) {
      rows.push_back(&row);
    }
  }
  const auto is_unhealthy = [&](const Row* row) {
    return row->rate < kUnhealthyFraction * expected_rate_;
  };
  if (!std::ranges::all_of(rows, is_unhealthy)) std::erase_if(rows, is_unhealthy);
  std::ranges::stable_sort(rows, {}, [&](const Row* row) {
    return std::tuple(!used_hosts.contains(row->GetName()),
                      row->GetFinishSeconds(report_.remaining_bytes()),
                      !row->candidate->is_patched);
  });
  return rows;
}

DestinationTable::Row* DestinationTable::SelectDestination(
    const Vm& vm, const std::set<std::string>& used_hosts) {
  Row* planned = FindRow(vm.destination());
  const auto get_planned = [&] {
    return planned != nullptr && planned->NeedsAttempt(vm.spec()) ? planned : nullptr;
  };
  if (planned != nullptr && MeetsGoal(*planned)) return get_planned();
  const std::vector<Row*> alternatives = ListAlternatives(vm, used_hosts);
  if (alternatives.empty()) return get_planned();

  // Each host with the time at which it would have received `vm`.
  std::vector<std::pair<double, Row*>> choices;
  auto missing_bytes =
      static_cast<double>(planned ? planned->own_planned_bytes : report_.remaining_bytes());
  const auto add_choice = [&](Row& row, uint64_t load_bytes) {
    choices.emplace_back(static_cast<double>(load_bytes + vm.spec().memory_bytes()) / row.rate,
                         &row);
    missing_bytes -=
        std::max(kGoalTolerance * goal_seconds_ * row.rate - static_cast<double>(load_bytes), 0.0);
  };
  const double min_rate = kUnhealthyFraction * std::min(expected_rate_, alternatives[0]->rate);
  if (planned != nullptr && planned->rate >= min_rate)
    add_choice(*planned, planned->load_bytes - planned->own_planned_bytes);
  for (Row* row : alternatives) {
    add_choice(*row, row->load_bytes);
    if (missing_bytes <= 0) break;
  }
  std::ranges::stable_sort(choices, {}, &std::pair<double, Row*>::first);
  const double max_seconds = kGoalTolerance * std::max(goal_seconds_, choices[0].first);
  for (const auto& [seconds, row] : choices) {
    if (seconds <= max_seconds && row->NeedsAttempt(vm.spec())) return row;
  }
  return nullptr;
}

void DestinationTable::AddAttempt(const Vm& vm, Row& destination) {
  const uint64_t size_bytes = vm.spec().memory_bytes();
  Row* planned = FindRow(vm.destination());
  if (planned != nullptr && planned->own_planned_bytes >= size_bytes) {
    planned->own_planned_bytes -= size_bytes;
    planned->load_bytes -= size_bytes;
    planned->reserved_bytes -= size_bytes;
  }
  destination.own_in_flight_bytes += size_bytes;
  destination.load_bytes += size_bytes;
  destination.reserved_bytes += size_bytes;
  if (!vm.spec().anti_affinity_group().empty())
    destination.reserved_groups.insert(vm.spec().anti_affinity_group());
}

}  // namespace cutover
