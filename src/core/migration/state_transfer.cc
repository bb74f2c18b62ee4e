#include "migration/state_transfer.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// Every receiver accepts this much beyond what it has acknowledged.
constexpr uint64_t kMinWindowBytes = 24 * kStateChunkBytes;
// Its acknowledgments may offer more. This carries 10 Gbit/s over a round trip of 13 ms.
constexpr uint32_t kMaxWindowBytes = 16 << 20;
// A longer delay beyond the base round trip is a queue, which must not raise the window.
constexpr Duration kMaxHostDelay = 2ms;
constexpr uint32_t kChunksPerAcknowledgment = 12;
// The count keeps a state that only waits for its turn on the link from timing out.
constexpr Duration kProgressTimeout = 10s;
constexpr uint32_t kMinRepeatsBeforeTimeout = 16;
constexpr uint32_t kMaxStateBytes = 1 << 30;
// A buffer up to this size is kept for the next state.
constexpr size_t kMaxRetainedBytes = 1 << 20;
// What a held chunk takes besides its data.
constexpr uint64_t kHeldChunkOverheadBytes = 128;
// A small state passes within the burst of a slow link, so it says little about a larger one.
constexpr double kMaxExtrapolation = 2;
// Any datacenter's path carries more, and a FINAL within its budget then takes under 10 ms.
constexpr double kAssumedBytesPerSecond = 16 << 20;

uint32_t GetChunkCount(size_t size_bytes) {
  return static_cast<uint32_t>((size_bytes + kStateChunkBytes - 1) / kStateChunkBytes);
}

}  // namespace

StateSender::StateSender(const Attempt& attempt)
    : attempt_(attempt), repeat_timer_(attempt.GetContext().timers, [this] { OnRepeatTimer(); }) {}

void StateSender::OnRepeatTimer() {
  if (is_waiting_for_link_) return SendChunks();
  // The chunks may only be in a slow link's queue, which repeats would fill. A pong rules that out.
  if (!IsUrgent() && sent_offset_ - acknowledged_offset_ > kStateChunkBytes &&
      !attempt_.GetLink().HasPongAfter(states_.front().last_chunk_time)) {
    attempt_.GetLink().SendPing(attempt_.GetContext().timers.Now());
    return repeat_timer_.StartAfter(attempt_.GetRepeatInterval());
  }
  sent_offset_ = acknowledged_offset_;
  has_heavy_loss_ |= ++repeat_count_ > 1;
  SendChunks();
}

size_t StateSender::Start(const wire::VmState& state, bool is_guest_paused) {
  const TimePoint now = attempt_.GetContext().timers.Now();
  const TimePoint repeat_time =
      states_.empty() || is_waiting_for_link_ ? kNever : repeat_timer_.GetDeadline();
  if (states_.empty()) last_progress_time_ = now;
  PendingState& pending = states_.emplace_back(PendingState{
      std::exchange(spare_buffer_, {}), end_offset_, !state.padding().empty(), now, now});
  state.SerializeToString(&pending.encoded);
  end_offset_ = pending.GetEndOffset();
  if (is_guest_paused || pending.has_padding) {
    urgent_end_offset_ = end_offset_;
    inherited_window_bytes_ = sent_offset_ - acknowledged_offset_;
  }
  // The handoff's timeout needs samples of the round trip.
  if (!state.is_final()) attempt_.GetLink().Probe(now);
  SendChunks();
  if (!is_waiting_for_link_ && repeat_time != kNever) repeat_timer_.StartNoLaterThan(repeat_time);
  return pending.encoded.size();
}

bool StateSender::HasRoom() const {
  return sent_offset_ == end_offset_ && repeat_count_ == 0 &&
         GetUnacknowledgedBytes() < GetWindowBytes();
}

bool StateSender::OnAcknowledgment(const wire::AttemptMessage& message) {
  if (message.state_sequence() <= acknowledged_sequence_ ||
      message.state_sequence() > GetLastSequence() || !repeat_timer_.IsActive()) {
    return false;
  }
  const PendingState& state = states_[message.state_sequence() - acknowledged_sequence_ - 1];
  const uint64_t offset = std::min(state.start_offset + (message.chunk_index() * kStateChunkBytes),
                                   state.GetEndOffset());
  if (offset <= acknowledged_offset_ || message.chunk_index() > GetChunkCount(state.encoded.size()))
    return false;
  acknowledged_offset_ = offset;
  sent_offset_ = std::max(sent_offset_, offset);
  offered_window_bytes_ = message.state_bytes();
  repeat_count_ = 0;
  last_progress_time_ = attempt_.GetContext().timers.Now();
  while (!states_.empty() && states_.front().GetEndOffset() <= offset) RemoveAcknowledgedState();
  states_.empty() ? repeat_timer_.Stop() : SendChunks();
  return true;
}

void StateSender::RemoveAcknowledgedState() {
  PendingState& state = states_.front();
  transfer_bytes_ = state.encoded.size();
  transfer_time_ = attempt_.GetContext().timers.Now() - state.start_time;
  if (transfer_bytes_ > kMinWindowBytes)
    chunk_time_ = transfer_time_ / GetChunkCount(transfer_bytes_);
  if (state.has_padding) {
    const Duration round_trip = attempt_.GetLink().GetQueueEstimator().GetBaseRoundTrip();
    const Duration duration = std::max<Duration>(transfer_time_ - round_trip, 1us);
    measured_rate_ = std::max(measured_rate_.value_or(0),
                              static_cast<double>(transfer_bytes_) / ToSeconds(duration));
  }
  if (state.encoded.capacity() <= kMaxRetainedBytes) spare_buffer_ = std::move(state.encoded);
  states_.pop_front();
  ++acknowledged_sequence_;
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
  return static_cast<uint64_t>(static_cast<double>(transfer_bytes_) *
                               std::min(ratio, kMaxExtrapolation));
}

double StateSender::GetFinalRate() const {
  const Duration round_trip = attempt_.GetLink().GetQueueEstimator().GetBaseRoundTrip();
  return std::min({measured_rate_.value_or(kAssumedBytesPerSecond), kAssumedBytesPerSecond,
                   kMinWindowBytes / ToSeconds(std::max<Duration>(round_trip, 1us))});
}

// Only a running guest's state is paced, so only its window follows the path's rate.
uint64_t StateSender::GetWindowBytes() const {
  if (repeat_count_ > 0) return kMinWindowBytes;
  if (IsUrgent()) return kMinWindowBytes + inherited_window_bytes_;
  Link& link = attempt_.GetLink();
  const Duration base_round_trip = link.GetQueueEstimator().GetBaseRoundTrip();
  const double path_bytes =
      attempt_.GetContext().scheduler.GetUncappedRate(attempt_.GetDestination()) *
      ToSeconds(std::clamp(link.GetRoundTrip(), base_round_trip, base_round_trip + kMaxHostDelay));
  const double window_bytes = std::min<double>(
      path_bytes + (kChunksPerAcknowledgment * kStateChunkBytes), offered_window_bytes_);
  return std::max(kMinWindowBytes, static_cast<uint64_t>(window_bytes));
}

void StateSender::SendChunks() {
  EgressScheduler& scheduler = attempt_.GetContext().scheduler;
  const HostRef& destination = attempt_.GetDestination();
  const TimePoint now = attempt_.GetContext().timers.Now();
  is_waiting_for_link_ = false;
  for (const uint64_t end = std::min(end_offset_, acknowledged_offset_ + GetWindowBytes());
       sent_offset_ < end; SendNextChunk()) {
    const TimePoint send_time = scheduler.GetStateSendTime(destination);
    if (send_time > now && (!IsUrgent() || repeat_count_ > 1)) {
      is_waiting_for_link_ = true;
      if (repeat_count_ == 0) scheduler.OnStateDelayed(destination);
      repeat_timer_.StartAt(send_time);
      return;
    }
  }
  // On a slow link, an earlier repeat would only queue behind the chunks that it repeats.
  const uint32_t pending_count =
      std::min(GetChunkCount(sent_offset_ - acknowledged_offset_), kChunksPerAcknowledgment);
  const Duration queue_time =
      std::min(chunk_time_ * pending_count, attempt_.GetContext().options.handoff_timeout / 4);
  repeat_timer_.StartAfter((attempt_.GetRepeatInterval() * (1 + std::min(repeat_count_, 3U))) +
                           queue_time);
}

void StateSender::SendNextChunk() {
  const auto state =
      std::ranges::upper_bound(states_, sent_offset_, {}, &PendingState::GetEndOffset);
  const uint64_t offset = sent_offset_ - state->start_offset;
  wire::AttemptMessage message;
  message.set_kind(wire::AttemptMessage::STATE_CHUNK);
  message.set_state_sequence(acknowledged_sequence_ + 1 + (state - states_.begin()));
  message.set_chunk_index(GetChunkCount(offset));
  message.set_state_bytes(static_cast<uint32_t>(state->encoded.size()));
  message.set_data(state->encoded.substr(offset, kStateChunkBytes));
  state->last_chunk_time = attempt_.GetContext().timers.Now();
  sent_offset_ += message.data().size();
  attempt_.GetContext().scheduler.OnStateSent(attempt_.GetDestination(), message.data().size());
  attempt_.Send(std::move(message), Urgency::kUrgent);
}

// The buffers grow with what has arrived, and not with what the sender claims.
uint64_t StateReceiver::TakeGrowthBytes(const wire::AttemptMessage& message) {
  const uint64_t size_bytes = encoded_.size() + held_bytes_ + message.data().size();
  if (size_bytes <= std::max(charged_bytes_, kMinWindowBytes)) return 0;
  charged_bytes_ = 2 * size_bytes;
  return charged_bytes_;
}

void StateReceiver::AddChunk(const wire::AttemptMessage& message) {
  const Position position{message.state_sequence(), message.chunk_index()};
  const size_t offset = message.chunk_index() * kStateChunkBytes;
  if (message.state_bytes() > kMaxStateBytes || offset >= message.state_bytes() ||
      message.data().size() != std::min(kStateChunkBytes, message.state_bytes() - offset)) {
    return;
  }
  if (position < GetNextPosition()) {
    is_acknowledgment_due_ = true;
  } else if (position == GetNextPosition()) {
    AppendChunk(message.state_bytes(), message.data());
  } else if (held_bytes_ < kMaxWindowBytes &&
             held_chunks_.emplace(position, HeldChunk{message.state_bytes(), message.data()})
                 .second) {
    held_bytes_ += kHeldChunkOverheadBytes + message.data().size();
  }
}

StateReceiver::Position StateReceiver::GetNextPosition() const {
  return chunk_count_ == GetChunkCount(state_bytes_) ? Position{sequence_ + 1, 0}
                                                     : Position{sequence_, chunk_count_};
}

void StateReceiver::AppendChunk(uint32_t state_bytes, const std::string& data) {
  if (GetNextPosition().second == 0) {
    ++sequence_;
    state_bytes_ = state_bytes;
    chunk_count_ = 0;
    encoded_.reserve(std::min<uint64_t>(state_bytes, kMinWindowBytes));
  }
  if (state_bytes != state_bytes_) return;
  encoded_ += data;
  is_acknowledgment_due_ |= ++chunk_count_ % kChunksPerAcknowledgment == 0;
}

std::optional<std::string> StateReceiver::TakeState() {
  while (encoded_.empty() || encoded_.size() < state_bytes_) {
    if (held_chunks_.empty() || held_chunks_.begin()->first > GetNextPosition())
      return std::nullopt;
    const auto chunk = held_chunks_.extract(held_chunks_.begin());
    held_bytes_ -= kHeldChunkOverheadBytes + chunk.mapped().data.size();
    if (chunk.key() == GetNextPosition())
      AppendChunk(chunk.mapped().state_bytes, chunk.mapped().data);
  }
  is_acknowledgment_due_ = true;
  charged_bytes_ = held_bytes_;
  return std::exchange(encoded_, {});
}

std::optional<wire::AttemptMessage> StateReceiver::TakeAcknowledgment() {
  if (!std::exchange(is_acknowledgment_due_, false)) return std::nullopt;
  wire::AttemptMessage message;
  message.set_kind(wire::AttemptMessage::STATE_ACK);
  message.set_state_sequence(sequence_);
  message.set_chunk_index(chunk_count_);
  message.set_state_bytes(kMaxWindowBytes);
  return message;
}

}  // namespace cutover
