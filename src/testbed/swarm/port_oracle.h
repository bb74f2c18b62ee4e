#pragma once

#include "swarm/guest_model.h"

// P1 and P3, from what guests were told and what they see.
namespace cutover::swarm {

// Reads every port into the model, and compares it with what this guest and its peers were told.
void CheckPorts(const GuestContext& guest);

// Call it just before the guest closes or rebinds `port`.
void RecordPortClosing(const GuestContext& guest, PortNumber port, Stamp now);
void RecordPendingSeen(const GuestContext& guest, PortNumber port, Stamp now);

// `call` is no longer among the model's outstanding calls.
void RecordBindResult(const GuestContext& guest, const OutstandingCall& call, ResultCode code);
void RecordNotifyResult(const GuestContext& guest, const OutstandingCall& call, ResultCode code);

bool HasOutstandingBind(const GuestModel& model, PortNumber port);

}  // namespace cutover::swarm
