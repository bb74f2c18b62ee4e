#include "channel/backlog_window.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "channel/network.h"

namespace cutover {
namespace {

// Above that of pages, which therefore yield to a backlog, and well below a switch's buffer.
constexpr Duration kTargetDelay = 400us;
// A shorter queue cannot be told from jitter.
constexpr Duration kMinTargetDelay = 75us;
// The target doubles if the limit is this for each waiting stream, and triples at most.
constexpr double kSmallShareBytes = 8192;
constexpr int kMaxScale = 3;
// The rest of a shallow buffer is for that rise, and for bursts.
constexpr int kTargetsPerBuffer = 8;
// An overflow takes three lost probes in about this many.
constexpr double kLossTrackingProbes = 32;
constexpr double kOverflowLossCount = 2.2;

constexpr double kInitialLimitBytes = 2 * kMaxPacketBytes;
constexpr double kMinLimitBytes = 4096;

// With this multiple of its ordinary rate, a link ends any backlog.
constexpr double kCatchUpGain = 1.125;
// A queue that exceeds the target by 10 ms for 25 ms, or by less for longer, although the delay
// limit is the least. Pages and other links' backlogs yield sooner.
constexpr double kMaxExcessSquareSeconds = 0.01 * 0.025;
// The link's own queue needs several round trips to drain, however long it is.
constexpr int kMinExcessRoundTrips = 6;
constexpr Duration kSuspensionTime = 1s;

constexpr double kProbesPerWindow = 8;
// The bytes between two probes make their delays differ, which would count as noise.
constexpr double kMaxBytesPerProbe = 4 * kMaxPacketBytes;

}  // namespace

BacklogWindow::BacklogWindow(double bytes_per_second, Duration round_trip, TimePoint now)
    : delay_limit_bytes_(kInitialLimitBytes),
      guaranteed_bytes_per_second_(kCatchUpGain * bytes_per_second),
      last_loss_time_(now),
      last_reply_time_(now),
      base_round_trip_(round_trip) {}

// With no probe in flight, nothing would confirm the bytes since the last one.
bool BacklogWindow::HasRoom() const {
  const double unused_bytes = guaranteed_limit_bytes_ - (sent_.timely - confirmed_.timely);
  return probes_.empty() || IsSuspended() ||
         sent_.late - confirmed_.late < delay_limit_bytes_ + std::max(unused_bytes, 0.0);
}

uint32_t BacklogWindow::GetFrameBytes() const {
  return static_cast<uint32_t>(std::min<double>(GetLimitBytes() / 2, kMaxPacketBytes));
}

bool BacklogWindow::IsProbeDue() const {
  return sent_.late - probed_.late + sent_.timely - probed_.timely >=
         std::clamp(GetLimitBytes() / kProbesPerWindow, GetFrameBytes() / 2.0, kMaxBytesPerProbe);
}

void BacklogWindow::OnProbeSent(TimePoint send_time) {
  probed_ = sent_;
  probes_.push_back({send_time, sent_});
  if (sent_.late - confirmed_.late >= delay_limit_bytes_ / 2) last_use_time_ = send_time;
}

void BacklogWindow::ConfirmBytes(TimePoint send_time) {
  for (; !probes_.empty() && probes_.front().send_time <= send_time; probes_.pop_front())
    confirmed_ = probes_.front().sent;
}

void BacklogWindow::OnProbeReply(const Reply& reply, const QueueEstimator& estimator,
                                 TimePoint now) {
  const double start_bytes = confirmed_.late;
  ConfirmBytes(reply.send_time);
  base_round_trip_ = std::min(base_round_trip_, reply.round_trip);
  const QueueSignal signal = estimator.GetSignal(base_round_trip_);
  DetectOverflow(signal);
  const double target = ToSeconds(GetTargetDelay(signal, reply.reorder_window));
  const double delay = ToSeconds(signal.queue_delay + reply.input_delay);
  // In each round trip the limit changes by the bytes that the queue lacks, or has in excess. On an
  // empty path it doubles.
  const double growth =
      std::max((target - delay) / (ToSeconds(base_round_trip_) + std::max(delay, target)),
               1 - (2 * delay / target));
  if (growth < 0 || last_use_time_ >= reply.send_time) {
    delay_limit_bytes_ =
        std::max(delay_limit_bytes_ + (growth * (confirmed_.late - start_bytes)), kMinLimitBytes);
  }
  guaranteed_limit_bytes_ = guaranteed_bytes_per_second_ * ToSeconds(now - reply.send_time);
  // An input delay is measured and not inferred, so it is no reason to stop yielding.
  const double excess = ToSeconds(signal.queue_delay) - target;
  if (!AccumulateExcess(excess, reply, now)) return;
  // A steady delay is a changed path or another tenant's standing queue. Any other is noise.
  const Duration variation = reply.round_trip - min_excess_round_trip_ + signal.noise;
  if (variation <= kMaxScale * kTargetDelay) {
    base_round_trip_ = min_excess_round_trip_;
  } else {
    suspension_end_ = now + kSuspensionTime;
  }
}

void BacklogWindow::OnCongestion(double bytes_per_second) {
  guaranteed_bytes_per_second_ = std::min(guaranteed_bytes_per_second_, bytes_per_second / 2);
  suspension_end_ = {};
}

double BacklogWindow::GetLimitBytes() const {
  return IsSuspended() ? std::numeric_limits<double>::infinity()
                       : delay_limit_bytes_ + guaranteed_limit_bytes_;
}

// A lone loss, or one without a queue, is random or a partition's. Taken for an overflow, it would
// lower this link's target, and so its share beside other late links.
void BacklogWindow::DetectOverflow(const QueueSignal& signal) {
  max_queue_delay_ = std::max(max_queue_delay_, signal.queue_delay);
  recent_loss_count_ -= recent_loss_count_ / kLossTrackingProbes;
  if (std::exchange(last_loss_time_, signal.loss_time) < signal.loss_time &&
      signal.queue_delay > kTargetDelay / 2) {
    has_overflowed_ |= ++recent_loss_count_ >= kOverflowLossCount;
  }
}

// The target falls as the limit for each waiting stream rises, so the streams of all links converge
// to equal shares, although each link measures its base round trip with another error.
Duration BacklogWindow::GetTargetDelay(const QueueSignal& signal, Duration reorder_window) const {
  const double share_bytes = kSmallShareBytes * static_cast<double>(waiting_stream_count_);
  const double scale = 1 + ((kMaxScale - 1) * share_bytes / (share_bytes + delay_limit_bytes_));
  const Duration target =
      FromSeconds(scale * ToSeconds(kTargetDelay)) + std::max(signal.noise, reorder_window);
  if (!has_overflowed_) return target;
  // A buffer may be too shallow for that target.
  const Duration buffer_part = std::max(max_queue_delay_ / kTargetsPerBuffer, kMinTargetDelay);
  return std::min(target, FromSeconds(scale * ToSeconds(buffer_part)) + (reorder_window / 2));
}

bool BacklogWindow::AccumulateExcess(double excess_seconds, const Reply& reply, TimePoint now) {
  const Duration interval = now - std::max(reply.send_time, std::exchange(last_reply_time_, now));
  if (IsSuspended() || (excess_seconds > 0 && delay_limit_bytes_ > kMinLimitBytes)) return false;
  if (excess_square_seconds_ == 0 || reply.round_trip < min_excess_round_trip_)
    min_excess_round_trip_ = reply.round_trip;
  const double max_excess_seconds =
      kMaxExcessSquareSeconds / (kMinExcessRoundTrips * ToSeconds(reply.round_trip));
  excess_square_seconds_ += std::min(excess_seconds, max_excess_seconds) * ToSeconds(interval);
  excess_square_seconds_ = std::max(excess_square_seconds_, 0.0);
  if (excess_square_seconds_ < kMaxExcessSquareSeconds) return false;
  excess_square_seconds_ = 0;
  return true;
}

}  // namespace cutover
