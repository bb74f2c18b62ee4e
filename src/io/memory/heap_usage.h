#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace cutover {

// What glibc maps beyond an allocation for which a heap must grow. Each step takes the mmap lock,
// for which the host loop may wait behind a background thread. A step of 2 MiB or more could become
// a resident huge page for each thread.
inline constexpr int kHeapStepBytes = 3 << 19;

// The ends of disjoint address ranges, by their starts.
using AddressRanges = std::map<uintptr_t, uintptr_t>;

// The resident bytes of the process's anonymous mappings outside `guest_ranges`: its heap and its
// stacks. It walks no guest's page tables. Nullopt if /proc cannot be read. A range for which
// mincore fails counts as resident.
std::optional<uint64_t> MeasureResidentHeapBytes(const AddressRanges& guest_ranges);

// The bytes that are allocated and not yet freed.
uint64_t MeasureAllocatedHeapBytes();

// Makes each later thread's stack small, since gRPC starts threads without asking the account. If
// `should_share_heap`, those threads also use one heap: an rlimit counts each heap's freed memory,
// which only its own threads can reuse. Call it before the process starts a thread.
void LimitThreadMemory(bool should_share_heap);

// The freed bytes that the kernel still counts and that any thread can reuse. That takes one heap.
uint64_t MeasureReusableHeapBytes();

// Allocates and frees `size_bytes`. Returns false if the allocation fails.
bool ProbeHeap(uint64_t size_bytes);

}  // namespace cutover
