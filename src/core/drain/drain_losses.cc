#include "drain/drain_losses.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "drain/drain_client.h"
#include "drain/drain_settings.h"
#include "drain/drain_status.h"

namespace cutover {
namespace {

// Keeps a drain's record within a transaction.
constexpr int kMaxListedLostVms = 4096;

// What the directory holds of the incarnation of one host at the start of a drain.
struct Source {
  // 0 if it may be any before the present one.
  uint64_t incarnation = 0;
  bool is_fenced = false;
  // Null if the incarnation is of version 0.4.0, or has not confirmed the drain.
  const records::DrainManifest* manifest = nullptr;
  std::set<VmId> vms;
};

// Version 0.4.0 records no start_incarnation.
uint64_t GetStartIncarnation(const DrainEntry& drain, const records::DrainRecord::Member& member,
                             const HostEntry& host) {
  if (member.start_incarnation() != 0) return member.start_incarnation();
  const records::HostRecord& record = host.view.record;
  if (record.registration_unix_ms() <= drain.record.start_unix_ms())
    return record.ref().incarnation();
  const auto manifests = drain.manifests.find(member.host());
  if (manifests == drain.manifests.end()) return 0;
  const uint64_t first =
      std::ranges::min_element(manifests->second, {}, &records::DrainManifest::incarnation)
          ->incarnation();
  return first < record.ref().incarnation() ? first : 0;
}

Source DescribeSource(const DrainSnapshot& snapshot, uint64_t drain_id,
                      const records::DrainRecord::Member& member) {
  const DrainEntry& drain = snapshot.drains.at(drain_id);
  const HostEntry& host = snapshot.GetHost(member.host());
  Source source{.incarnation = GetStartIncarnation(drain, member, host)};
  source.is_fenced = host.IsFenced(source.incarnation);
  const auto add_vms = [&](const auto& ids) {
    for (const uint64_t id : ids) source.vms.insert(VmId{id});
  };
  if (const auto manifests = drain.manifests.find(member.host());
      manifests != drain.manifests.end()) {
    for (const records::DrainManifest& manifest : manifests->second) {
      add_vms(manifest.vm_ids());
      if (manifest.incarnation() == source.incarnation) source.manifest = &manifest;
    }
  }
  // The plan is from the host's oldest drain.
  if (source.manifest == nullptr && host.IsInDrain(drain_id) &&
      host.directive.drain_ids(0) == drain_id) {
    for (const auto& target : host.directive.plan().targets()) add_vms(target.vm_ids());
  }
  return source;
}

VmView CreateView(const DrainSnapshot& snapshot, const records::VmRecord& record) {
  const auto is_fenced = [&](const v1::HostRef& host) {
    return snapshot.GetHost(host.name()).IsFenced(host.incarnation());
  };
  return {record, is_fenced(record.owner()),
          IsInHandoff(record) && is_fenced(record.destination())};
}

// The VMs in `snapshot` that each member has held, by the member's index.
std::vector<std::vector<VmView>> ListViewsByMember(const DrainSnapshot& snapshot,
                                                   uint64_t drain_id) {
  std::map<std::pair<std::string_view, uint64_t>, std::set<VmId>> owned_vms;
  for (const auto& [id, record] : snapshot.vms) {
    if (record.state() == records::VmRecord::DESTROYED) continue;
    owned_vms[{record.owner().name(), record.owner().incarnation()}].insert(id);
    if (snapshot.GetHost(record.owner().name()).IsFenced(record.owner().incarnation())) {
      owned_vms[{record.owner().name(), 0}].insert(id);
    }
  }
  std::vector<std::vector<VmView>> views;
  for (const auto& member : snapshot.drains.at(drain_id).record.members()) {
    Source source = DescribeSource(snapshot, drain_id, member);
    source.vms.merge(owned_vms[{member.host(), source.incarnation}]);
    views.emplace_back();
    for (const VmId id : source.vms) {
      const auto vm = snapshot.vms.find(id);
      if (vm != snapshot.vms.end()) views.back().push_back(CreateView(snapshot, vm->second));
    }
  }
  return views;
}

bool WasLost(const VmView& vm) { return vm.IsLost() || vm.record.was_lost(); }

bool IsOrphaned(const VmView& vm) { return vm.IsInHandoff() && vm.is_owner_fenced && !vm.IsLost(); }

// The host's own counts take a VM for moved even if it was lost later, and stop when the host dies.
void CorrectProgress(const Source& source, const std::vector<VmView>& vms,
                     v1::HostDrainStatus& host) {
  v1::DrainProgress& progress = *host.mutable_progress();
  const bool is_recounted = source.is_fenced && host.state() != v1::HOST_DRAIN_STATE_CANCELLED;
  if (is_recounted && source.manifest != nullptr) progress = source.manifest->progress();
  v1::DrainProgress found;
  uint32_t moved_count = progress.moved_vm_count();
  uint32_t remaining_count = progress.remaining_vm_count();
  for (const VmView& vm : vms) {
    const uint64_t size_bytes = vm.record.spec().memory_bytes();
    if (WasLost(vm)) {
      progress.set_lost_vm_count(progress.lost_vm_count() + 1);
      const bool had_moved = vm.record.owner().name() != host.name() && moved_count > 0;
      uint32_t& count = had_moved ? moved_count : remaining_count;
      count -= std::min(count, 1U);
    } else if (IsOrphaned(vm)) {
      found.set_remaining_vm_count(found.remaining_vm_count() + 1);
      found.set_remaining_bytes(found.remaining_bytes() + size_bytes);
    } else if (!vm.IsGone()) {
      found.set_moved_vm_count(found.moved_vm_count() + 1);
      found.set_moved_bytes(found.moved_bytes() + size_bytes);
    }
  }
  progress.set_moved_vm_count(moved_count);
  progress.set_remaining_vm_count(remaining_count);
  if (!is_recounted) return;
  progress.set_moved_vm_count(std::max(moved_count, found.moved_vm_count()));
  progress.set_moved_bytes(found.moved_bytes());
  progress.set_remaining_vm_count(found.remaining_vm_count());
  progress.set_remaining_bytes(found.remaining_bytes());
  progress.clear_in_flight_count();
  progress.set_estimated_remaining_ms(0);
}

void SetLostVms(std::vector<VmView> vms, v1::DrainStatus& status) {
  std::ranges::sort(vms, {}, [](const VmView& vm) -> auto& { return vm.record.spec().name(); });
  for (const VmView& vm : vms) {
    if (status.lost_vms_size() == kMaxListedLostVms) return;
    v1::LostVm& lost = *status.add_lost_vms();
    lost.set_name(vm.record.spec().name());
    lost.set_host(vm.record.owner().name());
  }
}

}  // namespace

std::set<VmId> ListDrainVms(const DrainSnapshot& snapshot, uint64_t drain_id) {
  std::set<VmId> vms;
  for (const auto& member : snapshot.drains.at(drain_id).record.members()) {
    vms.merge(DescribeSource(snapshot, drain_id, member).vms);
  }
  return vms;
}

DrainLossCheck::DrainLossCheck(const v1::DrainStatus& status, bool is_deferred)
    : drain_id_(status.id()),
      has_ended_(HasEnded(status)),
      covers_all_hosts_(has_ended_ || !is_deferred) {}

DrainQuery DrainLossCheck::BuildQuery() const {
  const auto query_manifests = [id = drain_id_](const DrainSnapshot& /*snapshot*/) {
    return SnapshotQuery{.prefixes = {GetManifestPrefix(id)}, .is_logged = true};
  };
  const auto query_fences = [*this](const DrainSnapshot& snapshot) {
    std::set<std::string> names;
    for (const VmView& vm : ListViews(snapshot)) {
      names.insert(vm.record.owner().name());
      if (vm.IsInHandoff()) names.insert(vm.record.destination().name());
    }
    SnapshotQuery query{.is_logged = true};
    for (const std::string& name : names) {
      if (!snapshot.hosts.contains(name))
        query.gets.push_back(StoreOperation::Get(GetHostKey(name)));
    }
    return query;
  };
  // A VM may have left its host between the two reads. Only a record that is read after the fence
  // proves a loss.
  const auto query_fenced_vms = [*this](const DrainSnapshot& snapshot) {
    SnapshotQuery query{.is_logged = true};
    for (const VmView& vm : ListViews(snapshot)) {
      if (vm.is_owner_fenced)
        query.gets.push_back(StoreOperation::Get(GetVmKey(VmId{vm.record.spec().id()})));
    }
    return query;
  };
  return {query_manifests, [*this](const DrainSnapshot& snapshot) { return QueryVms(snapshot); },
          query_fences, query_fenced_vms};
}

bool DrainLossCheck::Covers(const DrainSnapshot& snapshot, const Member& member) const {
  if (covers_all_hosts_) return true;
  const Source source = DescribeSource(snapshot, drain_id_, member);
  return source.is_fenced &&
         (source.manifest == nullptr || source.manifest->progress().remaining_vm_count() > 0);
}

SnapshotQuery DrainLossCheck::QueryVms(const DrainSnapshot& snapshot) const {
  SnapshotQuery query{.is_logged = true};
  for (const Member& member : snapshot.drains.at(drain_id_).record.members()) {
    if (!Covers(snapshot, member)) continue;
    const Source source = DescribeSource(snapshot, drain_id_, member);
    // Without a manifest, only the VMs' own records show all that a dead host held. The scan is
    // not logged, since it would hold up every write.
    if (has_ended_ && source.is_fenced && source.manifest == nullptr) {
      return {.prefixes = {std::string(kVmKeyPrefix)}};
    }
    for (const VmId id : source.vms) query.gets.push_back(StoreOperation::Get(GetVmKey(id)));
  }
  return query;
}

std::vector<VmView> DrainLossCheck::ListViews(const DrainSnapshot& snapshot) const {
  std::vector<VmView> views;
  for (const std::vector<VmView>& member_views : ListViewsByMember(snapshot, drain_id_)) {
    views.insert(views.end(), member_views.begin(), member_views.end());
  }
  return views;
}

std::vector<VmView> DrainLossCheck::Apply(const DrainSnapshot& snapshot, int64_t now_unix_ms,
                                          v1::DrainStatus& status) const {
  const records::DrainRecord& drain = snapshot.drains.at(drain_id_).record;
  std::vector<std::vector<VmView>> views = ListViewsByMember(snapshot, drain_id_);
  std::set<uint64_t> lost_ids;
  std::vector<VmView> lost_vms;
  std::vector<VmView> orphaned_vms;
  for (int index = 0; index < drain.members_size(); ++index) {
    const Source source = DescribeSource(snapshot, drain_id_, drain.members(index));
    v1::HostDrainStatus& host = *status.mutable_hosts(index);
    if (!Covers(snapshot, drain.members(index))) {
      if (source.is_fenced) *host.mutable_progress() = source.manifest->progress();
      continue;
    }
    std::vector<VmView>& vms = views[index];
    // A VM that was moving between two hosts of the drain is in both manifests.
    std::erase_if(vms, [&](const VmView& vm) {
      return WasLost(vm) && !lost_ids.insert(vm.record.spec().id()).second;
    });
    CorrectProgress(source, vms, host);
    std::ranges::copy_if(vms, std::back_inserter(lost_vms), WasLost);
    std::ranges::copy_if(vms, std::back_inserter(orphaned_vms), IsOrphaned);
    if (const auto vm = std::ranges::find_if(vms, IsOrphaned); vm != vms.end()) {
      host.set_detail(fmt::format("VM {} is suspended until host {} answers or is fenced",
                                  vm->record.spec().name(), vm->record.destination().name()));
    }
  }
  SetLostVms(std::move(lost_vms), status);
  *status.mutable_progress() = SumProgress(status);
  status.set_is_loss_checked(covers_all_hosts_);
  if (!orphaned_vms.empty() && status.state() == v1::DRAIN_STATE_COMPLETED) {
    status.set_state(HasDeadlinePassed(status.settings(), now_unix_ms)
                         ? v1::DRAIN_STATE_DEADLINE_EXCEEDED
                         : v1::DRAIN_STATE_RUNNING);
  }
  return orphaned_vms;
}

records::DrainRecord::Result CreateDrainResult(const v1::DrainStatus& status) {
  records::DrainRecord::Result result;
  for (const v1::HostDrainStatus& host : status.hosts()) *result.add_progress() = host.progress();
  *result.mutable_lost_vms() = status.lost_vms();
  result.set_state(status.state());
  return result;
}

void ApplyDrainResult(const records::DrainRecord::Result& result, v1::DrainStatus& status) {
  for (int index = 0; index < std::min(status.hosts_size(), result.progress_size()); ++index) {
    *status.mutable_hosts(index)->mutable_progress() = result.progress(index);
  }
  *status.mutable_progress() = SumProgress(status);
  *status.mutable_lost_vms() = result.lost_vms();
  status.set_is_loss_checked(true);
  status.clear_will_miss_deadline();
  // A host that restarts is pending until its first report, but is empty.
  status.set_state(result.state());
}

}  // namespace cutover
