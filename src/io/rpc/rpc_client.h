#pragma once

#include <absl/status/statusor.h>
#include <google/protobuf/message.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "rpc/rpc_stream.h"
#include "tls/credentials.h"

namespace cutover {

inline TimePoint GetSteadyTime() { return SteadyClock().Now(); }

// True for the errors after which a call can succeed if it is repeated, perhaps on another host.
bool IsRetryable(const absl::Status& status);

// True if a host refused the call at one of its limits, which says nothing about other hosts.
bool IsOverload(const absl::Status& status);

// True if the error came from the connection, and so no host gave it as an answer.
bool IsConnectionError(const absl::Status& status);

// Makes gRPC calls from one thread, which blocks. Each calls the method that has the types of
// its request and reply (see GetMethodPath). A host that cannot be reached gives Unavailable or
// DeadlineExceeded, and the call may then still take effect.
class RpcClient {
 public:
  // Null `credentials` means plaintext. If they were loaded from files, each call uses the files'
  // latest valid contents. Once the certificate has expired, calls fail with Unauthenticated.
  explicit RpcClient(const Credentials* credentials);
  ~RpcClient();

  // While it waits, it calls `should_cancel` (unless null) every `poll_interval`, which may itself
  // make calls. If that returns true, the result is Cancelled.
  template <typename Reply>
  absl::StatusOr<Reply> Call(const std::string& address, const google::protobuf::Message& request,
                             Duration timeout, const std::function<bool()>& should_cancel = nullptr,
                             Duration poll_interval = 1s) {
    Reply reply;
    absl::Status status = CallOne(address, request, reply, timeout, should_cancel, poll_interval);
    if (!status.ok()) return status;
    return reply;
  }

  // Calls every address, many at once, and returns the results in their order. `timeout` is per
  // call. If `is_final` returns true for a result, the calls that have not ended are Cancelled.
  template <typename Reply>
  std::vector<absl::StatusOr<Reply>> CallEach(
      const std::vector<std::string>& addresses, const google::protobuf::Message& request,
      Duration timeout, const std::function<bool(const absl::StatusOr<Reply>&)>& is_final = {}) {
    std::vector<absl::StatusOr<Reply>> results(addresses.size(), absl::CancelledError(""));
    Reply reply;
    const Schedule schedule = {.call_timeout = timeout, .window = 16, .window_interval = 10ms};
    RunCalls(addresses, request, reply, schedule, [&](size_t index, const absl::Status& status) {
      results[index] = status.ok() ? absl::StatusOr<Reply>(std::move(reply)) : status;
      return is_final && is_final(results[index]);
    });
    return results;
  }

  // Calls the addresses in order, moving on when one fails or is slow, and returns the first result
  // that is neither retryable nor an overload, or else the most informative error. While a call is
  // unanswered, it repeats those that failed, so `request` must be idempotent. It moves the address
  // that gave the result to the front. Unless `may_have_run` is null, it sets that to true if some
  // call was neither refused nor the one that gave an error as the result.
  template <typename Reply>
  absl::StatusOr<Reply> CallFirst(std::vector<std::string>& addresses,
                                  const google::protobuf::Message& request, Duration timeout,
                                  bool* may_have_run = nullptr) {
    Reply reply;
    absl::Status status = CallInOrder(addresses, request, reply, timeout, may_have_run);
    if (!status.ok()) return status;
    return reply;
  }

  // The stream must not outlive the client.
  template <typename Request, typename Reply>
  absl::StatusOr<std::unique_ptr<RpcStream>> OpenStream(const std::string& address) {
    return OpenUntypedStream(address, Request::default_instance(), Reply::default_instance());
  }

 private:
  using Message = google::protobuf::Message;
  using ResultCallback = std::function<bool(size_t index, const absl::Status&)>;
  class Connections;
  class CallSet;

  struct Schedule {
    Duration call_timeout{};
    // No call starts or continues after this.
    TimePoint deadline = kNever;
    // The calls in progress. It grows by as many after each `window_interval` with no result.
    size_t window = 1;
    Duration window_interval{};
    // Called after each such interval; true ends the calls.
    std::function<bool()> should_cancel;
    // The addresses are alternatives. The calls that gave a retryable error are queued again after
    // each such interval, and the window waits for a host that has acknowledged its call.
    bool is_hedged = false;
  };

  absl::StatusOr<std::unique_ptr<RpcStream>> OpenUntypedStream(const std::string& address,
                                                               const Message& request,
                                                               const Message& reply);
  absl::Status CallOne(const std::string& address, const Message& request, Message& reply,
                       Duration timeout, const std::function<bool()>& should_cancel,
                       Duration poll_interval);
  absl::Status CallInOrder(std::vector<std::string>& addresses, const Message& request,
                           Message& reply, Duration timeout, bool* may_have_run);

  // Parses each result into `reply` and calls `on_result`, until that returns true. Returns how
  // many calls it started.
  size_t RunCalls(const std::vector<std::string>& addresses, const Message& request, Message& reply,
                  const Schedule& schedule, const ResultCallback& on_result);

  std::unique_ptr<Connections> connections_;
};

}  // namespace cutover
