#include "drain/rollout/rollout_records.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "directory/recovery/generation.h"
#include "drain/commands/drain_operation.h"

namespace cutover {
namespace {

template <typename Record>
absl::Status ParseEntry(const std::optional<KeyValue>& entry, Record& record) {
  if (!entry) return absl::OkStatus();
  const absl::StatusOr<Record> parsed = ParseRecord<Record>(entry->key, entry->value);
  if (parsed.ok()) record = *parsed;
  return parsed.status();
}

class RolloutRead {
 public:
  RolloutRead(StoreClient& store, Duration timeout, ResultCallback<RolloutSnapshot> done)
      : store_(store), timeout_(timeout), done_(std::move(done)) {
    Transaction transaction;
    for (const std::string_view key : {kRolloutKey, kRolloutDriverKey, kRolloutSequenceKey})
      transaction.on_success.push_back(StoreOperation::Get(std::string(key)));
    transaction.RequireLog();
    step_ = store_.Commit(std::move(transaction), timeout_, [this](const auto& result) {
      FinishOnError(result.ok() ? ReadMembers(*result) : result.status());
    });
  }

 private:
  absl::Status ReadMembers(const TransactionResult& result) {
    CUTOVER_RETURN_IF_ERROR(ParseEntry(result.GetEntry(0), snapshot_.rollout));
    CUTOVER_RETURN_IF_ERROR(ParseEntry(result.GetEntry(1), snapshot_.driver));
    snapshot_.rollout_revision = result.GetEntry(0).value_or(KeyValue()).revision;
    snapshot_.sequence_revision = result.GetEntry(2).value_or(KeyValue()).revision;
    snapshot_.read_revision = result.revision;
    generation_id_ = result.generation.id;
    step_ = store_.ReadPrefixThroughLog(
        std::string(kRolloutMemberKeyPrefix), timeout_, [this](const auto& entries) {
          FinishOnError(entries.ok() ? ReadFleet(*entries) : entries.status());
        });
    return absl::OkStatus();
  }

  // A large read through the log would delay the writes of handoffs. So only the hosts that a step
  // may command are read that way, and the others' records are hints.
  absl::Status ReadFleet(const std::vector<KeyValue>& entries) {
    SnapshotQuery all_hosts;
    all_hosts.AddAllHosts();
    SnapshotQuery busy_hosts{.is_logged = true};
    for (const KeyValue& entry : entries) {
      const std::string name = entry.key.substr(kRolloutMemberKeyPrefix.size());
      records::RolloutMember& member = snapshot_.members[name];
      CUTOVER_RETURN_IF_ERROR(ParseEntry(entry, member));
      snapshot_.member_revisions[name] = entry.revision;
      if (IsInProgress(member) || IsExpectedBack(member)) busy_hosts.AddHost(name);
      if (member.state() == v1::ROLLOUT_HOST_STATE_DRAINING) busy_hosts.AddReportWithVms(name);
    }
    const DrainQuery query = {[all_hosts](const DrainSnapshot& /*fleet*/) { return all_hosts; },
                              [busy_hosts](const DrainSnapshot& /*fleet*/) { return busy_hosts; }};
    step_ = RunDrainQuery(store_, query, timeout_, [this](absl::StatusOr<DrainSnapshot> fleet) {
      if (!fleet.ok()) return FinishOnError(fleet.status());
      if (store_.GetGenerationId() != generation_id_)
        return FinishOnError(CreateGenerationChangeError());
      snapshot_.fleet = *std::move(fleet);
      std::exchange(done_, nullptr)(std::move(snapshot_));
    });
    return absl::OkStatus();
  }

  // The callback may destroy this object.
  void FinishOnError(const absl::Status& status) {
    if (!status.ok()) std::exchange(done_, nullptr)(status);
  }

  StoreClient& store_;
  Duration timeout_;
  ResultCallback<RolloutSnapshot> done_;
  RolloutSnapshot snapshot_;
  GenerationId generation_id_ = 0;
  RequestHandle step_;
};

}  // namespace

std::string GetRolloutMemberKey(std::string_view host_name) {
  return fmt::format("{}{}", kRolloutMemberKeyPrefix, host_name);
}

bool IsNewer(const records::RolloutRecord& first, const records::RolloutRecord& second) {
  return std::pair(first.id(), first.version()) > std::pair(second.id(), second.version());
}

// Whatever a driver has written on top of a backup's record, the copy that knows of a patch wins.
bool IsNewer(const records::RolloutMember& first, const records::RolloutMember& second) {
  return std::tuple(first.rollout_id(), first.patch_count(), first.version()) >
         std::tuple(second.rollout_id(), second.patch_count(), second.version());
}

bool HasEnded(const records::RolloutRecord& rollout) {
  return rollout.state() == v1::ROLLOUT_STATE_COMPLETED ||
         rollout.state() == v1::ROLLOUT_STATE_CANCELLED;
}

bool IsSelected(const records::RolloutRecord& rollout, const records::HostRecord& host) {
  if (rollout.hosts().empty() && rollout.racks().empty()) return true;
  return std::ranges::binary_search(rollout.hosts(), host.ref().name()) ||
         (host.has_rack() && std::ranges::binary_search(rollout.racks(), host.rack()));
}

void SetMemberState(records::RolloutMember& member, v1::RolloutHostState state, int64_t now_unix_ms,
                    std::string detail) {
  member.set_state(state);
  member.set_detail(std::move(detail));
  member.clear_may_return();
  member.clear_is_unhealthy();
  member.clear_is_failure_handled();
  v1::RolloutHostTimes& times = *member.mutable_times();
  switch (state) {
    case v1::ROLLOUT_HOST_STATE_WAITING:
      member.clear_is_canary();
      return times.Clear();
    case v1::ROLLOUT_HOST_STATE_DRAINING:
      member.clear_drain_generation();
      return times.set_draining_unix_ms(now_unix_ms);
    case v1::ROLLOUT_HOST_STATE_READY:
      return times.set_ready_unix_ms(now_unix_ms);
    case v1::ROLLOUT_HOST_STATE_PATCHING:
      member.set_patch_count(member.patch_count() + 1);
      return times.set_patching_unix_ms(now_unix_ms);
    default:
      return times.set_end_unix_ms(now_unix_ms);
  }
}

bool IsInProgress(const records::RolloutMember& member) {
  return member.is_leaving() || member.state() == v1::ROLLOUT_HOST_STATE_DRAINING ||
         member.state() == v1::ROLLOUT_HOST_STATE_READY ||
         member.state() == v1::ROLLOUT_HOST_STATE_PATCHING;
}

bool IsExpectedBack(const records::RolloutMember& member) {
  return member.state() == v1::ROLLOUT_HOST_STATE_PATCHING ||
         (member.state() == v1::ROLLOUT_HOST_STATE_FAILED && member.may_return());
}

const std::string& GetBootId(const records::HostRecord& host) {
  return host.maintenance_boot_id().empty() ? host.process().boot_id() : host.maintenance_boot_id();
}

// A record that a peer has restored from the host's reference has no version, and no boot id that
// can be compared.
bool HasRebooted(const records::RolloutRecord& rollout, const records::RolloutMember& member,
                 const records::HostRecord& host) {
  return host.ref().incarnation() > member.incarnation() && !host.version().empty() &&
         (GetBootId(host) != member.boot_id() ||
          (rollout.settings().is_restart_only() && !IsCommandIncomplete(member, host)));
}

// A patch that has removed the command, as by a rollback to version 0.6.0, leaves no marker to
// read.
bool IsCommandIncomplete(const records::RolloutMember& member, const records::HostRecord& host) {
  return member.has_command() && host.has_maintenance_command() &&
         host.completed_patch_incarnation() != member.incarnation();
}

bool HasRolloutCordon(const HostEntry& host) {
  return host.IsCordoned() &&
         host.directive.rollout_cordon_generation() == host.directive.cordon_generation();
}

std::vector<v1::RolloutLostVm> ListLostVms(const std::vector<VmView>& vms) {
  std::vector<v1::RolloutLostVm> lost_vms;
  for (const VmView& vm : vms) {
    if (!vm.IsLost() && !vm.NeedsDecision()) continue;
    v1::RolloutLostVm& lost = lost_vms.emplace_back();
    lost.set_id(vm.record.spec().id());
    lost.set_name(vm.record.spec().name());
    lost.set_host(vm.record.owner().name());
  }
  return lost_vms;
}

std::map<std::string, records::RolloutMember> RolloutSnapshot::ListMembers() const {
  std::map<std::string, records::RolloutMember> result;
  for (const auto& [name, member] : members) {
    if (member.rollout_id() == rollout.id()) result.emplace_hint(result.end(), name, member);
  }
  // Each host that a completed rollout has covered has a record.
  if (rollout.state() == v1::ROLLOUT_STATE_COMPLETED) return result;
  for (const auto& [name, host] : fleet.hosts) {
    if (host.IsRemoved() || !IsSelected(rollout, host.view.record) || result.contains(name))
      continue;
    records::RolloutMember& member = result[name];
    member.set_format_version(kRecordFormatVersion);
    member.set_host(name);
    member.set_rollout_id(rollout.id());
  }
  return result;
}

RequestHandle ReadRolloutSnapshot(StoreClient& store, Duration timeout,
                                  ResultCallback<RolloutSnapshot> done) {
  return std::make_shared<RolloutRead>(store, timeout, std::move(done));
}

}  // namespace cutover
