#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "directory/store/key_value_store.h"

namespace cutover {

// The synchronous core of an in-memory store. Tests reach it through MemoryStore, and the simulator
// through a KeyValueStore that adds delay and faults. Not thread-safe.
class MemoryDatabase {
 public:
  struct Entry {
    std::string value;
    Revision revision = 0;
  };

  struct Backup {
    std::map<std::string, Entry> entries;
    Revision revision = 1;
  };

  MemoryDatabase() = default;
  MemoryDatabase(const MemoryDatabase&) = delete;
  MemoryDatabase& operator=(const MemoryDatabase&) = delete;

  // Fails only as ValidateTransaction does.
  absl::StatusOr<TransactionResult> Execute(const Transaction& transaction);

  std::optional<KeyValue> Get(const std::string& key) const;
  Revision GetRevision() const { return revision_; }

  Backup CreateBackup() const { return {entries_, revision_}; }
  // Also reports to every subscriber, as a watch does when it reconnects.
  void Restore(const Backup& backup);
  uint64_t GetRestoreCount() const { return restore_count_; }

  // Runs `on_change` at the end of each Execute that changes `key`, until the handle is dropped.
  // The callback must not call Execute, and the handle must not outlive the database.
  [[nodiscard]] RequestHandle Subscribe(const std::string& key,
                                        KeyValueStore::WatchCallback on_change);

 private:
  bool Evaluate(const Compare& compare) const;
  StoreOperationResult Run(const StoreOperation& operation, std::vector<std::string>& changed_keys);
  void NotifySubscribers(const std::string& key);

  std::map<std::string, Entry> entries_;
  std::multimap<std::string, std::weak_ptr<KeyValueStore::WatchCallback>> subscribers_;
  Revision revision_ = 1;
  uint64_t restore_count_ = 0;
};

}  // namespace cutover
