#include "channel/backlog_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "channel/network.h"

namespace cutover {
namespace {

// Above that of pages, which therefore yield to a backlog, and well below a switch's buffer.
constexpr Duration kTargetDelay = 500us;
// The rest of a shallow buffer is for the target's rise, and for bursts.
constexpr int kTargetsPerBuffer = 8;
// A shorter queue cannot be told from jitter, and a window would never grow.
constexpr Duration kMinTargetDelay = 75us;
// The target triples if the limit is at most this for each waiting stream.
constexpr double kSmallShareBytes = 1500;
constexpr double kInitialLimitBytes = 2 * kMaxPacketBytes;
// The least limits hold a share against pages. Those of a whole rack's links must fit one buffer,
// so a host divides this among its links.
constexpr double kHostMinLimitBytes = 256 << 10;
constexpr double kMinLimitBytes = 4096;
// A path whose hosts pause has long delays at any limit, which must not starve a late stream. So
// its least limit grows by this for each second of noise beyond what a quiet path has.
constexpr double kNoiseBytesPerSecond = 128e6;
constexpr Duration kMaxQuietNoise = 2 * kTargetDelay;
// For each round trip. They let the streams that share a bottleneck converge to equal shares.
constexpr double kIncreaseBytes = 4000;
constexpr double kIncreaseBytesPerStream = 1000;
constexpr double kMaxAdditiveGrowth = 0.25;
constexpr double kProbesPerWindow = 8;
// The bytes between two probes make their delays differ, which would count as noise.
constexpr double kMaxBytesPerProbe = 4 * kMaxPacketBytes;
constexpr Duration kForeignQueueTime = 100ms;
constexpr int kForeignTrackingProbes = 64;
// An overflow takes three lost probes in about this many.
constexpr double kLossTrackingProbes = 32;
constexpr double kOverflowLossCount = 2.2;
// What is left of that count about 100 probes later.
constexpr double kForgottenLossCount = 0.1;

}  // namespace

BacklogWindow::BacklogWindow(double sustained_bytes, Duration round_trip, size_t link_count,
                             TimePoint now)
    : limit_bytes_(kInitialLimitBytes + sustained_bytes),
      min_limit_bytes_(std::clamp(kHostMinLimitBytes / static_cast<double>(link_count),
                                  kMinLimitBytes, kInitialLimitBytes)),
      last_loss_time_(now),
      last_decrease_time_(now),
      base_round_trip_(round_trip) {}

bool BacklogWindow::HasRoom() const {
  return sent_.late - confirmed_.late < limit_bytes_ + sent_.timely - confirmed_.timely;
}

uint32_t BacklogWindow::GetFrameBytes() const {
  return static_cast<uint32_t>(std::min<double>(limit_bytes_ / 2, kMaxPacketBytes));
}

bool BacklogWindow::IsProbeDue() const {
  return sent_.late - probed_.late + sent_.timely - probed_.timely >=
         std::clamp(limit_bytes_ / kProbesPerWindow, GetFrameBytes() / 2.0, kMaxBytesPerProbe);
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
  const bool is_overflow = DetectOverflow(signal);
  Duration margin = ScaleTarget(kTargetDelay) + std::max(signal.noise, reorder_window);
  if (has_overflowed_) {
    const Duration buffer_part = std::max(max_queue_delay_ / kTargetsPerBuffer, kMinTargetDelay);
    margin = std::min(margin, ScaleTarget(buffer_part) + (reorder_window / 2));
  }
  const Duration target = margin + (is_overflow ? Duration() : foreign_delay_);
  // One delayed probe stops the growth, and only several lower the limit.
  const Duration delay = round_trip - base_round_trip_ + input_delay;
  if (delay < target) {
    starved_since_ = kNever;
    if (last_use_time_ < send_time) return;
    limit_bytes_ += (confirmed_.late - start_bytes) *
                    GetGrowthRate(ToSeconds(target - delay) / ToSeconds(margin));
  } else if (standing_delay > target && signal.start_time >= last_decrease_time_) {
    LowerLimit(standing_delay, target, now - send_time, now);
  }
  // The noise includes up to half of the base round trip, which a long quiet path has too.
  const Duration jitter = signal.noise - (base_round_trip_ / 2);
  // A slow link's own frames make it jitter, and overflow its buffer at that limit.
  if (!has_overflowed_ || recent_loss_count_ < kForgottenLossCount)
    RaiseLimit(kNoiseBytesPerSecond * ToSeconds(jitter - kMaxQuietNoise));
}

// A lone loss, or one without a long queue, is random or a partition's. Taken for an overflow, it
// would lower this link's target, and so its share beside other late links.
bool BacklogWindow::DetectOverflow(const QueueSignal& signal) {
  max_queue_delay_ = std::max(max_queue_delay_, signal.queue_delay);
  recent_loss_count_ -= recent_loss_count_ / kLossTrackingProbes;
  if (std::exchange(last_loss_time_, signal.loss_time) >= signal.loss_time ||
      signal.queue_delay < std::max(max_queue_delay_ / 2, 2 * kMinTargetDelay) ||
      ++recent_loss_count_ < kOverflowLossCount) {
    return false;
  }
  has_overflowed_ = true;
  min_limit_bytes_ = kMinLimitBytes;
  return true;
}

// Growth in proportion to the limit preserves unequal shares, so it ends at half of the target.
double BacklogWindow::GetGrowthRate(double headroom) const {
  const double stream_bytes = kIncreaseBytesPerStream * static_cast<double>(waiting_stream_count_);
  return std::clamp((2 * headroom) - 1, 0.0, 1.0) +
         std::min((kIncreaseBytes + stream_bytes) / limit_bytes_, kMaxAdditiveGrowth);
}

// Links measure their base round trips with different errors. With equal targets, the one that
// underestimates the queue would hold all others at their least limits.
Duration BacklogWindow::ScaleTarget(Duration target) const {
  const double ratio = kSmallShareBytes * static_cast<double>(waiting_stream_count_) / limit_bytes_;
  return FromSeconds(ToSeconds(target) * (1 + (2 * std::sqrt(std::min(ratio, 1.0)))));
}

void BacklogWindow::LowerLimit(Duration queue_delay, Duration target, Duration round_trip,
                               TimePoint now) {
  // It removes the bytes that queue beyond half of the target.
  const double excess = ToSeconds(queue_delay - target / 2) / ToSeconds(round_trip);
  limit_bytes_ = std::max(limit_bytes_ * std::max(1 - excess, 0.5), min_limit_bytes_);
  last_decrease_time_ = now;
  if (limit_bytes_ > min_limit_bytes_) return;
  starved_since_ = std::min(starved_since_, now);
  if (now - starved_since_ >= kForeignQueueTime) foreign_delay_ = queue_delay;
}

}  // namespace cutover
