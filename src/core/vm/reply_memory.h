#pragma once

#include <absl/status/status.h>

#include <cstdint>

#include "base/memory_account.h"
#include "cutover/v1/guest.pb.h"
#include "vm/domain.h"

namespace cutover {

// An API reply is charged only once it exists, so its handler calls one of these before building
// it. The error is Unavailable, and clients repeat the call.

// `peak_bytes` includes the reply's temporary and encoded copies.
absl::Status CheckReplyMemory(MemoryAccount& memory, uint64_t peak_bytes);
// For the reply that `call` would get now.
absl::Status CheckGuestReplyMemory(const Domain& domain, const v1::GuestCall& call);
// For a list of all of the domain's allocated ports.
absl::Status CheckChannelListMemory(const Domain& domain);

// A reply's bytes exist in its message, in its encoding, and in gRPC's buffer.
inline constexpr uint64_t kReplyCopyCount = 3;

}  // namespace cutover
