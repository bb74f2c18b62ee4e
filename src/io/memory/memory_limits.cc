#include "memory/memory_limits.h"

#include <absl/status/statusor.h>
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

uint64_t SubtractSaturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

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

absl::Status CheckFit(uint64_t size_bytes, uint64_t free_bytes, std::string_view limit_name) {
  const uint64_t required_bytes =
      size_bytes + (size_bytes / kGuestBytesPerOverheadByte) + kMemoryHeadroomBytes;
  if (required_bytes <= free_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("{} leaves the host {} of memory, and it needs {} including headroom", limit_name,
                  FormatSize(free_bytes), FormatSize(required_bytes)));
}

absl::Status CheckResourceLimits(uint64_t data_bytes, uint64_t address_bytes,
                                 const ProcessMemory& process) {
  CUTOVER_RETURN_IF_ERROR(
      CheckFit(data_bytes, SubtractSaturating(GetSoftLimit(RLIMIT_DATA), process.data_bytes),
               "RLIMIT_DATA"));
  return CheckFit(address_bytes, SubtractSaturating(GetSoftLimit(RLIMIT_AS), process.virtual_bytes),
                  "RLIMIT_AS");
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

// Checks the limits that count a page only once it is written.
class ResidentMemoryCheck {
 public:
  ResidentMemoryCheck(const MemoryRequest& request, const ProcessMemory& process)
      : request_(request) {
    const uint64_t max_heap_bytes = SubtractSaturating(process.data_bytes, request.mapped_bytes);
    max_unwritten_bytes_ =
        request.hole_bytes +
        SubtractSaturating(request.mapped_bytes,
                           SubtractSaturating(process.resident_anonymous_bytes, max_heap_bytes));
  }

  absl::Status CheckMachine(const path& root) const {
    const std::optional<uint64_t> available_kib =
        ReadNumber(root / "proc/meminfo", "MemAvailable:");
    if (!available_kib) return absl::OkStatus();
    return CheckFreeBytes(*available_kib * kKiB, /*is_shared=*/true, "the machine");
  }

  absl::Status CheckCgroups(const path& root) const {
    std::ifstream stream(root / "proc/self/cgroup");
    for (std::string line; std::getline(stream, line);) {
      const CgroupLayout& layout = line.starts_with(kCgroupV2.marker) ? kCgroupV2 : kCgroupV1;
      const size_t offset = line.find(layout.marker);
      if (offset == std::string::npos) continue;
      for (path name = line.substr(offset + layout.marker.size());; name = name.parent_path()) {
        CUTOVER_RETURN_IF_ERROR(CheckCgroup(root / layout.mount_point / name, layout));
        if (!name.has_relative_path()) break;
      }
    }
    return absl::OkStatus();
  }

 private:
  absl::Status CheckCgroup(const path& cgroup, const CgroupLayout& layout) const {
    const path limit_file = cgroup / layout.limit_file;
    const std::optional<uint64_t> limit_bytes = ReadNumber(limit_file);
    if (!limit_bytes || *limit_bytes >= GetPhysicalMemoryBytes()) return absl::OkStatus();
    uint64_t used_bytes = ReadNumber(cgroup / layout.usage_file).value_or(0);
    for (const char* reclaimable : {"active_file", "inactive_file"}) {
      const std::string key = std::string(layout.statistic_prefix) + reclaimable;
      used_bytes =
          SubtractSaturating(used_bytes, ReadNumber(cgroup / "memory.stat", key).value_or(0));
    }
    return CheckFreeBytes(SubtractSaturating(*limit_bytes, used_bytes), !HasOneProcess(cgroup),
                          limit_file.native());
  }

  absl::Status CheckFreeBytes(uint64_t free_bytes, bool is_shared, std::string_view name) const {
    free_bytes += request_.reclaimable_bytes;
    if (is_shared && request_.policy == MemoryPolicy::kOvercommit)
      return CheckFit(0, free_bytes, name);
    return CheckFit(request_.size_bytes, SubtractSaturating(free_bytes, max_unwritten_bytes_),
                    name);
  }

  MemoryRequest request_;
  uint64_t max_unwritten_bytes_ = 0;
};

}  // namespace

absl::Status CheckMemoryLimits(const MemoryRequest& request, const path& root) {
  const absl::StatusOr<ProcessMemory> process = ReadProcessMemory(root);
  if (!process.ok()) return process.status();
  CUTOVER_RETURN_IF_ERROR(CheckResourceLimits(request.size_bytes, request.size_bytes, *process));
  const ResidentMemoryCheck check(request, *process);
  CUTOVER_RETURN_IF_ERROR(check.CheckCgroups(root));
  return check.CheckMachine(root);
}

bool HasAddressSpaceLimit() {
  return std::min(GetSoftLimit(RLIMIT_DATA), GetSoftLimit(RLIMIT_AS)) != RLIM_INFINITY;
}

absl::Status CheckAddressSpaceForThread() {
  if (!HasAddressSpaceLimit()) return absl::OkStatus();
  const absl::StatusOr<ProcessMemory> process = ReadProcessMemory("/");
  if (!process.ok()) return process.status();
  const uint64_t stack_bytes = GetThreadStackBytes();
  return CheckResourceLimits(stack_bytes + kThreadHeapDataBytes,
                             stack_bytes + kThreadHeapAddressBytes, *process);
}

uint64_t GetPhysicalMemoryBytes() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
}

}  // namespace cutover
