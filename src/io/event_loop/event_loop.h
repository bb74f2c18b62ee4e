#pragma once

#include <sys/epoll.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/timer.h"
#include "event_loop/task_queue.h"
#include "system/file_descriptor.h"

namespace cutover {

class FdWatch;

enum class WakeMode : uint8_t {
  kImmediate,
  // Timers and ordinary channel packets do not end the wait, and are handled when something else
  // does: the deadline, a posted task, an urgent packet or any other watch.
  kBatched,
};

// Timers, file descriptors and posted tasks of one thread. Only Post and Stop are thread-safe.
// Timers and watches must not outlive the loop.
class EventLoop {
 public:
  struct Usage {
    // The end of the last wait.
    TimePoint time;
    // Until then, outside the waits that were allowed to sleep.
    Duration busy_time{};
  };

  // `clock` must outlive the loop and advance in real time.
  explicit EventLoop(const Clock& clock);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  TimerQueue& GetTimers() { return timers_; }
  TimePoint Now() const { return timers_.Now(); }

  // Runs `task` in a later dispatch, in the order of posting. Tasks that are still queued when the
  // loop is destroyed never run.
  void Post(std::function<void()> task);

  // Sleeps until an event, the next timer or `deadline`; a deadline in the past only polls. Then
  // runs the ready watches, the posted tasks and the due timers, in that order.
  void WaitAndDispatch(TimePoint deadline, WakeMode mode = WakeMode::kImmediate);

  // That of the current or last dispatch.
  WakeMode GetWakeMode() const { return mode_; }

  // For how long every wait has been only a poll.
  Duration GetBacklogTime() const { return last_wake_time_ - last_sleep_end_; }
  // True if that is longer than a batch takes.
  bool IsSaturated() const { return GetBacklogTime() >= 10ms; }

  Usage GetUsage() const { return {last_wake_time_, busy_time_}; }

  // Makes the next wait only poll, because a deferrable watch may have unread input.
  void SkipNextSleep() { skips_next_sleep_ = true; }

  // Until `time`, a wait polls, so that ending it takes no wake-up.
  void PollUntil(TimePoint time) { poll_end_ = time; }
  // Tells the caller of PollUntil that an event is expected before `time`.
  void SuggestPollEnd(TimePoint time) { suggested_poll_end_ = std::max(suggested_poll_end_, time); }
  TimePoint GetSuggestedPollEnd() const { return suggested_poll_end_; }

  // Dispatches until Stop is called.
  void Run();
  void Stop();
  bool IsStopped() const { return is_stopped_; }

 private:
  friend class FdWatch;

  void SetWakeMode(WakeMode mode);
  void UpdateInterest(FdWatch& watch);
  void RetryRefusedWatches();
  void RemoveWatch(FdWatch& watch);
  size_t PollForEvents(TimePoint deadline, std::span<epoll_event> events);
  size_t WaitForEvents(TimePoint deadline, std::span<epoll_event> events);

  TimerQueue timers_;
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  WakeMode mode_ = WakeMode::kImmediate;
  bool has_timer_slack_ = false;
  bool skips_next_sleep_ = false;
  TimePoint poll_end_;
  TimePoint suggested_poll_end_;
  TimePoint last_wake_time_ = Now();
  TimePoint last_sleep_end_;
  Duration busy_time_{};
  std::vector<FdWatch*> deferrable_watches_;
  // Those that the kernel had no memory or quota to add.
  std::vector<FdWatch*> refused_watches_;
  Timer retry_timer_{timers_, [this] { RetryRefusedWatches(); }};
  // The events of the current dispatch.
  std::vector<epoll_event> ready_events_;
  std::atomic<bool> is_stopped_ = false;

  TaskQueue posted_tasks_;
  std::atomic<int> active_post_count_ = 0;
  std::atomic<bool> is_waiting_ = false;
};

// Runs a callback while a descriptor is ready (level-triggered) or has failed. The descriptor must
// outlive the watch. A callback may destroy any watch, its own too.
class FdWatch {
 public:
  enum class Priority : uint8_t {
    kNormal,
    // Ends no wait in WakeMode::kBatched. Its callback then runs in every dispatch, ready or not.
    kDeferrable,
  };

  // Starts by watching for input.
  FdWatch(EventLoop& loop, int descriptor, std::function<void()> callback,
          Priority priority = Priority::kNormal);
  FdWatch(const FdWatch&) = delete;
  FdWatch& operator=(const FdWatch&) = delete;
  ~FdWatch() { loop_.RemoveWatch(*this); }

  // `events` is a mask of EPOLLIN and EPOLLOUT. With 0, not even a failure is reported.
  void SetEvents(uint32_t events);

 private:
  friend class EventLoop;

  EventLoop& loop_;
  int descriptor_;
  std::function<void()> callback_;
  Priority priority_;
  uint32_t events_ = EPOLLIN;
  uint32_t registered_events_ = 0;
};

}  // namespace cutover
