#pragma once

#include <memory>

#include "hypervisor/guest_memory.h"
#include "memory/memory_limits.h"

namespace cutover {

class MemoryReserve;

inline constexpr size_t kHugePageSize = size_t{2} << 20;

// Asks for huge pages, and keeps the range out of core dumps.
void MarkAsGuestMemory(MutableByteSpan range);

// Allocates each guest a new anonymous mapping with transparent huge pages, so it starts as zeroes
// and holds no earlier tenant's bytes. A background thread unmaps it after its last reference is
// dropped. The allocator is thread-safe, and its memory may outlive it. An allocation must pass
// CheckMemoryLimits. Unless `reserve` is null or shared, the allocator starts it and takes from it
// first.
std::unique_ptr<MemoryAllocator> CreateMappedMemoryAllocator(
    MemoryPolicy policy = MemoryPolicy::kOvercommit, MemoryReserve* reserve = nullptr);

}  // namespace cutover
