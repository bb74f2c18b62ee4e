#pragma once

#include <array>
#include <cstdint>

#include "base/random.h"
#include "swarm/guest_model.h"

namespace cutover::swarm {

enum class GuestAction : uint8_t {
  kAllocatePort,
  kBind,
  kRebind,
  kClose,
  kNotify,
  kToggleMask,
  kTakePending,
  kGrant,
  kRevoke,
  kMap,
  kUnmap,
  kWriteGrant,
  kReadGrant,
  kStoreOwnSlot,
  kFillPage,
  kZeroPage,
  kCount,
};

inline constexpr size_t kGuestActionCount = static_cast<size_t>(GuestAction::kCount);

// Makes one hypercall with random arguments and records it in the model, or does nothing if the
// guest has no port, grant or mapping to make it on. The model must be freshly checked.
void PerformAction(const GuestContext& guest, GuestAction action, Stamp now, Random& random);

}  // namespace cutover::swarm
