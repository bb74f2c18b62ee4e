#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message.h>

#include <optional>

#include "base/clock.h"

namespace cutover {

// The client's side of a bidirectional call, used by one thread. Its destructor cancels the call.
class RpcStream {
 public:
  virtual ~RpcStream() = default;

  // Never blocks. Requests that queue up are merged into one, as protobuf merges messages, and are
  // sent during Read.
  virtual void Write(const google::protobuf::Message& request) = 0;
  // Returns OK with the next reply, an error as RpcClient::Call does once the call has ended, or
  // nothing after `timeout`.
  virtual std::optional<absl::Status> Read(google::protobuf::Message& reply, Duration timeout) = 0;
  // Unavailable once the stream should be replaced, as its connection is old or the certificate was
  // renewed. Unauthenticated once the certificate has expired.
  virtual absl::Status CheckConnection() = 0;
};

}  // namespace cutover
