#pragma once

#include <memory>

#include "hypervisor/guest_memory.h"
#include "memory/host_memory_account.h"

namespace cutover {

class MemoryReserve;

inline constexpr size_t kHugePageSize = size_t{2} << 20;

// Frees the pages of an anonymous mapping ahead of its munmap. For a background thread.
void ReleasePages(MutableByteSpan mapping);

// Asks for huge pages, and keeps the range out of core dumps.
void MarkAsGuestMemory(MutableByteSpan range);

// Allocates each guest a new anonymous mapping with transparent huge pages, so it starts as zeroes
// and holds no earlier tenant's bytes. A background thread unmaps it after its last reference is
// dropped. The allocator is thread-safe, and its memory may outlive it. An allocation must fit
// `account`. Unless `reserve` is null or shared, the allocator starts it and takes from it
// first.
std::unique_ptr<MemoryAllocator> CreateMappedMemoryAllocator(
    const std::shared_ptr<HostMemoryAccount>& account = std::make_shared<HostMemoryAccount>(),
    MemoryReserve* reserve = nullptr);

}  // namespace cutover
