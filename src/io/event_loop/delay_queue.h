#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "base/timer.h"

namespace cutover {

// Runs tasks after an injected link delay. Tasks with the same delay keep their order. Destroying
// the queue cancels them, and a task must not destroy it.
class DelayQueue {
 public:
  // `on_tasks_run` follows each series of tasks that were due together.
  explicit DelayQueue(
      TimerQueue& timers, std::function<void()> on_tasks_run = [] {})
      : timers_(timers),
        on_tasks_run_(std::move(on_tasks_run)),
        timer_(timers, [this] { RunDueTasks(); }) {}

  bool IsEmpty() const { return tasks_.empty(); }

  void Schedule(Duration delay, std::function<void()> task) {
    ScheduleAt(timers_.Now() + delay, std::move(task));
  }

  // Runs the task after all earlier ones, even if the delay has become shorter.
  void ScheduleInOrder(Duration delay, std::function<void()> task) {
    const TimePoint last_deadline = IsEmpty() ? TimePoint() : tasks_.rbegin()->first;
    ScheduleAt(std::max(timers_.Now() + delay, last_deadline), std::move(task));
  }

 private:
  void ScheduleAt(TimePoint deadline, std::function<void()> task) {
    tasks_.emplace(deadline, std::move(task));
    timer_.StartNoLaterThan(deadline);
  }

  void RunDueTasks() {
    const TimePoint now = timers_.Now();
    while (!tasks_.empty() && tasks_.begin()->first <= now) {
      tasks_.extract(tasks_.begin()).mapped()();
    }
    if (!tasks_.empty()) timer_.StartAt(tasks_.begin()->first);
    on_tasks_run_();
  }

  TimerQueue& timers_;
  std::function<void()> on_tasks_run_;
  Timer timer_;
  std::multimap<TimePoint, std::function<void()>> tasks_;
};

}  // namespace cutover
