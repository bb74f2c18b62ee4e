#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "directory/store/request_handle.h"

namespace cutover {

// Counts the store's changes. It goes back only when the store is restored from a backup.
using Revision = int64_t;

// Identifies a period in which the store has lost no write; see directory/recovery/generation.h.
using GenerationId = uint64_t;

// A decoded records::GenerationRecord. The defaults are what a store that does not attach reports,
// as those of tools and most unit tests.
struct Generation {
  GenerationId id = 0;
  bool is_open = true;
  bool has_legacy_hosts = false;
  bool is_cold_start = false;
  // Of kGenerationKey.
  Revision revision = 0;

  bool operator==(const Generation&) const = default;
};

// A store's limits for one transaction: entries in each of its three lists, and bytes of keys and
// values.
inline constexpr size_t kMaxStoreOperations = 127;
inline constexpr size_t kMaxStoreBytes = size_t{1} << 20;
// What those leave to a caller, beside the check of the generation.
inline constexpr size_t kMaxTransactionOperations = kMaxStoreOperations - 1;
inline constexpr size_t kMaxTransactionBytes = kMaxStoreBytes - 256;
// If the other two lists have at most kMaxBulkCompares entries, `on_success` may have this many.
inline constexpr size_t kMaxBulkOperations = 8000;
inline constexpr size_t kMaxBulkCompares = 80;

struct KeyValue {
  std::string key;
  std::string value;
  // The revision of the key's last put.
  Revision revision = 0;

  bool operator==(const KeyValue&) const = default;
};

struct Compare {
  enum class Kind : uint8_t {
    kRevisionEquals,
    kValueEquals,
    kValueLess,
    kAlwaysTrue,
    kNoPutAfter,
  };

  // A missing key has revision 0.
  static Compare RevisionEquals(std::string key, Revision revision);
  // Value comparisons are bytewise, and false for a missing key.
  static Compare ValueEquals(std::string key, std::string value);
  static Compare ValueLess(std::string key, std::string value);
  // No key in [key, range_end) has a revision above `revision`. It does not see a deletion.
  static Compare NoPutAfter(std::string key, std::string range_end, Revision revision);

  Kind kind{};
  std::string key;
  std::string value;
  Revision revision = 0;
  std::string range_end = {};
};

struct StoreOperation {
  enum class Kind : uint8_t { kGet, kPut, kDelete };

  static StoreOperation Get(std::string key);
  // The first `limit` keys in [key, range_end); 0 means all of them.
  static StoreOperation GetRange(std::string key, std::string range_end, int64_t limit = 0);
  static StoreOperation Put(std::string key, std::string value);
  static StoreOperation Delete(std::string key);
  static StoreOperation DeleteRange(std::string key, std::string range_end);

  Kind kind{};
  std::string key;
  // Empty for a single key.
  std::string range_end;
  std::string value;
  int64_t limit = 0;
};

enum class Priority : uint8_t {
  // A switchover may be waiting for it, so it is never queued and is repeated sooner.
  kUrgent,
  kNormal,
  // No migration and no peer waits for it, so it is paused while the store is slow.
  kBackground,
};

// Runs `on_success` if every compare holds and `on_failure` otherwise, atomically and in order.
// One list may not put a key twice, or both put and delete it.
struct Transaction {
  // A transaction with only gets does not pass through the consensus log, so its result is a hint.
  bool IsPlainRead() const;
  // Adds a compare that is always true, so that the result is more than a hint.
  void RequireLog();
  bool ReadsRange() const;
  bool HasWrite() const;
  bool IsUrgent() const { return priority == Priority::kUrgent; }
  bool IsBulk() const { return on_success.size() > kMaxStoreOperations; }
  size_t GetLongestListSize() const;
  size_t CountBytes() const;

  std::vector<Compare> compares;
  std::vector<StoreOperation> on_success;
  std::vector<StoreOperation> on_failure;
  Priority priority = Priority::kNormal;
  // For kBackground: how long it may wait to share a request with another transaction.
  Duration max_hold{};
  // The generation under which it was planned; in any other it fails with IsGenerationChange.
  // StoreClient::Commit says what 0 means.
  GenerationId generation = 0;
  // For a read of a fact that holds in every generation, such as a fence: it needs no attachment.
  bool bypasses_attachment = false;

  // StoreClient sets the rest, as hints to the store.
  bool is_retry = false;
  // When the latest copy that is still unanswered was sent.
  std::optional<TimePoint> outstanding_since;
  // Another transaction follows at once.
  bool is_followed = false;
};

struct StoreOperationResult {
  // In ascending order of key. Empty for a put or a delete.
  std::vector<KeyValue> entries;
  // True if the limit left keys out.
  bool has_more = false;
};

struct TransactionResult {
  // The entry that the single-key get at `index` found.
  std::optional<KeyValue> GetEntry(size_t index) const;

  bool succeeded = false;
  // The store's revision after the transaction, and so the revision of each key that it put.
  Revision revision = 0;
  // One for each operation of the list that ran.
  std::vector<StoreOperationResult> results;
  // As the transaction itself read it, after its own writes.
  Generation generation;
};

// What a store's thread knows of the generation.
struct Attachment {
  // The one to which the process is, or last was, attached; id 0 before the first. Its state is a
  // hint, which may lag: a decision needs TransactionResult::generation.
  Generation generation;
  // While false, transactions and watches wait.
  bool is_attached = true;
  // When the process first attached to `generation`, which is at least that old.
  TimePoint start_time;

  bool operator==(const Attachment&) const = default;
};

// Returns InvalidArgument if the transaction exceeds a limit, has an empty key or range, or writes
// a key twice.
absl::Status ValidateTransaction(const Transaction& transaction);

// The exclusive end of the range of keys that begin with `prefix`, whose last byte is below 0xff.
std::string GetPrefixEnd(std::string prefix);

// An ordered key-value store with the semantics of etcd. It belongs to one thread. Callbacks run on
// that thread, never from within a call, and may drop their handle. Most code should use it through
// StoreClient, which adds retries.
class KeyValueStore {
 public:
  using CommitCallback = std::function<void(absl::StatusOr<TransactionResult>)>;
  using WatchCallback = std::function<void(const std::optional<KeyValue>&)>;

  virtual ~KeyValueStore() = default;

  // One try, which ends within a few seconds. InvalidArgument means that the transaction can never
  // apply. After any other error its result is unknown: it may have applied, and may apply later.
  // FailedPrecondition means that the store refuses it until an operator acts, as at its quota.
  [[nodiscard]] virtual RequestHandle Commit(Transaction transaction, CommitCallback done) = 0;

  // Reports the key's current entry, and then later ones, through outages and compaction. It may
  // skip an entry that a newer one replaced, and reports the current one again after each
  // reconnection. The entries are hints, and may arrive late.
  [[nodiscard]] virtual RequestHandle Watch(std::string key, WatchCallback on_change) = 0;

  virtual Attachment GetAttachment() const { return {}; }
  // Runs `on_change` after each change of GetAttachment, and before any result or watched entry of
  // a new generation is delivered.
  [[nodiscard]] virtual RequestHandle WatchAttachment(const std::function<void()>& /*on_change*/) {
    return nullptr;
  }
};

}  // namespace cutover
