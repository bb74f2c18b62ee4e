#include "directory/records/retired_ids.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "directory/records/schema.h"

namespace cutover {
namespace {

// Part of the format.
constexpr uint64_t kShardCount = 1024;
// Until a drain ends, such a record is its only evidence of the loss. This is more than a fleet
// has.
constexpr size_t kKeptLostCount = 131'072;
constexpr size_t kMaxIdsPerTransaction = kMaxTransactionOperations - 1;
constexpr Duration kTimeout = 30s;

absl::StatusOr<records::RetiredIds> ParseShard(const std::optional<KeyValue>& shard) {
  return shard ? ParseRecord<records::RetiredIds>(shard->key, shard->value) : records::RetiredIds();
}

class RetirementPass {
 public:
  RetirementPass(StoreClient& client, size_t keep_count, DirectoryStatusCallback done)
      : client_(client), done_(std::move(done)) {
    step_ = client_.ReadPrefix(
        std::string(kVmKeyPrefix), kTimeout,
        [this, keep_count](const absl::StatusOr<std::vector<KeyValue>>& entries) {
          if (!entries.ok()) return Finish(entries.status());
          SelectVms(*entries, keep_count);
          ReadNextShard();
        });
  }

 private:
  void SelectVms(const std::vector<KeyValue>& entries, size_t keep_count) {
    std::vector<std::pair<Revision, VmId>> destroyed;
    std::vector<std::pair<Revision, VmId>> lost;
    for (const KeyValue& entry : entries) {
      const auto record = ParseRecord<records::VmRecord>(entry.key, entry.value);
      if (record.ok() && record->state() == records::VmRecord::DESTROYED) {
        (record->was_lost() ? lost : destroyed)
            .emplace_back(entry.revision, VmId{record->spec().id()});
      }
    }
    SelectOldest(std::move(destroyed), keep_count);
    SelectOldest(std::move(lost), kKeptLostCount);
  }

  void SelectOldest(std::vector<std::pair<Revision, VmId>> destroyed, size_t keep_count) {
    std::ranges::sort(destroyed);
    destroyed.resize(destroyed.size() - std::min(destroyed.size(), keep_count));
    for (const auto& [revision, vm] : destroyed) {
      std::vector<std::pair<Revision, VmId>>& shard = shards_[GetRetiredKey(vm)];
      if (shard.size() < kMaxIdsPerTransaction) shard.emplace_back(revision, vm);
    }
  }

  void ReadNextShard() {
    if (shards_.empty()) return Finish(absl::OkStatus());
    step_ =
        client_.Commit({.on_success = {StoreOperation::Get(shards_.begin()->first)},
                        .priority = Priority::kBackground},
                       kTimeout, [this](const absl::StatusOr<TransactionResult>& result) {
                         result.ok() ? WriteShard(result->GetEntry(0)) : Finish(result.status());
                       });
  }

  void WriteShard(const std::optional<KeyValue>& entry) {
    absl::StatusOr<records::RetiredIds> shard = ParseShard(entry);
    if (!shard.ok()) return Finish(shard.status());
    const auto selected = shards_.extract(shards_.begin());
    Transaction transaction{
        .compares = {Compare::RevisionEquals(selected.key(), entry ? entry->revision : 0)},
        .priority = Priority::kBackground};
    for (const auto& [revision, vm] : selected.mapped()) {
      shard->add_vm_ids(static_cast<uint64_t>(vm));
      transaction.compares.push_back(Compare::RevisionEquals(GetVmKey(vm), revision));
      transaction.on_success.push_back(StoreOperation::Delete(GetVmKey(vm)));
    }
    shard->set_format_version(kRecordFormatVersion);
    std::sort(shard->mutable_vm_ids()->begin(), shard->mutable_vm_ids()->end());
    transaction.on_success.push_back(
        StoreOperation::Put(selected.key(), shard->SerializeAsString()));
    step_ = client_.Commit(std::move(transaction), kTimeout,
                           [this](const absl::StatusOr<TransactionResult>& result) {
                             result.ok() ? ReadNextShard() : Finish(result.status());
                           });
  }

  void Finish(const absl::Status& status) { std::exchange(done_, nullptr)(status); }

  StoreClient& client_;
  DirectoryStatusCallback done_;
  // The VMs that remain to be retired, by the key of their shard, with their records' revisions.
  std::map<std::string, std::vector<std::pair<Revision, VmId>>> shards_;
  RequestHandle step_;
};

}  // namespace

std::string GetRetiredKey(VmId vm) {
  return fmt::format("{}retired/{:03x}", kKeyPrefix, static_cast<uint64_t>(vm) % kShardCount);
}

absl::StatusOr<bool> IsRetired(const std::optional<KeyValue>& shard, VmId vm) {
  const absl::StatusOr<records::RetiredIds> ids = ParseShard(shard);
  if (!ids.ok()) return ids.status();
  return std::binary_search(ids->vm_ids().begin(), ids->vm_ids().end(), static_cast<uint64_t>(vm));
}

StoreOperation RewriteShard(const std::optional<KeyValue>& shard, VmId vm) {
  records::RetiredIds empty;
  empty.set_format_version(kRecordFormatVersion);
  return StoreOperation::Put(GetRetiredKey(vm), shard ? shard->value : empty.SerializeAsString());
}

RequestHandle RetireDestroyedVms(StoreClient& client, size_t keep_count,
                                 DirectoryStatusCallback done) {
  return std::make_shared<RetirementPass>(client, keep_count, std::move(done));
}

}  // namespace cutover
