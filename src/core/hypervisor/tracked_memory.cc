#include "hypervisor/tracked_memory.h"

#include <algorithm>
#include <cmath>

namespace cutover {
namespace {

// The most unused quota that a throttled guest can save up.
constexpr double kThrottleBurstSeconds = 0.002;

}  // namespace

void TrackedMemory::Store(uint64_t address, ByteSpan bytes) {
  if (bytes.empty()) return;
  memory_->Write(address, bytes);
  if (!dirty_log_) return;
  const uint64_t last_page = (address + bytes.size() - 1) / kPageSize;
  for (uint64_t page = address / kPageSize; page <= last_page; ++page) {
    dirty_log_->MarkGuestPage(static_cast<PageIndex>(page));
  }
}

void TrackedMemory::Fill(uint64_t address, uint32_t length, uint64_t seed) {
  if (length == 0) return;
  memory_->Fill(address, length, seed);
  if (dirty_log_) dirty_log_->MarkGuestPage(static_cast<PageIndex>(address / kPageSize));
}

void TrackedMemory::WriteForPeer(const Extent& extent, ByteSpan bytes) {
  if (bytes.empty()) return;
  memory_->Write(extent.GetAddress(), bytes);
  if (dirty_log_) dirty_log_->MarkPeerExtent(extent);
}

GuestMemory& TrackedMemory::MapDirectly(PageIndex page) {
  if (!directly_mapped_pages_) directly_mapped_pages_.emplace(GetPageCount());
  directly_mapped_pages_->Insert(page);
  return *memory_;
}

PageIndex TrackedMemory::FindMappedPage(PageIndex start) const {
  return directly_mapped_pages_ ? directly_mapped_pages_->FindNext(start) : GetPageCount();
}

void TrackedMemory::MarkDirectMappingsDirty() {
  for (PageIndex page = FindMappedPage(0); page < GetPageCount(); page = FindMappedPage(page + 1)) {
    GetDirtyLog().MarkGuestPage(page);
  }
}

void TrackedMemory::StopDirtyLog() {
  dirty_log_.reset();
  throttle_.reset();
}

void TrackedMemory::SetDirtyRateLimit(double pages_per_second, TimePoint now) {
  if (!throttle_) {
    throttle_ = {.allowed_fault_count = static_cast<double>(GetDirtyLog().GetRedirtiedPageCount()),
                 .refill_time = now};
  }
  throttle_->pages_per_second = pages_per_second;
  if (pages_per_second > 0) return;
  throttle_->next_store_time = TimePoint::min();
  throttle_->RecordWait(false, now);
}

bool TrackedMemory::TryStore(uint64_t address, ByteSpan bytes, TimePoint now) {
  if (!throttle_ || throttle_->pages_per_second == 0) {
    Store(address, bytes);
    return true;
  }
  TimePoint& next_time = throttle_->next_store_time;
  // A client that gave up did not wait beyond `next_time`.
  throttle_->RecordWait(now < next_time, std::clamp(next_time, throttle_->refill_time, now));
  if (now < next_time) return false;
  const uint64_t first_fault_count = GetDirtyLog().GetRedirtiedPageCount();
  Store(address, bytes);
  const auto page_count = static_cast<double>(std::max<uint64_t>(
      GetDirtyLog().GetRedirtiedPageCount() - first_fault_count, bytes.size() / kPageSize));
  next_time = std::max(next_time, now - FromSeconds(kThrottleBurstSeconds)) +
              FromSeconds(page_count / throttle_->pages_per_second);
  return true;
}

void TrackedMemory::Throttle::RecordWait(bool is_waiting, TimePoint now) {
  if (wait_start != kNever) {
    longest_wait = std::max(longest_wait, now - wait_start);
    if (!is_waiting) total_wait += now - wait_start;
  }
  wait_start = is_waiting ? std::min(wait_start, now) : kNever;
}

uint32_t TrackedMemory::GetFaultQuota(TimePoint now) {
  if (IsThrottled(now)) return 0;
  return static_cast<uint64_t>(std::ceil(throttle_.value().allowed_fault_count)) -
         GetDirtyLog().GetRedirtiedPageCount();
}

bool TrackedMemory::IsThrottled(TimePoint now) {
  if (!throttle_ || throttle_->pages_per_second == 0) return false;
  Throttle& throttle = *throttle_;
  const auto fault_count = static_cast<double>(GetDirtyLog().GetRedirtiedPageCount());
  const double refill = throttle.pages_per_second * ToSeconds(now - throttle.refill_time);
  const double burst = 1 + throttle.pages_per_second * kThrottleBurstSeconds;
  // No debt is carried, so stores that are exempt cannot stop the guest for long.
  throttle.allowed_fault_count = std::min(
      std::max(throttle.allowed_fault_count, fault_count - 1) + refill, fault_count + burst);
  throttle.refill_time = now;

  const bool is_throttled = fault_count >= throttle.allowed_fault_count;
  throttle.RecordWait(is_throttled, now);
  return is_throttled;
}

}  // namespace cutover
