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
#include "cutover/v1/api.pb.h"
#include "rpc/rpc_client.h"

namespace cutover {

// How long a command waits for some host and the directory to answer.
inline constexpr Duration kDefaultCallTimeout = 10s;

// Says that the result is unknown if `error` is retryable, since the command may still take effect.
absl::Status DescribeCommandError(const absl::Status& error);

// For an error that follows a copy of a command that may have run. Unless it can be the command's
// recorded result, or is retryable, it becomes Unknown.
absl::Status ConvertRefusalToUnknown(const absl::Status& error);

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
  template <typename Reply, typename Request>
  absl::StatusOr<Reply> CallAnyHost(const Request& request,
                                    Duration timeout = kDefaultCallTimeout) {
    absl::StatusOr<Reply> result;
    bool may_have_run = false;
    RetryUntilAnswered(timeout, [&](Duration remaining) {
      auto latest = rpc_.CallFirst<Reply>(config_.endpoints, request, remaining, &may_have_run);
      absl::Status status = latest.status();
      // The last round may be short, and its timeout must not replace an error that names the
      // cause.
      const bool is_timeout = absl::IsDeadlineExceeded(status) && IsConnectionError(status);
      if (!is_timeout || !IsRetryable(result.status())) result = std::move(latest);
      return status;
    });
    if constexpr (requires { request.request_id(); }) {
      if (may_have_run) started_request_id_ = request.request_id();
      if (!result.ok() && request.request_id() != 0 && request.request_id() == started_request_id_)
        result = ConvertRefusalToUnknown(result.status());
    }
    if (IsConnectionError(result.status())) return DescribeConnectionError(result.status());
    return result;
  }

  // CallAnyHost for a request that has `request_id`, `log_segment`, `issue_revision` and
  // `issue_generation`. It takes effect at most once.
  template <typename Reply, typename Request>
  absl::StatusOr<Reply> SendCommand(Request request) {
    absl::StatusOr<Reply> reply;
    const absl::Status status = IssueCommand(request, [&] {
      return RepeatWhileQueued([&] {
        reply = CallAnyHost<Reply>(request);
        return reply.status();
      });
    });
    if (!status.ok()) return status;
    return reply;
  }

  // Sets those four fields and calls `send`, again whenever another command has superseded it.
  template <typename Request>
  absl::Status IssueCommand(Request& request, const std::function<absl::Status()>& send) {
    return RepeatWhileSuperseded([&](const v1::GetLogSegmentReply& position) {
      request.set_request_id(DrawRandomId());
      request.set_log_segment(position.log_segment());
      request.set_issue_revision(position.revision());
      request.set_issue_generation(position.generation());
      return send();
    });
  }

  absl::StatusOr<v1::GetLogSegmentReply> GetLogSegment();

 private:
  static absl::Status RepeatWhileQueued(const std::function<absl::Status()>& send);
  absl::Status RepeatWhileSuperseded(
      const std::function<absl::Status(const v1::GetLogSegmentReply&)>& send);
  void RetryUntilAnswered(Duration timeout, const std::function<absl::Status(Duration)>& call);
  absl::Status DescribeConnectionError(const absl::Status& error) const;

  std::filesystem::path directory_;
  // The endpoints are shuffled, to spread the load of many clients.
  ClusterConfig config_;
  std::optional<Credentials> credentials_;
  RpcClient rpc_;
  // The latest command of which a copy may have run.
  uint64_t started_request_id_ = 0;
};

}  // namespace cutover
