#pragma once

#include <cstdint>
#include <map>
#include <optional>

namespace cutover {

// The ends of disjoint address ranges, by their starts.
using AddressRanges = std::map<uintptr_t, uintptr_t>;

// The resident bytes of the process's anonymous mappings outside `guest_ranges`: its heap and its
// stacks. It walks no guest's page tables. Nullopt if /proc cannot be read.
std::optional<uint64_t> MeasureResidentHeapBytes(const AddressRanges& guest_ranges);

// The bytes that are allocated and not yet freed.
uint64_t MeasureAllocatedHeapBytes();

}  // namespace cutover
