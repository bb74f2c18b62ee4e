#include "daemon/drain_service.h"

namespace cutover {
namespace {

template <typename Request, typename Reply>
void AddMethod(RpcServer& server, DrainClient& client,
               void (DrainClient::*method)(const Request&, DrainClient::Callback<Reply>),
               bool may_end_drains = false) {
  server.AddMethod<Request, Reply>(
      [&client, method, may_end_drains](const Request& request, const Responder<Reply>& responder) {
        const auto send = [responder](const auto& reply) { responder.Send(reply); };
        (client.*method)(request, may_end_drains ? RecordResultsBefore<Reply>(client, send) : send);
      });
}

// See GetDrainsRequest.keep_losses_unread.
bool IsFromWaitingOperator(const v1::GetDrainsRequest& request, const CallInfo& call) {
  return request.id() != 0 && request.include_vms() && request.defer_loss_check() &&
         !request.keep_losses_unread() &&
         (!call.client.has_value() || call.client->role == Role::kOperator);
}

}  // namespace

void AddDrainMethods(RpcServer& server, DrainClient& client) {
  AddMethod(server, client, &DrainClient::PlanDrain);
  AddMethod(server, client, &DrainClient::StartDrain);
  server.AddMethod<v1::GetDrainsRequest, v1::DrainList>(
      [&client](const v1::GetDrainsRequest& request, const Responder<v1::DrainList>& responder) {
        const auto send = [responder](const auto& reply) { responder.Send(reply); };
        IsFromWaitingOperator(request, responder.GetCall().GetInfo())
            ? client.ReportDrain(request, send)
            : client.GetDrains(request, send);
      });
  AddMethod(server, client, &DrainClient::ListDrains);
  AddMethod(server, client, &DrainClient::UpdateDrains, /*may_end_drains=*/true);
  AddMethod(server, client, &DrainClient::GetDrainReport);
  AddMethod(server, client, &DrainClient::RemoveHosts, /*may_end_drains=*/true);
}

}  // namespace cutover
