#include "drain/scheduler/destination_table.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>
#include <vector>

#include "directory/records/vm_attributes.h"

namespace cutover {
namespace {

// Below that of any link, so that such a host is the last choice.
constexpr double kSilentRate = 1;

// The mean of `fractions`, each at most 1. The lowest counts as 1, since one host may be sick.
double GetRackFraction(const std::vector<double>& fractions) {
  if (fractions.empty()) return 1;
  double sum = 1 - std::min(std::ranges::min(fractions), 1.0);
  for (const double fraction : fractions) sum += std::min(fraction, 1.0);
  return sum / static_cast<double>(fractions.size());
}

}  // namespace

DestinationTable::DestinationTable(const RateModel& model, const CandidateList& candidates,
                                   double assumed_rate, double idle_rate, double goal_seconds) {
  for (const Candidate& candidate : candidates.hosts) {
    rows_[candidate.host.name] = {
        .candidate = &candidate,
        .rate = model.GetDestination(candidate.host.name).rate.GetRate(),
        .free_bytes = static_cast<int64_t>(candidate.capacity.GetFreeBytes())};
  }
  for (const RateModel::Source& source : std::views::values(model.GetSources()))
    AddLoad(source, model.IsActive(source), candidates.usage_time);
  AssumeRates(assumed_rate, idle_rate, goal_seconds);
  AvoidSilentHosts(model);
}

// A dead host keeps its last usage, and so seems to have the most room. One that receives nothing
// is taken to be dead if a source has excluded it, or several hosts of a rack that receives
// nothing.
void DestinationTable::AvoidSilentHosts(const RateModel& model) {
  std::map<std::optional<uint32_t>, std::set<const Row*>> excluded_rows;
  for (const RateModel::Source& source : std::views::values(model.GetSources())) {
    if (!model.IsActive(source)) continue;
    for (const std::string& name : source.report.excluded_hosts()) {
      Row* row = FindRow(name);
      if (row == nullptr || row->is_receiving) continue;
      row->rate = kSilentRate;
      if (row->candidate->rack) excluded_rows[row->candidate->rack].insert(row);
    }
  }
  for (const Row& row : std::views::values(rows_)) {
    if (row.is_receiving) excluded_rows.erase(row.candidate->rack);
  }
  for (Row& row : std::views::values(rows_)) {
    if (excluded_rows[row.candidate->rack].size() > 1) row.rate = kSilentRate;
  }
}

void DestinationTable::AddLoad(const RateModel::Source& source, bool is_active,
                               TimePoint usage_time) {
  for (const records::SourceReport::Path& path : source.report.paths()) {
    Row* row = FindRow(path.destination());
    if (row == nullptr) continue;
    row->is_reported = true;
    row->is_receiving |= path.bytes_per_second() > 0;
    row->free_bytes -= static_cast<int64_t>(path.planned_memory_bytes());
    for (int index = 0; index < path.started_memory_bytes_size(); ++index) {
      if (source.report_time - index * kReportInterval >= usage_time)
        row->free_bytes -= static_cast<int64_t>(path.started_memory_bytes(index));
    }
    for (const std::string& group : path.anti_affinity_groups()) ReserveGroup(*row, group);
    if (is_active)
      row->load_bytes += static_cast<double>(path.in_flight_bytes() + path.planned_bytes());
  }
}

void DestinationTable::AssumeRates(double assumed_rate, double idle_rate, double goal_seconds) {
  // The hosts of a rack share a downlink, and tend to have equal links. So those in use show the
  // rate of the others.
  std::map<std::optional<uint32_t>, std::vector<double>> rack_rates;
  for (Row& row : std::views::values(rows_)) {
    // The sum of several senders' rates may exceed the link's, so a small excess does not count.
    if (row.rate == 0 ? row.is_receiving : kSlowFraction * row.rate < assumed_rate)
      row.rate = row.rate == 0 ? assumed_rate : std::min(row.rate, assumed_rate);
    if (row.rate > 0) rack_rates[row.candidate->rack].push_back(row.rate / assumed_rate);
  }
  for (Row& row : std::views::values(rows_)) {
    if (row.rate == 0) {
      row.rate = GetRackFraction(rack_rates[row.candidate->rack]) *
                 (row.load_bytes == 0 ? idle_rate : assumed_rate);
    }
    if (const uint64_t limit = row.candidate->bandwidth_bytes_per_second; limit != 0)
      row.rate = std::min(row.rate, static_cast<double>(limit));
    if (row.candidate->inbound_bytes > 0 && !row.is_reported)
      row.load_bytes = row.rate * goal_seconds;
  }
}

DestinationTable::Row* DestinationTable::FindRow(std::string_view name) {
  const auto found = rows_.find(name);
  return found == rows_.end() ? nullptr : &found->second;
}

void DestinationTable::ReserveGroup(Row& row, std::string_view group) {
  if (group.empty()) return;
  row.reserved_groups.insert(group);
  rack_groups_.emplace(row.candidate->rack, group);
}

DestinationTable::Row* DestinationTable::FindGroupRow(const records::SourceReport& report,
                                                      const Vm& vm) {
  const auto found = group_hosts_.find({&report, vm.group_id()});
  return found == group_hosts_.end() ? nullptr : FindRow(found->second);
}

std::set<std::optional<uint32_t>> DestinationTable::ListReceivingRacks(
    const records::SourceReport& report) const {
  std::set<std::optional<uint32_t>> racks;
  for (const records::SourceReport::Path& path : report.paths()) {
    const auto row = rows_.find(path.destination());
    if (row != rows_.end() && path.attempt_count() > 0) racks.insert(row->second.candidate->rack);
  }
  return racks;
}

bool DestinationTable::MayMove(const records::SourceReport& report, const Vm& vm,
                               const Row& row) const {
  const std::string& name = row.GetName();
  if (HasRackScope(vm.spec()) &&
      rack_groups_.contains({row.candidate->rack, vm.spec().anti_affinity_group()})) {
    const auto planned = rows_.find(vm.destination());
    if (planned == rows_.end() || planned->second.candidate->rack != row.candidate->rack)
      return false;
  }
  return name != vm.destination() && row.candidate->capacity.CanHold(vm.spec()) &&
         !row.reserved_groups.contains(vm.spec().anti_affinity_group()) &&
         std::ranges::count(report.excluded_hosts(), name) == 0 &&
         (row.candidate->is_patched || !report.requires_patched_hosts() ||
          !FindPath(report, name).destination().empty());
}

DestinationTable::Row* DestinationTable::SelectRow(const records::SourceReport& report,
                                                   const Vm& vm, double goal_seconds,
                                                   const RowFilter& filter) {
  // The VMs that are likely to follow it.
  int64_t group_memory_bytes = 0;
  for (const Vm& other : report.waiting_vms()) {
    if (other.destination() == vm.destination() && other.group_id() == vm.group_id())
      group_memory_bytes += static_cast<int64_t>(other.spec().memory_bytes());
  }
  const Row* group_row = FindGroupRow(report, vm);
  const auto get_key = [&](const Row& row) {
    const double seconds = row.GetFinishSeconds(vm.copy_bytes());
    const Candidate& candidate = *row.candidate;
    const bool has_group = &row == group_row || candidate.HasAffinityWith(vm.spec());
    const bool is_in_use = !FindPath(report, row.GetName()).destination().empty();
    return std::tuple(std::max(seconds, goal_seconds), candidate.capacity.pool != vm.spec().pool(),
                      !has_group, row.free_bytes < group_memory_bytes, !is_in_use, seconds,
                      !candidate.is_patched, -row.free_bytes);
  };
  Row* best = nullptr;
  std::optional<decltype(get_key(*best))> best_key;
  for (Row& row : std::views::values(rows_)) {
    if (std::cmp_less(row.free_bytes, vm.spec().memory_bytes()) || !filter(row) ||
        !MayMove(report, vm, row)) {
      continue;
    }
    if (const auto key = get_key(row); !best_key || key < best_key) {
      best = &row;
      best_key = key;
    }
  }
  return best;
}

void DestinationTable::MoveVm(const records::SourceReport& report, const Vm& vm, Row& destination,
                              bool has_attempt) {
  const auto memory_bytes = static_cast<int64_t>(vm.spec().memory_bytes());
  if (Row* planned = FindRow(vm.destination())) {
    planned->load_bytes -= static_cast<double>(vm.remaining_bytes());
    planned->free_bytes += has_attempt ? 0 : memory_bytes;
  }
  destination.load_bytes += static_cast<double>(vm.copy_bytes());
  destination.free_bytes -= memory_bytes;
  ReserveGroup(destination, vm.spec().anti_affinity_group());
  group_hosts_[{&report, vm.group_id()}] = destination.GetName();
}

}  // namespace cutover
