#include "daemon/placement_service.h"

#include <memory>

#include "daemon/reply_callback.h"

namespace cutover {
namespace {

using PlanPointer = std::shared_ptr<const RebalancePlan>;

// The plan is constant, so the host's thread may read it.
void RunRebalance(const DaemonContext& context, const PlanPointer& plan,
                  const Responder<v1::RebalanceReply>& responder) {
  context.loop.Post([&agent = context.drain_agent, plan, responder] {
    agent.RunRelocations(
        plan->ListRelocations(), [responder] { return responder.IsCancelled(); },
        [plan, responder](const auto& reasons) { responder.Send(plan->CreateReply(reasons)); });
  });
}

}  // namespace

void AddPlacementMethods(RpcServer& server, PlacementClient& client, StoreClient& store,
                         const DaemonContext& context) {
  server.AddMethod<v1::PlaceVmRequest, v1::PlaceVmReply>(
      [&client, &store](const auto& request, const auto& responder) {
        client.PlaceVm(request, CreateReplyCallback(store, responder));
      });
  server.AddMethod<v1::PlanRebalanceRequest, v1::RebalanceReply>(
      [&client, &store](const auto& /*request*/, const auto& responder) {
        client.PlanRebalance([send = CreateReplyCallback(store, responder)](
                                 const absl::StatusOr<PlanPointer>& plan) {
          plan.ok() ? send((*plan)->CreateReply()) : send(plan.status());
        });
      });
  server.AddMethod<v1::RebalanceRequest, v1::RebalanceReply>(
      [&client, context](const auto& /*request*/, const auto& responder) {
        client.PlanRebalance([context, responder](const absl::StatusOr<PlanPointer>& plan) {
          plan.ok() ? RunRebalance(context, *plan, responder) : responder.Send(plan.status());
        });
      });
}

}  // namespace cutover
