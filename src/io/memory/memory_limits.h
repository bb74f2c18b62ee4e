#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <filesystem>

namespace cutover {

// What guest memory must leave free under every limit, for the heap and for socket buffers.
inline constexpr uint64_t kMemoryHeadroomBytes = uint64_t{64} << 20;

enum class MemoryPolicy : uint8_t {
  // Every page of every guest must fit, written or not.
  kReserve,
  // Only written pages count against a limit that other processes share.
  kOvercommit,
};

struct MemoryRequest {
  uint64_t size_bytes = 0;
  // The guest memory that the process has already mapped.
  uint64_t mapped_bytes = 0;
  MemoryPolicy policy = MemoryPolicy::kReserve;
  // Resident memory that the process gives up for guests: its MemoryReserve.
  uint64_t reclaimable_bytes = 0;
  // The unwritten part of shared guest memory. It has its address space already.
  uint64_t hole_bytes = 0;
};

// ResourceExhausted, with the limit's name, unless the request and the headroom fit RLIMIT_DATA,
// RLIMIT_AS, the limit of each enclosing cgroup (version 1 or 2) and the machine's available
// memory. `root` holds proc/ and sys/.
absl::Status CheckMemoryLimits(const MemoryRequest& request,
                               const std::filesystem::path& root = "/");

// True under RLIMIT_DATA or RLIMIT_AS.
bool HasAddressSpaceLimit();

// ResourceExhausted unless another thread's stack and heap leave the headroom under RLIMIT_DATA and
// RLIMIT_AS.
absl::Status CheckAddressSpaceForThread();

uint64_t GetPhysicalMemoryBytes();

}  // namespace cutover
