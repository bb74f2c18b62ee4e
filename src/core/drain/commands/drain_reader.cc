#include "drain/commands/drain_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "drain/commands/drain_losses.h"
#include "drain/commands/drain_status.h"

namespace cutover {
namespace {

// Each host of a drain checks whether it was the last, so most checks must end after few reads.
constexpr int kSampledMemberCount = 16;

bool IsUnrecorded(const DrainEntry& drain, const std::string& host_name) {
  return !drain.record.has_result() && (host_name.empty() || drain.HasMember(host_name));
}

// The open members that follow `host_name`, in a ring.
std::set<std::string> SampleMembers(const DrainEntry& drain, const std::string& host_name) {
  const auto& members = drain.record.members();
  const auto first_index =
      std::ranges::upper_bound(members, host_name, {}, &records::DrainRecord::Member::host) -
      members.begin();
  std::set<std::string> names;
  for (int offset = 0; offset < members.size() && names.size() < kSampledMemberCount; ++offset) {
    const auto& member = members[static_cast<int>((first_index + offset) % members.size())];
    if (member.final_state() == v1::HOST_DRAIN_STATE_UNSPECIFIED) names.insert(member.host());
  }
  return names;
}

// A drain with a host that is left unread shows as running.
DrainQuery ReadUnrecordedDrains(const std::string& host_name) {
  const auto query_samples = [=](const DrainSnapshot& snapshot) {
    std::set<std::string> names;
    for (const auto& [id, drain] : snapshot.drains) {
      if (IsUnrecorded(drain, host_name)) names.merge(SampleMembers(drain, host_name));
    }
    return QueryHostsWithReports(names);
  };
  const auto query_other_members = [=](const DrainSnapshot& snapshot) {
    const auto is_safe = [&](const auto& name) { return snapshot.GetHost(name).IsSafeToReboot(); };
    std::set<std::string> names;
    for (const auto& [id, drain] : snapshot.drains) {
      if (!IsUnrecorded(drain, host_name) ||
          !std::ranges::all_of(SampleMembers(drain, host_name), is_safe)) {
        continue;
      }
      for (const auto& member : drain.record.members()) {
        if (!snapshot.hosts.contains(member.host())) names.insert(member.host());
      }
    }
    return QueryHostsWithReports(names);
  };
  return {QueryDrains, query_samples, query_other_members};
}

class DrainListRead {
 public:
  struct Source {
    DrainQuery query;
    std::function<absl::StatusOr<v1::DrainList>(const DrainSnapshot&, int64_t now_unix_ms)> derive;
    bool defers_loss_check = false;
    bool marks_losses_as_read = false;
  };

  DrainListRead(DrainEnvironment environment, Source source, Duration timeout,
                ResultCallback<v1::DrainList> done)
      : environment_(std::move(environment)),
        source_(std::move(source)),
        timeout_(timeout),
        done_(std::move(done)) {
    ReadStatuses();
  }

 private:
  void ReadStatuses() {
    step_ = RunDrainQuery(environment_.store, RequireLog(source_.query), timeout_,
                          [this](absl::StatusOr<DrainSnapshot> snapshot) {
                            if (!snapshot.ok()) return Finish(snapshot.status());
                            auto list = source_.derive(*snapshot, environment_.get_unix_ms());
                            if (!list.ok()) return Finish(list.status());
                            snapshot_ = *std::move(snapshot);
                            list_ = *std::move(list);
                            CheckDrainsFrom(0);
                          });
  }

  void CheckDrainsFrom(int index) {
    for (; index < list_.drains_size(); ++index) {
      v1::DrainStatus& status = *list_.mutable_drains(index);
      DrainEntry& drain = snapshot_.drains.at(status.id());
      if (!drain.record.has_result()) return CheckDrain(index);
      if (IsResultOutdated(snapshot_, drain)) {
        drain.record.clear_result();
        return WriteDrain(index);
      }
      ApplyDrainResult(drain.record.result(), status);
      if (IsResultUnconfirmed(snapshot_, drain)) continue;
      // A host that restarts is pending until its first report, but is empty.
      status.set_state(drain.record.result().state());
      status.clear_will_miss_deadline();
      if (source_.marks_losses_as_read && drain.record.result().is_unread()) {
        drain.record.mutable_result()->clear_is_unread();
        return WriteDrain(index);
      }
    }
    Finish(std::move(list_));
  }

  void CheckDrain(int index) {
    const DrainLossCheck check(list_.drains(index), source_.defers_loss_check);
    const auto apply_check = [this, check, index](absl::StatusOr<DrainSnapshot> snapshot) {
      if (!snapshot.ok()) return Finish(snapshot.status());
      snapshot_ = *std::move(snapshot);
      if (IsMutated(environment_.mutation, Mutation::kIgnoreLossesAfterMove)) {
        const auto& hosts = list_.drains(index).hosts();
        std::erase_if(snapshot_.vms, [&](const auto& vm) {
          return std::ranges::count(hosts, vm.second.owner().name(), &v1::HostDrainStatus::name) ==
                 0;
        });
      }
      v1::DrainStatus& status = *list_.mutable_drains(index);
      const std::vector<VmView> undecided_vms =
          check.Apply(snapshot_, environment_.get_unix_ms(), status);
      snapshot_.vms.clear();
      snapshot_.attempts.clear();
      for (const VmView& vm : undecided_vms) {
        if (vm.IsOrphaned() && environment_.on_orphaned_vm) environment_.on_orphaned_vm(vm);
      }
      IsFinal(status.state()) && undecided_vms.empty() ? RecordResult(index)
                                                       : CheckDrainsFrom(index + 1);
    };
    step_ = ExtendSnapshot(environment_.store, std::move(snapshot_), check.BuildQuery(), timeout_,
                           apply_check);
  }

  void RecordResult(int index) {
    const v1::DrainStatus& status = list_.drains(index);
    records::DrainRecord::Result& result =
        *snapshot_.drains.at(status.id()).record.mutable_result();
    result = CreateDrainResult(status);
    result.set_is_unread(!source_.marks_losses_as_read && !result.lost_vms().empty());
    WriteDrain(index);
  }

  // A directory that refuses writes keeps the old record, and a later call checks again.
  void WriteDrain(int index) {
    const DrainEntry& drain = snapshot_.drains.at(list_.drains(index).id());
    const std::string key = GetDrainKey(drain.record.id());
    step_ = environment_.store.Commit(
        {.compares = {Compare::RevisionEquals(key, drain.revision)},
         .on_success = {StoreOperation::Put(key, drain.record.SerializeAsString())}},
        timeout_, [this, index](const absl::StatusOr<TransactionResult>& result) {
          result.ok() && !result->succeeded ? ReadStatuses() : CheckDrainsFrom(index + 1);
        });
  }

  // The callback may destroy this object.
  void Finish(absl::StatusOr<v1::DrainList> list) {
    std::exchange(done_, nullptr)(std::move(list));
  }

  DrainEnvironment environment_;
  Source source_;
  Duration timeout_;
  ResultCallback<v1::DrainList> done_;
  DrainSnapshot snapshot_;
  v1::DrainList list_;
  RequestHandle step_;
};

}  // namespace

SnapshotQuery QueryDrains(const DrainSnapshot& /*snapshot*/) {
  SnapshotQuery query;
  query.AddDrains();
  return query;
}

SnapshotQuery QueryHostsWithReports(const std::set<std::string>& names, bool includes_vms) {
  SnapshotQuery query;
  for (const std::string& name : names) {
    query.AddHost(name);
    includes_vms ? query.AddReportWithVms(name) : query.AddReport(name);
  }
  return query;
}

DrainQuery ReadHosts(const std::set<std::string>& names) {
  // A lagging member could omit a drain that an earlier round has seen in a directive.
  return {[names](const DrainSnapshot& /*snapshot*/) { return QueryHostsWithReports(names); },
          RequireLog({QueryDrains}).front()};
}

DrainQuery ReadDrains(uint64_t id, bool includes_ended, bool includes_vms) {
  const auto query_members = [=](const DrainSnapshot& snapshot) {
    std::set<std::string> names;
    for (const auto& [drain_id, drain] : snapshot.drains) {
      if (id != 0 && drain_id != id) continue;
      const bool is_selected = id != 0 || includes_ended || drain.IsOpen() ||
                               drain_id == snapshot.drains.rbegin()->first;
      for (const auto& member : drain.record.members()) {
        if (is_selected || member.final_state() == v1::HOST_DRAIN_STATE_CANCELLED)
          names.insert(member.host());
      }
    }
    return QueryHostsWithReports(names, includes_vms);
  };
  return {QueryDrains, query_members};
}

RequestHandle ReadDrainList(const DrainEnvironment& environment, const DrainSelection& selection,
                            Duration timeout, ResultCallback<v1::DrainList> done) {
  DrainListRead::Source source{
      .query = ReadDrains(selection.id, selection.includes_ended, selection.includes_vms),
      .defers_loss_check = selection.defers_loss_check,
      .marks_losses_as_read = selection.marks_losses_as_read};
  source.derive = [selection](const DrainSnapshot& snapshot, int64_t now_unix_ms) {
    return DeriveDrainList(snapshot, selection, now_unix_ms);
  };
  return std::make_shared<DrainListRead>(environment, std::move(source), timeout, std::move(done));
}

RequestHandle RecordDrainResults(const DrainEnvironment& environment, const std::string& host_name,
                                 Duration timeout, std::function<void()> done) {
  const auto list_ended_drains = [host_name](const DrainSnapshot& snapshot, int64_t now_unix_ms) {
    v1::DrainList list;
    for (const auto& [id, drain] : snapshot.drains) {
      if (!IsUnrecorded(drain, host_name)) continue;
      v1::DrainStatus status = DeriveDrainStatus(snapshot, drain, now_unix_ms, false);
      if (IsFinal(status.state())) *list.add_drains() = std::move(status);
    }
    return list;
  };
  return std::make_shared<DrainListRead>(
      environment, DrainListRead::Source{ReadUnrecordedDrains(host_name), list_ended_drains},
      timeout, [done = std::move(done)](const auto& /*list*/) { done(); });
}

absl::StatusOr<v1::DrainList> DeriveDrainList(const DrainSnapshot& snapshot,
                                              const DrainSelection& selection,
                                              int64_t now_unix_ms) {
  absl::StatusOr<std::vector<uint64_t>> ids = SelectDrains(snapshot, selection.id, now_unix_ms);
  if (!ids.ok()) return ids.status();
  if (ids->empty() && !snapshot.drains.empty()) ids->push_back(snapshot.drains.rbegin()->first);
  v1::DrainList list;
  for (const auto& [id, drain] : snapshot.drains) {
    if (!selection.includes_ended && !std::ranges::binary_search(*ids, id)) continue;
    *list.add_drains() = DeriveDrainStatus(snapshot, drain, now_unix_ms, selection.includes_vms);
  }
  return list;
}

}  // namespace cutover
