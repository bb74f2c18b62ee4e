#include "memory/mapped_memory.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.h"
#include "event_loop/loop_thread.h"
#include "memory/memory_reserve.h"
#include "system/contention_monitor.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr size_t kReleaseStepBytes = 4 * kHugePageSize;

// What an allocator shares with its memory.
struct Reclaimer {
  std::shared_ptr<HostMemoryAccount> account;
  LoopThread thread{"reclaim", ThreadPriority::kBackground};
};

class MappedMemory final : public GuestMemory {
 public:
  MappedMemory(MutableByteSpan mapping, MutableByteSpan bytes, std::shared_ptr<Reclaimer> reclaimer)
      : mapping_(mapping),
        bytes_(bytes),
        is_touched_((bytes.size() + kHugePageSize - 1) / kHugePageSize),
        reclaimer_(std::move(reclaimer)) {
    reclaimer_->account->AddPrivateGuest(bytes_);
  }
  MappedMemory(const MappedMemory&) = delete;
  MappedMemory& operator=(const MappedMemory&) = delete;
  ~MappedMemory() override {
    reclaimer_->thread.Post([&account = *reclaimer_->account, mapping = mapping_, bytes = bytes_] {
      ReleasePages(mapping);
      account.RemoveGuest(bytes);
      munmap(mapping.data(), mapping.size());
    });
  }

  uint64_t GetSizeBytes() const override { return bytes_.size(); }
  uint8_t* GetData() const override { return bytes_.data(); }
  void MarkTouched(PageIndex page) override { MarkRange(uint64_t{page} * kPageSize, kPageSize); }

  PageIndex SkipUntouchedPages(PageIndex start) const override {
    constexpr uint64_t kRegionPages = kHugePageSize / kPageSize;
    uint64_t region = start / kRegionPages;
    while (region < is_touched_.size() && !is_touched_[region]) ++region;
    return std::clamp<uint64_t>(region * kRegionPages, start, GetPageCount());
  }

  void Read(uint64_t address, MutableByteSpan output) const override {
    std::copy_n(bytes_.data() + address, output.size(), output.data());
  }

  void Write(uint64_t address, ByteSpan bytes) override {
    MarkRange(address, bytes.size());
    std::copy_n(bytes.data(), bytes.size(), bytes_.data() + address);
  }

  // A simulated guest's stores run on the host loop, which would wait for DRAM to deliver each line
  // that they overwrite (journal/copy-interference.md).
  void Fill(uint64_t address, uint32_t length, uint64_t seed) override {
    MarkRange(address, length);
    if (length == kPageSize) {
      GeneratePageUncached(seed, bytes_.data() + address);
    } else {
      GeneratePattern(seed, bytes_.subspan(address, length));
    }
  }

 private:
  void MarkRange(uint64_t address, uint64_t length) {
    for (uint64_t region = address / kHugePageSize; region * kHugePageSize < address + length;
         ++region) {
      if (!is_touched_[region].load(std::memory_order_relaxed)) is_touched_[region] = true;
    }
  }

  MutableByteSpan mapping_;
  // The part of the mapping that starts on a huge page boundary.
  MutableByteSpan bytes_;
  // By huge page. The kernel cannot say, since a reserve's pages are resident before any store.
  std::vector<std::atomic<bool>> is_touched_;
  std::shared_ptr<Reclaimer> reclaimer_;
};

class MappedMemoryAllocator final : public MemoryAllocator {
 public:
  MappedMemoryAllocator(const std::shared_ptr<HostMemoryAccount>& account, MemoryReserve* reserve)
      : reserve_(reserve) {
    reclaimer_->account = account;
    if (reserve != nullptr && !reserve->IsShared()) {
      reserve->Start([account] { return account->GetPrivateGuestBytes(); });
    }
    reclaimer_->thread.Start();
  }

  absl::StatusOr<std::shared_ptr<GuestMemory>> Allocate(uint64_t size_bytes) override {
    if (size_bytes == 0 || size_bytes > kMaxVmMemoryBytes || size_bytes % kPageSize != 0) {
      return absl::InvalidArgumentError(
          fmt::format("memory size {} is not a multiple of {} between {} and {} bytes", size_bytes,
                      kPageSize, kPageSize, kMaxVmMemoryBytes));
    }
    const uint64_t reserve_bytes = reserve_ != nullptr ? reserve_->GetPopulatedBytes() : 0;
    CUTOVER_RETURN_IF_ERROR(reclaimer_->account->CheckNewGuest(size_bytes));
    if (size_bytes >= kHugePageSize && size_bytes <= reserve_bytes && !reserve_->IsShared()) {
      if (const MutableByteSpan pages = reserve_->TakePages(size_bytes); !pages.empty()) {
        return std::make_shared<MappedMemory>(pages, pages.first(size_bytes), reclaimer_);
      }
    }
    const size_t mapping_bytes = size_bytes + kHugePageSize;
    void* const mapping = mmap(nullptr, mapping_bytes, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (mapping == MAP_FAILED) {
      return absl::ResourceExhaustedError(
          MakeSystemError(fmt::format("map {} bytes of guest memory", size_bytes)).message());
    }
    void* start = mapping;
    size_t available_bytes = mapping_bytes;
    std::align(kHugePageSize, size_bytes, start, available_bytes);
    MarkAsGuestMemory({static_cast<uint8_t*>(start), size_bytes});
    return std::make_shared<MappedMemory>(
        MutableByteSpan(static_cast<uint8_t*>(mapping), mapping_bytes),
        MutableByteSpan(static_cast<uint8_t*>(start), size_bytes), reclaimer_);
  }

 private:
  MemoryReserve* reserve_;
  std::shared_ptr<Reclaimer> reclaimer_ = std::make_shared<Reclaimer>();
};

}  // namespace

// munmap would free the pages under a lock that blocks other threads' calls to mmap, and their page
// faults on older kernels. MADV_DONTNEED shares that lock, and releases it after each step.
void ReleasePages(MutableByteSpan mapping) {
  const size_t misalignment = reinterpret_cast<uintptr_t>(mapping.data()) % kHugePageSize;
  ContentionMonitor contention;
  size_t step_bytes = kReleaseStepBytes - misalignment;
  for (MutableByteSpan rest = mapping; !rest.empty(); step_bytes = kReleaseStepBytes) {
    const size_t length = std::min(step_bytes, rest.size());
    madvise(rest.data(), length, MADV_DONTNEED);
    rest = rest.subspan(length);
    contention.YieldUnlessContended();
  }
}

void MarkAsGuestMemory(MutableByteSpan range) {
  madvise(range.data(), range.size(), MADV_HUGEPAGE);
  madvise(range.data(), range.size(), MADV_DONTDUMP);
}

std::unique_ptr<MemoryAllocator> CreateMappedMemoryAllocator(
    const std::shared_ptr<HostMemoryAccount>& account, MemoryReserve* reserve) {
  return std::make_unique<MappedMemoryAllocator>(account, reserve);
}

}  // namespace cutover
