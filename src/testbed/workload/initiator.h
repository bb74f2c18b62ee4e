#pragma once

#include <cstdint>

#include "workload/guest.h"

// The operations that an initiator makes on an outbound channel. `time` is when one was scheduled.
// One that cannot be made at once joins the channel's backlog.

namespace cutover {

struct Outbound {
  uint32_t index = 0;
  OutboundChannel channel;

  static Outbound Load(const Guest& guest, uint32_t index) {
    return {index, guest.LoadOutbound(index)};
  }
};

void SendNotification(Guest& guest, const Outbound& outbound, int64_t time);

// Writes a stamp to the ring page first, by which the target proves that it saw this notification.
void SendStampedNotification(Guest& guest, const Outbound& outbound, int64_t time);

void SendWrite(Guest& guest, const Outbound& outbound, int64_t time);

// Alternates between one rebind call, and a close followed by a bind. It may change the port, after
// which `outbound` is stale.
void SendRebind(Guest& guest, const Outbound& outbound, int64_t time);

// Makes up to `budget` of the calls in a channel's backlog, and returns how many. The channel joins
// the retry queue again if any call is left that waits for room.
uint32_t RetryOutbound(Guest& guest, uint32_t index, uint32_t budget);

// For kNotify, kStampedNotify, kWrite and kRebind, whether they succeeded or not.
void CompleteOperation(Guest& guest, const Call& call, CallResult result);

}  // namespace cutover
