#include "drain/drain_snapshot.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "directory/recovery/generation.h"
#include "drain/vm_list.h"

namespace cutover {
namespace {

// The generation's id is random, so a drain gets a particular erased id with this inverse
// probability.
constexpr uint64_t kMaxDrainIdGap = 1'000'000;

template <typename Record>
absl::Status ParseInto(const KeyValue& entry, Record& record) {
  absl::StatusOr<Record> parsed = ParseRecord<Record>(entry.key, entry.value);
  if (!parsed.ok()) return parsed.status();
  record = *std::move(parsed);
  return absl::OkStatus();
}

}  // namespace

std::string GetDrainKey(uint64_t id) { return fmt::format("{}{:010}", kDrainKeyPrefix, id); }

std::string GetDirectiveKey(std::string_view host_name) {
  return fmt::format("{}{}", kDirectiveKeyPrefix, host_name);
}

std::string GetUsageKey(std::string_view host_name) {
  return fmt::format("{}{}", kUsageKeyPrefix, host_name);
}

std::string GetReportKey(std::string_view host_name) {
  return fmt::format("{}{}", kReportKeyPrefix, host_name);
}

std::string GetManifestPrefix(uint64_t drain_id) {
  return fmt::format("{}{:010}/", kManifestKeyPrefix, drain_id);
}

std::string GetManifestKey(const records::DrainManifest& manifest) {
  return fmt::format("{}{}/{}", GetManifestPrefix(manifest.drain_id()), manifest.host(),
                     manifest.incarnation());
}

bool HostEntry::IsRemoved() const {
  return view.is_fenced && directive.removed_incarnation() == view.record.ref().incarnation();
}

bool HostEntry::IsAwaited() const {
  if (generation.id == 0) return false;
  if (view.is_fenced) return !generation.is_open;
  if (IsRecordDelayed() || (usage.format_version() == 0 && !generation.is_open)) return true;
  return (view.record.has_reported_generation() || usage.has_directory_generation()) &&
         usage.directory_generation() != generation.id;
}

// The host writes its usage at once. Another host that knows the successor marks the record.
bool HostEntry::IsRecordDelayed() const {
  if (generation.id == 0 || !IsRegistered() || view.is_fenced) return false;
  return IsRecordOutdated() || (view.record.is_name_requested() && !generation.is_open &&
                                view.record.reported_generation() != generation.id);
}

bool HostEntry::HasReported() const {
  return !view.is_fenced && usage.format_version() != 0 &&
         usage.incarnation() == view.record.ref().incarnation();
}

bool HostEntry::HasApplied(uint64_t directive_generation) const {
  return HasReported() && !IsAwaited() && usage.directive_generation() >= directive_generation;
}

bool HostEntry::IsBehind(uint64_t directive_generation) const {
  return IsAwaited() ||
         (IsRegistered() && !view.is_fenced && usage.directive_generation() < directive_generation);
}

bool HostEntry::IsFenced(uint64_t incarnation) const { return view.IsFenced(incarnation); }

bool HostEntry::IsInDrain(uint64_t id) const {
  return std::ranges::count(directive.drain_ids(), id) != 0;
}

bool HostEntry::HadReportedSafe() const {
  return IsCordoned() && usage.incarnation() == view.record.ref().incarnation() &&
         usage.safe_cordon_generation() == directive.cordon_generation();
}

bool HostEntry::IsStopping() const {
  return HasReported() && usage.is_stopping() && usage.safe_cordon_generation() == 0;
}

PatchLevel HostEntry::GetPatchLevel() const {
  return {view.record.version(), directive.last_drained_id()};
}

const v1::DrainProgress* HostEntry::FindProgress(uint64_t drain_id) const {
  const auto drain = std::ranges::find(report.drains(), drain_id, &records::HostReport::Drain::id);
  return drain == report.drains().end() ? nullptr : &drain->progress();
}

std::vector<uint64_t> HostEntry::ListPlannedVms(uint64_t drain_id) const {
  std::vector<uint64_t> ids;
  if (directive.drain_ids().empty() || directive.drain_ids(0) != drain_id) return ids;
  for (const records::EvacuationPlan::Target& target : directive.plan().targets())
    ids.insert(ids.end(), target.vm_ids().begin(), target.vm_ids().end());
  return ids;
}

v1::DrainProgress HostEntry::GetProgress(uint64_t drain_id,
                                         const records::DrainRecord::Member& member) const {
  if (const v1::DrainProgress* progress = FindProgress(drain_id)) return *progress;
  if (report.drains().empty()) return SubtractEarlierMoves(report.progress(), member);
  // The finished work in the report is that of other drains.
  v1::DrainProgress progress = report.progress();
  progress.clear_moved_vm_count();
  progress.clear_moved_bytes();
  progress.clear_failed_attempt_count();
  return progress;
}

bool ShowsEarlierGeneration(const records::HostUsage& usage, GenerationId present_id) {
  return usage.has_earlier_generation() ||
         (usage.directory_generation() != 0 && usage.directory_generation() != present_id);
}

v1::DrainProgress SubtractEarlierMoves(v1::DrainProgress progress,
                                       const records::DrainRecord::Member& member) {
  const uint32_t moved_count = progress.moved_vm_count();
  progress.set_moved_vm_count(moved_count - std::min(moved_count, member.start_moved_vm_count()));
  return progress;
}

std::optional<Candidate> HostEntry::ToCandidate(const PatchLevel& source_level) const {
  if (IsCordoned() || !HasReported() || usage.is_stopping() || IsRecordDelayed())
    return std::nullopt;
  return Candidate{
      .host = view.GetRef(),
      .capacity = {.pool = view.record.pool(),
                   .capacity_bytes = view.record.memory_bytes(),
                   .used_bytes = usage.used_bytes(),
                   .anti_affinity_groups = {usage.anti_affinity_groups().begin(),
                                            usage.anti_affinity_groups().end()},
                   .is_reachable = is_reachable,
                   .processor_features =
                       usage.has_processor_features() ? usage.processor_features() : UINT64_MAX,
                   .enforces_rack_scope = usage.runs_scheduler()},
      .is_patched = GetPatchLevel().IsNewerThan(source_level),
      .last_drained_id = directive.last_drained_id(),
      .bandwidth_bytes_per_second = usage.bandwidth_bytes_per_second(),
      .inbound_bytes = usage.incoming_bytes(),
      .runs_scheduler = usage.runs_scheduler(),
      .rack = GetRack(),
      .affinity_groups = {usage.affinity_groups().begin(), usage.affinity_groups().end()}};
}

records::HostDirective& HostEntry::EditDirective() {
  if (!is_directive_changed) {
    is_directive_changed = true;
    directive.set_format_version(kRecordFormatVersion);
    // A directory that is restored from a backup may be behind what the host has applied.
    const uint64_t next = std::max(directive.generation(), usage.directive_generation()) + 1;
    // A counter restarts after a restore, so the time orders what DirectiveOrder otherwise cannot.
    // A directive that may be a backup's must not overtake the one that its host enforces.
    const int64_t minimum = IsAwaited() ? 0 : std::max<int64_t>(command_unix_ms, 0);
    directive.set_generation(std::max(next, static_cast<uint64_t>(minimum)));
  }
  return directive;
}

bool DrainEntry::IsOpen() const {
  return std::ranges::any_of(record.members(), [](const records::DrainRecord::Member& member) {
    return member.final_state() == v1::HOST_DRAIN_STATE_UNSPECIFIED;
  });
}

bool DrainEntry::HasMember(const std::string& name) const {
  return std::ranges::binary_search(record.members(), name, {},
                                    &records::DrainRecord::Member::host);
}

std::vector<uint64_t> DrainSnapshot::ListNextDrainIds() const {
  const GenerationId generation_id = GetGeneration().id;
  uint64_t next_id = 1;
  bool is_first = generation_id != 0;
  for (const auto& [id, drain] : drains) {
    if (drain.revision == 0) continue;
    next_id = id + 1;
    if (drain.record.directory_generation() == generation_id) is_first = false;
  }
  if (!is_first) return {next_id};
  return {next_id, next_id + 1 + (generation_id % kMaxDrainIdGap)};
}

uint64_t DrainSnapshot::GetNextDrainId() const {
  const bool may_be_restored = std::ranges::any_of(hosts, [this](const auto& entry) {
    return ShowsEarlierGeneration(entry.second.usage, GetGeneration().id);
  });
  const std::vector<uint64_t> ids = ListNextDrainIds();
  return may_be_restored ? ids.back() : ids.front();
}

absl::Status DrainSnapshot::CheckNoRecordIsDelayed() const {
  for (const auto& [name, host] : hosts) {
    if (!host.IsRecordDelayed()) continue;
    return CreateRecoveryError(fmt::format(
        "host {} has restarted since the backup, and its record has not returned", name));
  }
  return absl::OkStatus();
}

const HostEntry& DrainSnapshot::GetHost(const std::string& name) const {
  static const HostEntry kUnknownHost;
  const auto host = hosts.find(name);
  return host == hosts.end() ? kUnknownHost : host->second;
}

absl::Status DrainSnapshot::AddEntry(const KeyValue& entry) {
  const std::string_view key = entry.key;
  if (key == kInterruptionKey) {
    interruption_revision = entry.revision;
    return absl::OkStatus();
  }
  if (key.starts_with(kDrainKeyPrefix)) {
    DrainEntry drain{.revision = entry.revision};
    CUTOVER_RETURN_IF_ERROR(ParseInto(entry, drain.record));
    const uint64_t id = drain.record.id();
    drains[id] = std::move(drain);
    return absl::OkStatus();
  }
  if (key.starts_with(kManifestKeyPrefix)) {
    records::DrainManifest manifest;
    CUTOVER_RETURN_IF_ERROR(ParseInto(entry, manifest));
    const auto drain = drains.find(manifest.drain_id());
    if (drain != drains.end()) drain->second.manifests[manifest.host()].push_back(manifest);
    return absl::OkStatus();
  }
  if (key.starts_with(kVmKeyPrefix)) {
    records::VmRecord record;
    CUTOVER_RETURN_IF_ERROR(ParseInto(entry, record));
    vm_revisions[VmId{record.spec().id()}] = entry.revision;
    vms[VmId{record.spec().id()}].Swap(&record);
    return absl::OkStatus();
  }
  if (key.starts_with(kHistoryKeyPrefix)) {
    records::AttemptRecord record;
    CUTOVER_RETURN_IF_ERROR(ParseInto(entry, record));
    attempts.push_back(record.summary());
    return absl::OkStatus();
  }
  const std::string_view suffix = key.substr(key.rfind('/') + 1);
  const size_t separator_index = suffix.find(kSegmentSeparator);
  if (key.starts_with(kReportKeyPrefix) && separator_index != std::string_view::npos) {
    HostEntry& host = hosts[std::string(suffix.substr(0, separator_index))];
    return host.report.has_vm_list() ? ParseInto(entry, host.vm_list_segments.emplace_back())
                                     : absl::OkStatus();
  }
  HostEntry& host = hosts[std::string(suffix)];
  if (key.starts_with(kUsageKeyPrefix)) return ParseInto(entry, host.usage);
  if (key.starts_with(kReportKeyPrefix)) return ParseInto(entry, host.report);
  if (key.starts_with(kDirectiveKeyPrefix)) {
    host.directive_revision = entry.revision;
    return ParseInto(entry, host.directive);
  }
  absl::StatusOr<HostView> view = DecodeHost(entry);
  if (!view.ok()) return view.status();
  host.view = *std::move(view);
  host.view_revision = entry.revision;
  return absl::OkStatus();
}

}  // namespace cutover
