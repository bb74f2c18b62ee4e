#include "daemon/drain_service.h"

namespace cutover {
namespace {

template <typename Request, typename Reply>
void AddMethod(RpcServer& server, DrainClient& client,
               void (DrainClient::*method)(const Request&, DrainClient::Callback<Reply>)) {
  server.AddMethod<Request, Reply>(
      [&client, method](const Request& request, const Responder<Reply>& responder) {
        (client.*method)(request, [responder](const auto& reply) { responder.Send(reply); });
      });
}

}  // namespace

void AddDrainMethods(RpcServer& server, DrainClient& client) {
  AddMethod(server, client, &DrainClient::PlanDrain);
  AddMethod(server, client, &DrainClient::StartDrain);
  AddMethod(server, client, &DrainClient::GetDrains);
  AddMethod(server, client, &DrainClient::ListDrains);
  AddMethod(server, client, &DrainClient::UpdateDrains);
  AddMethod(server, client, &DrainClient::GetDrainReport);
  AddMethod(server, client, &DrainClient::RemoveHosts);
}

}  // namespace cutover
