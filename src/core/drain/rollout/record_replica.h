#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "directory/store/store_client.h"
#include "drain/rollout/rollout_records.h"

namespace cutover {

// Follows one of the rollout's records, and never returns to an older copy. If the directory holds
// an older one, as after a restore, it writes its own back. It has StoreClient's thread.
template <typename Record>
class RecordReplica {
 public:
  // The replicas of one record write at random times within `get_write_spread()`, so that most
  // find the work done.
  RecordReplica(StoreClient& store, std::string key, std::function<Duration()> get_write_spread,
                std::function<void()> on_change)
      : store_(store),
        key_(std::move(key)),
        get_write_spread_(std::move(get_write_spread)),
        on_change_(std::move(on_change)),
        watch_(store.GetStore().Watch(key_, [this](const auto& entry) { AddEntry(entry); })) {}

  // Empty until the directory has shown one.
  const Record& GetRecord() const { return record_; }
  // Holds while the directory has that record.
  Compare RequireRecord() const { return Compare::ValueEquals(key_, value_); }

  // Takes an entry that was read or written at the key. One that this build cannot read stays.
  void AddEntry(const std::optional<KeyValue>& entry) {
    const absl::StatusOr<Record> stored = Parse(entry);
    if (!stored.ok()) return;
    if (IsNewer(record_, *stored)) {
      const Duration delay =
          FromSeconds(ToSeconds(get_write_spread_()) * store_.GetRandom().DrawFraction());
      if (write_ == nullptr) write_ = store_.Schedule(delay, [this] { WriteBack(); });
      return;
    }
    write_ = nullptr;
    record_ = *stored;
    value_ = entry ? entry->value : "";
    on_change_();
  }

 private:
  static constexpr Duration kRetryInterval = 250ms;

  static absl::StatusOr<Record> Parse(const std::optional<KeyValue>& entry) {
    return entry ? ParseRecord<Record>(entry->key, entry->value) : Record();
  }

  void WriteBack() {
    const auto update = [this](const std::optional<KeyValue>& entry) {
      const absl::StatusOr<Record> stored = Parse(entry);
      return stored.ok() && IsNewer(record_, *stored) ? StoreClient::KeyUpdate::Put(value_)
                                                      : StoreClient::KeyUpdate::Keep();
    };
    write_ = store_.UpdateKey(key_, {}, update, kNoTimeout, [this](const auto& entry) {
      write_ = entry.ok() ? nullptr : store_.Schedule(kRetryInterval, [this] { WriteBack(); });
    });
  }

  StoreClient& store_;
  std::string key_;
  std::function<Duration()> get_write_spread_;
  std::function<void()> on_change_;
  Record record_;
  // Its bytes in the directory.
  std::string value_;
  RequestHandle write_;
  RequestHandle watch_;
};

}  // namespace cutover
