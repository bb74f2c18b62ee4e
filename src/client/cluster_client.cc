#include "client/cluster_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <random>
#include <thread>

#include "cutover/v1/api.pb.h"
#include "directory/records/command_log.h"
#include "directory/records/planning_lease.h"

namespace cutover {
namespace {

// How long a command is issued again while others keep changing its hosts.
constexpr Duration kSupersededCommandTimeout = 30s;
// How long a drain's start waits while hosts answer that they are planning others.
constexpr Duration kQueuedCommandTimeout = 300s;
constexpr Duration kRetryDelay = 50ms;
// How long every endpoint may refuse connections before a call fails.
constexpr Duration kConnectTimeout = 500ms;

ClusterConfig ShuffleEndpoints(ClusterConfig config) {
  std::ranges::shuffle(config.endpoints, std::mt19937(std::random_device()()));
  return config;
}

}  // namespace

absl::Status DescribeCommandError(const absl::Status& error) {
  if (!IsRetryable(error)) return error;
  return absl::UnavailableError("the result is unknown: " + std::string(error.message()));
}

absl::Status ConvertRefusalToUnknown(const absl::Status& error) {
  using enum absl::StatusCode;
  // Every host gives a client the same permissions. Aborted already says that the result is
  // unknown.
  constexpr std::array kUnchangedCodes = {
      kOk,      kInvalidArgument,  kNotFound, kAlreadyExists, kOutOfRange, kFailedPrecondition,
      kAborted, kPermissionDenied, kUnknown};
  if (IsRetryable(error) || std::ranges::count(kUnchangedCodes, error.code()) > 0) return error;
  return absl::UnknownError("the result is unknown: " + std::string(error.message()));
}

absl::StatusOr<std::unique_ptr<ClusterClient>> ClusterClient::Open(
    const std::filesystem::path& directory) {
  absl::StatusOr<ClusterConfig> config = LoadClusterConfig(directory);
  if (!config.ok()) return config.status();
  std::optional<Credentials> credentials;
  if (config->tls) {
    absl::StatusOr<Credentials> loaded = LoadCredentials(GetClientCredentialFiles(directory));
    if (!loaded.ok()) return absl::InvalidArgumentError(loaded.status().message());
    credentials = *std::move(loaded);
  }
  return std::make_unique<ClusterClient>(directory, *std::move(config), std::move(credentials));
}

ClusterClient::ClusterClient(std::filesystem::path directory, ClusterConfig config,
                             std::optional<Credentials> credentials)
    : directory_(std::move(directory)),
      config_(ShuffleEndpoints(std::move(config))),
      credentials_(std::move(credentials)),
      rpc_(GetCredentials()) {}

absl::StatusOr<v1::GetLogSegmentReply> ClusterClient::GetLogSegment() {
  return CallAnyHost<v1::GetLogSegmentReply>(v1::GetLogSegmentRequest());
}

absl::Status ClusterClient::RepeatWhileQueued(const std::function<absl::Status()>& send) {
  const TimePoint deadline = GetSteadyTime() + kQueuedCommandTimeout;
  absl::Status status = send();
  while (IsPlannerBusy(status) && GetSteadyTime() < deadline) status = send();
  return status;
}

absl::Status ClusterClient::RepeatWhileSuperseded(
    const std::function<absl::Status(const v1::GetLogSegmentReply&)>& send) {
  const TimePoint deadline = GetSteadyTime() + kSupersededCommandTimeout;
  bool is_partly_applied = false;
  absl::Status status;
  do {
    const auto position = GetLogSegment();
    if (!position.ok() && !is_partly_applied) return position.status();
    status = position.ok() ? send(*position) : position.status();
    is_partly_applied |= IsPartlyApplied(status);
  } while (absl::IsOutOfRange(status) && GetSteadyTime() < deadline);
  status = absl::IsOutOfRange(status) ? absl::FailedPreconditionError(status.message())
                                      : DescribeCommandError(status);
  return is_partly_applied ? MarkAsPartlyApplied(status) : status;
}

void ClusterClient::RetryUntilAnswered(Duration timeout,
                                       const std::function<absl::Status(Duration)>& call) {
  const TimePoint start = GetSteadyTime();
  TimePoint refusal_start = start;
  while (true) {
    const TimePoint round_start = GetSteadyTime();
    const absl::Status status = call(start + timeout - round_start);
    if (!IsRetryable(status)) return;
    const bool is_connection_error = IsConnectionError(status);
    if (is_connection_error) {
      // A local host that restarts listens on new ports.
      absl::StatusOr<ClusterConfig> config = LoadClusterConfig(directory_);
      if (config.ok()) config_ = ShuffleEndpoints(*std::move(config));
    }
    // Another round must have as much time as this one took, or its timeout would replace an error
    // that names the cause.
    const TimePoint now = GetSteadyTime();
    Duration round_time = now - round_start;
    TimePoint deadline = start + timeout;
    if (is_connection_error && round_time >= kConnectTimeout) {
      // This was no refusal. A full host closes a connection after 1 s to make room for another.
      refusal_start = now;
      round_time = Duration::zero();
    } else if (is_connection_error) {
      deadline = std::min(deadline, refusal_start + kConnectTimeout);
    }
    if (now + 2 * kRetryDelay + round_time >= deadline) return;
    std::this_thread::sleep_for(kRetryDelay);
  }
}

absl::Status ClusterClient::DescribeConnectionError(const absl::Status& error) const {
  return absl::UnavailableError(fmt::format(
      "{} (no host of cluster {} answered: check that it is up and accepts the client certificate)",
      std::string(error.message()), directory_.string()));
}

}  // namespace cutover
