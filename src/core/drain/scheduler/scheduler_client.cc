#include "drain/scheduler/scheduler_client.h"

#include <algorithm>
#include <utility>

#include "drain/scheduler/rack_solver.h"

namespace cutover {
namespace {

using Path = records::SourceReport::Path;

// These keep a report within one packet. What they omit can cost a refused attempt.
constexpr size_t kMaxPathCount = 40;
constexpr size_t kMaxExcludedCount = 64;
constexpr size_t kMaxGroupBytes = 2048;

bool IsCopying(const LocalVm& vm) { return vm.residency == Residency::kOutgoing && !vm.is_blocked; }

bool IsSourceBottleneck(const LocalVm& vm) {
  return vm.bottleneck == v1::BOTTLENECK_LIMIT || vm.bottleneck == v1::BOTTLENECK_LINK ||
         vm.bottleneck == v1::BOTTLENECK_SOURCE;
}

void CopyRequirements(const v1::VmSpec& vm, v1::VmSpec& copy) {
  copy.set_id(vm.id());
  copy.set_memory_bytes(vm.memory_bytes());
  copy.set_anti_affinity_group(vm.anti_affinity_group());
  copy.set_pool(vm.pool());
  if (vm.has_native())
    copy.mutable_native()->set_processor_features(vm.native().processor_features());
}

void AddPathsInUseFirst(const std::map<std::string, Path>& paths, records::SourceReport& report) {
  for (const bool is_in_use : {true, false}) {
    for (const auto& [name, path] : paths) {
      if (std::cmp_equal(report.paths_size(), kMaxPathCount)) return;
      if ((path.attempt_count() > 0) == is_in_use)
        (*report.add_paths() = path).set_destination(name);
    }
  }
}

}  // namespace

SchedulerClient::SchedulerClient(LocalVms& vms, HostRef self,
                                 const records::HostDirective& directive, const PatchLevel& level)
    : vms_(vms), sample_bytes_(vms.GetSentPageBytes()) {
  const records::EvacuationPlan& plan = directive.plan();
  for (const v1::HostRef& host : plan.schedulers()) schedulers_.push_back(HostRef::FromProto(host));
  schedulers_.push_back(std::move(self));
  std::set<std::string> names(plan.spare_hosts().begin(), plan.spare_hosts().end());
  for (const records::EvacuationPlan::Target& target : plan.targets()) {
    const HostRef host = HostRef::FromProto(target.host());
    names.insert(host.name);
    for (const uint64_t id : target.vm_ids()) planned_hosts_[VmId{id}] = host;
  }
  has_alternatives_ = names.size() > 1;
  if (!directive.drain_ids().empty()) template_.set_drain_id(directive.drain_ids(0));
  *template_.mutable_spare_hosts() = plan.spare_hosts();
  template_.set_requires_patched_hosts(plan.requires_patched_hosts());
  template_.set_version(level.version);
  template_.set_last_drained_id(level.last_drained_id);
}

const HostRef* SchedulerClient::FindPlannedHost(VmId vm) const {
  const auto found = planned_hosts_.find(vm);
  return found == planned_hosts_.end() ? nullptr : &found->second;
}

bool SchedulerClient::IsReportDue(TimePoint now, bool is_empty) const {
  if (is_empty) return has_reported_vms_;
  return now >= report_time_ + kReportInterval || (has_changed_ && IsListedOnly());
}

void SchedulerClient::SendReport(const SourceState& state,
                                 const std::set<std::string>& excluded_hosts, TimePoint now) {
  if (now - sample_time_ >= kReportInterval / 2) {
    const uint64_t sent_bytes = vms_.GetSentPageBytes();
    bytes_per_second_ = static_cast<uint64_t>(
        static_cast<double>(sent_bytes - std::exchange(sample_bytes_, sent_bytes)) /
        ToSeconds(now - std::exchange(sample_time_, now)));
  }
  records::SchedulerMessage message;
  records::SourceReport& report = *message.mutable_report() = template_;
  report.set_sequence_number(++sequence_number_);
  report.set_bytes_per_second(bytes_per_second_);
  report.set_bandwidth_limit_bytes_per_second(state.bandwidth_limit);
  report.set_is_limited_at_source(std::ranges::any_of(state.vms, IsSourceBottleneck));
  report.set_free_slot_count(state.free_slot_count);
  AddPaths(state.vms, now, report);
  for (const v1::VmSpec* spec : state.next_vms) {
    records::SourceReport::Vm& vm = *report.add_next_vms();
    CopyRequirements(*spec, *vm.mutable_spec());
    if (const HostRef* host = FindPlannedHost(VmId{spec->id()})) vm.set_destination(host->name);
  }
  for (const std::string& name : excluded_hosts) {
    if (std::cmp_less(report.excluded_hosts_size(), kMaxExcludedCount))
      report.add_excluded_hosts(name);
  }
  if (state.is_cancelling) min_cancel_sequence_number_ = sequence_number_ + 1;
  has_changed_ = false;
  has_reported_vms_ = !state.vms.empty();
  report_time_ = now;

  if (unanswered_time_ <= now - kReportTimeout && scheduler_index_ + 1 < schedulers_.size()) {
    ++scheduler_index_;
    unanswered_time_ = kNever;
  }
  unanswered_time_ = std::min(unanswered_time_, now);
  // The earlier ones too, so that the sources meet again on one that has recovered.
  const std::string bytes = message.SerializeAsString();
  for (size_t index = 0; index <= scheduler_index_; ++index)
    vms_.SendSchedulerMessage(schedulers_[index], bytes);
}

void SchedulerClient::AddPaths(std::span<const LocalVm> vms, TimePoint now,
                               records::SourceReport& report) {
  std::map<std::string, Path> paths;
  size_t group_bytes = 0;
  const auto add_group = [&](Path& path, const std::string& group) {
    group_bytes += group.size();
    if (!group.empty() && group_bytes <= kMaxGroupBytes) path.add_anti_affinity_groups(group);
  };
  std::map<std::string, uint64_t> last_indexes;
  std::set<VmId> outgoing_vms;
  for (const LocalVm& vm : vms) {
    const VmId id{vm.spec->id()};
    if (vm.residency == Residency::kSealed) continue;
    if (vm.residency != Residency::kOutgoing) {
      report.set_remaining_bytes(report.remaining_bytes() + vm.spec->memory_bytes());
      const HostRef* host = FindPlannedHost(id);
      if (host == nullptr) continue;
      Path& path = paths[host->name];
      path.set_planned_bytes(path.planned_bytes() + vm.spec->memory_bytes());
      add_group(path, vm.spec->anti_affinity_group());
      continue;
    }
    outgoing_vms.insert(id);
    if (!IsCopying(vm)) continue;
    const uint64_t remaining_bytes = std::min(vm.remaining_bytes, vm.spec->memory_bytes());
    report.set_remaining_bytes(report.remaining_bytes() + remaining_bytes);
    Path& path = paths[vm.destination];
    path.set_bytes_per_second(vm.page_bytes_per_second);
    path.set_attempt_count(path.attempt_count() + 1);
    path.set_in_flight_bytes(path.in_flight_bytes() + remaining_bytes);
    // An attempt that an operator started keeps its destination.
    const auto start = starts_.find(id);
    uint64_t& last_index = last_indexes[vm.destination];
    if (start == starts_.end() || start->second.destination != vm.destination ||
        start->second.index < last_index || cancelled_vms_.contains(id)) {
      continue;
    }
    last_index = start->second.index;
    path.clear_last_attempt();
    CopyRequirements(*vm.spec, *path.mutable_last_attempt()->mutable_spec());
    path.mutable_last_attempt()->set_remaining_bytes(remaining_bytes);
  }
  const auto is_published = [&](const Start& start) { return now - start.time > kMaxUsageAge; };
  std::erase_if(starts_, [&](const auto& entry) {
    return is_published(entry.second) && !outgoing_vms.contains(entry.first);
  });
  for (const auto& [id, start] : starts_) {
    if (is_published(start)) continue;
    Path& path = paths[start.destination];
    const auto index = static_cast<int>((now - start.time) / kReportInterval);
    path.mutable_started_bytes()->Resize(std::max(path.started_bytes_size(), index + 1), 0);
    path.set_started_bytes(index, path.started_bytes(index) + start.memory_bytes);
    add_group(path, start.anti_affinity_group);
  }
  AddPathsInUseFirst(paths, report);
}

bool SchedulerClient::OnAssignment(const HostRef& sender, records::Assignment assignment) {
  const auto index = static_cast<size_t>(std::ranges::find(schedulers_, sender.id, &HostRef::id) -
                                         schedulers_.begin());
  const uint64_t number = assignment.sequence_number();
  if (index > scheduler_index_ || number > sequence_number_) return false;
  scheduler_index_ = index;
  unanswered_time_ = kNever;
  if (number <= assignment_.sequence_number()) return false;
  const bool has_new_mode = assignment.mode() != assignment_.mode();
  assignment_ = std::move(assignment);
  if (assignment_.weight() > 0) vms_.SetPageWeight(std::min(assignment_.weight(), kMaxWeight));
  return has_new_mode || !assignment_.moves().empty() || !assignment_.cancelled_vm_ids().empty();
}

std::optional<HostRef> SchedulerClient::FindAssignedHost(VmId vm) const {
  const auto move = std::ranges::find(assignment_.moves(), static_cast<uint64_t>(vm),
                                      &records::Assignment::Move::vm_id);
  if (move == assignment_.moves().end() || !move->has_destination()) return std::nullopt;
  return HostRef::FromProto(move->destination());
}

bool SchedulerClient::MayStart(const v1::VmSpec& vm, const std::string& destination) const {
  if (IsListedOnly())
    return std::ranges::count(assignment_.moves(), vm.id(), &records::Assignment::Move::vm_id) > 0;
  // An operator's limit is taken to be the rate, until the scheduler finds a lower one.
  if (assignment_.mode() == records::Assignment::FULL_QUEUE || !has_alternatives_ ||
      has_bandwidth_limit_) {
    return true;
  }
  const auto queue = queues_.find(destination);
  return queue == queues_.end() || IsQueueShort(queue->second.first, vm.memory_bytes(),
                                                static_cast<double>(queue->second.second));
}

std::optional<VmId> SchedulerClient::TakeCancellation() {
  if (assignment_.cancelled_vm_ids().empty() ||
      assignment_.sequence_number() < min_cancel_sequence_number_) {
    return std::nullopt;
  }
  min_cancel_sequence_number_ = sequence_number_ + 1;
  const VmId vm{assignment_.cancelled_vm_ids(0)};
  return cancelled_vms_.insert(vm).second ? std::optional(vm) : std::nullopt;
}

void SchedulerClient::CountInFlightBytes(std::span<const LocalVm> vms, uint64_t bandwidth_limit) {
  has_bandwidth_limit_ = bandwidth_limit != 0;
  queues_.clear();
  for (const LocalVm& vm : vms) {
    if (!IsCopying(vm)) continue;
    auto& [size_bytes, rate] = queues_[vm.destination];
    size_bytes += vm.remaining_bytes;
    rate = vm.page_bytes_per_second;
  }
}

void SchedulerClient::RecordStart(const v1::VmSpec& vm, const std::string& destination,
                                  TimePoint now) {
  starts_[VmId{vm.id()}] = {destination, vm.memory_bytes(), vm.anti_affinity_group(), now,
                            ++start_count_};
  queues_[destination].first += vm.memory_bytes();
  has_changed_ = true;
  auto& moves = *assignment_.mutable_moves();
  const auto move = std::ranges::find(moves, vm.id(), &records::Assignment::Move::vm_id);
  if (move != moves.end()) moves.erase(move);
}

}  // namespace cutover
