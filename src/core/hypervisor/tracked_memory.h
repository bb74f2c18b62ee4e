#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/clock.h"
#include "hypervisor/dirty_log.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

// A VM's memory with the three ways in which it is written, and what each leaves in the dirty log.
// Callers check bounds.
class TrackedMemory {
 public:
  explicit TrackedMemory(std::shared_ptr<GuestMemory> memory)
      : memory_(std::move(memory)), size_bytes_(memory_->GetSizeBytes()) {}

  const std::shared_ptr<GuestMemory>& GetMemory() const { return memory_; }
  PageIndex GetPageCount() const { return static_cast<PageIndex>(size_bytes_ / kPageSize); }

  bool Contains(uint64_t address, uint64_t length) const {
    return address <= size_bytes_ && length <= size_bytes_ - address;
  }

  void Read(uint64_t address, MutableByteSpan output) const { memory_->Read(address, output); }

  // The guest's own stores.
  void Store(uint64_t address, ByteSpan bytes);
  void Fill(uint64_t address, uint32_t length, uint64_t seed);

  // A peer's write that arrived by stream.
  void WriteForPeer(const Extent& extent, ByteSpan bytes);

  // Lets a same-host peer store to `page` through the result, which no dirty log sees. The page
  // counts as mapped until the next UnmapDirectMappings.
  GuestMemory& MapDirectly(PageIndex page);
  void UnmapDirectMappings() { directly_mapped_pages_.reset(); }
  // `page` must count as mapped.
  void UnmapPage(PageIndex page) { directly_mapped_pages_.value().Erase(page); }
  // The lowest page at or above `start` that counts as mapped, or GetPageCount().
  PageIndex FindMappedPage(PageIndex start) const;
  // Marks as dirty each page that counts as mapped.
  void MarkDirectMappingsDirty();

  void StartDirtyLog() { dirty_log_.emplace(GetPageCount()); }
  void StopDirtyLog();
  bool HasDirtyLog() const { return dirty_log_.has_value(); }
  DirtyLog& GetDirtyLog() { return dirty_log_.value(); }

  // Limits how many copied pages the guest may dirty per second, until StopDirtyLog. 0 lifts the
  // limit.
  void SetDirtyRateLimit(double pages_per_second, TimePoint now);
  bool IsThrottled(TimePoint now);
  bool HasDirtyRateLimit() const { return throttle_ && throttle_->pages_per_second > 0; }
  // How many clean pages the limit lets the guest dirty now.
  uint32_t GetFaultQuota(TimePoint now);
  // As Store, for a guest that does not ask IsThrottled. Stores nothing and returns false until the
  // limit has allowed for the pages that earlier calls dirtied. A whole page counts even if it was
  // dirty, so a bulk writer is slowed at once, and not only when a round reaches its pages.
  bool TryStore(uint64_t address, ByteSpan bytes, TimePoint now);
  // When TryStore will succeed again, or kNever if it does at `now`.
  TimePoint GetStoreRetryTime(TimePoint now) const {
    return throttle_ && throttle_->next_store_time > now ? throttle_->next_store_time : kNever;
  }
  // For a guest that waits for quota outside the calls above.
  void RecordThrottleWait(Duration wait) {
    throttle_.value().longest_wait = std::max(GetLongestThrottle(), wait);
    throttle_->total_wait += wait;
  }
  Duration GetLongestThrottle() const { return throttle_ ? throttle_->longest_wait : Duration{}; }
  Duration GetTotalThrottle() const { return throttle_ ? throttle_->total_wait : Duration{}; }

 private:
  // A token bucket, charged by the dirty log's count of redirtied pages.
  struct Throttle {
    double pages_per_second = 0;
    double allowed_fault_count = 0;
    TimePoint refill_time;
    TimePoint wait_start = kNever;
    Duration longest_wait{};
    Duration total_wait{};
    TimePoint next_store_time = TimePoint::min();

    void RecordWait(bool is_waiting, TimePoint now);
  };

  std::shared_ptr<GuestMemory> memory_;
  uint64_t size_bytes_;
  std::optional<DirtyLog> dirty_log_;
  std::optional<Bitmap> directly_mapped_pages_;
  std::optional<Throttle> throttle_;
};

}  // namespace cutover
