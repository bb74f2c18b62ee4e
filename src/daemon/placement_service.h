#pragma once

#include "daemon/daemon_context.h"
#include "drain/commands/placement_client.h"
#include "rpc/rpc_server.h"

namespace cutover {

// `client` and its `store` must outlive `server`, whose selected executor runs on the client's
// thread.
void AddPlacementMethods(RpcServer& server, PlacementClient& client, StoreClient& store,
                         const DaemonContext& context);

}  // namespace cutover
