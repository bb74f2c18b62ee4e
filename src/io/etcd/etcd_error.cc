#include "etcd/etcd_error.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace cutover {

absl::Status ConvertEtcdError(const std::string& endpoint, const grpc::Status& status) {
  const std::string message = fmt::format("etcd member {}: {}", endpoint, status.error_message());
  const auto contains = [&message](const char* text) { return absl::StrContains(message, text); };
  // A request that overlaps a change of etcd's users gets that code too, and must be repeated.
  if (status.error_code() == grpc::INVALID_ARGUMENT && !contains("revision of auth store is old")) {
    return absl::InvalidArgumentError(message);
  }
  if (status.error_code() == grpc::PERMISSION_DENIED) {
    return absl::FailedPreconditionError(
        message + " (the certificate's etcd user needs readwrite on the prefix /cutover/)");
  }
  // Its code, RESOURCE_EXHAUSTED, also stands for a transient overload.
  if (contains("database space exceeded")) {
    return absl::FailedPreconditionError(
        message + " (etcd is at its quota: compact and defragment it, and disarm the alarm)");
  }
  // A TLS 1.3 server rejects a certificate after the handshake, and gRPC drops the alert.
  if (contains("failed to connect") &&
      std::ranges::any_of(
          std::array{"andshake", "Socket closed", "reset by peer", "Broken pipe", "read failed"},
          contains)) {
    return absl::UnavailableError(
        message + " (check that both sides use TLS and trust each other's certificates)");
  }
  return absl::UnavailableError(message);
}

void RequireLeader(grpc::ClientContext& context) { context.AddMetadata("hasleader", "true"); }

bool IsLeaderlessError(const grpc::Status& status) {
  return status.error_code() == grpc::UNAVAILABLE &&
         status.error_message() == "etcdserver: no leader";
}

}  // namespace cutover
