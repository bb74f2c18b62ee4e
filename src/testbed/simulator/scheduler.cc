#include "simulator/scheduler.h"

#include <algorithm>
#include <functional>

#include "base/check.h"

namespace cutover::simulator {

void Scheduler::ScheduleAt(TimePoint time, Action action) {
  size_t slot = actions_.size();
  if (free_slots_.empty()) {
    actions_.push_back(std::move(action));
  } else {
    slot = free_slots_.back();
    free_slots_.pop_back();
    actions_[slot] = std::move(action);
  }
  heap_.push_back({std::max(time, now_), next_sequence_++, slot});
  std::ranges::push_heap(heap_, std::greater());
}

void Scheduler::ScheduleOn(Scheduler& target, Duration delay, Action action) {
  CUTOVER_CHECK(delay >= kMinLatency);
  RunOn(target, [&target, time = now_ + delay, action = std::move(action)]() mutable {
    target.ScheduleAt(time, std::move(action));
  });
}

bool Scheduler::RunNextEvent(TimePoint end) {
  if (GetNextTime() >= end) {
    now_ = std::max(now_, end);
    return false;
  }
  std::ranges::pop_heap(heap_, std::greater());
  const Entry entry = heap_.back();
  heap_.pop_back();
  Action action = std::move(actions_[entry.slot]);
  free_slots_.push_back(entry.slot);
  now_ = entry.time;
  ++event_count_;
  action();
  return true;
}

}  // namespace cutover::simulator
