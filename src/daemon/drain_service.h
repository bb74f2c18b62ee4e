#pragma once

#include "drain/commands/drain_client.h"
#include "drain/commands/drain_operation.h"
#include "rpc/rpc_server.h"

namespace cutover {

// The callback for a command that may end drains: it records their results before it calls `done`.
template <typename Reply>
DrainClient::Callback<Reply> RecordResultsBefore(DrainClient& client,
                                                 DrainClient::Callback<Reply> done) {
  return [&client, done = std::move(done)](const absl::StatusOr<Reply>& reply) {
    if (!reply.ok() && !IsUnconfirmed(reply.status())) return done(reply);
    client.RecordResults("", [done, reply] { done(reply); });
  };
}

// Serves v1::DrainService. `client` and its `store` belong to the server's loop, and must outlive
// its dispatches.
void AddDrainMethods(RpcServer& server, DrainClient& client, StoreClient& store);

}  // namespace cutover
