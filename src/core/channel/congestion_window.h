#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "channel/queue_detector.h"
#include "channel/round_trip_estimator.h"
#include "congestion/token_bucket.h"

namespace cutover {

// Bounds the bytes of stream frames in flight on a link (journal/congestion.md). There is no limit,
// and so no slow start, until the link shows heavy loss or a growing queue, or has an outage. The
// limit then follows the delivery rate, and is removed once it has not been reached for a second.
// A limited link is paced, since a burst of a whole window would overflow a shallow queue.
//
// Bytes are confirmed by pings and not by acknowledgments, so a stream whose receiver is in a
// handoff holds no part of the window. A pong means that all before its ping has left the network.
class CongestionWindow {
 public:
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
  bool HasRoom() const { return !IsFull() && !IsAheadOfPacingRate(); }
  // When pacing next gives room; kNever if there is room, or if only a pong can give it.
  TimePoint GetNextRoomTime() const {
    return !IsFull() && IsAheadOfPacingRate() ? pacing_bucket_->GetIdleTime() : kNever;
  }
  uint64_t GetSentBytes() const { return sent_bytes_; }
  double GetSustainedBytesPerSecond() const { return queue_detector_.GetSustainedBytesPerSecond(); }
  // The delivery rate of the last round, if that is higher.
  double GetRecentBytesPerSecond() const {
    return std::max(GetSustainedBytesPerSecond(), delivered_bytes_per_second_);
  }
  // How many bytes may be sent between two pings.
  uint64_t GetSegmentBytes() const { return std::min(limit_bytes_ / 8, max_segment_bytes_); }

  // Precedes each flush.
  void AdvancePacing(TimePoint now, Duration round_trip);
  void AddSentBytes(size_t size_bytes) {
    sent_bytes_ += size_bytes;
    if (pacing_bucket_) pacing_bucket_->AddBytes(static_cast<double>(size_bytes));
  }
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
  bool IsFull() const { return sent_bytes_ - confirmed_bytes_ >= limit_bytes_; }
  bool IsAheadOfPacingRate() const {
    return pacing_bucket_ && pacing_bucket_->GetIdleTime() > pacing_time_;
  }
  uint64_t ConfirmBytes(Pong& pong);
  bool EndRound(const Pong& pong, const RoundTripEstimator& path, bool has_queue_grown);
  double GetMissingBytes(const Pong& pong) const;
  double MeasureExcessLoss(const Pong& pong, Duration reorder_window);
  void AdjustLimit(const Pong& pong, const RoundTripEstimator& path, double excess_loss);
  void LowerLimit(const RoundTripEstimator& path);
  void RaiseLimit(bool has_spare_capacity);

  uint64_t sent_bytes_ = 0;
  uint64_t confirmed_bytes_ = 0;
  uint64_t limit_bytes_ = kUnlimited;
  uint64_t max_segment_bytes_;
  // Empty while there is no limit.
  std::optional<TokenBucket> pacing_bucket_;
  TimePoint pacing_time_{};
  uint64_t peer_received_bytes_ = 0;
  TimePoint last_blocked_{};
  // Until then, a further round of heavy loss sets a limit.
  TimePoint heavy_loss_expiry_time_{};
  // What the last round lost if that was heavy, and otherwise 0.
  double heavy_loss_bytes_ = 0;
  Round round_;
  bool is_reopening_ = false;
  // The multiplicative increase of the last round, in eighths.
  uint8_t growth_eighths_ = 0;
  // In the last round.
  double delivered_bytes_per_second_ = 0;
  // The fraction of bytes that is lost at any rate of sending.
  double random_loss_ = 0;
  QueueDetector queue_detector_;
};

}  // namespace cutover
