#pragma once

#include <compare>
#include <memory>

#include "base/clock.h"
#include "migration/migration_options.h"

namespace cutover {

// The attempt with the lowest is served first.
struct FlowPriority {
  bool is_in_first_round = true;
  TimePoint rank;

  auto operator<=>(const FlowPriority&) const = default;
};

// How a host shares its link among its migrations. OldestFirst is the default, and LinkSharing
// selects the other.
class FlowOrder {
 public:
  virtual ~FlowOrder() = default;

  virtual FlowPriority GetAfterFirstRound(FlowPriority priority) const { return priority; }
  virtual FlowPriority GetAfterBatch(FlowPriority priority, TimePoint /*now*/) const {
    return priority;
  }
};

std::unique_ptr<FlowOrder> CreateFlowOrder(LinkSharing sharing);

}  // namespace cutover
