#pragma once

#include <absl/status/status.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "migration/attempt.h"

// Carries the VmStates of an attempt, one at a time, as chunks in control messages. So FINAL never
// queues behind pages, and a lost packet costs a few milliseconds and not a TCP timeout.
namespace cutover {

class StateSender {
 public:
  explicit StateSender(const Attempt& attempt);

  // The previous state must be acknowledged. Returns the encoded size. A running guest's state
  // waits for the egress scheduler, as does every repetition but the first.
  size_t Start(const wire::VmState& state, bool is_guest_paused = true);
  void Stop() { repeat_timer_.Stop(); }
  bool IsBusy() const { return acknowledged_count_ < chunk_count_; }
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
  void OnRepeatTimer();
  uint32_t GetWindowChunks() const;
  void SendChunks();

  const Attempt& attempt_;
  std::string encoded_;
  size_t encoded_bytes_ = 0;
  TimePoint start_time_;
  TimePoint last_chunk_time_;
  TimePoint last_progress_time_;
  Duration transfer_time_{};
  // For each chunk of the last state that was larger than the window.
  Duration chunk_time_{};
  bool has_padding_ = false;
  std::optional<double> measured_rate_;
  uint64_t sequence_ = 0;
  uint32_t chunk_count_ = 0;
  uint32_t acknowledged_count_ = 0;
  uint32_t sent_count_ = 0;
  uint32_t repeat_count_ = 0;
  // 0 from a destination that accepts only the least window.
  uint32_t offered_window_bytes_ = 0;
  bool is_guest_paused_ = false;
  // While it is true, the timer resumes sending and repeats nothing.
  bool is_waiting_for_link_ = false;
  Timer repeat_timer_;
};

class StateReceiver {
 public:
  explicit StateReceiver(const Attempt& attempt) : attempt_(attempt) {}

  // Returns the encoded state when its last chunk arrives, once. The caller then answers with
  // Acknowledge or with READY. Other chunks are acknowledged here.
  std::optional<std::string> OnChunk(const wire::AttemptMessage& message);
  // What OnChunk(message) may allocate.
  uint64_t GetGrowthBytes(const wire::AttemptMessage& message) const;
  void Acknowledge(bool is_connecting = false) const;

 private:
  const Attempt& attempt_;
  uint64_t sequence_ = 0;
  std::string encoded_;
  size_t state_bytes_ = 0;
  std::vector<bool> has_chunk_;
  uint32_t contiguous_count_ = 0;
};

}  // namespace cutover
