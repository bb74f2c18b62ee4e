#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "etcd/completion_loop.h"
#include "etcd/etcd_client.h"
#include "etcd/key_watch.h"
#include "etcd/member_set.h"
#include "etcd/store_executor.h"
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
  // Only a client that attaches keeps a connection to every member.
  std::unique_ptr<StandbyWatches> standby_watches_;
  std::map<const void*, KeyWatch> watches_;
};

// Passes requests from its owner's thread to the loop's, and results back through the executor.
class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(std::shared_ptr<CompletionLoop> loop, StoreBackend& backend,
            EtcdClient::Executor executor);

  RequestHandle Commit(Transaction transaction, CommitCallback done) override;
  RequestHandle Watch(std::string key, WatchCallback on_change) override;

 private:
  std::shared_ptr<CompletionLoop> loop_;
  StoreBackend& backend_;
  StoreExecutor executor_;
};

}  // namespace cutover
