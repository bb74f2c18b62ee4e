#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "migration/attempt.h"

// Carries the VmStates of an attempt, in order, as chunks in control messages. So FINAL never
// queues behind pages, and a lost packet costs a few milliseconds and not a TCP timeout.
namespace cutover {

inline constexpr size_t kStateChunkBytes = kMaxAttemptMessageBytes - 64;

class StateSender {
 public:
  explicit StateSender(const Attempt& attempt);

  // Queues `state` behind those that are unacknowledged, and returns its encoded size. A running
  // guest's state waits for the egress scheduler, as does every repetition but the first.
  size_t Start(const wire::VmState& state, bool is_guest_paused = true);
  void Stop() { repeat_timer_.Stop(); }
  // States are numbered from 1.
  uint64_t GetLastSequence() const { return acknowledged_sequence_ + states_.size(); }
  uint64_t GetAcknowledgedSequence() const { return acknowledged_sequence_; }
  uint64_t GetUnacknowledgedBytes() const { return end_offset_ - acknowledged_offset_; }
  // True once after a repetition has itself timed out, as under heavy loss.
  bool TakeHeavyLoss() { return std::exchange(has_heavy_loss_, false); }
  // True if the first chunk of a further state would wait for no other.
  bool HasRoom() const;
  // The size of a state that would be acknowledged within `duration`, judging by the last one.
  uint64_t GetMaxBytesWithin(Duration duration) const;
  // The bytes per second at which FINAL will arrive: those of the fastest state with padding, or a
  // cautious assumption. Other states are paced, and may only have met a loss or a frozen host.
  double GetFinalRate() const;

  // Fails if chunks have been repeated for long without progress. Keepalives do not show that,
  // since a path may drop only large packets.
  absl::Status CheckProgress() const;

  // Returns true if the acknowledgment is progress.
  bool OnAcknowledgment(const wire::AttemptMessage& message);

 private:
  // Offsets count the bytes of all of the attempt's states.
  struct PendingState {
    uint64_t GetEndOffset() const { return start_offset + encoded.size(); }

    std::string encoded;
    uint64_t start_offset = 0;
    bool has_padding = false;
    TimePoint start_time;
    TimePoint last_chunk_time;
  };

  void RemoveAcknowledgedState();
  void OnRepeatTimer();
  bool IsUrgent() const { return acknowledged_offset_ < urgent_end_offset_; }
  uint64_t GetWindowBytes() const;
  void SendChunks();
  void SendNextChunk();

  const Attempt& attempt_;
  std::deque<PendingState> states_;
  // An earlier state's storage, so that FINAL's encoding touches no new memory.
  std::string spare_buffer_;
  uint64_t acknowledged_sequence_ = 0;
  uint64_t acknowledged_offset_ = 0;
  uint64_t sent_offset_ = 0;
  uint64_t end_offset_ = 0;
  // The end of the last state that is not paced, and what was in flight ahead of it.
  uint64_t urgent_end_offset_ = 0;
  uint64_t inherited_window_bytes_ = 0;
  // Of the last acknowledged state.
  uint64_t transfer_bytes_ = 0;
  Duration transfer_time_{};
  // For each chunk of the last state that was larger than the least window.
  Duration chunk_time_{};
  TimePoint last_progress_time_;
  std::optional<double> measured_rate_;
  uint32_t repeat_count_ = 0;
  // 0 from a destination that accepts only the least window.
  uint32_t offered_window_bytes_ = 0;
  bool has_heavy_loss_ = false;
  // While it is true, the timer resumes sending and repeats nothing.
  bool is_waiting_for_link_ = false;
  Timer repeat_timer_;
};

class StateReceiver {
 public:
  // What the host's account must allow before AddChunk(message).
  uint64_t TakeGrowthBytes(const wire::AttemptMessage& message);
  void AddChunk(const wire::AttemptMessage& message);
  // Returns each encoded state once, in order, when all of its chunks have arrived.
  std::optional<std::string> TakeState();
  // Returns a STATE_ACK if one is due. It covers each state that TakeState has returned.
  std::optional<wire::AttemptMessage> TakeAcknowledgment();

 private:
  // A state's sequence, and a chunk's index in it.
  using Position = std::pair<uint64_t, uint32_t>;

  struct HeldChunk {
    uint32_t state_bytes = 0;
    std::string data;
  };

  Position GetNextPosition() const;
  void AppendChunk(uint32_t state_bytes, const std::string& data);

  // Of the last state whose first chunk has arrived.
  uint64_t sequence_ = 0;
  uint32_t state_bytes_ = 0;
  uint32_t chunk_count_ = 0;
  std::string encoded_;
  // Those behind a gap.
  std::map<Position, HeldChunk> held_chunks_;
  uint64_t held_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
  bool is_acknowledgment_due_ = false;
};

}  // namespace cutover
