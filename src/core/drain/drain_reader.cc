#include "drain/drain_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "drain/drain_losses.h"
#include "drain/drain_status.h"

namespace cutover {
namespace {

class DrainListRead {
 public:
  DrainListRead(DrainEnvironment environment, DrainSelection selection, Duration timeout,
                ResultCallback<v1::DrainList> done)
      : environment_(std::move(environment)),
        selection_(selection),
        timeout_(timeout),
        done_(std::move(done)) {
    ReadStatuses();
  }

 private:
  void ReadStatuses() {
    step_ = RunDrainQuery(
        environment_.store, RequireLog(ReadDrains(selection_.id, selection_.includes_ended)),
        timeout_, [this](absl::StatusOr<DrainSnapshot> snapshot) {
          if (!snapshot.ok()) return Finish(snapshot.status());
          auto list = DeriveDrainList(*snapshot, selection_, environment_.get_unix_ms());
          if (!list.ok()) return Finish(list.status());
          snapshot_ = *std::move(snapshot);
          list_ = *std::move(list);
          CheckDrainsFrom(0);
        });
  }

  void CheckDrainsFrom(int index) {
    for (; index < list_.drains_size(); ++index) {
      v1::DrainStatus& status = *list_.mutable_drains(index);
      const records::DrainRecord& record = snapshot_.drains.at(status.id()).record;
      if (!record.has_result()) return CheckDrain(index);
      ApplyDrainResult(record.result(), status);
    }
    Finish(std::move(list_));
  }

  void CheckDrain(int index) {
    const DrainLossCheck check(list_.drains(index), selection_.defers_loss_check);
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
      const std::vector<VmView> orphaned_vms =
          check.Apply(snapshot_, environment_.get_unix_ms(), status);
      snapshot_.vms.clear();
      if (environment_.on_orphaned_vm)
        std::ranges::for_each(orphaned_vms, environment_.on_orphaned_vm);
      IsFinal(status.state()) && orphaned_vms.empty() ? RecordResult(index)
                                                      : CheckDrainsFrom(index + 1);
    };
    step_ = ExtendSnapshot(environment_.store, std::move(snapshot_), check.BuildQuery(), timeout_,
                           apply_check);
  }

  // A directory that refuses writes leaves the result unrecorded, and a later call checks again.
  void RecordResult(int index) {
    const v1::DrainStatus& status = list_.drains(index);
    DrainEntry& drain = snapshot_.drains.at(status.id());
    *drain.record.mutable_result() = CreateDrainResult(status);
    const std::string key = GetDrainKey(status.id());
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
  DrainSelection selection_;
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

SnapshotQuery QueryHostsWithReports(const std::set<std::string>& names) {
  SnapshotQuery query;
  for (const std::string& name : names) {
    query.AddHost(name);
    query.AddReport(name);
  }
  return query;
}

DrainQuery ReadDrains(uint64_t id, bool includes_ended) {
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
    return QueryHostsWithReports(names);
  };
  return {QueryDrains, query_members};
}

RequestHandle ReadDrainList(const DrainEnvironment& environment, const DrainSelection& selection,
                            Duration timeout, ResultCallback<v1::DrainList> done) {
  return std::make_shared<DrainListRead>(environment, selection, timeout, std::move(done));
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
