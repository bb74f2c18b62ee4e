#pragma once

#include "migration/flow_order.h"

namespace cutover {

// LinkSharing::kEqual (journal/pre-copy.md): round robin by batch.
class EqualSharing final : public FlowOrder {
 public:
  FlowPriority GetAfterBatch(FlowPriority /*priority*/, TimePoint now) const override {
    return {.rank = now};
  }
};

}  // namespace cutover
