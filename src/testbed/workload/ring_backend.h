#pragma once

#include <cstdint>

#include "workload/guest.h"

// The initiator's side of a ring, as in a storage or network backend. After a kick it reads the
// ring, writes the responses and its indexes, and reads again. That last read is ring.h's final
// check: it shows whether the target needs a notification, and any request that sent no kick.

namespace cutover {

// Loads what ServeRing or CompleteRingRead will touch for each of these channels.
void PrefetchRings(const Guest& guest, std::span<const uint32_t> outbound_indexes);

// On an interrupt, or to resume a read that had to wait for room.
void ServeRing(Guest& guest, uint32_t outbound_index);
void RetryRingRead(Guest& guest, uint32_t outbound_index);

// A bind sets its port pending in place of the kicks that its close has discarded. If the guest has
// closed the port again before `call` completed, there is no such interrupt, so it serves the ring.
void ServeRingAfterRebind(Guest& guest, const Call& call);

void CompleteRingRead(Guest& guest, const Call& call, const Completion& completion);

}  // namespace cutover
