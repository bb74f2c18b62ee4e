#pragma once

#include "directory/store/store_client.h"
#include "rpc/rpc_server.h"

namespace cutover {

// Sends the reply. Until it is destroyed, an answer of `store` acknowledges the call, so that its
// client sends fewer copies to other hosts. It belongs to the thread of `store`.
template <typename Reply>
std::function<void(const absl::StatusOr<Reply>&)> CreateReplyCallback(
    StoreClient& store, const Responder<Reply>& responder) {
  const RequestHandle watch = store.WatchAnswers(
      [responder](const Transaction&, Duration) { responder.GetCall().Acknowledge(); });
  return [responder, watch](const absl::StatusOr<Reply>& reply) { responder.Send(reply); };
}

}  // namespace cutover
