#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace cutover::fuzz {

// Returns true if it changed the packet.
using PacketEditor = std::function<bool(std::string& packet)>;

// Migrates a VM to another host and back while it and its peers use ports, grants and direct
// mappings, and passes each packet through `edit_packet`. A corrupt packet from an authenticated
// host may break the VMs that it names, so the only requirement is that no host crashes or hangs.
// Returns the number of migrations that completed, which is 2 if nothing is edited.
size_t RunWithCorruptedPackets(const PacketEditor& edit_packet);

// The same for one slow migration in which a peer stages its writes. Only the packets with requests
// for that, copies, states or their acknowledgments are passed. Returns the number of staged writes
// that the destination applied.
uint64_t RunWithCorruptedStagedWrites(const PacketEditor& edit_packet);

}  // namespace cutover::fuzz
