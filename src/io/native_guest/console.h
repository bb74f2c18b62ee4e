#pragma once

#include <cstdint>
#include <string>

#include "hypervisor/guest_memory.h"

namespace cutover {

struct ConsoleOutput {
  // Of the first byte, in all that the guest has ever written.
  uint64_t offset = 0;
  std::string bytes;
};

// A native guest's output from `offset` on, or from the oldest byte that is not yet overwritten.
// The guest may be running.
ConsoleOutput ReadConsole(const GuestMemory& memory, uint64_t offset);
// The most bytes that ReadConsole would return now.
uint64_t CountConsoleBytes(const GuestMemory& memory, uint64_t offset);

}  // namespace cutover
