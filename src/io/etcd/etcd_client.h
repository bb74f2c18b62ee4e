#pragma once

#include <absl/status/statusor.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "directory/recovery/attachment_request.h"
#include "directory/store/key_value_store.h"

namespace cutover {

class CredentialStore;
class ListingBudget;

struct EtcdOptions {
  // HOST:PORT of each member.
  std::vector<std::string> endpoints;
  // PEM files for mutual TLS, read again when a connection is lost. Invalid ones do not replace
  // valid ones. All empty means plaintext.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  // Ends a try whose result is then unknown. A silent member or an election is noticed long before.
  Duration request_timeout = 5s;
  // A connection is replaced after about this many TLS records, well within AES-GCM's limit.
  uint64_t rekey_record_count = uint64_t{1} << 23;
  // The most transactions in one request. 1 turns batching off, which makes bursts about four times
  // slower and serves only to measure that (journal/etcd-batching.md).
  size_t max_batch_size = kMaxStoreOperations;
  // If not null, it takes the place of the three files.
  std::shared_ptr<CredentialStore> credentials;
  // For a host: every store of the client then passes through one AttachedStore, which starts once
  // CheckEndpoints has succeeded. The callbacks run on the client's thread.
  std::optional<AttachmentOptions> attachment;
  // For a host: what bounds the listings that its API and metrics make.
  std::shared_ptr<ListingBudget> listing_budget;
};

struct EtcdStatistics {
  uint64_t transaction_count = 0;
  // gRPC calls, each of which carries a batch of transactions.
  uint64_t request_count = 0;
  uint64_t failed_request_count = 0;
  uint64_t member_switch_count = 0;
  // The earliest in the chain of the client's certificate.
  std::chrono::system_clock::time_point certificate_expiry =
      std::chrono::system_clock::time_point::max();
};

// A process's connection to an etcd cluster. One thread of its own does all gRPC work. It sends
// requests to one member, and to another only when that one fails. Thread-safe.
class EtcdClient {
 public:
  // Queues a callback to run on the thread that owns a store. Called from the client's thread.
  using Executor = std::function<void(std::function<void()>)>;

  // Fails if there is no endpoint or a file is invalid. It does not wait for a connection.
  static absl::StatusOr<std::unique_ptr<EtcdClient>> Create(const EtcdOptions& options);

  virtual ~EtcdClient() = default;

  // The store must not outlive the client. `executor` is not called once the store is destroyed.
  virtual std::unique_ptr<KeyValueStore> CreateStore(Executor executor) = 0;

  // Blocks, and must precede every other request. Asks each endpoint for its cluster id.
  // InvalidArgument if two differ, and one endpoint's error if none answers within `timeout`.
  virtual absl::Status CheckEndpoints(Duration timeout) = 0;

  // Blocks. Returns the index in `endpoints` of the first member to report that it is the leader,
  // or Unavailable if none does within `timeout`. With authentication it can need the role root.
  virtual absl::StatusOr<size_t> FindLeader(Duration timeout) = 0;

  // Blocks. Gives the member at `peer_url` a new identity, so that it may start with an empty disk
  // and has no vote from its earlier life to forget. After an error, call it again to continue.
  virtual absl::Status ReplaceMember(const std::string& peer_url) = 0;

  // When a member last answered after a broken connection or the silence of all, as at a restore.
  // TimePoint::min() if never.
  virtual TimePoint GetLastOutageEnd() = 0;

  // That of the options.
  virtual ListingBudget* GetListingBudget() const = 0;

  virtual EtcdStatistics GetStatistics() const = 0;
};

}  // namespace cutover
