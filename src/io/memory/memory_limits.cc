#include "memory/memory_limits.h"

#include <fmt/format.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <optional>
#include <string>

#include "base/check.h"
#include "base/units.h"
#include "system/system_error.h"

namespace cutover {
namespace {

using std::filesystem::path;

// The address space that glibc reserves for a thread's heap, and the part that is writable at
// first.
constexpr uint64_t kThreadHeapAddressBytes = 64 * kMiB;
constexpr uint64_t kThreadHeapDataBytes = 2 * kMiB;
// Page tables take 1/512 of a guest's size, and dirty logs and page lists less than that.
constexpr uint64_t kGuestBytesPerOverheadByte = 256;

struct ProcessMemory {
  uint64_t virtual_bytes = 0;
  uint64_t data_bytes = 0;
  uint64_t resident_anonymous_bytes = 0;
};

struct CgroupLayout {
  // Precedes the cgroup's path in /proc/self/cgroup.
  std::string_view marker;
  const char* mount_point;
  const char* limit_file;
  const char* usage_file;
  const char* statistic_prefix;
};

constexpr CgroupLayout kCgroupV1 = {":memory:/", "sys/fs/cgroup/memory", "memory.limit_in_bytes",
                                    "memory.usage_in_bytes", "total_"};
constexpr CgroupLayout kCgroupV2 = {"0::/", "sys/fs/cgroup", "memory.max", "memory.current", ""};

// Reads the number after `key` at the start of a line, or with no key the file's first word.
std::optional<uint64_t> ReadNumber(const path& file, std::string_view key = {}) {
  std::ifstream stream(file);
  for (std::string word; !key.empty() && stream >> word && word != key;) {
    stream.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  uint64_t value = 0;
  return stream >> value ? std::optional(value) : std::nullopt;
}

absl::StatusOr<ProcessMemory> ReadProcessMemory(const path& root) {
  uint64_t total = 0;
  uint64_t resident = 0;
  uint64_t shared = 0;
  uint64_t unused = 0;
  uint64_t data = 0;
  std::ifstream stream(root / "proc/self/statm");
  if (!(stream >> total >> resident >> shared >> unused >> unused >> data)) {
    return absl::ResourceExhaustedError(MakeSystemError("read /proc/self/statm").message());
  }
  const uint64_t page_bytes = getpagesize();
  return ProcessMemory{total * page_bytes, data * page_bytes, (resident - shared) * page_bytes};
}

uint64_t GetSoftLimit(int resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

MemoryLimit ReadResourceLimit(int resource, const ProcessMemory& process) {
  const bool is_data = resource == RLIMIT_DATA;
  const uint64_t free_bytes = SubtractSaturating(
      GetSoftLimit(resource), is_data ? process.data_bytes : process.virtual_bytes);
  return {is_data ? "RLIMIT_DATA" : "RLIMIT_AS", free_bytes, free_bytes};
}

uint64_t GetThreadStackBytes() {
  pthread_attr_t attributes;
  size_t size_bytes = 0;
  pthread_attr_init(&attributes);
  pthread_attr_getstacksize(&attributes, &size_bytes);
  pthread_attr_destroy(&attributes);
  return size_bytes;
}

bool HasOneProcess(const path& cgroup) {
  std::ifstream stream(cgroup / "cgroup.procs");
  pid_t pid = 0;
  return stream >> pid && !(stream >> pid);
}

// Reads the limits that count a page only once it is written.
class ResidentLimitReader {
 public:
  ResidentLimitReader(const MemoryRequest& request, const ProcessMemory& process,
                      std::vector<MemoryLimit>& limits)
      : request_(request), limits_(limits) {
    const uint64_t heap_bytes = request.resident_heap_bytes.value_or(
        SubtractSaturating(process.data_bytes, request.mapped_bytes));
    const uint64_t unwritten_bytes =
        request.hole_bytes +
        SubtractSaturating(request.mapped_bytes,
                           SubtractSaturating(process.resident_anonymous_bytes, heap_bytes));
    committed_bytes_ = unwritten_bytes + (unwritten_bytes / kGuestBytesPerOverheadByte);
  }

  void ReadMachine(const path& root) {
    const std::optional<uint64_t> available_kib =
        ReadNumber(root / "proc/meminfo", "MemAvailable:");
    if (available_kib) AddLimit(*available_kib * kKiB, /*is_shared=*/true, "the machine");
  }

  void ReadCgroups(const path& root) {
    std::ifstream stream(root / "proc/self/cgroup");
    for (std::string line; std::getline(stream, line);) {
      const CgroupLayout& layout = line.starts_with(kCgroupV2.marker) ? kCgroupV2 : kCgroupV1;
      const size_t offset = line.find(layout.marker);
      if (offset == std::string::npos) continue;
      for (path name = line.substr(offset + layout.marker.size());; name = name.parent_path()) {
        ReadCgroup(root / layout.mount_point / name, layout);
        if (!name.has_relative_path()) break;
      }
    }
  }

 private:
  void ReadCgroup(const path& cgroup, const CgroupLayout& layout) {
    const path limit_file = cgroup / layout.limit_file;
    const std::optional<uint64_t> limit_bytes = ReadNumber(limit_file);
    if (!limit_bytes || *limit_bytes >= GetPhysicalMemoryBytes()) return;
    uint64_t used_bytes = ReadNumber(cgroup / layout.usage_file).value_or(0);
    for (const char* reclaimable : {"active_file", "inactive_file"}) {
      const std::string key = std::string(layout.statistic_prefix) + reclaimable;
      used_bytes =
          SubtractSaturating(used_bytes, ReadNumber(cgroup / "memory.stat", key).value_or(0));
    }
    AddLimit(SubtractSaturating(*limit_bytes, used_bytes), !HasOneProcess(cgroup),
             limit_file.native());
  }

  void AddLimit(uint64_t free_bytes, bool is_shared, std::string name) {
    free_bytes += request_.reclaimable_bytes;
    const bool is_overcommitted = is_shared && request_.policy == MemoryPolicy::kOvercommit;
    limits_.push_back({std::move(name), free_bytes,
                       SubtractSaturating(free_bytes, is_overcommitted ? 0 : committed_bytes_),
                       is_overcommitted});
  }

  const MemoryRequest& request_;
  std::vector<MemoryLimit>& limits_;
  uint64_t committed_bytes_ = 0;
};

}  // namespace

// Freed heap may be too fragmented for a given allocation, so it never stands for the allocation
// itself, nor for the whole margin.
uint64_t MemoryLimit::GetUsableBytes(uint64_t margin_bytes) const {
  const uint64_t unmapped_bytes = std::max(kMinFreeBytes, margin_bytes / kMinFreeDivisor);
  return uncommitted_bytes + std::min({reusable_bytes, UINT64_MAX - uncommitted_bytes,
                                       SubtractSaturating(margin_bytes, unmapped_bytes)});
}

absl::StatusOr<std::vector<MemoryLimit>> ListMemoryLimits(const MemoryRequest& request,
                                                          const path& root) {
  const absl::StatusOr<ProcessMemory> process = ReadProcessMemory(root);
  if (!process.ok()) return process.status();
  std::vector limits = {ReadResourceLimit(RLIMIT_DATA, *process),
                        ReadResourceLimit(RLIMIT_AS, *process)};
  for (MemoryLimit& limit : limits) limit.reusable_bytes = request.reusable_heap_bytes;
  ResidentLimitReader reader(request, *process, limits);
  reader.ReadCgroups(root);
  reader.ReadMachine(root);
  return limits;
}

uint64_t GetRequiredBytes(uint64_t size_bytes) {
  return size_bytes + (size_bytes / kGuestBytesPerOverheadByte) + kMemoryHeadroomBytes;
}

absl::Status CheckGuestFits(uint64_t size_bytes, const std::vector<MemoryLimit>& limits) {
  for (const MemoryLimit& limit : limits) {
    const uint64_t required_bytes = GetRequiredBytes(limit.is_overcommitted ? 0 : size_bytes);
    const uint64_t usable_bytes = limit.GetUsableBytes(kMemoryHeadroomBytes);
    if (required_bytes > usable_bytes) {
      return MakeShortageError(limit.name, usable_bytes, required_bytes);
    }
  }
  return absl::OkStatus();
}

uint64_t GetMaxGuestBytes(const std::vector<MemoryLimit>& limits) {
  uint64_t max_bytes = UINT64_MAX;
  for (const MemoryLimit& limit : limits) {
    const uint64_t usable_bytes = limit.GetUsableBytes(kMemoryHeadroomBytes);
    if (usable_bytes < kMemoryHeadroomBytes) return 0;
    if (limit.is_overcommitted) continue;
    const uint64_t spare_bytes = usable_bytes - kMemoryHeadroomBytes;
    max_bytes = std::min(max_bytes, spare_bytes - (spare_bytes / kGuestBytesPerOverheadByte));
  }
  return max_bytes;
}

absl::Status MakeShortageError(std::string_view limit_name, uint64_t free_bytes,
                               uint64_t required_bytes) {
  return absl::ResourceExhaustedError(
      fmt::format("{} leaves the host {} of memory, and it needs {} including headroom", limit_name,
                  FormatSize(free_bytes), FormatSize(required_bytes)));
}

absl::Status CheckMemoryLimits(const MemoryRequest& request, const path& root) {
  const absl::StatusOr<std::vector<MemoryLimit>> limits = ListMemoryLimits(request, root);
  return limits.ok() ? CheckGuestFits(request.size_bytes, *limits) : limits.status();
}

bool HasAddressSpaceLimit() {
  return std::min(GetSoftLimit(RLIMIT_DATA), GetSoftLimit(RLIMIT_AS)) != RLIM_INFINITY;
}

absl::Status CheckAddressSpaceForThread() {
  if (!HasAddressSpaceLimit()) return absl::OkStatus();
  const absl::StatusOr<ProcessMemory> process = ReadProcessMemory("/");
  if (!process.ok()) return process.status();
  const uint64_t stack_bytes = GetThreadStackBytes();
  CUTOVER_RETURN_IF_ERROR(CheckGuestFits(stack_bytes + kThreadHeapDataBytes,
                                         {ReadResourceLimit(RLIMIT_DATA, *process)}));
  return CheckGuestFits(stack_bytes + kThreadHeapAddressBytes,
                        {ReadResourceLimit(RLIMIT_AS, *process)});
}

uint64_t GetPhysicalMemoryBytes() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
}

}  // namespace cutover
