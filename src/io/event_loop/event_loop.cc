#include "event_loop/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <thread>

#include "base/check.h"
#include "system/yield.h"

namespace cutover {
namespace {

constexpr size_t kMaxEventsPerDispatch = 64;
constexpr Duration kWatchRetryDelay = 10ms;
constexpr uint64_t kTimerSlackNanoseconds = 5000;

timespec ToTimespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

}  // namespace

EventLoop::EventLoop(const Clock& clock)
    : timers_(clock),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Edge-triggered, so each write ends one wait and the counter never needs to be read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  CUTOVER_CHECK(epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, wake_event_.Get(), &event) == 0);
}

// A task may lead to the destruction of the loop before the call that posted it has returned.
EventLoop::~EventLoop() {
  while (active_post_count_ > 0) std::this_thread::yield();
}

void EventLoop::Post(std::function<void()> task) {
  ++active_post_count_;
  posted_tasks_.Push(std::move(task));
  if (is_waiting_.exchange(false)) eventfd_write(wake_event_.Get(), 1);
  --active_post_count_;
}

void EventLoop::WaitAndDispatch(TimePoint deadline, WakeMode mode) {
  if (!std::exchange(has_timer_slack_, true)) prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
  SetWakeMode(mode);
  if (std::exchange(skips_next_sleep_, false)) deadline = TimePoint();
  std::array<epoll_event, kMaxEventsPerDispatch> events;
  if (mode == WakeMode::kImmediate) deadline = std::min(deadline, timers_.GetNextDeadline());
  const TimePoint start_time = Now();
  const bool may_sleep = deadline > start_time;
  size_t event_count = may_sleep ? PollForEvents(deadline, events) : 0;
  if (event_count == 0) event_count = WaitForEvents(deadline, events);
  const TimePoint now = Now();
  busy_time_ += (may_sleep ? start_time : now) - std::exchange(last_wake_time_, now);
  if (may_sleep) last_sleep_end_ = last_wake_time_;

  ready_events_.assign(events.begin(), events.begin() + event_count);
  if (mode == WakeMode::kBatched) {
    for (FdWatch* watch : deferrable_watches_) ready_events_.push_back({.data = {.ptr = watch}});
  }
  for (const epoll_event& event : ready_events_) {
    if (event.data.ptr == nullptr) continue;
    // A copy, because the callback may destroy the watch.
    const std::function<void()> callback = static_cast<FdWatch*>(event.data.ptr)->callback_;
    callback();
  }
  ready_events_.clear();
  posted_tasks_.RunTasks();
  timers_.FireDueTimers();
}

void EventLoop::Run() {
  while (!is_stopped_) WaitAndDispatch(kNever);
}

void EventLoop::Stop() {
  Post([this] { is_stopped_ = true; });
}

// Linux often wakes a thread on its waker's core, so the sender of the awaited event may be queued
// behind this thread. Polling yields to it.
size_t EventLoop::PollForEvents(TimePoint deadline, std::span<epoll_event> events) {
  while (posted_tasks_.IsEmpty() && Now() < std::min(deadline, poll_end_)) {
    if (const size_t count = WaitForEvents(TimePoint(), events); count > 0) return count;
    TryYieldCore();
  }
  return 0;
}

size_t EventLoop::WaitForEvents(TimePoint deadline, std::span<epoll_event> events) {
  const TimePoint now = Now();
  timespec timeout{};
  if (deadline > now) {
    // Post stores and loads the flag and the queue in the opposite order, so one side sees the
    // other.
    is_waiting_ = true;
    if (posted_tasks_.IsEmpty()) timeout = ToTimespec(std::min<Duration>(deadline - now, 3600s));
  }
  const int count =
      epoll_pwait2(epoll_.Get(), events.data(), static_cast<int>(events.size()), &timeout, nullptr);
  is_waiting_.store(false, std::memory_order_relaxed);
  CUTOVER_CHECK(count >= 0 || errno == EINTR);
  return std::max(count, 0);
}

void EventLoop::SetWakeMode(WakeMode mode) {
  if (std::exchange(mode_, mode) == mode) return;
  for (FdWatch* watch : deferrable_watches_) UpdateInterest(*watch);
}

// A deferred descriptor leaves the epoll set, which also spares its senders the wake-up callback.
void EventLoop::UpdateInterest(FdWatch& watch) {
  const bool is_deferred =
      mode_ == WakeMode::kBatched && watch.priority_ == FdWatch::Priority::kDeferrable;
  const uint32_t events = is_deferred ? 0 : watch.events_;
  const uint32_t old_events = std::exchange(watch.registered_events_, events);
  if (events == old_events) return;
  int operation = EPOLL_CTL_MOD;
  if (old_events == 0) operation = EPOLL_CTL_ADD;
  if (events == 0) operation = EPOLL_CTL_DEL;
  epoll_event event{.events = events, .data = {.ptr = &watch}};
  if (epoll_ctl(epoll_.Get(), operation, watch.descriptor_, &event) == 0) return;
  // ENOSPC is the limit fs.epoll.max_user_watches. Any other error is a misuse of the descriptor.
  CUTOVER_CHECK(errno == ENOMEM || errno == ENOSPC);
  watch.registered_events_ = old_events;
  if (std::ranges::count(refused_watches_, &watch) == 0) refused_watches_.push_back(&watch);
  retry_timer_.StartNoLaterThan(Now() + kWatchRetryDelay);
}

void EventLoop::RetryRefusedWatches() {
  for (FdWatch* watch : std::exchange(refused_watches_, {})) UpdateInterest(*watch);
}

void EventLoop::RemoveWatch(FdWatch& watch) {
  watch.SetEvents(0);
  std::erase(deferrable_watches_, &watch);
  std::erase(refused_watches_, &watch);
  for (epoll_event& event : ready_events_) {
    if (event.data.ptr == &watch) event.data.ptr = nullptr;
  }
}

FdWatch::FdWatch(EventLoop& loop, int descriptor, std::function<void()> callback, Priority priority)
    : loop_(loop), descriptor_(descriptor), callback_(std::move(callback)), priority_(priority) {
  if (priority == Priority::kDeferrable) loop_.deferrable_watches_.push_back(this);
  loop_.UpdateInterest(*this);
}

void FdWatch::SetEvents(uint32_t events) {
  events_ = events;
  loop_.UpdateInterest(*this);
}

}  // namespace cutover
