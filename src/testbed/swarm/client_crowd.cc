#include "swarm/client_crowd.h"

#include <algorithm>

#include "swarm/draw.h"

namespace cutover::swarm {

constexpr double kReplyLossProbability = 0.5;

void ClientCrowd::Start(Duration duration) {
  simulator::World& world = testbed_.GetWorld();
  for (PageIndex page = 0; page < kPageCount;) {
    const PageIndex end_page = std::min(page + DrawBetween(random_, 1, 2), kPageCount);
    simulator::GuestClient& client =
        clients_.emplace_back(world, vm_, random_.DrawBits() | 1, kReplyLossProbability);
    ++active_client_count_;
    world.GetOperator().Post([this, &client, page, end_page] { MakeCalls(client, page, end_page); },
                             simulator::DrawDuration(random_, duration));
    page = end_page;
  }
}

void ClientCrowd::MakeCalls(simulator::GuestClient& client, PageIndex page, PageIndex end_page) {
  if (page == end_page) {
    --active_client_count_;
    return;
  }
  client.Call(simulator::calls::Grant(grantee_, page).call, grantee_,
              [this, &client, page, end_page](const absl::StatusOr<v1::GuestReply>& reply) {
                if (reply.ok() && reply->error().empty()) granted_pages_.insert(page);
                if (reply.ok() ? reply->is_session_forgotten()
                               : absl::IsResourceExhausted(reply.status())) {
                  ++refusal_count_;
                }
                MakeCalls(client, page + 1, end_page);
              });
}

void ClientCrowd::CheckGrants() {
  const simulator::VirtualHost* owner = testbed_.FindOwner(vm_);
  if (owner == nullptr) return;
  const VmInspection inspection = owner->GetCore().InspectVm(vm_).value_or(VmInspection());
  for (PageIndex page = 0; page < kPageCount; ++page) {
    const auto count = std::ranges::count_if(inspection.grants, [page](const GrantEntry& grant) {
      return !grant.IsFree() && grant.page == page;
    });
    if (count > 1 || (count == 0 && granted_pages_.contains(page))) {
      testbed_.GetViolations().Add("the call that grants page {} of vm {} has run {} times", page,
                                   vm_, count);
    }
  }
}

}  // namespace cutover::swarm
