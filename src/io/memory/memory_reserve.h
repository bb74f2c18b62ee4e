#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "base/timer.h"
#include "event_loop/loop_thread.h"

namespace cutover {

inline constexpr uint64_t kMaxReserveBytes = uint64_t{128} << 30;

// For all hosts of this machine together.
uint64_t GetDefaultReserveBytes();

// Memory that is populated before a VM needs it, so that a migration does not wait for page faults
// (journal/first-touch.md). It consists of new anonymous pages, and no guest's memory returns to
// it.
//
// A background thread fills it while the host migrates nothing, and frees it when the machine or a
// cgroup runs low. It stays empty under RLIMIT_DATA or RLIMIT_AS. Thread-safe.
class MemoryReserve {
 public:
  // Without `size_bytes`, it is this host's share of the default. With the guests' memory, it stays
  // within `capacity_bytes`.
  MemoryReserve(std::optional<uint64_t> size_bytes, uint64_t capacity_bytes);
  MemoryReserve(const MemoryReserve&) = delete;
  MemoryReserve& operator=(const MemoryReserve&) = delete;
  ~MemoryReserve();

  // `get_guest_bytes` runs on the background thread.
  void Start(std::function<uint64_t()> get_guest_bytes);

  // Zeroed huge pages that cover `size_bytes`, which the caller unmaps; empty if there are too few.
  // It makes no system call and never waits.
  MutableByteSpan TakePages(uint64_t size_bytes);

  // Keeps the page faults of a refill away from a migration's cores.
  void PostponeRefill() { is_refill_postponed_ = true; }

  uint64_t GetPopulatedBytes() const { return populated_bytes_; }
  bool HasFirstFillEnded() const { return has_first_fill_ended_; }

 private:
  void AdjustSize();
  // Each returns true if it has changed the size.
  bool ResizeOneStep();
  bool AddPages(uint64_t size_bytes);
  void UnmapArena();

  std::optional<uint64_t> size_bytes_;
  uint64_t capacity_bytes_;
  std::atomic<bool> is_refill_postponed_ = false;
  std::atomic<bool> has_first_fill_ended_ = false;
  std::atomic<uint64_t> populated_bytes_ = 0;
  std::mutex mutex_;
  MutableByteSpan populated_;

  // The rest belongs to the background thread.
  std::function<uint64_t()> get_guest_bytes_;
  // The inaccessible address range that follows `populated_`.
  MutableByteSpan unpopulated_;
  uint64_t host_count_ = 1;
  TimePoint next_count_time_;
  TimePoint refill_time_;
  LoopThread thread_{"reserve", ThreadPriority::kBackground};
  Timer timer_{thread_.GetLoop().GetTimers(), [this] { AdjustSize(); }};
};

}  // namespace cutover
