#include "channel/backlog_window.h"

#include <algorithm>
#include <cmath>

#include "channel/network.h"

namespace cutover {
namespace {

// Above that of pages, which therefore yield to a backlog, and well below a switch's buffer.
constexpr Duration kTargetDelay = 500us;
// The target rises by this much if the limit is at most kSmallShareBytes for each waiting stream.
constexpr Duration kMaxShareDelay = 1ms;
constexpr double kSmallShareBytes = 1500;
constexpr double kMinLimitBytes = 2 * kMaxPacketBytes;
// For each round trip. It lets links that share a bottleneck converge to equal shares.
constexpr double kIncreaseBytes = kMinLimitBytes / 8;
constexpr double kProbesPerWindow = 8;
// The bytes between two probes make their delays differ, which would count as noise.
constexpr double kMaxBytesPerProbe = 4 * kMaxPacketBytes;
constexpr Duration kForeignQueueTime = 100ms;
constexpr int kForeignTrackingProbes = 64;

}  // namespace

BacklogWindow::BacklogWindow(double sustained_bytes, Duration round_trip, TimePoint now)
    : limit_bytes_(kMinLimitBytes + sustained_bytes),
      last_decrease_time_(now),
      base_round_trip_(round_trip) {}

bool BacklogWindow::HasRoom() const {
  return sent_.late - confirmed_.late < limit_bytes_ + sent_.timely - confirmed_.timely;
}

bool BacklogWindow::IsProbeDue() const {
  return sent_.late - probed_.late + sent_.timely - probed_.timely >=
         std::clamp(limit_bytes_ / kProbesPerWindow, kMinLimitBytes / 4, kMaxBytesPerProbe);
}

void BacklogWindow::OnProbeSent(TimePoint send_time) {
  probed_ = sent_;
  probes_.push_back({send_time, sent_});
  if (sent_.late - confirmed_.late >= limit_bytes_ / 2) last_use_time_ = send_time;
}

void BacklogWindow::ConfirmBytes(TimePoint send_time) {
  for (; !probes_.empty() && probes_.front().send_time <= send_time; probes_.pop_front())
    confirmed_ = probes_.front().sent;
}

void BacklogWindow::OnProbeReply(const Reply& reply, const QueueEstimator& estimator,
                                 TimePoint now) {
  const auto [send_time, round_trip, input_delay, reorder_window] = reply;
  const double start_bytes = confirmed_.late;
  ConfirmBytes(send_time);
  base_round_trip_ = std::min(base_round_trip_, round_trip);
  const QueueSignal signal = estimator.GetSignal(base_round_trip_);
  const Duration standing_delay = signal.queue_delay + input_delay;
  foreign_delay_ -=
      (foreign_delay_ - std::min(foreign_delay_, standing_delay)) / kForeignTrackingProbes;
  const Duration margin = kTargetDelay + GetShareDelay() + std::max(signal.noise, reorder_window);
  const Duration target = margin + foreign_delay_;
  // One delayed probe stops the growth, and only several lower the limit.
  const Duration delay = round_trip - base_round_trip_ + input_delay;
  if (delay < target) {
    starved_since_ = kNever;
    if (last_use_time_ < send_time) return;
    const double headroom = std::min(ToSeconds(target - delay) / ToSeconds(margin), 1.0);
    limit_bytes_ += (confirmed_.late - start_bytes) * (headroom + kIncreaseBytes / limit_bytes_);
  } else if (standing_delay > target && signal.start_time >= last_decrease_time_) {
    LowerLimit(standing_delay, target, now - send_time, now);
  }
}

// Links measure their base round trips with different errors. With equal targets, the one that
// underestimates the queue would hold all others at kMinLimitBytes.
Duration BacklogWindow::GetShareDelay() const {
  const double ratio = kSmallShareBytes * static_cast<double>(waiting_stream_count_) / limit_bytes_;
  return FromSeconds(ToSeconds(kMaxShareDelay) * std::sqrt(std::min(ratio, 1.0)));
}

void BacklogWindow::LowerLimit(Duration queue_delay, Duration target, Duration round_trip,
                               TimePoint now) {
  // It removes the bytes that queue beyond half of the target.
  const double excess = ToSeconds(queue_delay - target / 2) / ToSeconds(round_trip);
  limit_bytes_ = std::max(limit_bytes_ * std::max(1 - excess, 0.5), kMinLimitBytes);
  last_decrease_time_ = now;
  if (limit_bytes_ > kMinLimitBytes) return;
  starved_since_ = std::min(starved_since_, now);
  if (now - starved_since_ >= kForeignQueueTime) foreign_delay_ = queue_delay;
}

}  // namespace cutover
