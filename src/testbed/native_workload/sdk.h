// The SDK with its internal interface.
#pragma once

extern "C" {
#include "queues.h"
}

namespace cutover {

// NOLINTBEGIN(performance-no-int-to-ptr): the ABI fixes these addresses.
inline uint8_t* GetGuestAddress(uint64_t offset) {
  return reinterpret_cast<uint8_t*>(ABI_MEMORY_ADDRESS + offset);
}
inline const volatile abi_control& GetControl() {
  return *reinterpret_cast<abi_control*>(ABI_CONTROL_ADDRESS);
}
// NOLINTEND(performance-no-int-to-ptr)

}  // namespace cutover
