#include "memory/memory_reserve.h"

#include <sys/mman.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>

#include "base/units.h"
#include "memory/mapped_memory.h"
#include "memory/memory_limits.h"
#include "system/contention_monitor.h"

namespace cutover {
namespace {

constexpr uint64_t kMaxDefaultBytes = 16 * kGiB;
// Of the machine's memory: the default size, and what must stay free for the reserve to grow and
// to be kept.
constexpr uint64_t kDefaultDivisor = 4;
constexpr uint64_t kGrowthDivisor = 6;
constexpr uint64_t kRetentionDivisor = 8;

constexpr uint64_t kStepBytes = 32 * kMiB;
constexpr uint64_t kArenaBytes = 2 * kMaxReserveBytes;
constexpr Duration kCheckInterval = 250ms;
constexpr Duration kRefillDelay = 5s;
constexpr Duration kCountInterval = 5s;

uint64_t CountHostProcesses() {
  uint64_t count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename().native().ends_with("self")) continue;
    std::string name;
    if (std::ifstream(entry->path() / "comm") >> name && name.starts_with("cutoverd")) ++count;
  }
  return std::max<uint64_t>(count, 1);
}

void UnmapRange(MutableByteSpan range, int advice = MADV_DONTNEED) {
  if (range.empty()) return;
  // munmap alone would free the pages under the exclusive mmap lock.
  madvise(range.data(), range.size(), advice);
  munmap(range.data(), range.size());
}

}  // namespace

void PopulateSharedPages(MutableByteSpan bytes) {
  // MADV_COLLAPSE, which Debian 12's headers lack. Unlike a fault, it ignores shmem_enabled.
  constexpr int kCollapseAdvice = 25;
  ContentionMonitor contention;
  for (uint64_t offset = 0; offset < bytes.size(); offset += kHugePageSize) {
    uint8_t* const data = bytes.data() + offset;
    const uint64_t size_bytes = std::min(bytes.size() - offset, kHugePageSize);
    // It collapses no range that is empty.
    madvise(data, kPageSize, MADV_POPULATE_WRITE);
    madvise(data, size_bytes, kCollapseAdvice);
    madvise(data, size_bytes, MADV_POPULATE_WRITE);
    contention.YieldUnlessContended();
  }
}

uint64_t GetDefaultReserveBytes() {
  return std::min(GetPhysicalMemoryBytes() / kDefaultDivisor, kMaxDefaultBytes);
}

MemoryReserve::MemoryReserve(std::optional<uint64_t> size_bytes, uint64_t capacity_bytes,
                             bool is_shared)
    : size_bytes_(size_bytes), capacity_bytes_(capacity_bytes) {
  if (is_shared)
    file_ = std::make_shared<FileDescriptor>(memfd_create("cutover-reserve", MFD_CLOEXEC));
}

MemoryReserve::~MemoryReserve() {
  thread_.Stop();
  UnmapArena();
}

void MemoryReserve::Start(std::function<uint64_t()> get_guest_bytes) {
  get_guest_bytes_ = std::move(get_guest_bytes);
  has_first_fill_ended_ = size_bytes_ == 0 || HasAddressSpaceLimit();
  if (!has_first_fill_ended_) thread_.Post([this] { AdjustSize(); });
}

SharedPages MemoryReserve::TakeSharedPages(uint64_t size_bytes) {
  const uint64_t rounded_bytes = (size_bytes + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || rounded_bytes > populated_.size()) return {};
  populated_bytes_ -= rounded_bytes;
  const MutableByteSpan pages = std::exchange(populated_, populated_.subspan(rounded_bytes));
  return {file_, populated_end_offset_ - pages.size(), pages.first(rounded_bytes)};
}

void MemoryReserve::AdjustSize() {
  const bool has_changed = ResizeOneStep();
  if (!has_changed) has_first_fill_ended_ = true;
  timer_.StartAfter(has_changed ? 0ms : kCheckInterval);
}

bool MemoryReserve::ResizeOneStep() {
  const TimePoint now = thread_.GetLoop().GetTimers().Now();
  if (is_refill_postponed_.exchange(false)) refill_time_ = now + kRefillDelay;
  if (!size_bytes_ && now >= next_count_time_) {
    host_count_ = CountHostProcesses();
    next_count_time_ = now + kCountInterval;
  }
  const uint64_t guest_bytes = get_guest_bytes_();
  const uint64_t limit_bytes =
      std::min({size_bytes_.value_or(GetDefaultReserveBytes() / host_count_), kMaxReserveBytes,
                capacity_bytes_ - std::min(capacity_bytes_, guest_bytes)});
  uint64_t target_bytes = limit_bytes / kHugePageSize * kHugePageSize;
  const auto has_free_memory = [&](uint64_t divisor) {
    return CheckMemoryLimits({GetPhysicalMemoryBytes() / divisor, IsShared() ? 0 : guest_bytes})
        .ok();
  };
  const uint64_t populated_bytes = populated_bytes_;
  if (populated_bytes > 0 && !has_free_memory(kRetentionDivisor)) target_bytes = 0;
  if (populated_bytes > target_bytes) {
    FreePages(std::min(populated_bytes - target_bytes, kStepBytes));
    return true;
  }
  return populated_bytes < target_bytes && now >= refill_time_ && has_free_memory(kGrowthDivisor) &&
         AddPages(std::min(target_bytes - populated_bytes, kStepBytes));
}

bool MemoryReserve::AddPages(uint64_t size_bytes) {
  if (unpopulated_.size() < size_bytes) {
    UnmapArena();
    void* const arena =
        mmap(nullptr, kArenaBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (arena == MAP_FAILED) return false;
    const MutableByteSpan range(static_cast<uint8_t*>(arena), kArenaBytes);
    MarkAsGuestMemory(range);
    const size_t padding_bytes = -reinterpret_cast<uintptr_t>(arena) % kHugePageSize;
    UnmapRange(range.first(padding_bytes));
    unpopulated_ = range.subspan(padding_bytes);
  }
  if (!MapNextPages(unpopulated_.first(size_bytes))) return false;
  const std::scoped_lock lock(mutex_);
  populated_ = {unpopulated_.data() - populated_.size(), populated_.size() + size_bytes};
  populated_bytes_ += size_bytes;
  populated_end_offset_ += size_bytes;
  unpopulated_ = unpopulated_.subspan(size_bytes);
  return true;
}

bool MemoryReserve::MapNextPages(MutableByteSpan pages) {
  constexpr int kProtection = PROT_READ | PROT_WRITE;
  if (IsShared()) {
    const auto offset = static_cast<off_t>(populated_end_offset_);
    if (ftruncate(file_->Get(), offset + std::ssize(pages)) != 0 ||
        mmap(pages.data(), pages.size(), kProtection, MAP_SHARED | MAP_FIXED, file_->Get(),
             offset) == MAP_FAILED) {
      return false;
    }
    MarkAsGuestMemory(pages);
    PopulateSharedPages(pages);
    return true;
  }
  if (mprotect(pages.data(), pages.size(), kProtection) != 0) return false;
  ContentionMonitor contention;
  volatile uint8_t* const data = pages.data();
  for (uint64_t offset = 0; offset < pages.size(); offset += kPageSize) {
    data[offset] = 0;
    if (offset % kHugePageSize == 0) contention.YieldUnlessContended();
  }
  return true;
}

void MemoryReserve::FreePages(uint64_t size_bytes) {
  UnmapRange(TakePages(size_bytes), IsShared() ? MADV_REMOVE : MADV_DONTNEED);
}

void MemoryReserve::UnmapArena() {
  while (populated_bytes_ > 0) FreePages(std::min(populated_bytes_.load(), kStepBytes));
  UnmapRange(std::exchange(unpopulated_, {}));
}

}  // namespace cutover
