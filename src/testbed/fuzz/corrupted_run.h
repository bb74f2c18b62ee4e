#pragma once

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

}  // namespace cutover::fuzz
