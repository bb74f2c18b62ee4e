#include "drain/snapshot_io.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <utility>

#include "directory/recovery/generation.h"
#include "drain/vm_list.h"

namespace cutover {
namespace {

constexpr std::array kHostRecordPrefixes = {kHostKeyPrefix, kDirectiveKeyPrefix, kUsageKeyPrefix};

// Bounds the size of one reply, since a report may be large.
constexpr size_t kMaxGetsPerTransaction = 120;
// A read's timeout includes its wait in the client's queue.
constexpr size_t kMaxConcurrentReads = 16;

class SnapshotRead {
 public:
  SnapshotRead(StoreClient& store, DrainSnapshot snapshot, Duration timeout,
               ResultCallback<DrainSnapshot> done)
      : store_(store), snapshot_(std::move(snapshot)), timeout_(timeout), done_(std::move(done)) {
    if (snapshot_.generation) return;
    const Attachment attachment = store.GetStore().GetAttachment();
    snapshot_.generation = attachment.generation;
    snapshot_.has_min_recovery_age =
        store.GetTimers().Now() - attachment.start_time >= kMinRecoveryDuration;
  }

  void Start(const SnapshotQuery& query) {
    if (!query.is_logged || snapshot_.logged_revision != 0 ||
        query.gets.size() <= kMaxGetsPerTransaction) {
      return SendQuery(query);
    }
    Transaction barrier;
    barrier.RequireLog();
    requests_.push_back(
        store_.Commit(std::move(barrier), timeout_,
                      [this, query](const absl::StatusOr<TransactionResult>& result) {
                        if (!result.ok()) return FinishRequest(result.status());
                        ++finished_count_;
                        snapshot_.logged_revision = result->revision;
                        SendQuery(query);
                      }));
  }

 private:
  void SendQuery(const SnapshotQuery& query) {
    for (const std::string& prefix : query.prefixes) {
      const auto add_entries = [this](const absl::StatusOr<std::vector<KeyValue>>& entries) {
        if (entries.ok()) AddEntries(*entries);
        has_read_prefix_ = true;
        FinishRequest(entries.status());
      };
      requests_.push_back(query.is_logged
                              ? store_.ReadPrefixThroughLog(prefix, timeout_, add_entries)
                              : store_.ReadPrefix(prefix, timeout_, add_entries));
    }
    Transaction transaction;
    min_revision_ = query.is_logged ? snapshot_.logged_revision : 0;
    for (const StoreOperation& get : query.gets) {
      transaction.on_success.push_back(get);
      if (transaction.on_success.size() == kMaxGetsPerTransaction || &get == &query.gets.back()) {
        if (query.is_logged && min_revision_ == 0) transaction.RequireLog();
        unsent_reads_.push_back(std::exchange(transaction, {}));
      }
    }
    for (size_t count = 0; count < kMaxConcurrentReads; ++count) SendNextRead();
    if (requests_.empty()) {
      requests_.push_back(store_.Schedule(0s, [this] { FinishRequest(absl::OkStatus()); }));
    }
  }

  void SendNextRead() {
    if (unsent_reads_.empty() || !status_.ok()) return;
    Send(std::move(unsent_reads_.front()), min_revision_);
    unsent_reads_.pop_front();
  }

  // Every member executes a read through the log, and delays all writes meanwhile. A plain one is
  // as good if its member has reached `min_revision`.
  void Send(Transaction transaction, Revision min_revision) {
    auto on_result = [=, this](const absl::StatusOr<TransactionResult>& result) mutable {
      if (!result.ok()) return FinishRequest(result.status());
      if (result->revision < min_revision) {
        ++finished_count_;
        transaction.RequireLog();
        return Send(std::move(transaction), 0);
      }
      for (const StoreOperationResult& get : result->results) AddEntries(get.entries);
      if (!transaction.IsPlainRead() || snapshot_.logged_revision != 0)
        snapshot_.logged_revision = std::max(snapshot_.logged_revision, result->revision);
      FinishRequest(absl::OkStatus());
    };
    requests_.push_back(store_.Commit(std::move(transaction), timeout_, std::move(on_result)));
  }

  void AddEntries(const std::vector<KeyValue>& entries) {
    for (const KeyValue& entry : entries) status_.Update(snapshot_.AddEntry(entry));
  }

  // The callback may destroy this object.
  void FinishRequest(const absl::Status& status) {
    status_.Update(status);
    SendNextRead();
    if (++finished_count_ < requests_.size()) return;
    std::erase_if(snapshot_.hosts, [](const auto& entry) { return !entry.second.IsRegistered(); });
    const Generation generation =
        CombineGenerations(snapshot_.GetGeneration(), store_.GetStore().GetAttachment().generation);
    snapshot_.has_min_recovery_age &= generation.id == snapshot_.GetGeneration().id;
    // A listing does not say at which revision it was read.
    if (has_read_prefix_ || generation != snapshot_.generation) snapshot_.logged_revision = 0;
    snapshot_.generation = generation;
    for (auto& [name, host] : snapshot_.hosts) {
      host.generation = generation;
      if (!host.vm_list_segments.empty())
        RestoreVms(std::exchange(host.vm_list_segments, {}), host.report);
    }
    const ResultCallback<DrainSnapshot> done = std::move(done_);
    done(status_.ok() ? absl::StatusOr<DrainSnapshot>(std::move(snapshot_)) : status_);
  }

  StoreClient& store_;
  DrainSnapshot snapshot_;
  Duration timeout_;
  ResultCallback<DrainSnapshot> done_;
  std::vector<RequestHandle> requests_;
  std::deque<Transaction> unsent_reads_;
  Revision min_revision_ = 0;
  size_t finished_count_ = 0;
  bool has_read_prefix_ = false;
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

void SnapshotQuery::AddReportWithVms(std::string_view host_name) {
  const std::string key = GetReportKey(host_name);
  gets.push_back(StoreOperation::GetRange(key, GetPrefixEnd(key + kSegmentSeparator)));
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
  auto read = std::make_shared<SnapshotRead>(store, std::move(snapshot), timeout, std::move(done));
  read->Start(query);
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
