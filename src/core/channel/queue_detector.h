#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/clock.h"
#include "channel/round_trip_estimator.h"

namespace cutover {

// Decides from a link's pongs whether its own traffic builds a queue (journal/incast.md). The
// path's capacity is at least the link's sustained delivery rate, so only the bytes beyond that
// rate can explain a rise of the round trip. Any other rise counts only if it persists, as it does
// under a slight overload, or if the streams' full windows keep the bytes in flight constant, as
// they do after a fall of the capacity.
class QueueDetector {
 public:
  // A longer queue is congestion.
  static constexpr Duration kMaxQueueDelay = 20ms;

  static Duration GetMaxQueueDelay(const RoundTripEstimator& path) {
    return kMaxQueueDelay + path.GetReorderWindow() / 2;
  }

  // `delivered_bytes` have arrived since the previous pong's ping, and `path` has seen this pong.
  // Returns true if the link's queue has grown by more than GetMaxQueueDelay.
  bool OnPong(TimePoint ping_time, uint64_t delivered_bytes, const RoundTripEstimator& path);

  // True while a detected queue remains much longer than GetMaxQueueDelay, or is longer and
  // overflows, which would drop control messages too.
  bool HasStandingQueue(const RoundTripEstimator& path, bool has_loss) const;

  // Moves the base round trip toward the current one, so that it follows a change of path.
  void RaiseBaseRoundTrip() { base_round_trip_ += GetQueueDelay() / 256; }
  void ResetBaseRoundTrip() {
    base_round_trip_ = reference_round_trip_ = Duration::max();
    steady_bytes_ = 0;
  }

  // These four are valid after a pong.
  Duration GetBaseRoundTrip() const { return base_round_trip_; }
  Duration GetQueueDelay() const { return GetSustainedRoundTrip() - base_round_trip_; }
  // The part of the queue delay that OnPong has not yet judged.
  Duration GetRecentRise() const { return GetSustainedRoundTrip() - reference_round_trip_; }
  double GetSustainedBytesPerSecond() const { return sustained_bytes_per_second_; }

 private:
  Duration GetSustainedRoundTrip() const { return std::ranges::min(recent_round_trips_); }
  void UpdateOwnQueueDelay(double delivered_bytes, Duration ping_interval);
  void UpdateSustainedRate(double delivered_bytes, Duration pong_interval, Duration max_delay);
  void UpdateSteadyBytes(double delivered_bytes, Duration ping_interval);
  bool IsWindowLimited() const;
  bool DetectRise(TimePoint ping_time, Duration max_delay);

  // The latest first. A queue delays all of them, and a late wake-up only some.
  std::array<Duration, 4> recent_round_trips_{};
  // The round trip without a queue, and the one from which a further rise is measured.
  Duration base_round_trip_ = Duration::max();
  Duration reference_round_trip_ = Duration::max();
  TimePoint last_ping_time_{};
  TimePoint last_pong_time_{};
  double sustained_bytes_per_second_ = 0;
  // The part of the queue delay that the link's own bytes explain.
  double own_queue_seconds_ = 0;
  // From a detection until the link's part of the queue has drained.
  bool has_own_queue_ = false;
  // The bytes in flight have stayed near this size, and the least round trip meanwhile.
  double steady_bytes_ = 0;
  Duration steady_round_trip_{};
  // The rises since the round trip last fell.
  uint32_t rise_count_ = 0;
  TimePoint first_rise_time_{};
  Duration peak_round_trip_{};
};

}  // namespace cutover
