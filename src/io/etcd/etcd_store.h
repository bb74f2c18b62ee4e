#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "etcd/completion_loop.h"
#include "etcd/etcd_client.h"
#include "etcd/key_watch.h"
#include "etcd/member_set.h"
#include "etcd/transaction_queue.h"

namespace cutover {

// What the stores of one client share. Its methods belong to the loop's thread.
class StoreBackend {
 public:
  StoreBackend(CompletionLoop& loop, const EtcdOptions& options, grpc::SslCredentialsOptions tls);

  void Commit(PendingTransaction pending);
  // `owner` identifies the watch until it is stopped.
  void StartWatch(const void* owner, const std::string& key,
                  const KeyValueStore::WatchCallback& on_change);
  void StopWatch(const void* owner) { watches_.erase(owner); }
  MemberSet& GetMembers() { return members_; }

  // Thread-safe.
  EtcdStatistics GetStatistics() const;

 private:
  CompletionLoop& loop_;
  Duration request_timeout_;
  RequestCounters counters_;
  MemberSet members_;
  TransactionQueue logged_transactions_;
  TransactionQueue key_reads_;
  // Not batched, since one of them can return megabytes.
  TransactionQueue range_reads_;
  std::map<const void*, KeyWatch> watches_;
};

// Passes requests from its owner's thread to the loop's, and results back through the executor.
class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(std::shared_ptr<CompletionLoop> loop, StoreBackend& backend,
            EtcdClient::Executor executor);
  EtcdStore(const EtcdStore&) = delete;
  EtcdStore& operator=(const EtcdStore&) = delete;
  ~EtcdStore() override;

  RequestHandle Commit(Transaction transaction, CommitCallback done) override;
  RequestHandle Watch(std::string key, WatchCallback on_change) override;

 private:
  // Outlives the store in the requests that are still on the loop.
  struct SharedExecutor {
    std::mutex mutex;
    EtcdClient::Executor executor;
  };

  // A callback for the loop's thread that runs `callback` through the executor, if it still exists.
  template <typename Argument, typename Callback>
  std::function<void(Argument)> BindToExecutor(std::weak_ptr<Callback> callback) const;

  std::shared_ptr<CompletionLoop> loop_;
  StoreBackend& backend_;
  std::shared_ptr<SharedExecutor> executor_;
};

}  // namespace cutover
