#include "drain/scheduler/scheduler_client.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "drain/scheduler/rack_solver.h"

namespace cutover {
namespace {

using Path = records::SourceReport::Path;

// These keep a report within one packet. What they omit can cost a refused attempt.
constexpr size_t kMaxPathCount = 40;
constexpr int kMaxListedAttemptCount = 2;
constexpr size_t kMaxHostNameCount = 64;
constexpr size_t kMaxGroupBytes = 2048;
constexpr size_t kMaxReportBytes = 15'000;

// The next host of a VM may be slow too, but no VM is copied for ever.
constexpr int kMaxCancelCount = 3;

bool IsCopying(const LocalVm& vm) { return vm.residency == Residency::kOutgoing && !vm.is_blocked; }

void CopyRequirements(const v1::VmSpec& vm, v1::VmSpec& copy) {
  copy.set_id(vm.id());
  copy.set_memory_bytes(vm.memory_bytes());
  copy.set_anti_affinity_group(vm.anti_affinity_group());
  copy.set_anti_affinity_scope(vm.anti_affinity_scope());
  copy.set_affinity_group(vm.affinity_group());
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
    for (int index = 0; index < target.vm_ids_size(); ++index) {
      const VmId vm{target.vm_ids(index)};
      planned_hosts_[vm] = host;
      if (index < target.group_ids_size()) group_ids_[vm] = target.group_ids(index);
    }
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

void SchedulerClient::UndoReassignment(VmId vm) {
  planned_hosts_[vm] = std::move(replaced_hosts_.extract(vm).mapped());
}

uint32_t SchedulerClient::GetGroupId(VmId vm) const {
  const auto found = group_ids_.find(vm);
  return found == group_ids_.end() ? 0 : found->second;
}

bool SchedulerClient::IsReportDue(TimePoint now, bool is_empty) const {
  if (is_empty) return has_reported_vms_;
  return now >= report_time_ + kReportInterval || (assignment_.needs_vms() && !has_listed_vms_);
}

void SchedulerClient::SendReport(const SourceState& state, TimePoint now) {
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
  if (state.rack) report.set_rack(*state.rack);
  report.set_free_slot_count(state.free_slot_count);
  has_listed_vms_ = assignment_.needs_vms();
  AddPaths(state.vms, now, report);
  for (const Path& path : report.paths())
    report.set_peak_bytes_per_second(
        std::max(report.peak_bytes_per_second(), path.bytes_per_second()));
  template_.set_peak_bytes_per_second(report.peak_bytes_per_second());
  for (const std::string& name : state.excluded_hosts | std::views::take(kMaxHostNameCount))
    report.add_excluded_hosts(name);
  report.set_lists_vms(has_listed_vms_);
  size_t size_bytes = has_listed_vms_ ? report.ByteSizeLong() : kMaxReportBytes;
  for (const v1::VmSpec* spec : state.waiting_vms) {
    const bool is_unplaced =
        state.unplaced_vm_ids.contains(spec->id()) && planned_hosts_.contains(VmId{spec->id()});
    if (is_unplaced) report.set_has_unplaced_vms(true);
    if (size_bytes >= kMaxReportBytes) continue;
    records::SourceReport::Vm& vm = *report.add_waiting_vms();
    DescribeVm(*spec, vm);
    vm.set_is_unplaced(is_unplaced);
    size_bytes += vm.ByteSizeLong() + sizeof(uint32_t);
  }
  if (state.is_cancelling) min_cancel_sequence_number_ = sequence_number_ + 1;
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

uint64_t SchedulerClient::ToWireBytes(uint64_t data_bytes) const {
  return static_cast<uint64_t>(static_cast<double>(data_bytes) * vms_.GetCompressedFraction());
}

void SchedulerClient::DescribeVm(const v1::VmSpec& spec, records::SourceReport::Vm& vm) const {
  CopyRequirements(spec, *vm.mutable_spec());
  if (const HostRef* host = FindPlannedHost(VmId{spec.id()})) vm.set_destination(host->name);
  vm.set_group_id(GetGroupId(VmId{spec.id()}));
  vm.set_copy_bytes(ToWireBytes(estimator_.GetCopyBytes(spec)));
  vm.set_remaining_bytes(vm.copy_bytes());
}

void SchedulerClient::AddAttempts(std::span<const LocalVm> vms,
                                  std::map<std::string, Path>& paths) {
  std::map<uint64_t, const LocalVm*, std::greater<>> attempts;
  for (const LocalVm& vm : vms) {
    // An attempt that an operator started keeps its destination.
    const auto start = starts_.find(VmId{vm.spec->id()});
    if (IsCopying(vm) && start != starts_.end() && start->second.destination == vm.destination &&
        !start->second.is_cancelled && cancel_counts_[start->first] < kMaxCancelCount) {
      attempts[start->second.index] = &vm;
    }
  }
  for (const LocalVm* vm : std::views::values(attempts)) {
    Path& path = paths[vm->destination];
    if (path.attempts_size() == kMaxListedAttemptCount) continue;
    records::SourceReport::Vm& attempt = *path.add_attempts();
    DescribeVm(*vm->spec, attempt);
    attempt.set_destination(vm->destination);
    attempt.set_remaining_bytes(ToWireBytes(estimator_.GetRemainingBytes(*vm)));
  }
}

void SchedulerClient::AddPaths(std::span<const LocalVm> vms, TimePoint now,
                               records::SourceReport& report) {
  std::map<std::string, Path> paths;
  size_t group_bytes = 0;
  const auto add_group = [&](Path& path, const std::string& group) {
    group_bytes += group.size();
    if (!group.empty() && group_bytes <= kMaxGroupBytes) path.add_anti_affinity_groups(group);
  };
  std::set<VmId> outgoing_vms;
  for (const LocalVm& vm : vms) {
    const VmId id{vm.spec->id()};
    if (vm.residency == Residency::kSealed) continue;
    if (vm.residency == Residency::kOutgoing) outgoing_vms.insert(id);
    const uint64_t remaining_bytes = ToWireBytes(estimator_.GetRemainingBytes(vm));
    const HostRef* host = FindPlannedHost(id);
    const bool is_restarting = starts_.contains(id) && starts_.at(id).is_cancelled;
    if (vm.residency != Residency::kOutgoing || is_restarting) {
      report.set_remaining_bytes(report.remaining_bytes() + remaining_bytes);
      if (host == nullptr) continue;
      Path& path = paths[host->name];
      path.set_planned_bytes(path.planned_bytes() + remaining_bytes);
      path.set_planned_memory_bytes(path.planned_memory_bytes() + vm.spec->memory_bytes());
      add_group(path, vm.spec->anti_affinity_group());
      continue;
    }
    if (!IsCopying(vm)) continue;
    report.set_remaining_bytes(report.remaining_bytes() + remaining_bytes);
    Path& path = paths[vm.destination];
    path.set_bytes_per_second(vm.page_bytes_per_second);
    path.set_bottleneck(std::max(path.bottleneck(), vm.bottleneck));
    path.set_attempt_count(path.attempt_count() + 1);
    path.set_in_flight_bytes(path.in_flight_bytes() + remaining_bytes);
  }
  if (has_listed_vms_) AddAttempts(vms, paths);
  const auto is_published = [&](const Start& start) { return now - start.time > kMaxUsageAge; };
  std::erase_if(starts_, [&](const auto& entry) {
    return is_published(entry.second) && !outgoing_vms.contains(entry.first);
  });
  for (const auto& [id, start] : starts_) {
    if (is_published(start)) continue;
    Path& path = paths[start.destination];
    const auto index = static_cast<int>((now - start.time) / kReportInterval);
    auto& memory_bytes = *path.mutable_started_memory_bytes();
    memory_bytes.Resize(std::max(memory_bytes.size(), index + 1), 0);
    memory_bytes[index] += start.memory_bytes;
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
  const bool has_changed =
      assignment.mode() != assignment_.mode() || assignment.needs_vms() != assignment_.needs_vms();
  assignment_ = std::move(assignment);
  if (assignment_.weight() > 0) vms_.SetPageWeight(std::min(assignment_.weight(), kMaxWeight));
  for (const records::Assignment::Move& move : assignment_.moves()) {
    const auto planned = planned_hosts_.find(VmId{move.vm_id()});
    if (planned == planned_hosts_.end()) {
      planned_hosts_[VmId{move.vm_id()}] = HostRef::FromProto(move.destination());
    } else {
      replaced_hosts_.insert(*planned);
      planned->second = HostRef::FromProto(move.destination());
    }
  }
  return has_changed || !assignment_.moves().empty();
}

const HostRef* SchedulerClient::FindTrialHost() const {
  if (assignment_.trial_destination().empty()) return nullptr;
  const auto found = std::ranges::find_if(
      planned_hosts_, [this](const auto& entry) { return IsForTrial(entry.first); });
  return found == planned_hosts_.end() ? nullptr : &found->second;
}

bool SchedulerClient::IsForTrial(VmId vm) const {
  const HostRef* host = FindPlannedHost(vm);
  return host != nullptr && host->name == assignment_.trial_destination();
}

bool SchedulerClient::MayStart(const v1::VmSpec& vm, const std::string& destination) const {
  const auto queue = queues_.find(destination);
  if (IsParallel()) {
    const bool has_free_path = queues_.size() < kMaxActivePathCount;
    if (queue == queues_.end()) return has_free_path;
    if (has_free_path && !idle_hosts_.empty()) return false;
  } else if (assignment_.mode() == records::Assignment::FULL_QUEUE || !has_alternatives_ ||
             // An operator's limit is taken to be the rate, until the scheduler finds a lower one.
             has_bandwidth_limit_ || queue == queues_.end()) {
    return true;
  }
  return IsQueueShort(queue->second.size_bytes, estimator_.GetCopyBytes(vm),
                      static_cast<double>(queue->second.bytes_per_second));
}

std::optional<VmId> SchedulerClient::TakeCancellation() {
  if (assignment_.cancelled_vm_id() == 0 ||
      assignment_.sequence_number() < min_cancel_sequence_number_) {
    return std::nullopt;
  }
  min_cancel_sequence_number_ = sequence_number_ + 1;
  const VmId vm{assignment_.cancelled_vm_id()};
  const auto start = starts_.find(vm);
  if (start == starts_.end() || ++cancel_counts_[vm] > kMaxCancelCount) return std::nullopt;
  start->second.is_cancelled = true;
  return vm;
}

void SchedulerClient::UpdateQueues(std::span<const LocalVm> vms, uint64_t bandwidth_limit) {
  estimator_.Update(vms);
  has_bandwidth_limit_ = bandwidth_limit != 0;
  queues_.clear();
  idle_hosts_.clear();
  for (const LocalVm& vm : vms) {
    if (IsCopying(vm)) {
      Queue& queue = queues_[vm.destination];
      queue.size_bytes += estimator_.GetRemainingBytes(vm);
      queue.bytes_per_second = vm.page_bytes_per_second;
    } else if (IsParallel() && vm.residency == Residency::kResident) {
      if (const HostRef* host = FindPlannedHost(VmId{vm.spec->id()}))
        idle_hosts_.insert(host->name);
    }
  }
  for (const auto& [name, queue] : queues_) idle_hosts_.erase(name);
}

void SchedulerClient::RecordStart(const v1::VmSpec& vm, const std::string& destination,
                                  TimePoint now) {
  starts_[VmId{vm.id()}] = {destination, vm.memory_bytes(), vm.anti_affinity_group(), now,
                            ++start_count_};
  queues_[destination].size_bytes += estimator_.GetCopyBytes(vm);
  idle_hosts_.erase(destination);
  replaced_hosts_.erase(VmId{vm.id()});
}

}  // namespace cutover
