#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "directory/store/memory_database.h"
#include "simulator/fabric.h"

namespace cutover::simulator {

struct DirectoryOptions {
  uint32_t member_count = 3;
  // These three are those of etcd with a 100 ms election timeout.
  Duration write_latency = 1500us;
  Duration write_interval = 80us;
  Duration election_duration = 150ms;
  // Plain reads queue without bound, and are served even if their client has gone, as in etcd.
  Duration read_interval{};

  // A write that fails at once, and applies up to `max_lag` later.
  double late_write_probability = 0;
  // A transaction that applies or not, and whose client receives an error.
  double unknown_result_probability = 0;
  // A plain read from a member that is up to `max_lag` behind.
  double stale_read_probability = 0;
  // It must be above 0 from the start, or never.
  Duration max_lag{};
};

// A replicated store, as its clients see it: one database that answers while a leader has a quorum.
// It belongs to the main scheduler.
class VirtualDirectory {
 public:
  using ReplyCallback = std::function<void(absl::StatusOr<TransactionResult>)>;
  // Returns false once its client has gone.
  using Watcher = std::function<bool(const std::optional<KeyValue>&)>;

  VirtualDirectory(Machine& machine, const DirectoryOptions& options);

  Machine& GetMachine() const { return machine_; }
  const MemoryDatabase& GetDatabase() const { return database_; }
  DirectoryOptions& GetOptions() { return options_; }

  // `reply` runs at most once.
  void Execute(Transaction transaction, ReplyCallback reply);
  void Watch(const std::string& key, Watcher watcher);

  // Runs `on_open` once some member is up, and then `on_end` at the next EndStreams.
  void OpenStream(const Machine& client, const std::function<void()>& on_open,
                  std::function<void()> on_end);
  // Every member's process has exited, as before a restore. Members that are merely down may be
  // paused or cut off, and keep their streams.
  void EndStreams();
  // Only the connections of `client` break.
  void EndStreamsOf(const Machine& client);
  // Counts the calls of EndStreams.
  uint64_t GetOutageCount() const { return outage_count_; }

  // A member that is killed, paused or cut off from the others is down.
  void SetMemberUp(uint32_t member_index, bool is_up);
  void SetAllMembersUp(bool is_up);
  std::optional<uint32_t> GetLeader() const { return leader_; }

  // At its quota, the store refuses each transaction that has a put.
  void SetQuotaExceeded(bool is_exceeded) { is_quota_exceeded_ = is_exceeded; }

  // Every member must be down.
  void Restore(const MemoryDatabase::Backup& backup);
  uint64_t GetRestoreCount() const { return restore_count_; }

 private:
  absl::StatusOr<TransactionResult> ApplyWrite(Transaction transaction);
  void ScheduleLateWrite(Transaction transaction);
  bool HasQuorum() const;
  bool IsAnyMemberUp() const;

  Machine& machine_;
  DirectoryOptions options_;
  MemoryDatabase database_;
  MemoryDatabase lagging_database_;
  std::deque<Transaction> unreplicated_writes_;
  TimePoint next_write_time_{};
  TimePoint next_read_time_{};

  std::vector<bool> is_member_up_;
  std::optional<uint32_t> leader_ = 0;
  uint64_t term_ = 0;
  uint64_t restore_count_ = 0;
  uint64_t outage_count_ = 0;
  std::vector<std::pair<const Machine*, std::function<void()>>> stream_ends_;
  bool is_quota_exceeded_ = false;

  std::map<uint64_t, RequestHandle> subscriptions_;
  uint64_t next_subscription_id_ = 0;
};

}  // namespace cutover::simulator
