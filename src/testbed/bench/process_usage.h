#pragma once

#include <cstdint>
#include <istream>
#include <optional>

namespace cutover {

// Each returns nullopt if the process has ended.

std::optional<double> ReadCpuSeconds(int pid);

// The resident bytes of every mapping other than guest memory. It walks the page tables in short
// steps with sleeps in between, and blocks for tens of milliseconds.
std::optional<uint64_t> ReadOverheadBytes(int pid);
uint64_t ParseOverheadBytes(std::istream& smaps);

// The inode of the loopback TCP socket that is connected from `local_port` to `remote_port`.
std::optional<uint64_t> FindSocketInode(uint16_t local_port, uint16_t remote_port);
bool DoesProcessOwnSocket(int pid, uint64_t inode);

}  // namespace cutover
