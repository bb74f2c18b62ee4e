#include "etcd/etcd_store.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace cutover {

StoreBackend::StoreBackend(CompletionLoop& loop, const EtcdOptions& options,
                           grpc::SslCredentialsOptions tls)
    : loop_(loop),
      request_timeout_(options.request_timeout),
      members_(loop, options, std::move(tls),
               [this](size_t index) {
                 for (auto& [owner, watch] : watches_) watch.LeaveMember(index);
               }),
      logged_transactions_(members_, loop.GetTimers(), counters_,
                           {false, options.max_batch_size, request_timeout_}),
      key_reads_(members_, loop.GetTimers(), counters_,
                 {true, options.max_batch_size, request_timeout_}),
      range_reads_(members_, loop.GetTimers(), counters_, {true, 1, request_timeout_}),
      standby_watches_(options.attachment ? std::make_unique<StandbyWatches>(loop, members_)
                                          : nullptr) {}

void StoreBackend::Commit(PendingTransaction pending) {
  const Transaction& transaction = pending.transaction;
  if (absl::Status status = ValidateTransaction(transaction); !status.ok()) {
    return pending.done(status);
  }
  TransactionQueue& queue = !transaction.IsPlainRead() ? logged_transactions_
                            : transaction.ReadsRange() ? range_reads_
                                                       : key_reads_;
  queue.Push(std::move(pending));
}

void StoreBackend::StartWatch(const void* owner, const std::string& key,
                              const KeyValueStore::WatchCallback& on_change) {
  watches_.try_emplace(owner, loop_, members_, key_reads_, standby_watches_.get(), key,
                       request_timeout_, on_change);
}

EtcdStatistics StoreBackend::GetStatistics() const {
  return {.transaction_count = counters_.transaction_count,
          .request_count = counters_.request_count,
          .failed_request_count = counters_.failed_request_count,
          .member_switch_count = members_.GetSwitchCount()};
}

EtcdStore::EtcdStore(std::shared_ptr<CompletionLoop> loop, StoreBackend& backend,
                     EtcdClient::Executor executor)
    : loop_(std::move(loop)), backend_(backend), executor_(std::move(executor)) {}

RequestHandle EtcdStore::Commit(Transaction transaction, CommitCallback done) {
  const auto handle = std::make_shared<CommitCallback>(std::move(done));
  PendingTransaction pending{
      std::move(transaction), handle,
      executor_.Bind<absl::StatusOr<TransactionResult>, CommitCallback>(handle)};
  loop_->Post([&backend = backend_, pending = std::move(pending)]() mutable {
    backend.Commit(std::move(pending));
  });
  return handle;
}

RequestHandle EtcdStore::Watch(std::string key, WatchCallback on_change) {
  const auto stop = [loop = loop_, &backend = backend_](WatchCallback* callback) {
    // Posted before the address can be reused by another watch.
    loop->Post([&backend, callback] { backend.StopWatch(callback); });
    std::default_delete<WatchCallback>()(callback);
  };
  const std::shared_ptr<WatchCallback> handle(
      std::make_unique<WatchCallback>(std::move(on_change)).release(), stop);
  loop_->Post([&backend = backend_, owner = handle.get(), key = std::move(key),
               report = executor_.Bind<std::optional<KeyValue>, WatchCallback>(handle)] {
    backend.StartWatch(owner, key, report);
  });
  return handle;
}

}  // namespace cutover
