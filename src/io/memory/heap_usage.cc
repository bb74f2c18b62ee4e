#include "memory/heap_usage.h"

#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <limits>
#include <span>
#include <string>

namespace cutover {
namespace {

// A larger range is no heap or stack, but for example a sanitizer's shadow memory.
constexpr uint64_t kMaxHeapRangeBytes = uint64_t{256} << 30;
constexpr size_t kThreadStackBytes = size_t{512} << 10;

std::atomic<bool> is_heap_shared = false;

uint64_t CountResidentBytes(uintptr_t start, uintptr_t end) {
  const uint64_t page_bytes = getpagesize();
  std::array<uint8_t, 4096> flags{};
  uint64_t page_count = 0;
  for (; start < end && end - start <= kMaxHeapRangeBytes; start += flags.size() * page_bytes) {
    const uint64_t size_bytes = std::min(end - start, flags.size() * page_bytes);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel has listed the address.
    if (mincore(reinterpret_cast<void*>(start), size_bytes, flags.data()) != 0) {
      // ENOMEM means that another thread has unmapped the range. Too high a count is the safe
      // error.
      if (errno != ENOMEM) page_count += size_bytes / page_bytes;
      continue;
    }
    page_count += std::ranges::count_if(std::span(flags).first(size_bytes / page_bytes),
                                        [](uint8_t flag) { return (flag & 1) != 0; });
  }
  return page_count * page_bytes;
}

// The kernel merges adjacent mappings, so one may hold several guests and the reserve.
uint64_t CountResidentBytesOutside(uintptr_t start, uintptr_t end, const AddressRanges& excluded) {
  uint64_t size_bytes = 0;
  auto range = excluded.upper_bound(start);
  if (range != excluded.begin()) start = std::max(start, std::prev(range)->second);
  for (; range != excluded.end() && range->first < end; ++range) {
    size_bytes += CountResidentBytes(start, range->first);
    start = range->second;
  }
  return size_bytes + CountResidentBytes(start, end);
}

}  // namespace

std::optional<uint64_t> MeasureResidentHeapBytes(const AddressRanges& guest_ranges) {
  std::ifstream stream("/proc/self/maps");
  if (!stream) return std::nullopt;
  uint64_t size_bytes = 0;
  uintptr_t start = 0;
  uintptr_t end = 0;
  char separator = 0;
  for (std::string permissions, unused, inode; stream >> std::hex >> start >> separator >> end >>
                                               permissions >> unused >> unused >> inode;) {
    if (permissions == "rw-p" && inode == "0") {
      size_bytes += CountResidentBytesOutside(start, end, guest_ranges);
    }
    stream.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return size_bytes;
}

uint64_t MeasureAllocatedHeapBytes() {
  const struct mallinfo2 usage = mallinfo2();
  return usage.uordblks + usage.hblkhd;
}

void LimitThreadMemory(bool should_share_heap) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kThreadStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  is_heap_shared = should_share_heap && mallopt(M_ARENA_MAX, 1) == 1;
}

uint64_t MeasureReusableHeapBytes() { return is_heap_shared ? mallinfo2().fordblks : 0; }

bool ProbeHeap(uint64_t size_bytes) {
  // Without volatile, the compiler removes both calls.
  void* const volatile block = std::malloc(size_bytes);
  const bool is_allocated = block != nullptr;
  std::free(block);
  return is_allocated;
}

}  // namespace cutover
