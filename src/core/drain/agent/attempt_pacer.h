#pragma once

#include <cstdint>
#include <functional>

#include "directory/store/store_client.h"

namespace cutover {

// Spaces out one source's attempts while the directory is slow, so that those in progress finish
// and operators' commands are answered. All sources see the same delay and scale it by their
// number, so the delay sets the fleet's rate without any message (journal/attempt-pacing.md).
// A large drain also yields to the claims of a recovery (journal/recovery-storm.md).
// It has StoreClient's thread.
class AttemptPacer {
 public:
  // `on_first_turn` runs when IsWaitingForFirstTurn becomes false.
  AttemptPacer(StoreClient& store, std::function<void()> on_first_turn);

  // For each new drain, with EvacuationPlan.fleet_source_count. 0 turns the pacing off.
  void Start(uint32_t source_count);

  bool IsWaitingForFirstTurn() const { return first_turn_ != nullptr; }
  // kNever before the first turn.
  TimePoint GetNextStartTime() const;
  bool IsWaiting() const { return store_.GetTimers().Now() < GetNextStartTime(); }
  void RecordStart();

 private:
  void ScheduleFirstTurn(int remaining_try_count);
  Duration GetSourceInterval() const;
  double GetRecoveryFactor() const;
  void OnAttachmentChange();
  bool IsInTurn() const;
  void OnAnswer(Duration latency);

  StoreClient& store_;
  std::function<void()> on_first_turn_;
  uint32_t source_count_ = 0;
  // The mean time between two starts in the whole fleet.
  Duration fleet_interval_{};
  // The lowest latency, which is that of a directory without a queue.
  Duration base_latency_ = Duration::max();
  bool is_congested_ = false;
  // When the last turn began, and the attempts that have started in it.
  TimePoint turn_time_;
  int turn_start_count_ = 0;
  // Of this source's interval. It is random, so that sources do not start together.
  double next_fraction_ = 0;
  RequestHandle first_turn_;
  RequestHandle answer_watch_;
  RequestHandle attachment_watch_;
};

}  // namespace cutover
