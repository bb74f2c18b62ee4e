#pragma once

#include <cstdint>
#include <istream>
#include <map>
#include <vector>

#include "system/core_set.h"

namespace cutover {

// How many device interrupts each core has served since the boot.
using InterruptCounts = std::map<uint32_t, uint64_t>;

// `table` has the format of /proc/interrupts.
InterruptCounts ParseInterruptCounts(std::istream& table);
InterruptCounts ReadInterruptCounts();

// The `count` cores of `allowed` with the fewest interrupts, fewest first, and of equals the
// highest index. On the disk's core, etcd's writes slowed a host loop several times over
// (journal/loop-cores.md). `allowed` must have that many.
std::vector<uint32_t> SelectLeastInterruptedCores(const CoreSet& allowed, size_t count,
                                                  const InterruptCounts& counts);

}  // namespace cutover
