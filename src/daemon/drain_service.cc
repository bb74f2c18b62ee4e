#include "daemon/drain_service.h"

#include "daemon/reply_callback.h"

namespace cutover {
namespace {

template <typename Request, typename Reply>
void AddMethod(RpcServer& server, DrainClient& client, StoreClient& store,
               void (DrainClient::*method)(const Request&, DrainClient::Callback<Reply>),
               bool may_end_drains = false) {
  server.AddMethod<Request, Reply>([&client, &store, method, may_end_drains](
                                       const Request& request, const Responder<Reply>& responder) {
    const auto send = CreateReplyCallback(store, responder);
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

void AddDrainMethods(RpcServer& server, DrainClient& client, StoreClient& store) {
  AddMethod(server, client, store, &DrainClient::PlanDrain);
  AddMethod(server, client, store, &DrainClient::StartDrain);
  server.AddMethod<v1::GetDrainsRequest, v1::DrainList>(
      [&client, &store](const v1::GetDrainsRequest& request,
                        const Responder<v1::DrainList>& responder) {
        const auto send = CreateReplyCallback(store, responder);
        IsFromWaitingOperator(request, responder.GetCall().GetInfo())
            ? client.ReportDrain(request, send)
            : client.GetDrains(request, send);
      });
  AddMethod(server, client, store, &DrainClient::ListDrains);
  AddMethod(server, client, store, &DrainClient::UpdateDrains, /*may_end_drains=*/true);
  AddMethod(server, client, store, &DrainClient::GetDrainReport);
  AddMethod(server, client, store, &DrainClient::RemoveHosts, /*may_end_drains=*/true);
}

}  // namespace cutover
