#pragma once

#include "daemon/daemon_context.h"
#include "drain/commands/placement_client.h"
#include "rpc/rpc_server.h"

namespace cutover {

// `client` must outlive `server`, whose selected executor runs on the client's thread.
void AddPlacementMethods(RpcServer& server, PlacementClient& client, const DaemonContext& context);

}  // namespace cutover
