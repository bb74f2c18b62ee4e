#pragma once

#include <cstdint>

#include "workload/guest.h"

// The target's side of an inbound channel, whose ring is in its own memory.

namespace cutover {

// Requests wait in the backlog while the ring is full.
void SendRingRequest(Guest& guest, uint32_t inbound_index, int64_t time);

// On an interrupt: takes note of new stamps, and checks and consumes new responses.
void ReadInboundChannel(Guest& guest, uint32_t inbound_index);

// Sends a kick that had to wait for room.
void RetryKick(Guest& guest, uint32_t inbound_index);

}  // namespace cutover
