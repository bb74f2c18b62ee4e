#pragma once

#include <vector>

#include "directory/store/store_client.h"

namespace cutover {

// A write on the condition that its key still has `expected_revision`. With a get, it is only the
// condition. The deletion of a range has none.
struct ConditionalWrite {
  StoreOperation operation;
  Revision expected_revision = 0;
};

// Applies `transaction` and `writes` atomically if all their conditions hold, and passes `done`
// whether they did. Together they must be within kMaxBulkOperations and kMaxTransactionBytes.
//
// A transaction has too few compares for over about 120 writes. Their conditions are then checked
// beforehand, and the write requires that no key between them has been put since. That overlooks a
// deletion in this interval. It has StoreClient's rules for threads, handles, callbacks and copies.
[[nodiscard]] RequestHandle CommitConditionally(StoreClient& store, Transaction transaction,
                                                std::vector<ConditionalWrite> writes,
                                                Duration timeout, ResultCallback<bool> done);

}  // namespace cutover
