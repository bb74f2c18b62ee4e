#pragma once

#include <absl/status/status.h>

#include <cstdint>

#include "cutover/internal/wire.pb.h"
#include "vm/vm.h"

// Charges a destination's account for an arriving VM's state before that is stored. After an error,
// which is worded as the reason of a REJECT, the attempt must be rejected.
namespace cutover {

// With a size of 0, it checks that the pages which are still to come fit.
absl::Status ChargeArrival(MemoryAccount& account, uint64_t size_bytes);

// For parsing a VmState of `encoded_bytes`, and for the send logs that it may hold.
absl::Status ChargeParsing(MemoryAccount& account, uint64_t encoded_bytes);

// For the parts of `state` that take far more memory than their encoding.
absl::Status ChargeImport(MemoryAccount& account, const Vm& copy, const wire::VmState& state);

}  // namespace cutover
