#pragma once

#include <memory>

#include "directory/store/continuity_stream.h"
#include "directory/store/key_value_store.h"
#include "simulator/process.h"
#include "simulator/virtual_directory.h"

namespace cutover::simulator {

// One process's connection to the directory, over the fabric. It lives as long as the scheduler
// runs.
class VirtualStore final : public KeyValueStore {
 public:
  VirtualStore(Fabric& fabric, Process& process, VirtualDirectory& directory)
      : fabric_(fabric), process_(process), directory_(directory) {}

  RequestHandle Commit(Transaction transaction, CommitCallback done) override;
  RequestHandle Watch(std::string key, WatchCallback on_change) override;
  // A stream that each VirtualDirectory::EndStreams ends.
  std::unique_ptr<ContinuityStream> CreateContinuityStream();

  uint64_t GetRequestCount() const { return request_count_; }
  // The keys that transactions have returned.
  uint64_t GetRecordCount() const { return record_count_; }

 private:
  struct Request;
  struct Subscription;

  void SendRequest(Transaction transaction, std::weak_ptr<Request> request);
  void SendReply(absl::StatusOr<TransactionResult> result, std::weak_ptr<Request> request);
  void SendChange(std::optional<KeyValue> entry, std::weak_ptr<Subscription> subscription);

  Fabric& fabric_;
  Process& process_;
  VirtualDirectory& directory_;
  uint64_t request_count_ = 0;
  uint64_t record_count_ = 0;
};

}  // namespace cutover::simulator
