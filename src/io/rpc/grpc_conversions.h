#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message.h>
#include <grpcpp/client_context.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <grpcpp/support/byte_buffer.h>
#include <grpcpp/support/status.h>

#include <string>

#include "base/clock.h"

namespace cutover {

inline constexpr const char* kConnectionErrorPrefix = "no answer from ";
// Clients compare it, so it must not change.
inline constexpr const char* kHostStartingMessage = "the host is starting";

gpr_timespec ConvertToDeadline(Duration timeout);

// The result of a client's call to `address`. If `status` is OK, it parses `bytes` into `reply`.
absl::Status ConvertCallResult(const std::string& address, const grpc::ClientContext& context,
                               const grpc::Status& status, grpc::ByteBuffer& bytes,
                               google::protobuf::Message& reply);

// Abseil and gRPC number their codes alike.
inline absl::Status ConvertStatus(const grpc::Status& status) {
  return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
}

inline grpc::Status ConvertStatus(const absl::Status& status) {
  // The message travels in a header, and gRPC resets a stream whose headers exceed 8 KiB.
  constexpr size_t kMaxMessageBytes = 2000;
  return {static_cast<grpc::StatusCode>(status.code()),
          std::string(status.message().substr(0, kMaxMessageBytes))};
}

inline grpc::ByteBuffer SerializeMessage(const google::protobuf::Message& message) {
  const grpc::Slice slice(message.SerializeAsString());
  return {&slice, 1};
}

// Empties `buffer`.
inline bool ParseMessage(grpc::ByteBuffer& buffer, google::protobuf::Message& message) {
  return grpc::SerializationTraits<google::protobuf::Message>::Deserialize(&buffer, &message).ok();
}

}  // namespace cutover
