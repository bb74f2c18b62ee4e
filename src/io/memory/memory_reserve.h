#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "base/timer.h"
#include "event_loop/loop_thread.h"
#include "system/file_descriptor.h"

namespace cutover {

inline constexpr uint64_t kMaxReserveBytes = uint64_t{128} << 30;

// For all hosts of this machine together.
uint64_t GetDefaultReserveBytes();

// A range of a memfd, and its mapping.
struct SharedPages {
  std::shared_ptr<const FileDescriptor> file;
  uint64_t file_offset = 0;
  MutableByteSpan bytes;
};

// Populates a shared mapping that is aligned to huge pages, with those if the kernel can
// (Linux 6.1).
void PopulateSharedPages(MutableByteSpan bytes);

// Memory that is populated before a VM needs it, so that a migration does not wait for page faults
// (journal/first-touch.md). It consists of new pages, and no guest's memory returns to
// it.
//
// A background thread fills it while the host migrates nothing, and frees it when the machine or a
// cgroup runs low. It stays empty under RLIMIT_DATA or RLIMIT_AS. Thread-safe.
class MemoryReserve {
 public:
  // Without `size_bytes`, it is this host's share of the default. With the guests' memory, it stays
  // within `capacity_bytes`. If `is_shared`, its pages are those of a memfd, as native guests need.
  MemoryReserve(std::optional<uint64_t> size_bytes, uint64_t capacity_bytes,
                bool is_shared = false);
  MemoryReserve(const MemoryReserve&) = delete;
  MemoryReserve& operator=(const MemoryReserve&) = delete;
  ~MemoryReserve();

  // `get_guest_bytes` runs on the background thread.
  void Start(std::function<uint64_t()> get_guest_bytes);

  // Zeroed huge pages that cover `size_bytes`, which the caller unmaps; empty if there are too few.
  // It makes no system call and never waits.
  MutableByteSpan TakePages(uint64_t size_bytes) { return TakeSharedPages(size_bytes).bytes; }
  // The same for a shared reserve. The caller also punches the range out of the file.
  SharedPages TakeSharedPages(uint64_t size_bytes);
  bool IsShared() const { return file_ != nullptr; }

  // Keeps the page faults of a refill away from a migration's cores.
  void PostponeRefill() { is_refill_postponed_ = true; }

  uint64_t GetPopulatedBytes() const { return populated_bytes_; }
  bool HasFirstFillEnded() const { return has_first_fill_ended_; }

 private:
  void AdjustSize();
  // Each returns true if it has changed the size.
  bool ResizeOneStep();
  bool AddPages(uint64_t size_bytes);
  bool MapNextPages(MutableByteSpan pages);
  void FreePages(uint64_t size_bytes);
  void UnmapArena();

  std::optional<uint64_t> size_bytes_;
  uint64_t capacity_bytes_;
  std::atomic<bool> is_refill_postponed_ = false;
  std::atomic<bool> has_first_fill_ended_ = false;
  std::atomic<uint64_t> populated_bytes_ = 0;
  std::mutex mutex_;
  MutableByteSpan populated_;
  // Null unless it is shared. No offset is used twice.
  std::shared_ptr<const FileDescriptor> file_;
  uint64_t populated_end_offset_ = 0;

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
