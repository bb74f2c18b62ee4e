#include "migration/flow_order.h"

#include "migration/equal_sharing.h"

namespace cutover {
namespace {

class OldestFirst final : public FlowOrder {
 public:
  // A first round loses nothing by waiting, but a later one loses what the rounds have gained.
  FlowPriority GetAfterFirstRound(FlowPriority priority) const override {
    return {.is_in_first_round = false, .rank = priority.rank};
  }
};

}  // namespace

std::unique_ptr<FlowOrder> CreateFlowOrder(LinkSharing sharing) {
  if (kHasMutations && sharing == LinkSharing::kEqual) return std::make_unique<EqualSharing>();
  return std::make_unique<OldestFirst>();
}

}  // namespace cutover
