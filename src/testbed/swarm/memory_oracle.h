#pragma once

#include <vector>

#include "swarm/guest_model.h"

// P2 and the grant rules, from what guests were told and what they see.
namespace cutover::swarm {

// The bytes that the write `stamp` stores at the start of a slot: one or more copies of `stamp`.
std::vector<Stamp> CreateSlotContent(Stamp stamp);

inline uint64_t GetSlotAddress(PageIndex page, size_t slot) {
  return (uint64_t{page} * kPageSize) + (slot * kSlotBytes);
}

// Each slot holds a write no older than the last acknowledged one, and writes appear in order.
void CheckSharedPages(const GuestContext& guest);
// The private pages and the cleared parts of slots hold what the guest last stored.
void CheckOwnStores(const GuestContext& guest);

void CheckRevokeResult(const GuestContext& guest, GrantRef ref, ResultCode code);

// `call` is no longer among the model's outstanding calls.
void RecordMapResult(const GuestContext& guest, const OutstandingCall& call, ResultCode code);
void RecordWriteResult(const GuestContext& guest, const OutstandingCall& call, ResultCode code);
void CheckReadResult(const GuestContext& guest, const OutstandingCall& call,
                     const Completion& completion);

}  // namespace cutover::swarm
