#pragma once

#include <absl/status/statusor.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace cutover {

// What guest memory must leave free under every limit, for the heap and for socket buffers.
inline constexpr uint64_t kMemoryHeadroomBytes = uint64_t{64} << 20;
// What the kernel must still show as free, however much of the heap has been freed: this much, and
// this part of a larger margin.
inline constexpr uint64_t kMinFreeBytes = uint64_t{6} << 20;
inline constexpr uint64_t kMinFreeDivisor = 4;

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
  // The resident anonymous memory that is no guest's. Without it, all that is mapped is assumed.
  std::optional<uint64_t> resident_heap_bytes;
  // See MeasureReusableHeapBytes.
  uint64_t reusable_heap_bytes = 0;
};

// What one limit leaves the process.
struct MemoryLimit {
  std::string name;
  uint64_t free_bytes = UINT64_MAX;
  // What remains once the guests have written every page, as far as the policy requires.
  uint64_t uncommitted_bytes = UINT64_MAX;
  // A guest's pages count only once they are written.
  bool is_overcommitted = false;
  // Freed heap that the limit counts as used.
  uint64_t reusable_bytes = 0;

  // `uncommitted_bytes`, and as much of `reusable_bytes` as may stand for part of `margin_bytes`.
  uint64_t GetUsableBytes(uint64_t margin_bytes) const;
};

inline uint64_t SubtractSaturating(uint64_t left, uint64_t right) {
  return left - std::min(left, right);
}

// The limits that CheckMemoryLimits names; at least one. It ignores `request.size_bytes`.
absl::StatusOr<std::vector<MemoryLimit>> ListMemoryLimits(const MemoryRequest& request,
                                                          const std::filesystem::path& root);
// What must be free for a guest of `size_bytes`, with its overhead and the headroom.
uint64_t GetRequiredBytes(uint64_t size_bytes);
absl::Status CheckGuestFits(uint64_t size_bytes, const std::vector<MemoryLimit>& limits);
// The inverse: the largest size that CheckGuestFits accepts, but for rounding.
uint64_t GetMaxGuestBytes(const std::vector<MemoryLimit>& limits);
absl::Status MakeShortageError(std::string_view limit_name, uint64_t free_bytes,
                               uint64_t required_bytes);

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
