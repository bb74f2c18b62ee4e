#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/cluster_config.h"
#include "client/random_id.h"
#include "rpc/rpc_client.h"

namespace cutover {

// How long a command waits for some host and the directory to answer.
inline constexpr Duration kDefaultCallTimeout = 10s;

// Says that the result is unknown if `error` is retryable, since the command may still take effect.
absl::Status DescribeCommandError(const absl::Status& error);

// An operator's connection to a cluster. Used by one thread, which blocks.
class ClusterClient {
 public:
  // `directory` is the value of --cluster.
  static absl::StatusOr<std::unique_ptr<ClusterClient>> Open(
      const std::filesystem::path& directory);

  ClusterClient(std::filesystem::path directory, ClusterConfig config,
                std::optional<Credentials> credentials);

  // For calls to one particular host.
  RpcClient& GetRpc() { return rpc_; }
  // Null for plaintext.
  const Credentials* GetCredentials() const { return credentials_ ? &*credentials_ : nullptr; }
  const std::vector<std::string>& GetEndpoints() const { return config_.endpoints; }

  // Calls endpoints until one gives a reply or an error that is not retryable, or until `timeout`.
  // It fails sooner if every endpoint refuses the connection. Several hosts may execute the
  // request, even after this returns, so a change needs SendCommand.
  template <typename Reply>
  absl::StatusOr<Reply> CallAnyHost(const google::protobuf::Message& request,
                                    Duration timeout = kDefaultCallTimeout) {
    absl::StatusOr<Reply> result;
    RetryUntilAnswered(timeout, [&](Duration remaining) {
      result = rpc_.CallFirst<Reply>(config_.endpoints, request, remaining);
      return result.status();
    });
    if (IsConnectionError(result.status())) return DescribeConnectionError(result.status());
    return result;
  }

  // CallAnyHost for a request that has `request_id` and `log_segment`. It takes effect at most
  // once.
  template <typename Reply, typename Request>
  absl::StatusOr<Reply> SendCommand(Request request) {
    if (absl::Status status = IdentifyCommand(request); !status.ok()) return status;
    absl::StatusOr<Reply> reply = CallAnyHost<Reply>(request);
    if (!reply.ok()) return DescribeCommandError(reply.status());
    return reply;
  }

  // Sets `request_id` and `log_segment`.
  template <typename Request>
  absl::Status IdentifyCommand(Request& request) {
    const absl::StatusOr<uint64_t> log_segment = GetLogSegment();
    if (!log_segment.ok()) return log_segment.status();
    request.set_request_id(DrawRandomId());
    request.set_log_segment(*log_segment);
    return absl::OkStatus();
  }

  absl::StatusOr<uint64_t> GetLogSegment();

 private:
  void RetryUntilAnswered(Duration timeout, const std::function<absl::Status(Duration)>& call);
  absl::Status DescribeConnectionError(const absl::Status& error) const;

  std::filesystem::path directory_;
  // The endpoints are shuffled, to spread the load of many clients.
  ClusterConfig config_;
  std::optional<Credentials> credentials_;
  RpcClient rpc_;
};

}  // namespace cutover
