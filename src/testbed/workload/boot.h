#pragma once

#include "workload/guest.h"

// How a VM sets up its channels, with the same calls as any other guest.

namespace cutover {

// Offers a port and grants the pages for each inbound channel, which makes the VM kAllocated.
void AllocateChannels(Guest& guest);

// Binds and maps the next outbound channels. Once all their calls have completed the VM is
// kConnected. Call it again after each completion and when a stream has room.
void ContinueConnecting(Guest& guest);

void CompleteConnectCall(Guest& guest, const Call& call, CallResult result);

}  // namespace cutover
