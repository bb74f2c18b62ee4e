#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "directory/store/key_value_store.h"
#include "etcd/rpc.pb.h"

namespace cutover {

KeyValue ConvertKeyValue(etcdserverpb::KeyValue&& entry);

// Several transactions of one kind as one etcd request. Plain reads become one list of gets, which
// etcd answers without a disk write. Other transactions are nested in an unconditional one, which
// always passes through the consensus log.
class TransactionBatch {
 public:
  enum class AddResult : uint8_t { kAdded, kConflict, kFull };

  explicit TransactionBatch(bool is_plain_read) : is_plain_read_(is_plain_read) {}

  // An empty batch takes any transaction that passes ValidateTransaction.
  AddResult Add(const Transaction& transaction);

  // The batch can still decode the response afterwards.
  etcdserverpb::TxnRequest TakeRequest() { return std::move(request_); }

  // One result per transaction, in order. Unavailable if the response does not match the request.
  absl::StatusOr<std::vector<TransactionResult>> Decode(etcdserverpb::TxnResponse response) const;

 private:
  class KeySet {
   public:
    void Insert(const std::string& key, const std::string& range_end);
    bool Intersects(const std::string& key, const std::string& range_end) const;

   private:
    std::set<std::string> keys_;
    std::vector<std::pair<std::string, std::string>> ranges_;
  };

  struct ListSizes {
    size_t on_success = 0;
    size_t on_failure = 0;
  };

  bool HasConflict(const Transaction& transaction) const;
  void AddNested(const Transaction& transaction);

  bool is_plain_read_;
  etcdserverpb::TxnRequest request_;
  std::vector<ListSizes> list_sizes_;
  size_t longest_list_size_ = 0;
  size_t size_bytes_ = 0;
  KeySet accessed_keys_;
  KeySet written_keys_;
};

}  // namespace cutover
