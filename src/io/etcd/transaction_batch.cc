#include "etcd/transaction_batch.h"

#include <algorithm>
#include <span>

namespace cutover {
namespace {

namespace pb = etcdserverpb;

// etcd's default --max-txn-ops. The outer list and the longest nested one count toward it together.
constexpr size_t kEtcdMaxOperations = 128;
// A bulk transaction's operations are the leaves of a tree of nested transactions, since etcd's
// limit holds for the sum of the lists along one path. Three levels of this size hold them all.
constexpr size_t kBulkListSize = 20;
static_assert(kBulkListSize * kBulkListSize * kBulkListSize >= kMaxBulkOperations);
static_assert(1 + kMaxBulkCompares + (2 * kBulkListSize) <= kEtcdMaxOperations);

void EncodeCompare(const Compare& compare, pb::Compare& encoded) {
  encoded.set_key(compare.key);
  encoded.set_result(compare.kind == Compare::Kind::kValueLess ? pb::Compare::LESS
                                                               : pb::Compare::EQUAL);
  if (compare.kind == Compare::Kind::kAlwaysTrue) {
    encoded.set_result(pb::Compare::GREATER);
    encoded.set_target(pb::Compare::MOD);
    encoded.set_mod_revision(-1);
  } else if (compare.kind == Compare::Kind::kNoPutAfter) {
    encoded.set_range_end(compare.range_end);
    encoded.set_result(pb::Compare::LESS);
    encoded.set_target(pb::Compare::MOD);
    encoded.set_mod_revision(compare.revision + 1);
  } else if (compare.kind == Compare::Kind::kRevisionEquals) {
    encoded.set_target(pb::Compare::MOD);
    encoded.set_mod_revision(compare.revision);
  } else {
    encoded.set_target(pb::Compare::VALUE);
    encoded.set_value(compare.value);
  }
}

void EncodeOperation(const StoreOperation& operation, pb::RequestOp& encoded) {
  switch (operation.kind) {
    case StoreOperation::Kind::kGet:
      encoded.mutable_request_range()->set_key(operation.key);
      encoded.mutable_request_range()->set_range_end(operation.range_end);
      encoded.mutable_request_range()->set_limit(operation.limit);
      break;
    case StoreOperation::Kind::kPut:
      encoded.mutable_request_put()->set_key(operation.key);
      encoded.mutable_request_put()->set_value(operation.value);
      break;
    case StoreOperation::Kind::kDelete:
      encoded.mutable_request_delete_range()->set_key(operation.key);
      encoded.mutable_request_delete_range()->set_range_end(operation.range_end);
      break;
  }
}

void EncodeTree(std::span<const StoreOperation> operations, size_t list_size,
                pb::TxnRequest& encoded) {
  if (operations.size() <= list_size) {
    for (const StoreOperation& operation : operations)
      EncodeOperation(operation, *encoded.add_success());
    return;
  }
  size_t subtree_size = list_size;
  while (subtree_size * list_size < operations.size()) subtree_size *= list_size;
  for (size_t index = 0; index < operations.size(); index += subtree_size) {
    EncodeTree(operations.subspan(index, std::min(subtree_size, operations.size() - index)),
               list_size, *encoded.add_success()->mutable_request_txn());
  }
}

// etcd 3.4 checks its quota and the user's permissions only for the operations of the outer
// transaction, in both branches. So if `transaction` has a put, the branch of `outer` that never
// runs gets one too, on an unused key with the same prefix.
void DeclareWrite(const Transaction& transaction, pb::TxnRequest& outer) {
  for (const auto* operations : {&transaction.on_success, &transaction.on_failure}) {
    const auto put =
        std::ranges::find(*operations, StoreOperation::Kind::kPut, &StoreOperation::kind);
    if (put == operations->end()) continue;
    return outer.add_failure()->mutable_request_put()->set_key(put->key + "#never-written");
  }
}

StoreOperationResult DecodeOperation(pb::ResponseOp& response) {
  StoreOperationResult result;
  if (!response.has_response_range()) return result;
  result.has_more = response.response_range().more();
  result.entries.reserve(response.response_range().kvs_size());
  for (pb::KeyValue& entry : *response.mutable_response_range()->mutable_kvs()) {
    result.entries.push_back(ConvertKeyValue(std::move(entry)));
  }
  return result;
}

void DecodeTree(pb::TxnResponse& response, std::vector<StoreOperationResult>& results) {
  for (pb::ResponseOp& operation : *response.mutable_responses()) {
    if (operation.has_response_txn()) {
      DecodeTree(*operation.mutable_response_txn(), results);
    } else {
      results.push_back(DecodeOperation(operation));
    }
  }
}

// Calls `visit(key, range_end, is_write)` for everything that the transaction may access.
template <typename Visitor>
void VisitAccesses(const Transaction& transaction, const Visitor& visit) {
  for (const Compare& compare : transaction.compares) visit(compare.key, compare.range_end, false);
  for (const auto* operations : {&transaction.on_success, &transaction.on_failure}) {
    for (const StoreOperation& operation : *operations) {
      visit(operation.key, operation.range_end, operation.kind != StoreOperation::Kind::kGet);
    }
  }
}

}  // namespace

KeyValue ConvertKeyValue(pb::KeyValue&& entry) {
  pb::KeyValue owned = std::move(entry);
  return {std::move(*owned.mutable_key()), std::move(*owned.mutable_value()), owned.mod_revision()};
}

void TransactionBatch::KeySet::Insert(const std::string& key, const std::string& range_end) {
  if (range_end.empty()) {
    keys_.insert(key);
  } else {
    ranges_.emplace_back(key, range_end);
  }
}

bool TransactionBatch::KeySet::Intersects(const std::string& key,
                                          const std::string& range_end) const {
  const auto next_key = keys_.lower_bound(key);
  if (next_key != keys_.end() && (*next_key == key || *next_key < range_end)) return true;
  return std::ranges::any_of(ranges_, [&](const auto& range) {
    return key < range.second && (range.first <= key || range.first < range_end);
  });
}

TransactionBatch::AddResult TransactionBatch::Add(const Transaction& transaction) {
  const size_t longest_list_size = std::max(longest_list_size_, transaction.GetLongestListSize());
  const size_t operation_count =
      request_.success_size() +
      (is_plain_read_ ? transaction.on_success.size() : 1 + longest_list_size);
  const size_t size_bytes = size_bytes_ + transaction.CountBytes();
  // A bulk transaction exceeds the count, so it shares its request with no other.
  if (!list_sizes_.empty() && (operation_count > kEtcdMaxOperations || size_bytes > kMaxStoreBytes))
    return AddResult::kFull;
  if (is_plain_read_) {
    for (const StoreOperation& get : transaction.on_success) {
      EncodeOperation(get, *request_.add_success());
    }
  } else {
    if (HasConflict(transaction)) return AddResult::kConflict;
    AddNested(transaction);
  }
  list_sizes_.push_back({transaction.on_success.size(), transaction.on_failure.size()});
  longest_list_size_ = longest_list_size;
  size_bytes_ = size_bytes;
  return AddResult::kAdded;
}

// etcd evaluates the compares of all nested transactions before it runs any of them. They are
// equivalent to a serial order only if none writes what another one reads, compares or writes.
bool TransactionBatch::HasConflict(const Transaction& transaction) const {
  bool has_conflict = false;
  VisitAccesses(
      transaction, [&](const std::string& key, const std::string& range_end, bool is_write) {
        has_conflict |= (is_write ? accessed_keys_ : written_keys_).Intersects(key, range_end);
      });
  return has_conflict;
}

void TransactionBatch::AddNested(const Transaction& transaction) {
  VisitAccesses(transaction,
                [&](const std::string& key, const std::string& range_end, bool is_write) {
                  accessed_keys_.Insert(key, range_end);
                  if (is_write) written_keys_.Insert(key, range_end);
                });
  pb::TxnRequest& nested = *request_.add_success()->mutable_request_txn();
  for (const Compare& compare : transaction.compares) EncodeCompare(compare, *nested.add_compare());
  EncodeTree(transaction.on_success, transaction.IsBulk() ? kBulkListSize : kMaxStoreOperations,
             nested);
  for (const StoreOperation& operation : transaction.on_failure) {
    EncodeOperation(operation, *nested.add_failure());
  }
  if (request_.failure().empty()) DeclareWrite(transaction, request_);
}

absl::StatusOr<std::vector<TransactionResult>> TransactionBatch::Decode(
    pb::TxnResponse response) const {
  const auto create_error = [] {
    return absl::UnavailableError("etcd's response does not match the transaction");
  };
  std::vector<TransactionResult> results;
  auto next = response.mutable_responses()->begin();
  const auto end = response.mutable_responses()->end();
  for (const ListSizes& sizes : list_sizes_) {
    TransactionResult& result = results.emplace_back();
    result.revision = response.header().revision();
    result.succeeded = true;
    if (is_plain_read_) {
      for (; next != end && result.results.size() < sizes.on_success; ++next) {
        result.results.push_back(DecodeOperation(*next));
      }
    } else {
      if (next == end || !next->has_response_txn()) return create_error();
      pb::TxnResponse& nested = *(next++)->mutable_response_txn();
      result.succeeded = nested.succeeded();
      DecodeTree(nested, result.results);
    }
    if (result.results.size() != (result.succeeded ? sizes.on_success : sizes.on_failure)) {
      return create_error();
    }
  }
  return results;
}

}  // namespace cutover
