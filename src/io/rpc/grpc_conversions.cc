#include "rpc/grpc_conversions.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>

#include "rpc/method.h"

namespace cutover {

gpr_timespec ConvertToDeadline(Duration timeout) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(std::max<int64_t>(timeout.count(), 0), GPR_TIMESPAN));
}

absl::Status ConvertCallResult(const std::string& address, const grpc::ClientContext& context,
                               const grpc::Status& status, grpc::ByteBuffer& bytes,
                               google::protobuf::Message& reply) {
  absl::Status result = ConvertStatus(status);
  if (result.ok() && !ParseMessage(bytes, reply)) {
    return absl::InternalError(fmt::format("{} sent a malformed reply", address));
  }
  if (result.ok() || context.GetServerTrailingMetadata().contains(kAnswerMetadataKey))
    return result;
  // gRPC reports a connection that broke in mid-call with one of several codes. A call that a
  // host reset to free its buffers may have run too.
  const bool is_reset = absl::IsResourceExhausted(result) &&
                        !absl::StrContains(result.message(), "message larger than max");
  const bool is_broken = absl::IsUnknown(result) || absl::IsInternal(result) || is_reset;
  return {is_broken ? absl::StatusCode::kUnavailable : result.code(),
          fmt::format("{}{}: {}", kConnectionErrorPrefix, address, status.error_message())};
}

}  // namespace cutover
