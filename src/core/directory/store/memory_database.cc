#include "directory/store/memory_database.h"

#include <algorithm>
#include <iterator>
#include <set>
#include <utility>
#include <vector>

#include "base/check.h"

namespace cutover {

absl::StatusOr<TransactionResult> MemoryDatabase::Execute(const Transaction& transaction) {
  CUTOVER_RETURN_IF_ERROR(ValidateTransaction(transaction));
  TransactionResult result;
  result.succeeded = std::ranges::all_of(transaction.compares,
                                         [&](const Compare& compare) { return Evaluate(compare); });
  std::vector<std::string> changed_keys;
  for (const StoreOperation& operation :
       result.succeeded ? transaction.on_success : transaction.on_failure) {
    result.results.push_back(Run(operation, changed_keys));
  }
  if (!changed_keys.empty()) ++revision_;
  result.revision = revision_;
  for (const std::string& key : changed_keys) NotifySubscribers(key);
  return result;
}

std::optional<KeyValue> MemoryDatabase::Get(const std::string& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return std::nullopt;
  return KeyValue{key, entry->second.value, entry->second.revision};
}

void MemoryDatabase::Restore(const Backup& backup) {
  ++restore_count_;
  entries_ = backup.entries;
  revision_ = backup.revision;
  std::set<std::string> keys;
  for (const auto& [key, callback] : subscribers_) keys.insert(key);
  for (const std::string& key : keys) NotifySubscribers(key);
}

RequestHandle MemoryDatabase::Subscribe(const std::string& key,
                                        KeyValueStore::WatchCallback on_change) {
  auto [subscriber, end] = subscribers_.equal_range(key);
  while (subscriber != end) {
    subscriber = subscriber->second.expired() ? subscribers_.erase(subscriber) : ++subscriber;
  }
  auto callback = std::make_shared<KeyValueStore::WatchCallback>(std::move(on_change));
  subscribers_.emplace(key, callback);
  return callback;
}

bool MemoryDatabase::Evaluate(const Compare& compare) const {
  const auto entry = entries_.find(compare.key);
  const bool exists = entry != entries_.end();
  switch (compare.kind) {
    case Compare::Kind::kRevisionEquals:
      return (exists ? entry->second.revision : 0) == compare.revision;
    case Compare::Kind::kAlwaysTrue:
      return true;
    case Compare::Kind::kValueEquals:
      return exists && entry->second.value == compare.value;
    case Compare::Kind::kValueLess:
      return exists && entry->second.value < compare.value;
    case Compare::Kind::kNoPutAfter:
      return std::all_of(
          entries_.lower_bound(compare.key), entries_.lower_bound(compare.range_end),
          [&](const auto& stored) { return stored.second.revision <= compare.revision; });
  }
  return false;
}

StoreOperationResult MemoryDatabase::Run(const StoreOperation& operation,
                                         std::vector<std::string>& changed_keys) {
  StoreOperationResult result;
  if (operation.kind == StoreOperation::Kind::kPut) {
    entries_[operation.key] = {operation.value, revision_ + 1};
    changed_keys.push_back(operation.key);
    return result;
  }
  auto entry = entries_.lower_bound(operation.key);
  while (entry != entries_.end() &&
         (entry->first == operation.key || entry->first < operation.range_end)) {
    if (operation.kind == StoreOperation::Kind::kDelete) {
      changed_keys.push_back(entry->first);
      entry = entries_.erase(entry);
    } else if (operation.limit > 0 && std::ssize(result.entries) == operation.limit) {
      result.has_more = true;
      break;
    } else {
      result.entries.push_back({entry->first, entry->second.value, entry->second.revision});
      ++entry;
    }
  }
  return result;
}

void MemoryDatabase::NotifySubscribers(const std::string& key) {
  // A copy, because a callback may subscribe.
  std::vector<std::weak_ptr<KeyValueStore::WatchCallback>> callbacks;
  for (auto [subscriber, end] = subscribers_.equal_range(key); subscriber != end; ++subscriber) {
    callbacks.push_back(subscriber->second);
  }
  for (const auto& weak_callback : callbacks) {
    if (const auto callback = weak_callback.lock()) (*callback)(Get(key));
  }
}

}  // namespace cutover
