#pragma once

#include <cstdint>

namespace cutover {

// A bit among the processor features of a host that runs version 2 of the guest ABI, and of a guest
// that needs it. So the planners of every release keep such a guest off the other hosts.
inline constexpr uint64_t kGuestAbi2Feature = uint64_t{1} << 62;

}  // namespace cutover
