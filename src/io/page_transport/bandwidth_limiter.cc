#include "page_transport/bandwidth_limiter.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace cutover {

void BandwidthLimiter::SetRate(uint64_t bytes_per_second, TimePoint now) {
  mutex_.RunOrDefer([this, bytes_per_second, now] {
    Refill(now);
    bytes_per_second_ = static_cast<double>(bytes_per_second);
  });
}

BandwidthLimiter::Ticket BandwidthLimiter::Reserve(uint64_t size_bytes, bool is_urgent,
                                                   TimePoint now) {
  const std::lock_guard lock(mutex_);
  Refill(now);
  const Ticket ticket{is_urgent ? 0 : reserved_bytes_};
  reserved_bytes_ += static_cast<double>(size_bytes);
  return ticket;
}

BandwidthLimiter::Ticket BandwidthLimiter::ReserveInQuantum(uint64_t size_bytes, bool is_urgent,
                                                            uint64_t& quantum_bytes,
                                                            TimePoint now) {
  Ticket ticket = Reserve(size_bytes, is_urgent, now);
  const std::lock_guard lock(mutex_);
  if (static_cast<double>(quantum_bytes + size_bytes) <=
      std::min(bytes_per_second_ * ToSeconds(kQuantum), kMaxQuantumBytes)) {
    ticket.offset_bytes = 0;
  } else {
    quantum_bytes = 0;
  }
  quantum_bytes += size_bytes;
  return ticket;
}

Duration BandwidthLimiter::GetDelay(const Ticket& ticket, TimePoint now) {
  const std::lock_guard lock(mutex_);
  Refill(now);
  const double missing_bytes = ticket.offset_bytes - granted_bytes_;
  return missing_bytes > 0 ? FromSeconds(missing_bytes / bytes_per_second_) : Duration::zero();
}

std::optional<Duration> BandwidthLimiter::GetTimeUntilUnused(TimePoint now) {
  const std::lock_guard lock(mutex_);
  Refill(now);
  if (bytes_per_second_ == 0) return std::nullopt;
  const Duration unused = FromSeconds((granted_bytes_ - reserved_bytes_) / bytes_per_second_);
  return std::max(kBurst / 2 - unused, Duration::zero());
}

// Threads read the clock before they take the lock, so `now` may be slightly out of order.
void BandwidthLimiter::Refill(TimePoint now) {
  now = std::max(now, refill_time_);
  const double earned_bytes = bytes_per_second_ * ToSeconds(now - std::exchange(refill_time_, now));
  const double limit = reserved_bytes_ + (bytes_per_second_ * ToSeconds(kBurst));
  granted_bytes_ = bytes_per_second_ == 0 ? limit : std::min(limit, granted_bytes_ + earned_bytes);
}

}  // namespace cutover
