#pragma once

#include <cstdint>

namespace cutover {

// The size of the calling thread's affinity mask, which is at least 1. Size thread pools with it:
// std::thread::hardware_concurrency also counts the cores that a cpuset or taskset excludes.
uint32_t CountAllowedCores();

}  // namespace cutover
