#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>

#include "base/clock.h"
#include "base/memory_account.h"
#include "rpc/access.h"
#include "rpc/input_throttle.h"
#include "socket/socket_address.h"

namespace cutover {

// A call's gRPC objects, and one small reply.
inline constexpr uint64_t kCallBytes = uint64_t{16} << 10;

// Charges the host's account for API connections, and for the bytes that gRPC reads from them. A
// few connections and a low rate are always admitted, and a new connection can take the place of an
// old one, so that a host that is short of memory or descriptors can be drained. Thread-safe.
class ConnectionBudget : public std::enable_shared_from_this<ConnectionBudget> {
  struct Connection;

 public:
  using Task = std::function<void()>;
  // `is_sole_sender` is false if the excess input may be another call's.
  using Refusal = std::function<void(bool is_sole_sender)>;

  // Counts a call toward its connection until it is destroyed.
  class CallRecord {
   public:
    // `peer_uri` is gRPC's name for the client's address. `refuse_request` runs on the executor if
    // the connection has sent more than its calls' requests may hold.
    CallRecord(std::shared_ptr<ConnectionBudget> budget, const std::string& peer_uri,
               const CallInfo& info, Refusal refuse_request);
    CallRecord(const CallRecord&) = delete;
    CallRecord& operator=(const CallRecord&) = delete;
    ~CallRecord();

    void OnRequestReceived(bool is_streaming, uint64_t size_bytes);
    // A refused call keeps its memory until its status is sent. So a host that is short of memory
    // resets a connection that cannot take the status.
    void OnRefused();

   private:
    const std::shared_ptr<ConnectionBudget> budget_;
    // Null if the connection is already closed.
    std::shared_ptr<Connection> connection_;
    std::list<Refusal>::iterator refusal_;
    bool is_sender_ = true;
    bool has_streamed_request_ = false;
  };

  // Both arguments are used until Stop. `executor` runs a task later, after
  // the CallRecords have been told of every call and request that gRPC held when it was posted.
  ConnectionBudget(MemoryAccount& account, std::function<void(Task)> executor)
      : account_(account),
        executor_(std::move(executor)),
        throttle_(std::make_shared<InputThrottle>(account, executor_)) {}

  void Stop();

  // After ResourceExhausted, the caller keeps `socket`, and may call EvictConnection and try again.
  absl::Status AdmitConnection(int socket, const SocketAddress& peer);

  // Resets the least recently used connection of the client that has most, unless all of those are
  // new or gRPC has yet to close the last one. Returns false if there is no connection.
  bool EvictConnection();

  size_t CountOpenConnections();

  InputThrottle& GetThrottle() const { return *throttle_; }

 private:
  // These take `mutex_`. The first returns false if `connection` must be reset.
  bool OnInput(const std::shared_ptr<Connection>& connection, uint64_t size_bytes);
  void RefuseOversizedRequests(Connection& connection, uint64_t event_count);

  // These need it.
  void RemoveClosedConnections();
  absl::Status ChargeConnection(MemoryUse use);
  bool ChargeInput(const Connection& connection, uint64_t size_bytes);
  bool MayReceiveWithin(const Connection& connection, uint64_t limit_bytes) const;

  MemoryAccount& account_;
  const std::function<void(Task)> executor_;
  const std::shared_ptr<InputThrottle> throttle_;

  std::mutex mutex_;
  bool is_stopped_ = false;
  // By the client's address. Closed ones stay until RemoveClosedConnections.
  absl::flat_hash_map<std::string, std::shared_ptr<Connection>> connections_;
  size_t next_removal_count_ = 0;
  // Those that have made no call, and may therefore have yet to allocate what they were charged.
  size_t unused_connection_count_ = 0;
  // The last one, until a new connection has taken its place.
  std::shared_ptr<Connection> evicted_connection_;
  TimePoint next_eviction_time_;
  // What has been admitted as essential in the interval that ends at `interval_end_`.
  uint64_t essential_bytes_ = 0;
  TimePoint interval_end_;
};

}  // namespace cutover
