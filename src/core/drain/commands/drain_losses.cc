#include "drain/commands/drain_losses.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "drain/commands/drain_client.h"
#include "drain/commands/drain_status.h"
#include "drain/drain_settings.h"

namespace cutover {
namespace {

// Keeps a drain's record within a transaction.
constexpr int kMaxListedLostVms = 4096;

// The records of more VMs take longer to read than those of all hosts.
constexpr uint32_t kMaxSmallDrainVmCount = 2000;

using Manifest = records::DrainManifest;

// If several hosts of a drain have held a VM, it counts for the one with the highest value.
enum class Outcome : uint8_t { kNone, kMoved, kLostAfterMove, kLost, kRemaining };

struct CountedVm {
  Outcome outcome = Outcome::kNone;
  int member_index = 0;
  // Absent if the record has been retired.
  std::optional<VmView> view;
};

struct VmCounts {
  uint32_t moved_count = 0;
  uint32_t remaining_count = 0;
  uint32_t lost_count = 0;
  // A part of lost_count.
  uint32_t lost_after_move_count = 0;
  uint64_t moved_bytes = 0;
  uint64_t remaining_bytes = 0;
};

VmView CreateView(const DrainSnapshot& snapshot, const records::VmRecord& record) {
  const auto is_fenced = [&](const v1::HostRef& host) {
    return snapshot.GetHost(host.name()).IsFenced(host.incarnation());
  };
  VmView view{record, is_fenced(record.owner()),
              IsInHandoff(record) && is_fenced(record.destination()), snapshot.GetGeneration()};
  // Version 0.4.0 does not mark a VM that it destroys after its owner's fence.
  if (record.state() == records::VmRecord::DESTROYED && view.is_owner_fenced &&
      snapshot.vm_revisions.at(VmId{record.spec().id()}) >
          snapshot.GetHost(record.owner().name()).view_revision) {
    view.record.set_was_lost(true);
  }
  return view;
}

bool WasLost(const VmView& vm) { return vm.IsLost() || vm.record.was_lost(); }

bool IsUndecided(const VmView& vm) { return vm.IsOrphaned() || vm.IsUnknown(); }

std::string DescribeUndecidedVm(const VmView& vm) {
  const std::string& name = vm.record.spec().name();
  if (vm.IsUnknown())
    return fmt::format("VM {} is unknown until the directory has recovered", name);
  const std::string& destination = vm.record.destination().name();
  if (vm.NeedsDecision()) {
    return fmt::format(
        "VM {0} stays suspended on host {1}, since nobody knows whether its dead source ran it "
        "again; 'cutover vm destroy {0}' ends it",
        name, destination);
  }
  if (vm.HasOnlyOneSide()) {
    return fmt::format(
        "VM {} is suspended on host {} until the witnesses of its handoff vote; restart or fence "
        "each host that 'cutover host list' shows as unreachable",
        name, destination);
  }
  return fmt::format("VM {} is suspended until host {} answers or is fenced", name, destination);
}

// True if the host may have run a VM that it had only reserved, and died before it recorded that.
bool MayHaveDiedOnArrival(const VmView& vm, const DrainSource& source, const std::string& host) {
  if (vm.is_destination_fenced && vm.record.destination().name() == host) return true;
  // A backup may predate the attempt's record. Its live owner then does not claim the VM.
  return source.is_fenced && !vm.is_owner_fenced && !vm.HasOwnerClaim();
}

Outcome DecideIncomingOutcome(const VmView& vm, const DrainSource& source,
                              const std::string& host) {
  if (!MayHaveDiedOnArrival(vm, source, host)) return Outcome::kNone;
  if (vm.IsUnknown()) return Outcome::kRemaining;
  return WasLost(vm) ? Outcome::kLost : Outcome::kNone;
}

// The VM's record is newer than `state`, which is from the host's last write.
Outcome DecideOutcome(Manifest::VmState state, const std::optional<VmView>& vm,
                      const DrainSource& source, const v1::HostDrainStatus& host) {
  const bool is_emptied = host.state() == v1::HOST_DRAIN_STATE_DRAINED ||
                          (source.is_fenced && host.state() != v1::HOST_DRAIN_STATE_CANCELLED);
  if (!vm) {
    if (state == Manifest::MOVED) return Outcome::kMoved;
    return state == Manifest::REMAINING && !is_emptied ? Outcome::kRemaining : Outcome::kNone;
  }
  const records::VmRecord& record = vm->record;
  const bool is_owner = record.owner().name() == host.name();
  if (state == Manifest::INCOMING && !is_owner)
    return DecideIncomingOutcome(*vm, source, host.name());
  // The host outlived the VM outside any handoff, so a restore has undone its destruction.
  if (state == Manifest::DESTROYED && is_owner && !vm->IsInHandoff() && !record.was_lost())
    return Outcome::kNone;
  const bool has_moved = state == Manifest::MOVED || !is_owner;
  if (WasLost(*vm)) return has_moved ? Outcome::kLostAfterMove : Outcome::kLost;
  if (IsUndecided(*vm)) return Outcome::kRemaining;
  // Version 0.5.0 lists a reservation like any other VM.
  if (state == Manifest::VM_STATE_UNSPECIFIED && !is_owner &&
      record.destination().name() == host.name()) {
    return Outcome::kNone;
  }
  if (has_moved) return Outcome::kMoved;
  if (vm->IsGone()) return Outcome::kNone;
  return is_emptied ? Outcome::kMoved : Outcome::kRemaining;
}

void AddToCounts(const CountedVm& vm, VmCounts& counts) {
  const uint64_t size_bytes = vm.view ? vm.view->record.spec().memory_bytes() : 0;
  if (vm.outcome == Outcome::kMoved) {
    ++counts.moved_count;
    counts.moved_bytes += size_bytes;
  } else if (vm.outcome == Outcome::kRemaining) {
    ++counts.remaining_count;
    counts.remaining_bytes += size_bytes;
  } else if (vm.outcome != Outcome::kNone) {
    ++counts.lost_count;
    counts.lost_after_move_count += vm.outcome == Outcome::kLostAfterMove ? 1 : 0;
  }
}

// Without a manifest, the host's own counts may show VMs whose ids are unknown.
void AddUnlistedVms(const v1::DrainProgress& reported, bool is_dead, VmCounts& counts) {
  if (is_dead) {
    const uint32_t listed_count = counts.moved_count + counts.lost_after_move_count;
    counts.moved_count += std::max(reported.moved_vm_count(), listed_count) - listed_count;
    return;
  }
  const uint32_t live_count =
      std::max(reported.moved_vm_count() + reported.remaining_vm_count(),
               counts.moved_count + counts.remaining_count + counts.lost_count) -
      counts.lost_count;
  counts.remaining_count =
      std::min(live_count - counts.moved_count,
               std::max(reported.remaining_vm_count(), counts.remaining_count));
  counts.moved_count = live_count - counts.remaining_count;
}

// The report of a dead host has stopped, and its next incarnation overwrites it.
v1::DrainProgress GetLastProgress(const DrainSource& source,
                                  const records::DrainRecord::Member& member) {
  return source.HasLedger() ? source.manifest->progress()
                            : SubtractEarlierMoves(source.manifest->progress(), member);
}

void SetCounts(VmCounts counts, const DrainSource& source,
               const records::DrainRecord::Member& member, v1::HostDrainStatus& host) {
  v1::DrainProgress& progress = *host.mutable_progress();
  const bool is_dead = source.is_fenced && host.state() != v1::HOST_DRAIN_STATE_CANCELLED;
  if (is_dead && source.manifest != nullptr) progress = GetLastProgress(source, member);
  if (source.manifest == nullptr) AddUnlistedVms(progress, is_dead, counts);
  progress.set_moved_vm_count(counts.moved_count);
  progress.set_remaining_vm_count(counts.remaining_count);
  progress.set_lost_vm_count(counts.lost_count);
  if (!is_dead) return;
  progress.set_moved_bytes(counts.moved_bytes);
  progress.set_remaining_bytes(counts.remaining_bytes);
  progress.clear_in_flight_count();
  progress.set_estimated_remaining_ms(0);
}

void CountSourceVms(const DrainSnapshot& snapshot, const DrainSource& source, int member_index,
                    const v1::HostDrainStatus& host, std::map<VmId, CountedVm>& vms) {
  for (const auto& [id, state] : source.vms) {
    CountedVm vm{.member_index = member_index};
    if (const auto record = snapshot.vms.find(id); record != snapshot.vms.end())
      vm.view = CreateView(snapshot, record->second);
    vm.outcome = DecideOutcome(state, vm.view, source, host);
    if (vm.outcome > vms[id].outcome) vms[id] = std::move(vm);
  }
}

// Within one open generation, a VM is lost only with a fence or a restart, which writes its host's
// record. A member admits no VM until it leaves the drain. `snapshot` has the record of every host.
bool MayHaveLostMovedVms(const DrainSnapshot& snapshot, const DrainEntry& drain) {
  const Generation generation = snapshot.GetGeneration();
  // The record's revision is otherwise that of the start.
  const bool was_rewritten = std::ranges::any_of(drain.record.members(), [&](const auto& member) {
    return member.final_state() != v1::HOST_DRAIN_STATE_UNSPECIFIED ||
           member.start_unix_ms() != drain.record.start_unix_ms();
  });
  return was_rewritten || !generation.is_open ||
         generation.id != drain.record.directory_generation() ||
         std::ranges::any_of(snapshot.hosts, [&](const auto& entry) {
           return entry.second.view_revision > drain.revision && !drain.HasMember(entry.first);
         });
}

// A manifest lists each VM, unless a restore has also erased the host's return to service.
bool MayHaveUnknownVms(const DrainSnapshot& snapshot, const records::DrainRecord& drain,
                       const DrainSource& source, const records::HostRecord& host) {
  if (host.ref().incarnation() == source.incarnation && host.may_have_unrecorded_vms()) return true;
  return source.is_fenced && source.manifest == nullptr && drain.directory_generation() != 0 &&
         drain.directory_generation() != snapshot.GetGeneration().id;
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

DrainLossCheck::DrainLossCheck(const v1::DrainStatus& status, bool is_deferred)
    : drain_id_(status.id()),
      has_ended_(HasEnded(status)),
      is_complete_(has_ended_ || !is_deferred),
      lists_hosts_(!has_ended_ && !is_deferred &&
                   status.progress().moved_vm_count() + status.progress().remaining_vm_count() >
                       kMaxSmallDrainVmCount) {}

DrainQuery DrainLossCheck::BuildQuery() const {
  const auto query_manifests = [*this](const DrainSnapshot& /*snapshot*/) {
    SnapshotQuery query{.prefixes = {GetManifestPrefix(drain_id_)}, .is_logged = true};
    if (lists_hosts_) query.prefixes.emplace_back(kHostKeyPrefix);
    return query;
  };
  const auto query_fences = [*this](const DrainSnapshot& snapshot) {
    std::set<std::string> names;
    for (const VmView& vm : ListViews(snapshot)) {
      names.insert(vm.record.owner().name());
      if (vm.IsInHandoff()) names.insert(vm.record.destination().name());
    }
    SnapshotQuery query{.is_logged = true};
    const bool is_from_scan = NeedsScan(snapshot);
    for (const std::string& name : names) {
      if (is_from_scan || !snapshot.hosts.contains(name))
        query.gets.push_back(StoreOperation::Get(GetHostKey(name)));
    }
    return query;
  };
  // A VM may have left its host between the two reads. Only a record that is read after the fence
  // proves a loss.
  const auto query_fenced_vms = [*this](const DrainSnapshot& snapshot) {
    SnapshotQuery query{.is_logged = true};
    for (const VmView& vm : ListViews(snapshot)) {
      if (vm.is_owner_fenced || vm.is_destination_fenced)
        query.gets.push_back(StoreOperation::Get(GetVmKey(VmId{vm.record.spec().id()})));
    }
    return query;
  };
  return {query_manifests,
          [*this](const DrainSnapshot& snapshot) { return QueryDepartures(snapshot); },
          [*this](const DrainSnapshot& snapshot) { return QueryVms(snapshot); },
          [*this](const DrainSnapshot& snapshot) { return QueryHistories(snapshot); },
          query_fences,
          query_fenced_vms};
}

bool DrainLossCheck::CoversAllHosts(const DrainSnapshot& snapshot) const {
  return is_complete_ &&
         (!lists_hosts_ || MayHaveLostMovedVms(snapshot, snapshot.drains.at(drain_id_)));
}

bool DrainLossCheck::MayHaveDiedWithVms(const DrainSource& source) {
  return source.is_fenced &&
         (source.manifest == nullptr || source.manifest->progress().remaining_bytes() > 0 ||
          source.manifest->progress().remaining_vm_count() > 0);
}

// Without a manifest, only the VMs' own records and histories show all that a host has held.
bool DrainLossCheck::NeedsScan(const DrainSnapshot& snapshot) const {
  return has_ended_ && std::ranges::count(DescribeSources(snapshot, drain_id_), nullptr,
                                          &DrainSource::manifest) > 0;
}

SnapshotQuery DrainLossCheck::QueryDepartures(const DrainSnapshot& snapshot) const {
  SnapshotQuery query{.is_logged = true};
  const bool covers_all = CoversAllHosts(snapshot);
  for (const DrainSource& source : DescribeSources(snapshot, drain_id_)) {
    if (!covers_all && !MayHaveDiedWithVms(source)) continue;
    for (const VmId id : source.departed_vms) {
      query.AddHistory(id);
      query.gets.push_back(StoreOperation::Get(GetVmKey(id)));
    }
  }
  return query;
}

SnapshotQuery DrainLossCheck::QueryVms(const DrainSnapshot& snapshot) const {
  // The scan is not logged, since it would hold up every write.
  if (NeedsScan(snapshot))
    return {.prefixes = {std::string(kVmKeyPrefix), std::string(kHostKeyPrefix)}};
  SnapshotQuery query{.is_logged = true};
  const bool covers_all = CoversAllHosts(snapshot);
  for (const DrainSource& source : DescribeSources(snapshot, drain_id_)) {
    if (!covers_all && !MayHaveDiedWithVms(source)) continue;
    for (const auto& [id, state] : source.vms)
      query.gets.push_back(StoreOperation::Get(GetVmKey(id)));
  }
  return query;
}

SnapshotQuery DrainLossCheck::QueryHistories(const DrainSnapshot& snapshot) const {
  SnapshotQuery query;
  if (!NeedsScan(snapshot)) return query;
  for (const auto& [id, record] : snapshot.vms) {
    if (WasLost(CreateView(snapshot, record))) query.AddHistory(id);
  }
  return query;
}

std::vector<VmView> DrainLossCheck::ListViews(const DrainSnapshot& snapshot) const {
  std::vector<VmView> views;
  for (const VmId id : ListDrainVms(snapshot, drain_id_)) {
    const auto record = snapshot.vms.find(id);
    if (record != snapshot.vms.end()) views.push_back(CreateView(snapshot, record->second));
  }
  return views;
}

std::vector<VmView> DrainLossCheck::Apply(const DrainSnapshot& snapshot, int64_t now_unix_ms,
                                          v1::DrainStatus& status) const {
  const records::DrainRecord& drain = snapshot.drains.at(drain_id_).record;
  const std::vector<DrainSource> sources = DescribeSources(snapshot, drain_id_);
  const auto is_covered = [&, covers_all = CoversAllHosts(snapshot)](int index) {
    return covers_all || MayHaveDiedWithVms(sources[index]);
  };
  std::map<VmId, CountedVm> vms;
  for (int index = 0; index < drain.members_size(); ++index) {
    if (is_covered(index))
      CountSourceVms(snapshot, sources[index], index, status.hosts(index), vms);
  }
  std::vector<VmCounts> counts(sources.size());
  std::vector<VmView> lost_vms;
  std::vector<VmView> undecided_vms;
  for (const auto& [id, vm] : vms) {
    AddToCounts(vm, counts[vm.member_index]);
    if (!vm.view) continue;
    if (WasLost(*vm.view)) lost_vms.push_back(*vm.view);
    if (!IsUndecided(*vm.view)) continue;
    undecided_vms.push_back(*vm.view);
    status.mutable_hosts(vm.member_index)->set_detail(DescribeUndecidedVm(*vm.view));
  }
  for (int index = 0; index < drain.members_size(); ++index) {
    v1::HostDrainStatus& host = *status.mutable_hosts(index);
    if (MayHaveUnknownVms(snapshot, drain, sources[index],
                          snapshot.GetHost(host.name()).view.record))
      status.add_hosts_with_unknown_vms(host.name());
    if (is_covered(index)) {
      SetCounts(counts[index], sources[index], drain.members(index), host);
    } else if (sources[index].is_fenced) {
      *host.mutable_progress() = GetLastProgress(sources[index], drain.members(index));
    }
  }
  SetLostVms(std::move(lost_vms), status);
  *status.mutable_progress() = SumProgress(status);
  status.set_is_loss_checked(is_complete_);
  if (!undecided_vms.empty() && IsFinal(status.state())) {
    status.set_state(HasDeadlinePassed(status.settings(), now_unix_ms)
                         ? v1::DRAIN_STATE_DEADLINE_EXCEEDED
                         : v1::DRAIN_STATE_RUNNING);
  }
  return undecided_vms;
}

records::DrainRecord::Result CreateDrainResult(const v1::DrainStatus& status) {
  records::DrainRecord::Result result;
  for (const v1::HostDrainStatus& host : status.hosts()) *result.add_progress() = host.progress();
  *result.mutable_lost_vms() = status.lost_vms();
  *result.mutable_hosts_with_unknown_vms() = status.hosts_with_unknown_vms();
  result.set_state(status.state());
  return result;
}

void ApplyDrainResult(const records::DrainRecord::Result& result, v1::DrainStatus& status) {
  for (int index = 0; index < std::min(status.hosts_size(), result.progress_size()); ++index) {
    *status.mutable_hosts(index)->mutable_progress() = result.progress(index);
  }
  *status.mutable_progress() = SumProgress(status);
  *status.mutable_lost_vms() = result.lost_vms();
  *status.mutable_hosts_with_unknown_vms() = result.hosts_with_unknown_vms();
  status.set_is_loss_checked(true);
}

}  // namespace cutover
