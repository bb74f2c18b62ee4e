#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/memory_account.h"
#include "memory/heap_usage.h"
#include "memory/memory_limits.h"

namespace cutover {

class MemoryReserve;

// The one account of a daemon's memory. It knows the guests of both kinds, whose unwritten pages
// the kernel has yet to count, and measures everything else (journal/memory-account.md).
class HostMemoryAccount final : public MemoryAccount {
 public:
  // The pages of `reserve`, which may be null, count as free. `root` holds proc/ and sys/.
  explicit HostMemoryAccount(MemoryPolicy policy = MemoryPolicy::kOvercommit,
                             const MemoryReserve* reserve = nullptr,
                             std::filesystem::path root = "/");

  absl::Status Charge(uint64_t size_bytes, MemoryUse use) override;
  uint64_t GetAvailableBytes(MemoryUse use) override;
  bool CanAllocate(uint64_t size_bytes) override;

  // ResourceExhausted unless one more guest of `size_bytes` leaves the headroom, and leaves memory
  // maps for the heap.
  absl::Status CheckNewGuest(uint64_t size_bytes);
  // The number of guests that leave memory maps for the heap.
  uint64_t GetMaxGuestCount() const;
  // How much of `size_bytes` further guests can have under the limits.
  absl::StatusOr<uint64_t> MeasureAdmissibleBytes(uint64_t size_bytes);

  // Both count a guest until RemoveGuest, which must precede the unmapping of its range.
  void AddPrivateGuest(ByteSpan range);
  void AddSharedGuest(ByteSpan range, std::function<uint64_t()> measure_hole_bytes);
  void RemoveGuest(ByteSpan range);
  uint64_t GetPrivateGuestBytes() const { return private_guest_bytes_; }

 private:
  struct Measurement {
    // Each under its tightest limit: what guests' unwritten pages leave, and what is free now.
    MemoryLimit uncommitted;
    MemoryLimit current;
    std::vector<MemoryLimit> limits;
    // While less than the headroom is uncommitted: how far the heap is below `heap_ceiling_bytes_`.
    uint64_t entitled_bytes = 0;
  };

  // These need `mutex_`.
  absl::StatusOr<std::vector<MemoryLimit>> ListLimits(uint64_t required_bytes) const;
  // Returns true if it has released memory.
  bool TrimHeap();
  void Measure(uint64_t required_bytes);
  void VerifyMeasurement(uint64_t required_bytes);
  // The most that the measurement allows, or nullopt if `use` has already lost its margin.
  std::optional<uint64_t> GetAllowedBytes(MemoryUse use) const;
  bool Fits(uint64_t size_bytes, MemoryUse use) const { return size_bytes <= GetAllowedBytes(use); }

  const MemoryPolicy policy_;
  const MemoryReserve* const reserve_;
  const std::filesystem::path root_;
  std::atomic<uint64_t> private_guest_bytes_ = 0;

  std::mutex mutex_;
  AddressRanges private_guests_;
  std::map<uintptr_t, std::function<uint64_t()>> shared_guests_;
  Measurement measurement_;
  // Granted since the measurement.
  uint64_t charged_bytes_ = 0;
  // Granted since the limits were last read.
  uint64_t unverified_bytes_ = 0;
  // From the first on, a charge that only `charged_bytes_` refuses causes a new measurement, and
  // from the second on any charge does.
  TimePoint recheck_time_;
  TimePoint expiry_time_;
  TimePoint next_trim_time_;
  // The allocated heap at which the headroom would be used up. Set while the host is short.
  std::optional<uint64_t> heap_ceiling_bytes_;
  uint64_t min_free_bytes_ = 0;
};

}  // namespace cutover
