#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "channel/round_trip_estimator.h"

namespace cutover {

// Bounds the bytes of stream frames in flight on a link (journal/congestion.md). There is no limit,
// and so no slow start, until the link shows heavy loss or a growing queue, or has an outage. The
// limit then follows the delivery rate, and is removed once it has not been reached for a second.
//
// Bytes are confirmed by pings and not by acknowledgments, so a stream whose receiver is in a
// handoff holds no part of the window. A pong means that all before its ping has left the network.
class CongestionWindow {
 public:
  // A longer queue is congestion.
  static constexpr Duration kMaxQueueDelay = 20ms;
  static constexpr Duration kLimitLifetime = 1s;

  struct Pong {
    TimePoint ping_time{};
    TimePoint arrival_time{};
    // GetSentBytes at the time of the ping.
    uint64_t sent_bytes = 0;
    // What the other host had received by then. 0 if its version does not count.
    uint64_t received_bytes = 0;
  };

  // Its segments and its least limit are fractions of `stream_window_bytes`.
  explicit CongestionWindow(uint32_t stream_window_bytes)
      : max_segment_bytes_(std::max<uint32_t>(stream_window_bytes / 2, 16)) {}

  bool IsLimited() const { return limit_bytes_ != kUnlimited; }
  bool HasRoom() const { return sent_bytes_ - confirmed_bytes_ < limit_bytes_; }
  uint64_t GetSentBytes() const { return sent_bytes_; }
  // How many bytes may be sent between two pings.
  uint64_t GetSegmentBytes() const { return std::min(limit_bytes_ / 8, max_segment_bytes_); }

  void AddSentBytes(size_t size_bytes) { sent_bytes_ += size_bytes; }
  // Notes that a stream waits for room.
  void OnBlocked(TimePoint now) { last_blocked_ = now; }

  // They start and end an outage. Reopen allows one segment until the next pong, since a host that
  // was paused must first empty its socket buffer.
  void Close() { limit_bytes_ = 0; }
  void Reopen(TimePoint now);

  // `pong` answers the latest ping so far, and `path` has seen it. Returns true if the link is
  // congested.
  bool OnPong(Pong pong, const RoundTripEstimator& path);

 private:
  static constexpr uint64_t kUnlimited = UINT64_MAX;

  // From one pong to that of the first ping after it, or longer on a link that reorders.
  struct Round {
    Pong start;
    // At its start.
    Duration reorder_window{};
  };

  uint64_t GetMinLimitBytes() const { return max_segment_bytes_ / 4; }
  Duration GetSustainedRoundTrip() const { return std::ranges::min(recent_round_trips_); }
  bool EndRound(const Pong& pong, const RoundTripEstimator& path, bool has_queue_grown);
  double MeasureExcessLoss(const Pong& pong, Duration reorder_window);
  bool DetectQueueGrowth(const RoundTripEstimator& path);
  void RaiseLimit(bool has_spare_capacity);

  uint64_t sent_bytes_ = 0;
  uint64_t confirmed_bytes_ = 0;
  uint64_t limit_bytes_ = kUnlimited;
  uint64_t max_segment_bytes_;
  TimePoint last_blocked_{};
  Round round_;
  bool is_reopening_ = false;
  bool had_heavy_loss_ = false;
  // The multiplicative increase of the last round, in eighths.
  uint8_t growth_eighths_ = 0;
  // In the last round.
  double delivered_bytes_per_second_ = 0;
  // The fraction of bytes that is lost at any rate of sending.
  double random_loss_ = 0;
  // The latest first. A queue delays all of them, and a late wake-up only some.
  std::array<Duration, 4> recent_round_trips_{};
  // The round trip without a queue, and the one from which a further rise is measured.
  Duration base_round_trip_ = Duration::max();
  Duration reference_round_trip_ = Duration::max();
};

}  // namespace cutover
