#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "hypervisor/guest_memory.h"
#include "workload/topology.h"

namespace cutover {

// Writes the VM's initial contents to `memory`, which is zero and has the VM's size. Any thread may
// call it.
void BuildImage(const Topology& topology, VmIndex vm, GuestMemory& memory);

// Returns false if FillImagePage gives the page. That is so for a VM without a corpus, for a ring
// or a page that is not resident, and in a `memory` that is stored compactly.
bool ReadCorpusPage(const Topology& topology, const VmLayout& layout, const GuestMemory& memory,
                    PageIndex page, PortNumber ring_port, std::span<uint8_t, kPageSize> output);

// The initial bytes of the VM's tables, which start at address 0, up to the part that starts as
// zeroes.
std::vector<uint8_t> BuildTables(const Topology& topology, const VmLayout& layout);

}  // namespace cutover
