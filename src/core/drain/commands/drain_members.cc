#include "drain/commands/drain_members.h"

#include <algorithm>
#include <string_view>

#include "drain/commands/drain_report.h"

namespace cutover {
namespace {

using Manifest = records::DrainManifest;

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

bool IsMoveOf(const records::DrainRecord& drain, const v1::AttemptSummary& attempt) {
  return attempt.outcome() == v1::MIGRATION_OUTCOME_COMPLETED && IsAttemptOf(drain, attempt);
}

void AddEarlyMoves(const DrainSnapshot& snapshot, const records::DrainRecord& drain,
                   const records::DrainRecord::Member& member, DrainSource& source) {
  for (const Manifest::Departure& departure : source.manifest->departures()) {
    if (departure.unix_ms() > drain.start_unix_ms())
      source.vms.try_emplace(VmId{departure.vm_id()}, Manifest::MOVED);
  }
  for (const uint64_t id : member.start_vm_ids()) {
    if (!source.vms.contains(VmId{id})) source.departed_vms.insert(VmId{id});
  }
  if (source.departed_vms.empty()) return;
  // The destruction of a lost VM deletes its history.
  for (const VmId vm : source.departed_vms) {
    const auto record = snapshot.vms.find(vm);
    if (record != snapshot.vms.end() && record->second.was_lost()) source.vms[vm] = Manifest::MOVED;
  }
  for (const v1::AttemptSummary& attempt : snapshot.attempts) {
    const VmId vm{attempt.vm_id()};
    if (source.departed_vms.contains(vm) && attempt.source() == member.host() &&
        IsMoveOf(drain, attempt))
      source.vms[vm] = Manifest::MOVED;
  }
}

// False for a record that a restore has brought back after the host had destroyed or moved the VM.
bool MayHaveHeldAtStart(const DrainSnapshot& snapshot, const records::DrainRecord::Member& member,
                        const records::VmRecord& vm) {
  return member.claim_generation() == 0 || !vm.has_owner_generation() ||
         vm.owner_generation() == member.claim_generation() ||
         vm.owner_generation() == snapshot.GetGeneration().id;
}

DrainSource DescribeSource(const DrainSnapshot& snapshot, const DrainEntry& drain,
                           const records::DrainRecord::Member& member) {
  const HostEntry& host = snapshot.GetHost(member.host());
  DrainSource source{.incarnation = GetStartIncarnation(drain, member, host)};
  source.is_fenced = host.IsFenced(source.incarnation);
  if (const auto manifests = drain.manifests.find(member.host());
      manifests != drain.manifests.end()) {
    for (const Manifest& manifest : manifests->second) {
      for (int index = 0; index < manifest.vm_ids_size(); ++index) {
        source.vms[VmId{manifest.vm_ids(index)}] = index < manifest.vm_states_size()
                                                       ? manifest.vm_states(index)
                                                       : Manifest::VM_STATE_UNSPECIFIED;
      }
      if (manifest.incarnation() == source.incarnation) source.manifest = &manifest;
    }
  }
  if (source.manifest != nullptr) {
    AddEarlyMoves(snapshot, drain.record, member, source);
    return source;
  }
  for (const uint64_t id : member.start_vm_ids()) source.vms.try_emplace(VmId{id});
  if (!member.start_vm_ids().empty()) return source;
  for (const uint64_t id : host.ListPlannedVms(drain.record.id())) source.vms.try_emplace(VmId{id});
  return source;
}

}  // namespace

bool DrainSource::HasLedger() const {
  return manifest != nullptr && manifest->vm_states_size() == manifest->vm_ids_size();
}

std::vector<DrainSource> DescribeSources(const DrainSnapshot& snapshot, uint64_t drain_id) {
  const DrainEntry& drain = snapshot.drains.at(drain_id);
  std::vector<DrainSource> sources;
  sources.reserve(drain.record.members_size());
  // The indexes of the members that have no manifest.
  std::map<std::string_view, int> incomplete_indexes;
  for (const records::DrainRecord::Member& member : drain.record.members()) {
    if (sources.emplace_back(DescribeSource(snapshot, drain, member)).manifest == nullptr)
      incomplete_indexes[member.host()] = static_cast<int>(sources.size()) - 1;
  }
  for (const auto& [id, record] : snapshot.vms) {
    const v1::HostRef& owner = record.owner();
    const auto found = incomplete_indexes.find(owner.name());
    if (found == incomplete_indexes.end() || record.state() == records::VmRecord::DESTROYED)
      continue;
    DrainSource& source = sources[found->second];
    if (source.is_fenced && snapshot.GetHost(owner.name()).IsFenced(owner.incarnation()) &&
        (source.incarnation == 0 || source.incarnation == owner.incarnation()) &&
        MayHaveHeldAtStart(snapshot, drain.record.members(found->second), record)) {
      source.vms.try_emplace(id);
    }
  }
  for (const v1::AttemptSummary& attempt : snapshot.attempts) {
    const auto found = incomplete_indexes.find(attempt.source());
    if (found != incomplete_indexes.end() && IsMoveOf(drain.record, attempt))
      sources[found->second].vms[VmId{attempt.vm_id()}] = Manifest::MOVED;
  }
  return sources;
}

std::set<VmId> ListDrainVms(const DrainSnapshot& snapshot, uint64_t drain_id) {
  std::set<VmId> vms;
  for (const DrainSource& source : DescribeSources(snapshot, drain_id)) {
    for (const auto& [id, state] : source.vms) vms.insert(id);
  }
  return vms;
}

bool IsAttemptOf(const records::DrainRecord& drain, const v1::AttemptSummary& attempt) {
  const auto member =
      std::ranges::find(drain.members(), attempt.source(), &records::DrainRecord::Member::host);
  return member != drain.members().end() && attempt.end_unix_ms() >= drain.start_unix_ms() &&
         (member->final_unix_ms() == 0 || GetStartUnixMs(attempt) <= member->final_unix_ms());
}

}  // namespace cutover
