#include "directory/store/key_value_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace cutover {
namespace {

absl::Status CreateEmptyRangeError(const std::string& key, const std::string& range_end) {
  return absl::InvalidArgumentError(
      fmt::format("range_end '{}' is not above key '{}'", range_end, key));
}

absl::Status ValidateOperations(const std::vector<StoreOperation>& operations) {
  std::set<std::string_view> put_keys;
  for (const StoreOperation& operation : operations) {
    if (operation.key.empty()) return absl::InvalidArgumentError("an operation has an empty key");
    if (!operation.range_end.empty() && operation.range_end <= operation.key)
      return CreateEmptyRangeError(operation.key, operation.range_end);
    if (operation.kind == StoreOperation::Kind::kPut && !put_keys.insert(operation.key).second) {
      return absl::InvalidArgumentError(fmt::format("key '{}' is put twice", operation.key));
    }
  }
  for (const StoreOperation& operation : operations) {
    if (operation.kind != StoreOperation::Kind::kDelete) continue;
    const auto put_key = put_keys.lower_bound(operation.key);
    if (put_key != put_keys.end() &&
        (*put_key == operation.key || *put_key < operation.range_end)) {
      return absl::InvalidArgumentError(fmt::format("key '{}' is both put and deleted", *put_key));
    }
  }
  return absl::OkStatus();
}

}  // namespace

Compare Compare::RevisionEquals(std::string key, Revision revision) {
  return {.kind = Kind::kRevisionEquals, .key = std::move(key), .revision = revision};
}

Compare Compare::ValueEquals(std::string key, std::string value) {
  return {.kind = Kind::kValueEquals, .key = std::move(key), .value = std::move(value)};
}

Compare Compare::ValueLess(std::string key, std::string value) {
  return {.kind = Kind::kValueLess, .key = std::move(key), .value = std::move(value)};
}

Compare Compare::NoPutAfter(std::string key, std::string range_end, Revision revision) {
  return {.kind = Kind::kNoPutAfter,
          .key = std::move(key),
          .revision = revision,
          .range_end = std::move(range_end)};
}

StoreOperation StoreOperation::Get(std::string key) { return GetRange(std::move(key), ""); }

StoreOperation StoreOperation::GetRange(std::string key, std::string range_end, int64_t limit) {
  return {
      .kind = Kind::kGet, .key = std::move(key), .range_end = std::move(range_end), .limit = limit};
}

StoreOperation StoreOperation::Put(std::string key, std::string value) {
  return {.kind = Kind::kPut, .key = std::move(key), .value = std::move(value)};
}

StoreOperation StoreOperation::Delete(std::string key) { return DeleteRange(std::move(key), ""); }

StoreOperation StoreOperation::DeleteRange(std::string key, std::string range_end) {
  return {.kind = Kind::kDelete, .key = std::move(key), .range_end = std::move(range_end)};
}

bool Transaction::IsPlainRead() const {
  return compares.empty() && std::ranges::all_of(on_success, [](const StoreOperation& operation) {
           return operation.kind == StoreOperation::Kind::kGet;
         });
}

// etcd needs a key, and no record is stored at this one.
void Transaction::RequireLog() {
  compares.push_back({.kind = Compare::Kind::kAlwaysTrue, .key = "/cutover/"});
}

bool Transaction::ReadsRange() const {
  return std::ranges::any_of(on_success, [](const StoreOperation& operation) {
    return operation.kind == StoreOperation::Kind::kGet && !operation.range_end.empty();
  });
}

bool Transaction::HasWrite() const {
  const auto is_write = [](const StoreOperation& operation) {
    return operation.kind != StoreOperation::Kind::kGet;
  };
  return std::ranges::any_of(on_success, is_write) || std::ranges::any_of(on_failure, is_write);
}

size_t Transaction::GetLongestListSize() const {
  return std::max({compares.size(), on_success.size(), on_failure.size()});
}

size_t Transaction::CountBytes() const {
  size_t size_bytes = 0;
  for (const Compare& compare : compares)
    size_bytes += compare.key.size() + compare.range_end.size() + compare.value.size();
  for (const auto* operations : {&on_success, &on_failure}) {
    for (const StoreOperation& operation : *operations) {
      size_bytes += operation.key.size() + operation.range_end.size() + operation.value.size();
    }
  }
  return size_bytes;
}

std::optional<KeyValue> TransactionResult::GetEntry(size_t index) const {
  CUTOVER_CHECK(index < results.size());
  if (results[index].entries.empty()) return std::nullopt;
  return results[index].entries.front();
}

absl::Status ValidateTransaction(const Transaction& transaction) {
  const bool may_be_bulk =
      !transaction.IsPlainRead() &&
      std::max(transaction.compares.size(), transaction.on_failure.size()) <= kMaxBulkCompares;
  const size_t max_count = may_be_bulk ? kMaxBulkOperations : kMaxStoreOperations;
  if (transaction.GetLongestListSize() > max_count) {
    return absl::InvalidArgumentError(
        fmt::format("a transaction has {} operations; the limit is {}",
                    transaction.GetLongestListSize(), max_count));
  }
  if (transaction.CountBytes() > kMaxStoreBytes) {
    return absl::InvalidArgumentError(fmt::format("a transaction has {} bytes; the limit is {}",
                                                  transaction.CountBytes(), kMaxStoreBytes));
  }
  for (const Compare& compare : transaction.compares) {
    if (compare.key.empty()) return absl::InvalidArgumentError("a compare has an empty key");
    if (compare.kind == Compare::Kind::kNoPutAfter && compare.range_end <= compare.key)
      return CreateEmptyRangeError(compare.key, compare.range_end);
  }
  CUTOVER_RETURN_IF_ERROR(ValidateOperations(transaction.on_success));
  return ValidateOperations(transaction.on_failure);
}

std::string GetPrefixEnd(std::string prefix) {
  CUTOVER_CHECK(!prefix.empty() && prefix.back() != '\xff');
  ++prefix.back();
  return prefix;
}

}  // namespace cutover
