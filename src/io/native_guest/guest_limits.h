#pragma once

#include <cstdint>

// What this process's limits and sandbox leave to native guests.
namespace cutover {

// Under RLIMIT_NOFILE.
uint64_t GetMaxNativeGuestCount();
// For one guest. 0 if the kernel or the sandbox refuses the userfaultfd that a runner needs.
uint64_t GetMaxNativeGuestBytes();

}  // namespace cutover
