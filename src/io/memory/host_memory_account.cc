#include "memory/host_memory_account.h"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <fstream>
#include <utility>

#include "base/units.h"
#include "memory/memory_reserve.h"

namespace cutover {
namespace {

constexpr Duration kMinRecheckInterval = 5ms;
constexpr Duration kMinLifetime = 100ms;
constexpr Duration kMaxLifetime = 1s;
constexpr Duration kTrimInterval = 1s;
// Measurements take at most this part of the time: for a refused charge, and otherwise.
constexpr int kRecheckIdleFactor = 5;
constexpr int kLifetimeIdleFactor = 50;
// The most that is granted between two readings of the limits. A limit that is lowered, or memory
// that another process takes, can therefore cost only this part of the headroom.
constexpr uint64_t kMaxUnverifiedBytes = 16 * kMiB;
// What CanAllocate leaves for the allocations of other threads.
constexpr uint64_t kMinRemainingBytes = kMiB;
// From this size on, CanAllocate probes the heap even if the measurement has room, since an rlimit
// may have been lowered after it.
constexpr uint64_t kMinProbedBytes = kMiB;
// A guest takes up to three memory maps, and the rest are for the heap and for stacks.
constexpr uint64_t kMapsPerGuest = 4;

// The part of the headroom that `use` must leave.
uint64_t GetMarginBytes(MemoryUse use) {
  switch (use) {
    case MemoryUse::kBuffer:
      return 48 * kMiB;
    case MemoryUse::kArrival:
      return 40 * kMiB;
    case MemoryUse::kState:
      return 32 * kMiB;
    case MemoryUse::kEssential:
      break;
  }
  return 8 * kMiB;
}

uintptr_t GetStart(ByteSpan range) { return reinterpret_cast<uintptr_t>(range.data()); }

const MemoryLimit& FindLeastUncommitted(const std::vector<MemoryLimit>& limits) {
  return *std::ranges::min_element(limits, {}, &MemoryLimit::uncommitted_bytes);
}

const MemoryLimit& FindLeastFree(const std::vector<MemoryLimit>& limits) {
  return *std::ranges::min_element(limits, {}, &MemoryLimit::free_bytes);
}

}  // namespace

HostMemoryAccount::HostMemoryAccount(MemoryPolicy policy, const MemoryReserve* reserve,
                                     std::filesystem::path root)
    : policy_(policy), reserve_(reserve), root_(std::move(root)) {}

absl::Status HostMemoryAccount::Charge(uint64_t size_bytes, MemoryUse use) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = SteadyClock().Now();
  if (now >= expiry_time_ ||
      (now >= recheck_time_ && !Fits(charged_bytes_ + size_bytes, use) && Fits(size_bytes, use))) {
    Measure(size_bytes);
  } else if (unverified_bytes_ + size_bytes > kMaxUnverifiedBytes &&
             Fits(charged_bytes_ + size_bytes, use)) {
    VerifyMeasurement(size_bytes);
  }
  if (Fits(charged_bytes_ + size_bytes, use)) {
    charged_bytes_ += size_bytes;
    unverified_bytes_ += size_bytes;
    return absl::OkStatus();
  }
  const MemoryLimit& limit = measurement_.uncommitted;
  return MakeShortageError(limit.name, SubtractSaturating(limit.uncommitted_bytes, charged_bytes_),
                           size_bytes + GetMarginBytes(use));
}

// The headroom is the daemon's own. So its heap may fill it even if another process has taken what
// the guests have yet to write, and may reuse freed memory that the kernel still counts.
std::optional<uint64_t> HostMemoryAccount::GetAllowedBytes(MemoryUse use) const {
  const uint64_t margin_bytes = GetMarginBytes(use);
  uint64_t free_bytes = UINT64_MAX;
  for (const MemoryLimit& limit : measurement_.limits) {
    free_bytes = std::min(free_bytes, limit.GetUsableBytes(margin_bytes));
  }
  if (use != MemoryUse::kArrival && measurement_.entitled_bytes > 0) {
    const uint64_t reusable_bytes =
        margin_bytes - (use == MemoryUse::kEssential ? min_free_bytes_ : margin_bytes / 2);
    free_bytes = std::max(free_bytes, std::min(measurement_.entitled_bytes,
                                               measurement_.current.free_bytes + reusable_bytes));
  }
  return free_bytes >= margin_bytes ? std::optional(free_bytes - margin_bytes) : std::nullopt;
}

uint64_t HostMemoryAccount::GetAvailableBytes(MemoryUse use) {
  const std::lock_guard lock(mutex_);
  if (SteadyClock().Now() >= expiry_time_) Measure(0);
  return GetAllowedBytes(use).value_or(0);
}

// Near a limit no measurement is recent enough, since the callers' allocations are not charged.
bool HostMemoryAccount::CanAllocate(uint64_t size_bytes) {
  if (size_bytes >= kMinProbedBytes && !ProbeHeap(size_bytes)) return false;
  {
    const std::lock_guard lock(mutex_);
    if (SteadyClock().Now() >= expiry_time_) Measure(0);
    if (measurement_.current.free_bytes >= charged_bytes_ + size_bytes + kMaxUnverifiedBytes) {
      return true;
    }
  }
  const auto limits = ListMemoryLimits(
      {.reclaimable_bytes = reserve_ != nullptr ? reserve_->GetPopulatedBytes() : 0,
       .reusable_heap_bytes = MeasureReusableHeapBytes()},
      root_);
  const auto has_room = [size_bytes](const MemoryLimit& limit) {
    return SubtractSaturating(limit.free_bytes, kHeapStepBytes) >=
           SubtractSaturating(size_bytes + kMinRemainingBytes, limit.reusable_bytes);
  };
  // Freed heap may be too fragmented for the allocation.
  return (!limits.ok() || std::ranges::all_of(*limits, has_room)) && ProbeHeap(size_bytes);
}

absl::StatusOr<std::vector<MemoryLimit>> HostMemoryAccount::ListLimits(
    uint64_t required_bytes) const {
  MemoryRequest request{
      .mapped_bytes = private_guest_bytes_,
      .policy = policy_,
      .reclaimable_bytes = reserve_ != nullptr ? reserve_->GetPopulatedBytes() : 0,
      .reusable_heap_bytes = MeasureReusableHeapBytes()};
  for (const auto& [start, measure_hole_bytes] : shared_guests_) {
    request.hole_bytes += measure_hole_bytes();
  }
  absl::StatusOr<std::vector<MemoryLimit>> limits = ListMemoryLimits(request, root_);
  const auto needs_exact_count = [&](const MemoryLimit& limit) {
    return limit.uncommitted_bytes < std::min(limit.free_bytes, required_bytes);
  };
  if (!limits.ok() || std::ranges::none_of(*limits, needs_exact_count)) return limits;
  request.resident_heap_bytes = MeasureResidentHeapBytes(private_guests_);
  return ListMemoryLimits(request, root_);
}

// A new measurement forgets charges that other threads have yet to allocate, so it is taken only if
// more memory has gone than was charged.
void HostMemoryAccount::VerifyMeasurement(uint64_t required_bytes) {
  unverified_bytes_ = 0;
  const auto limits = ListLimits(required_bytes + kMemoryHeadroomBytes);
  if (!limits.ok()) return;
  const auto has_shrunk = [this](uint64_t old_bytes, uint64_t new_bytes) {
    return SubtractSaturating(old_bytes, new_bytes) > charged_bytes_;
  };
  if (has_shrunk(measurement_.uncommitted.uncommitted_bytes,
                 FindLeastUncommitted(*limits).uncommitted_bytes) ||
      has_shrunk(measurement_.current.free_bytes, FindLeastFree(*limits).free_bytes)) {
    Measure(required_bytes);
  }
}

void HostMemoryAccount::Measure(uint64_t required_bytes) {
  unverified_bytes_ = 0;
  if (measurement_.current.free_bytes < GetMarginBytes(MemoryUse::kBuffer)) TrimHeap();
  const TimePoint start = SteadyClock().Now();
  const uint64_t expected_bytes = SubtractSaturating(measurement_.uncommitted.uncommitted_bytes,
                                                     std::exchange(charged_bytes_, 0));
  // A host that has no descriptor left goes on with its last measurement.
  if (const auto limits = ListLimits(required_bytes + kMemoryHeadroomBytes); limits.ok()) {
    measurement_ = {FindLeastUncommitted(*limits), FindLeastFree(*limits), *limits};
    const uint64_t uncommitted_bytes = measurement_.uncommitted.uncommitted_bytes;
    if (uncommitted_bytes >= kMemoryHeadroomBytes) {
      heap_ceiling_bytes_.reset();
    } else {
      if (!heap_ceiling_bytes_) {
        // A host whose shortage began with very little keeps a part of that.
        min_free_bytes_ =
            std::min(kMinFreeBytes, measurement_.current.free_bytes / kMinFreeDivisor);
      }
      const uint64_t heap_bytes = MeasureAllocatedHeapBytes();
      heap_ceiling_bytes_ =
          std::max(heap_bytes + uncommitted_bytes,
                   heap_ceiling_bytes_.value_or(heap_bytes +
                                                std::min(expected_bytes, kMemoryHeadroomBytes)));
      measurement_.entitled_bytes = *heap_ceiling_bytes_ - heap_bytes;
    }
  }
  const TimePoint end = SteadyClock().Now();
  recheck_time_ =
      end + std::clamp(kRecheckIdleFactor * (end - start), kMinRecheckInterval, kMinLifetime);
  expiry_time_ = end + std::clamp(kLifetimeIdleFactor * (end - start), kMinLifetime, kMaxLifetime);
}

uint64_t HostMemoryAccount::GetMaxGuestCount() const {
  uint64_t map_count = 0;
  return std::ifstream(root_ / "proc/sys/vm/max_map_count") >> map_count ? map_count / kMapsPerGuest
                                                                         : UINT32_MAX;
}

absl::Status HostMemoryAccount::CheckNewGuest(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const uint64_t guest_count = private_guests_.size() + shared_guests_.size();
  if (const uint64_t max_count = GetMaxGuestCount(); guest_count >= max_count) {
    return absl::ResourceExhaustedError(fmt::format(
        "the host has {} VMs, and its vm.max_map_count allows {}", guest_count, max_count));
  }
  const auto check_limits = [&] {
    const auto limits = ListLimits(GetRequiredBytes(size_bytes));
    return limits.ok() ? CheckGuestFits(size_bytes, *limits) : limits.status();
  };
  absl::Status status = check_limits();
  return !status.ok() && TrimHeap() ? check_limits() : status;
}

absl::StatusOr<uint64_t> HostMemoryAccount::MeasureAdmissibleBytes(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const auto limits = ListLimits(GetRequiredBytes(size_bytes));
  if (!limits.ok()) return limits.status();
  return std::min(size_bytes, GetMaxGuestBytes(*limits));
}

// Each thread's heap keeps the pages of its last burst, which no other thread can use.
bool HostMemoryAccount::TrimHeap() {
  const TimePoint now = SteadyClock().Now();
  if (now < next_trim_time_) return false;
  next_trim_time_ = now + kTrimInterval;
  return malloc_trim(0) != 0;
}

void HostMemoryAccount::AddPrivateGuest(ByteSpan range) {
  const std::lock_guard lock(mutex_);
  private_guests_.emplace(GetStart(range), GetStart(range) + range.size());
  private_guest_bytes_ += range.size();
  expiry_time_ = {};
}

void HostMemoryAccount::AddSharedGuest(ByteSpan range,
                                       std::function<uint64_t()> measure_hole_bytes) {
  const std::lock_guard lock(mutex_);
  shared_guests_.emplace(GetStart(range), std::move(measure_hole_bytes));
  expiry_time_ = {};
}

void HostMemoryAccount::RemoveGuest(ByteSpan range) {
  const std::lock_guard lock(mutex_);
  if (private_guests_.erase(GetStart(range)) > 0) private_guest_bytes_ -= range.size();
  shared_guests_.erase(GetStart(range));
}

}  // namespace cutover
