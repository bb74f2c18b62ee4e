#pragma once

#include <algorithm>

#include "base/clock.h"
#include "channel/channel_options.h"

namespace cutover {

// A link's round trip, and how far the link reorders packets (journal/congestion.md).
class RoundTripEstimator {
 public:
  // 0 before the first sample.
  Duration GetRoundTrip() const { return smoothed_; }
  Duration GetDeviation() const { return deviation_; }
  Duration GetRetransmitTimeout(const ChannelOptions& options) const;

  // How long a host that owes a reply can be silent before it has probably failed. A false verdict
  // costs more than a spurious retransmission, so this also covers the recent worst round trip.
  Duration GetFailureTimeout(const ChannelOptions& options) const {
    return GetRetransmitTimeout(options) + peak_;
  }

  // How long a packet can arrive after a later one without being lost. 0 on a link that keeps their
  // order.
  Duration GetReorderWindow() const;

  // That of the latest ping that has been answered. It follows a sudden rise at once.
  Duration GetLatestRoundTrip() const { return latest_; }

  // The least of the pings that were answered shortly before it, or Duration::max().
  Duration GetRecentMinRoundTrip() const { return std::min(recent_min_, earlier_min_); }

  void AddSample(Duration sample, TimePoint now, const ChannelOptions& options);
  // For the least round trip that the network has shown, which capped samples reach only slowly.
  void ApplyLowerBound(Duration round_trip) { smoothed_ = std::max(smoothed_, round_trip); }

  // True if a later ping has been answered first.
  bool IsOvertaken(TimePoint ping_time) const { return ping_time < latest_ping_time_; }
  // Returns false if the ping is overtaken.
  bool AddPong(TimePoint ping_time, TimePoint now);

 private:
  Duration smoothed_{};
  Duration deviation_{};
  // The largest recent sample. Its excess over later samples decays with time.
  Duration peak_{};
  TimePoint last_sample_time_{};
  TimePoint next_outlier_{};
  TimePoint latest_ping_time_{};
  Duration latest_{};
  // Those of the current period of pongs, and of the one before.
  Duration recent_min_ = Duration::max();
  Duration earlier_min_ = Duration::max();
  TimePoint period_end_{};
  Duration max_reordering_{};
  TimePoint next_decay_{};
};

}  // namespace cutover
