#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "event_loop/deferring_mutex.h"

namespace cutover {

// Paces one direction of a host's page traffic. A batch may start once the bytes that were reserved
// before it have had their time. Thread-safe.
//
// An urgent batch belongs to a VM's last short rounds. It never waits, and later ordinary batches
// pay for it.
class BandwidthLimiter {
 public:
  // A position in the order of reservations.
  struct Ticket {
    double offset_bytes = 0;
  };

  // How much unused time is made up for, so that late wake-ups cost no throughput.
  static constexpr Duration kBurst = 20ms;
  static constexpr Duration kQuantum = 8ms;
  // A fast link has many connections, whose long quanta would add up to a long wait for each.
  static constexpr double kMaxQuantumBytes = 1 << 20;

  // 0 means unlimited. It also applies to existing tickets. It never waits for the lock.
  void SetRate(uint64_t bytes_per_second, TimePoint now);

  Ticket Reserve(uint64_t size_bytes, bool is_urgent, TimePoint now);

  // Like Reserve, for a connection whose share must not depend on the size of its batches. After
  // each wait it continues for kQuantum of the rate, or kMaxQuantumBytes. `quantum_bytes` is its
  // state, initially 0.
  Ticket ReserveInQuantum(uint64_t size_bytes, bool is_urgent, uint64_t& quantum_bytes,
                          TimePoint now);

  // Zero if the batch may start. Ask again after the delay, or sooner to notice a changed rate.
  Duration GetDelay(const Ticket& ticket, TimePoint now);

  // The least time until half of kBurst has gone unused. Nullopt if there is no limit.
  std::optional<Duration> GetTimeUntilUnused(TimePoint now);

 private:
  // Needs the lock.
  void Refill(TimePoint now);

  DeferringMutex mutex_;
  double bytes_per_second_ = 0;
  TimePoint refill_time_;
  // Both are totals since the start.
  double reserved_bytes_ = 0;
  double granted_bytes_ = 0;
};

}  // namespace cutover
