#include "native_guest/dirty_tracker.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "system/system_error.h"

namespace cutover {
namespace {

// Protecting a page again costs about 0.2 us, and a call 20 us with its inter-processor interrupt
// (journal/native-guests.md).
constexpr PageIndex kMaxProtectedGapPages = 64;
constexpr Duration kRefillInterval = 1ms;

template <typename Function>
void TakeEachBit(uint64_t& word, uint64_t word_index, const Function& visit) {
  for (uint64_t bits = TakeShared(word); bits != 0; bits &= bits - 1) {
    visit((word_index * 64) + std::countr_zero(bits));
  }
}

// Before Linux 6.4, a call must stay within one mapping.
void ProtectPages(RunnerProcess& process, std::span<const PageIndex> mapping_ends,
                  std::span<const PageIndex> pages) {
  while (!pages.empty()) {
    const PageIndex mapping_end = *std::ranges::upper_bound(mapping_ends, pages[0]);
    size_t count = 1;
    while (count < pages.size() && pages[count] < mapping_end &&
           pages[count] - pages[count - 1] <= kMaxProtectedGapPages)
      ++count;
    const int error = process.WriteProtect(ABI_MEMORY_ADDRESS + (uint64_t{pages[0]} * kPageSize),
                                           uint64_t{pages[count - 1] - pages[0] + 1} * kPageSize);
    if (error == ESRCH) return;
    if (error != 0) {
      spdlog::error("killing a runner: {}",
                    std::string(MakeSystemError("write-protect its memory", error).message()));
      return process.SendSignal(SIGKILL);
    }
    pages = pages.subspan(count);
  }
}

}  // namespace

DirtyTracker::DirtyTracker(abi_control& control, NativeVcpu& vcpu, TrackedMemory& memory)
    : control_(control), vcpu_(vcpu), memory_(memory) {
  const PageIndex text_start = (control.text_address - ABI_MEMORY_ADDRESS) / kPageSize;
  const PageIndex text_end = text_start + (control.text_bytes / kPageSize);
  mapping_ends_ = {text_start, text_end, memory.GetPageCount()};
}

std::function<void()> DirtyTracker::PrepareProtection(std::span<const PageIndex> pages) {
  return [weak_process = std::weak_ptr(vcpu_.GetProcess()), mapping_ends = mapping_ends_,
          pages = std::vector(pages.begin(), pages.end())] {
    if (const auto process = weak_process.lock()) ProtectPages(*process, mapping_ends, pages);
  };
}

void DirtyTracker::CollectDirtyPages() {
  const PageIndex page_count = memory_.GetPageCount();
  DirtyLog& log = memory_.GetDirtyLog();
  int64_t logged_count = 0;
  for (uint64_t index = 0; index * 64 * 64 < page_count; ++index) {
    TakeEachBit(control_.dirty_summary[index], index, [&](uint64_t word_index) {
      TakeEachBit(control_.dirty_pages[word_index], word_index, [&](uint64_t page) {
        if (page < page_count) log.MarkGuestPage(page);
        ++logged_count;
      });
    });
  }
  if (!remaining_quota_) return;
  *remaining_quota_ -= logged_count;
  if (*remaining_quota_ < 0) vcpu_.Crash("it bypassed the limit on its dirty page rate");
}

TimePoint DirtyTracker::UpdateThrottle(TimePoint now) {
  if (!memory_.HasDirtyRateLimit()) {
    if (remaining_quota_) {
      StoreShared(control_.is_throttled, 0);
      ReleaseWaitingFault();
      remaining_quota_.reset();
    }
    return kNever;
  }
  if (remaining_quota_ && now < next_refill_time_) return next_refill_time_;
  // A guest that has used its quota has waited since the last refill at most.
  if (TakeShared(control_.fault_quota) == 0 && remaining_quota_) {
    memory_.RecordThrottleWait(now - next_refill_time_ + kRefillInterval);
  }
  StoreShared(control_.is_throttled, 1);
  CollectDirtyPages();
  // One fault may have begun before the limit.
  if (!remaining_quota_) remaining_quota_ = ABI_MAX_FAULT_PAGES;
  GrantQuota(memory_.GetFaultQuota(now));
  next_refill_time_ = now + kRefillInterval;
  return next_refill_time_;
}

void DirtyTracker::ReleaseWaitingFault() {
  if (remaining_quota_) GrantQuota(1);
}

void DirtyTracker::GrantQuota(uint32_t fault_count) {
  if (fault_count == 0) return;
  *remaining_quota_ += fault_count;
  std::atomic_ref(control_.fault_quota) += fault_count;
  WakeFutex(control_.fault_quota);
}

}  // namespace cutover
