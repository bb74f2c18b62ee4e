#include "migration/state_transfer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "migration/convergence.h"

namespace cutover {
namespace {

constexpr size_t kChunkBytes = kMaxAttemptMessageBytes - 64;
// Every receiver accepts this many beyond those that it has acknowledged.
constexpr uint32_t kWindowChunks = 24;
// Its acknowledgments may offer more. This holds a round's forwarded writes.
constexpr size_t kMaxWindowBytes = kMaxForwardedBytes;
constexpr uint32_t kChunksPerAcknowledgment = 12;
// A running guest's state repeats more chunks than this only on evidence of a loss.
constexpr uint32_t kMaxBlindRepeatChunks = 1;
// The count keeps a state that only waits for its turn on the link from timing out.
constexpr Duration kProgressTimeout = 10s;
constexpr uint32_t kMinRepeatsBeforeTimeout = 16;
constexpr uint32_t kMaxStateBytes = 1 << 30;
// A buffer up to this size is kept for the next state.
constexpr size_t kMaxRetainedBytes = 1 << 20;
// A small state passes within the burst of a slow link, so it says little about a larger one.
constexpr double kMaxExtrapolation = 2;
// Any datacenter's path carries more, and a FINAL within its budget then takes under 10 ms.
constexpr double kAssumedBytesPerSecond = 16 << 20;

uint32_t GetChunkCount(size_t size_bytes) {
  return static_cast<uint32_t>((size_bytes + kChunkBytes - 1) / kChunkBytes);
}

}  // namespace

StateSender::StateSender(const Attempt& attempt)
    : attempt_(attempt), repeat_timer_(attempt.GetContext().timers, [this] { OnRepeatTimer(); }) {}

void StateSender::OnRepeatTimer() {
  if (is_waiting_for_link_) return SendChunks();
  // The chunks may only be in a slow link's queue, which repeats would fill. A pong rules that out.
  if (!is_guest_paused_ && sent_count_ - acknowledged_count_ > kMaxBlindRepeatChunks &&
      !attempt_.GetLink().HasPongAfter(last_chunk_time_)) {
    attempt_.GetLink().SendPing(attempt_.GetContext().timers.Now());
    return repeat_timer_.StartAfter(attempt_.GetRepeatInterval());
  }
  sent_count_ = acknowledged_count_;
  ++repeat_count_;
  SendChunks();
}

size_t StateSender::Start(const wire::VmState& state, bool is_guest_paused) {
  CUTOVER_CHECK(!IsBusy());
  last_progress_time_ = start_time_ = attempt_.GetContext().timers.Now();
  state.SerializeToString(&encoded_);
  encoded_bytes_ = encoded_.size();
  ++sequence_;
  has_padding_ = !state.padding().empty();
  is_guest_paused_ = is_guest_paused || has_padding_;
  chunk_count_ = GetChunkCount(encoded_.size());
  acknowledged_count_ = sent_count_ = repeat_count_ = 0;
  // The handoff's timeout needs samples of the round trip.
  if (!state.is_final()) attempt_.GetLink().Probe(attempt_.GetContext().timers.Now());
  SendChunks();
  return encoded_.size();
}

bool StateSender::OnAcknowledgment(const wire::AttemptMessage& message) {
  if (message.state_sequence() != sequence_ || message.chunk_index() <= acknowledged_count_ ||
      message.chunk_index() > chunk_count_ || !repeat_timer_.IsActive()) {
    return false;
  }
  acknowledged_count_ = message.chunk_index();
  offered_window_bytes_ = message.state_bytes();
  sent_count_ = std::max(sent_count_, acknowledged_count_);
  repeat_count_ = 0;
  last_progress_time_ = attempt_.GetContext().timers.Now();
  if (IsBusy()) {
    SendChunks();
  } else {
    repeat_timer_.Stop();
    transfer_time_ = attempt_.GetContext().timers.Now() - start_time_;
    if (chunk_count_ > kWindowChunks) chunk_time_ = transfer_time_ / chunk_count_;
    if (has_padding_) {
      const Duration round_trip = attempt_.GetLink().GetQueueEstimator().GetBaseRoundTrip();
      const Duration duration = std::max<Duration>(transfer_time_ - round_trip, 1us);
      measured_rate_ = std::max(measured_rate_.value_or(0),
                                static_cast<double>(encoded_bytes_) / ToSeconds(duration));
    }
    if (encoded_.capacity() > kMaxRetainedBytes) std::string().swap(encoded_);
  }
  return true;
}

absl::Status StateSender::CheckProgress() const {
  if (repeat_count_ < kMinRepeatsBeforeTimeout ||
      attempt_.GetContext().timers.Now() - last_progress_time_ < kProgressTimeout) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      fmt::format("{} answers, but has acknowledged none of the VM's state for {} s: the path may "
                  "drop large UDP packets",
                  attempt_.GetDestination().name, kProgressTimeout / 1s));
}

uint64_t StateSender::GetMaxBytesWithin(Duration duration) const {
  const double ratio = ToSeconds(duration) / ToSeconds(std::max<Duration>(transfer_time_, 1us));
  return static_cast<uint64_t>(static_cast<double>(encoded_bytes_) *
                               std::min(ratio, kMaxExtrapolation));
}

double StateSender::GetFinalRate() const {
  const Duration round_trip = attempt_.GetLink().GetQueueEstimator().GetBaseRoundTrip();
  return std::min({measured_rate_.value_or(kAssumedBytesPerSecond), kAssumedBytesPerSecond,
                   kWindowChunks * kChunkBytes / ToSeconds(std::max<Duration>(round_trip, 1us))});
}

// Only a running guest's state is paced, so only its window follows the path's rate.
uint32_t StateSender::GetWindowChunks() const {
  if (is_guest_paused_ || repeat_count_ > 0) return kWindowChunks;
  const double path_bytes =
      attempt_.GetContext().scheduler.GetUncappedRate(attempt_.GetDestination()) *
      ToSeconds(attempt_.GetLink().GetQueueEstimator().GetBaseRoundTrip());
  const double window_bytes = std::min<double>(
      path_bytes + (kChunksPerAcknowledgment * kChunkBytes), offered_window_bytes_);
  return std::max(kWindowChunks, static_cast<uint32_t>(window_bytes / kChunkBytes));
}

void StateSender::SendChunks() {
  EgressScheduler& scheduler = attempt_.GetContext().scheduler;
  const HostRef& destination = attempt_.GetDestination();
  const TimePoint now = attempt_.GetContext().timers.Now();
  is_waiting_for_link_ = false;
  for (const uint32_t end = std::min(chunk_count_, acknowledged_count_ + GetWindowChunks());
       sent_count_ < end; ++sent_count_) {
    const TimePoint send_time = scheduler.GetStateSendTime(destination);
    if (send_time > now && (!is_guest_paused_ || repeat_count_ > 1)) {
      is_waiting_for_link_ = true;
      if (repeat_count_ == 0) scheduler.OnStateDelayed(destination);
      repeat_timer_.StartAt(send_time);
      return;
    }
    wire::AttemptMessage message;
    message.set_kind(wire::AttemptMessage::STATE_CHUNK);
    message.set_state_sequence(sequence_);
    message.set_chunk_index(sent_count_);
    message.set_state_bytes(static_cast<uint32_t>(encoded_.size()));
    message.set_data(encoded_.substr(sent_count_ * kChunkBytes, kChunkBytes));
    last_chunk_time_ = now;
    scheduler.OnStateSent(destination, message.data().size());
    attempt_.Send(std::move(message), Urgency::kUrgent);
  }
  // On a slow link, an earlier repeat would only queue behind the chunks that it repeats.
  const uint32_t pending_count =
      std::min(sent_count_ - acknowledged_count_, kChunksPerAcknowledgment);
  const Duration queue_time =
      std::min(chunk_time_ * pending_count, attempt_.GetContext().options.handoff_timeout / 4);
  repeat_timer_.StartAfter((attempt_.GetRepeatInterval() * (1 + std::min(repeat_count_, 3U))) +
                           queue_time);
}

std::optional<std::string> StateReceiver::OnChunk(const wire::AttemptMessage& message) {
  const bool is_complete = contiguous_count_ == has_chunk_.size();
  if (is_complete && message.state_sequence() == sequence_ + 1 &&
      message.state_bytes() <= kMaxStateBytes) {
    ++sequence_;
    state_bytes_ = message.state_bytes();
    has_chunk_.assign(GetChunkCount(state_bytes_), false);
    contiguous_count_ = 0;
    encoded_.reserve(std::min(state_bytes_, kWindowChunks * kChunkBytes));
  }
  const uint32_t index = message.chunk_index();
  const size_t offset = index * kChunkBytes;
  if (message.state_sequence() != sequence_ || index >= has_chunk_.size() ||
      offset >= (contiguous_count_ * kChunkBytes) + kMaxWindowBytes ||
      message.data().size() != std::min(kChunkBytes, state_bytes_ - offset)) {
    return std::nullopt;
  }
  if (has_chunk_[index]) {
    Acknowledge();
    return std::nullopt;
  }
  has_chunk_[index] = true;
  // It grows with what has arrived, and not with what the sender claims.
  encoded_.resize(std::max(encoded_.size(), offset + message.data().size()));
  message.data().copy(encoded_.data() + offset, message.data().size());
  const uint32_t previous_count = contiguous_count_;
  while (contiguous_count_ < has_chunk_.size() && has_chunk_[contiguous_count_]) {
    ++contiguous_count_;
  }
  if (contiguous_count_ == has_chunk_.size()) return std::exchange(encoded_, {});
  if (contiguous_count_ / kChunksPerAcknowledgment != previous_count / kChunksPerAcknowledgment) {
    Acknowledge();
  }
  return std::nullopt;
}

uint64_t StateReceiver::GetGrowthBytes(const wire::AttemptMessage& message) const {
  const size_t end =
      std::min({(size_t{message.chunk_index()} + 1) * kChunkBytes, size_t{message.state_bytes()},
                (contiguous_count_ * kChunkBytes) + kMaxWindowBytes + kChunkBytes});
  const size_t capacity = std::max(encoded_.capacity(), kWindowChunks * kChunkBytes);
  return end <= capacity ? 0 : std::max(end, 2 * capacity);
}

void StateReceiver::Acknowledge(bool is_connecting) const {
  wire::AttemptMessage message;
  message.set_kind(wire::AttemptMessage::STATE_ACK);
  message.set_state_sequence(sequence_);
  message.set_chunk_index(contiguous_count_);
  message.set_state_bytes(kMaxWindowBytes);
  message.set_is_connecting(is_connecting);
  attempt_.Send(std::move(message), Urgency::kUrgent);
}

}  // namespace cutover
