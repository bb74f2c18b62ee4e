#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace cutover::simulator {

using Action = absl::AnyInvocable<void()>;

inline constexpr TimePoint kStartTime{1s};

// The shortest time between a cause on one machine and its effect on another.
inline constexpr Duration kMinLatency = 50us;

// A queue of events in virtual time. Events with equal times run in the order of their scheduling.
// One thread uses it at a time.
class alignas(64) Scheduler final : public Clock {
 public:
  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;

  TimePoint Now() const override { return now_; }
  TimePoint GetNextTime() const { return heap_.empty() ? kNever : heap_.front().time; }
  uint64_t GetEventCount() const { return event_count_; }

  // A `time` in the past means now.
  void ScheduleAt(TimePoint time, Action action);
  void ScheduleAfter(Duration delay, Action action) { ScheduleAt(now_ + delay, std::move(action)); }

  // Schedules on a scheduler that another thread may be running. `delay` is at least kMinLatency.
  void ScheduleOn(Scheduler& target, Duration delay, Action action);

  // Runs `action` with access to the state of `target`, at some moment before that has advanced by
  // kMinLatency. It must only prepare for events from then on.
  template <typename Callable>
  void RunOn(Scheduler& target, Callable&& action) {
    if (is_running_in_parallel_) {
      outboxes_[target.index_in_group_].emplace_back(std::forward<Callable>(action));
    } else {
      action();
    }
  }

  // Runs the next event if it is before `end`. Otherwise advances to `end` and returns false.
  bool RunNextEvent(TimePoint end);

 private:
  friend class SchedulerGroup;

  struct Entry {
    TimePoint time;
    uint64_t sequence;
    size_t slot;

    bool operator>(const Entry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  void RunEventsBefore(TimePoint end) {
    while (RunNextEvent(end)) {
    }
  }

  TimePoint now_ = kStartTime;
  std::vector<Entry> heap_;
  std::vector<Action> actions_;
  std::vector<size_t> free_slots_;
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;

  size_t index_in_group_ = 0;
  bool is_running_in_parallel_ = false;
  // Indexed by the target.
  std::vector<std::vector<Action>> outboxes_;
};

}  // namespace cutover::simulator
