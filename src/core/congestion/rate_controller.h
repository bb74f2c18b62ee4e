#pragma once

#include <optional>

#include "base/clock.h"
#include "congestion/queue_estimator.h"

namespace cutover {

// Finds the highest rate at which one bottleneck has no queue (journal/page-pacing.md). It decides
// once per round, which lasts until the probes show the effect of its last decision:
//
// - A lost probe, or a queue above the target, lowers the rate, unless that queue is already
//   draining. Afterwards it returns to a little below what the busy path delivered.
// - A sudden long queue on a quiet path also pauses the sender, since a decrease takes rounds.
// - Otherwise a rate that was used grows: slowly near the rate that last caused a queue, and
//   faster with its distance from that.
// - A late sender probes less, which lengthens its rounds. On a noisy path that is empty, each
//   round then makes up for the increases of those that were missed.
// - A full window on an empty path means that a host has paused. The rate may then exceed what is
//   delivered, so that the pages make up for the pauses.
// - Far below the capacity that it has found, a queue is more likely noise, and must last longer.
// - A queue that stands although the rate has fallen to almost nothing is another sender's. The
//   target then rises above it, and decays afterwards, so that it is tested again.
class RateController {
 public:
  static constexpr double kMinBytesPerSecond = 1 << 20;

  explicit RateController(Duration round_trip);

  double GetRate() const { return rate_; }
  // True until a queue shows, while the rate doubles in each round.
  bool IsInSlowStart() const { return safe_rate_ == 0; }
  // True while the latest probes show a queue that it is working to remove.
  bool HasQueue() const { return episode_.has_value(); }
  // True if the latest rounds have sent about as much as the rate allows. One that limits nothing
  // grows beyond that.
  bool IsLimiting() const;
  // How much of a queue it attributes to other senders.
  Duration GetForeignDelay() const { return foreign_delay_; }
  // No paced batch should start before this time.
  TimePoint GetPauseEnd() const { return pause_end_; }

  void AddDeliveredBytes(double size_bytes) { round_bytes_ += size_bytes; }
  // Notes that the path has not delivered what the rate allowed.
  void OnWindowFull() { was_window_full_ = true; }
  // Notes that the sender has run `lateness` after it was due.
  void AddLateness(Duration lateness) { round_lateness_ += lateness; }
  // Ends slow start, because a queue that may be this bottleneck's has lowered another to `rate`.
  void OnPossibleQueue(double rate);
  // Other senders may have taken the capacity meanwhile.
  void OnIdleEnded(Duration idle_time, TimePoint now);

  // The rate that a deadline needs. It yields no further than that to another sender's queue.
  void SetRequiredRate(double rate) { required_rate_ = rate; }
  // Senders that share a bottleneck converge to rates in proportion to about the power 1.5 of their
  // weights. A sender that is alone fills it with any weight. It does not apply on a noisy path.
  void SetWeight(double weight) { weight_ = weight; }

  // `are_channels_congested` is true while this host's channels back off, in which case no queue
  // is another sender's. Returns true if it has lowered the rate.
  bool OnSignal(const QueueSignal& signal, bool are_channels_congested, TimePoint now);

 private:
  // Consecutive rounds with a queue above the target.
  struct Episode {
    TimePoint start_time;
    double start_rate = 0;
    // The latest rate that the path did not deliver, or `start_rate`.
    double overload_rate = 0;
    bool ends_slow_start = false;
    Duration last_delay{};
    int round_count = 0;
    double delivered_bytes = 0;
  };

  bool WasRateUsed(const QueueSignal& signal, TimePoint now) const;
  bool IsPathEmpty(const QueueSignal& signal) const;
  double GetAverageDeliveryRate() const;
  double GetWeight(const QueueSignal& signal) const;
  void IncreaseRate(double weight);
  void PauseForQueue(const QueueSignal& signal, TimePoint now);
  bool OnQueue(const QueueSignal& signal, bool are_channels_congested, TimePoint now);
  void DecreaseRate(const QueueSignal& signal, TimePoint now);
  void RaiseSafeRateToDelivered(TimePoint now);
  bool IsOverloaded(const QueueSignal& signal) const;
  Duration GetTargetDelay(const QueueSignal& signal) const;
  void StartRound(TimePoint now);

  double initial_rate_;
  double rate_;
  // A little below the rate that last caused a queue.
  double safe_rate_ = 0;
  // The highest safe rate, which each later one pulls down a little.
  double capacity_ = 0;
  double required_rate_ = 0;
  double weight_ = 1;
  // The highest safe rate so far.
  double peak_rate_ = 0;
  Duration foreign_delay_{};
  TimePoint round_start_;
  // A probe that was sent before this and lost calls for no further response.
  TimePoint last_response_time_;
  TimePoint pause_end_ = TimePoint::min();
  double round_bytes_ = 0;
  Duration round_lateness_{};
  // Decaying sums over the last rounds.
  double recent_bytes_ = 0;
  double recent_seconds_ = 0;
  bool was_window_full_ = false;
  std::optional<Episode> episode_;
};

}  // namespace cutover
