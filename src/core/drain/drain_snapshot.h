#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "directory/records/schema.h"
#include "drain/scheduler/candidate.h"

namespace cutover {

inline constexpr std::string_view kDrainKeyPrefix = "/cutover/drains/";
inline constexpr std::string_view kDirectiveKeyPrefix = "/cutover/directives/";
inline constexpr std::string_view kUsageKeyPrefix = "/cutover/usage/";
inline constexpr std::string_view kReportKeyPrefix = "/cutover/reports/";
inline constexpr std::string_view kManifestKeyPrefix = "/cutover/manifests/";
// Empty. A pause or cancel of all drains writes it, which supersedes each earlier start.
inline constexpr std::string_view kInterruptionKey = "/cutover/drain-interruption";

std::string GetDrainKey(uint64_t id);
std::string GetDirectiveKey(std::string_view host_name);
std::string GetUsageKey(std::string_view host_name);
std::string GetReportKey(std::string_view host_name);
std::string GetManifestPrefix(uint64_t drain_id);
std::string GetManifestKey(const records::DrainManifest& manifest);

// The records of one host. A record that is missing, or was not read, is empty.
struct HostEntry {
  HostView view;
  Revision view_revision = 0;
  records::HostDirective directive;
  Revision directive_revision = 0;
  bool is_directive_changed = false;
  // The directive is written even if it is unchanged, which supersedes earlier commands.
  bool is_directive_reasserted = false;
  records::HostUsage usage;
  // It lists all the host's VMs only after SnapshotQuery::AddReportWithVms.
  records::HostReport report;
  // Those of the read in progress.
  std::vector<records::VmListSegment> vm_list_segments = {};
  // Cleared by the destination survey for a host that has not answered.
  bool is_reachable = true;
  // The sources whose probes it has not answered.
  std::set<std::string> unreachable_sources;
  // That of the snapshot.
  Generation generation;
  // The time of the command that edits the snapshot, or 0.
  int64_t command_unix_ms = 0;

  bool IsRegistered() const { return view.record.has_ref(); }
  bool IsRemoved() const;
  // True if these records may be a backup's, which the host has yet to correct. A backup's fence
  // may be of an earlier incarnation, until the directory opens.
  bool IsAwaited() const;
  // True if the record is a backup's, and its replacement by a later incarnation's is delayed.
  bool IsRecordDelayed() const;
  // True if `usage` and `report` are from the incarnation that is running.
  bool HasReported() const;
  bool HasApplied(uint64_t directive_generation) const;
  bool HasAppliedDirective() const { return HasApplied(directive.generation()); }
  // True if the host may still follow a directive from before `directive_generation`.
  bool IsBehind(uint64_t directive_generation) const;
  bool IsFenced(uint64_t incarnation) const;
  bool IsCordoned() const { return directive.cordon_generation() != 0; }
  bool IsInDrain(uint64_t id) const;
  // It stays true after a fence.
  bool HasReportedSafe() const { return !IsAwaited() && HadReportedSafe(); }
  // The same, by a report that may be a backup's.
  bool HadReportedSafe() const;
  // True if `usage` is from a later incarnation than the record, as just after a restore.
  bool IsRecordOutdated() const { return usage.incarnation() > view.record.ref().incarnation(); }
  bool IsDead() const { return view.is_fenced && !IsRecordOutdated() && !IsAwaited(); }
  bool IsSafeToReboot() const { return (IsCordoned() && IsDead()) || HasReportedSafe(); }
  // True if the host has emptied itself after a signal to stop, so that it may never report again.
  bool HasShutDown() const { return usage.is_stopping() && HasReportedSafe(); }
  // True if it admits no VM before a restart, because of its maintenance.command.
  bool IsClosedForPatch() const { return HasReported() && usage.is_closed_for_patch(); }
  // True if it is still emptying itself.
  bool IsStopping() const;
  // True if a report of any incarnation, a shutdown or a fence answers that directive.
  bool HasConfirmed(uint64_t directive_generation) const {
    return !IsRecordOutdated() && (!IsBehind(directive_generation) || HasShutDown());
  }
  bool IsDraining() const { return !directive.drain_ids().empty() && !IsSafeToReboot(); }
  PatchLevel GetPatchLevel() const;
  std::optional<uint32_t> GetRack() const {
    return view.record.has_rack() ? std::optional(view.record.rack()) : std::nullopt;
  }
  // Null if the host has not reported under that drain, or its version does not count by drain.
  const v1::DrainProgress* FindProgress(uint64_t drain_id) const;
  // The VMs in its plan, if that is from the drain `drain_id`.
  std::vector<uint64_t> ListPlannedVms(uint64_t drain_id) const;
  // As the host has last reported it.
  v1::DrainProgress GetProgress(uint64_t drain_id,
                                const records::DrainRecord::Member& member) const;

  // Nullopt if the host is cordoned, fenced or not yet ready.
  std::optional<Candidate> ToCandidate(const PatchLevel& source_level) const;

  // Marks the directive for writing, with the next generation.
  records::HostDirective& EditDirective();
  bool IsDirectiveWritten() const { return is_directive_changed || is_directive_reasserted; }
};

// True if `usage` shows that the directory had a generation before `present_id`.
bool ShowsEarlierGeneration(const records::HostUsage& usage, GenerationId present_id);

// `progress` is from a host before version 0.6.0, which has one count for all its drains.
v1::DrainProgress SubtractEarlierMoves(v1::DrainProgress progress,
                                       const records::DrainRecord::Member& member);

struct DrainEntry {
  records::DrainRecord record;
  // 0 for a new drain.
  Revision revision = 0;
  bool is_changed = false;
  bool is_deleted = false;
  // By host name, if they were read.
  std::map<std::string, std::vector<records::DrainManifest>> manifests;

  // True while a host has not left the drain.
  bool IsOpen() const;
  // True if the host `name` is a member, or has been one.
  bool HasMember(const std::string& name) const;
};

// Records from one or more reads, which need not be from one revision, and a client's changes to
// them.
struct DrainSnapshot {
  std::map<std::string, HostEntry> hosts;
  std::map<uint64_t, DrainEntry> drains;
  std::map<VmId, records::VmRecord> vms;
  std::map<VmId, Revision> vm_revisions;
  std::vector<v1::AttemptSummary> attempts;
  // Of kInterruptionKey, if it was read.
  std::optional<Revision> interruption_revision;
  bool is_interruption_written = false;
  // That of all the reads, by CombineGenerations; nullopt before the first.
  std::optional<Generation> generation;
  // True if that generation was kMinRecoveryDuration old before the first read.
  bool has_min_recovery_age = false;
  // The highest revision that a read has seen, from the first one through the log on; 0 before.
  Revision logged_revision = 0;

  Generation GetGeneration() const { return generation.value_or(Generation()); }

  // The ids that a start can take if it has read the same drains: the one after the highest, and
  // for the first drain of a generation also one beyond those that a restore may have erased.
  std::vector<uint64_t> ListNextDrainIds() const;
  // One of those, for a snapshot of every host.
  uint64_t GetNextDrainId() const;

  // UNAVAILABLE if the record of a host is delayed, since that host may be a destination.
  absl::Status CheckNoRecordIsDelayed() const;

  // An empty entry if the host was not read.
  const HostEntry& GetHost(const std::string& name) const;

  // Decodes a record of a host, drain or VM. Fails if it is corrupt or has a newer format.
  absl::Status AddEntry(const KeyValue& entry);
};

}  // namespace cutover
