#include "drain/snapshot_io.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "directory/recovery/generation.h"

namespace cutover {
namespace {

constexpr std::array kHostRecordPrefixes = {kHostKeyPrefix, kDirectiveKeyPrefix, kUsageKeyPrefix};

// Bounds the size of one reply, since a report may be large.
constexpr size_t kMaxGetsPerTransaction = 64;

class SnapshotRead {
 public:
  SnapshotRead(const KeyValueStore& store, DrainSnapshot snapshot,
               ResultCallback<DrainSnapshot> done)
      : store_(store), snapshot_(std::move(snapshot)), done_(std::move(done)) {
    if (!snapshot_.generation) snapshot_.generation = store_.GetAttachment().generation;
  }

  void Start(StoreClient& store, const SnapshotQuery& query, Duration timeout) {
    for (const std::string& prefix : query.prefixes) {
      const auto add_entries = [this](const absl::StatusOr<std::vector<KeyValue>>& entries) {
        if (entries.ok()) AddEntries(*entries);
        FinishRequest(entries.status());
      };
      requests_.push_back(query.is_logged ? store.ReadPrefixThroughLog(prefix, timeout, add_entries)
                                          : store.ReadPrefix(prefix, timeout, add_entries));
    }
    Transaction transaction;
    for (const StoreOperation& get : query.gets) {
      transaction.on_success.push_back(get);
      if (transaction.on_success.size() == kMaxGetsPerTransaction || &get == &query.gets.back()) {
        if (query.is_logged) transaction.RequireLog();
        Send(store, std::exchange(transaction, {}), timeout);
      }
    }
    if (requests_.empty()) {
      requests_.push_back(store.Schedule(0s, [this] { FinishRequest(absl::OkStatus()); }));
    }
  }

 private:
  void Send(StoreClient& store, Transaction transaction, Duration timeout) {
    requests_.push_back(store.Commit(std::move(transaction), timeout, [this](const auto& result) {
      if (result.ok()) {
        for (const StoreOperationResult& get : result->results) AddEntries(get.entries);
      }
      FinishRequest(result.status());
    }));
  }

  void AddEntries(const std::vector<KeyValue>& entries) {
    for (const KeyValue& entry : entries) status_.Update(snapshot_.AddEntry(entry));
  }

  // The callback may destroy this object.
  void FinishRequest(const absl::Status& status) {
    status_.Update(status);
    if (++finished_count_ < requests_.size()) return;
    std::erase_if(snapshot_.hosts, [](const auto& entry) { return !entry.second.IsRegistered(); });
    const Generation generation =
        CombineGenerations(snapshot_.GetGeneration(), store_.GetAttachment().generation);
    snapshot_.generation = generation;
    for (auto& [name, host] : snapshot_.hosts) host.generation = generation;
    const ResultCallback<DrainSnapshot> done = std::move(done_);
    done(status_.ok() ? absl::StatusOr<DrainSnapshot>(std::move(snapshot_)) : status_);
  }

  const KeyValueStore& store_;
  DrainSnapshot snapshot_;
  ResultCallback<DrainSnapshot> done_;
  std::vector<RequestHandle> requests_;
  size_t finished_count_ = 0;
  absl::Status status_;
};

ConditionalWrite BuildDrainWrite(const DrainEntry& drain) {
  const std::string key = GetDrainKey(drain.record.id());
  return {drain.is_deleted ? StoreOperation::Delete(key)
                           : StoreOperation::Put(key, drain.record.SerializeAsString()),
          drain.revision};
}

// Conflicts with each start since the read. The snapshot's own new drain has its own condition.
void RequireNoNewDrain(const DrainSnapshot& snapshot, std::vector<ConditionalWrite>& writes) {
  for (const uint64_t id : snapshot.ListNextDrainIds()) {
    if (!snapshot.drains.contains(id)) writes.push_back({StoreOperation::Get(GetDrainKey(id))});
  }
}

}  // namespace

void SnapshotQuery::AddReport(std::string_view host_name) {
  gets.push_back(StoreOperation::Get(GetReportKey(host_name)));
}

void SnapshotQuery::AddHistory(VmId vm) {
  const std::string prefix = GetHistoryPrefix(vm);
  gets.push_back(StoreOperation::GetRange(prefix, GetPrefixEnd(prefix)));
}

void SnapshotQuery::AddHost(std::string_view host_name) {
  for (const std::string_view prefix : kHostRecordPrefixes) {
    gets.push_back(StoreOperation::Get(fmt::format("{}{}", prefix, host_name)));
  }
}

void SnapshotQuery::AddAllHosts() {
  for (const std::string_view prefix : kHostRecordPrefixes) prefixes.emplace_back(prefix);
}

// Only a registered host has a directive or a usage, so each range covers the page's hosts.
void SnapshotQuery::AddHostPage(std::string_view first_name, size_t host_count) {
  for (const std::string_view prefix : kHostRecordPrefixes) {
    gets.push_back(StoreOperation::GetRange(fmt::format("{}{}", prefix, first_name),
                                            GetPrefixEnd(std::string(prefix)),
                                            static_cast<int64_t>(host_count)));
  }
}

RequestHandle ReadSnapshot(StoreClient& store, const SnapshotQuery& query, DrainSnapshot snapshot,
                           Duration timeout, ResultCallback<DrainSnapshot> done) {
  auto read =
      std::make_shared<SnapshotRead>(store.GetStore(), std::move(snapshot), std::move(done));
  read->Start(store, query, timeout);
  return read;
}

std::vector<ConditionalWrite> ListChanges(const DrainSnapshot& snapshot) {
  std::vector<ConditionalWrite> writes;
  for (const auto& [id, drain] : snapshot.drains) {
    if (drain.revision != 0) continue;
    RequireNoNewDrain(snapshot, writes);
    writes.push_back(BuildDrainWrite(drain));
  }
  for (const auto& [name, host] : snapshot.hosts) {
    if (!host.IsDirectiveWritten()) continue;
    writes.push_back(
        {StoreOperation::Put(GetDirectiveKey(name), host.directive.SerializeAsString()),
         host.directive_revision});
  }
  for (const auto& [id, drain] : snapshot.drains) {
    if (drain.revision != 0 && (drain.is_changed || drain.is_deleted)) {
      if (drain.is_deleted) {
        const std::string prefix = GetManifestPrefix(id);
        writes.push_back({StoreOperation::DeleteRange(prefix, GetPrefixEnd(prefix))});
      }
      writes.push_back(BuildDrainWrite(drain));
    }
  }
  if (snapshot.is_interruption_written) {
    RequireNoNewDrain(snapshot, writes);
    writes.push_back({StoreOperation::Put(std::string(kInterruptionKey), ""),
                      snapshot.interruption_revision.value_or(0)});
  }
  return writes;
}

std::vector<ConditionalWrite> ListConditions(const DrainSnapshot& snapshot,
                                             bool includes_unchanged_hosts) {
  std::vector<ConditionalWrite> conditions;
  if (snapshot.interruption_revision && !snapshot.is_interruption_written) {
    conditions.push_back(
        {StoreOperation::Get(std::string(kInterruptionKey)), *snapshot.interruption_revision});
  }
  for (const auto& [name, host] : snapshot.hosts) {
    if (!includes_unchanged_hosts || host.IsDirectiveWritten() || !host.IsRegistered()) continue;
    conditions.push_back({StoreOperation::Get(GetDirectiveKey(name)), host.directive_revision});
  }
  const auto is_included = [&](const records::DrainRecord::Member& member) {
    const auto host = snapshot.hosts.find(member.host());
    return host != snapshot.hosts.end() &&
           (includes_unchanged_hosts || host->second.is_directive_changed);
  };
  for (const auto& [id, drain] : snapshot.drains) {
    if (drain.revision != 0 && !drain.is_changed && drain.IsOpen() &&
        std::ranges::any_of(drain.record.members(), is_included)) {
      conditions.push_back({StoreOperation::Get(GetDrainKey(id)), drain.revision});
    }
  }
  return conditions;
}

}  // namespace cutover
