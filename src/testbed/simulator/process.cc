#include "simulator/process.h"

#include <algorithm>

namespace cutover::simulator {
namespace {

constexpr int64_t kMillion = 1'000'000;

// Makes virtual time advance even if a process always has more work.
constexpr Duration kMinTurnInterval = 1us;
// Keeps the product of a delay and a drift within 64 bits.
constexpr Duration kMaxWakeDelay = 1000s;

}  // namespace

TimePoint Process::ToLocalTime(TimePoint scheduler_time) const {
  const ClockSkew& skew = machine_.skew;
  return scheduler_time + skew.offset + (scheduler_time - kStartTime) * skew.drift_ppm / kMillion;
}

TimePoint Process::RoundUpToTick(TimePoint time) const {
  if (tick_ == 0s || time == kNever) return time;
  return time + (tick_ - time.time_since_epoch() % tick_) % tick_;
}

void Process::Kill() { state_ = State::kDead; }

void Process::Pause() {
  if (IsRunning()) state_ = State::kPaused;
}

void Process::Resume() {
  // In a later event, because the caller may be inside one of this process's.
  machine_.scheduler.ScheduleAfter({}, [this] {
    if (state_ != State::kPaused) return;
    state_ = State::kRunning;
    // A real loop may see its expired timers before or after its sockets.
    if (machine_.random.DrawBool(0.5)) timers_.FireDueTimers();
    while (IsRunning() && !backlog_.empty()) {
      Action action = std::move(backlog_.front());
      backlog_.pop_front();
      action();
    }
    RunTurn();
  });
}

void Process::Post(Action input, Duration delay) {
  machine_.scheduler.ScheduleAfter(
      delay, [this, input = std::move(input)]() mutable { Dispatch(std::move(input)); });
}

void Process::RunTurn() {
  if (!IsRunning()) return;
  if (turn_handler_) {
    WakeAt(turn_handler_());
  } else {
    timers_.FireDueTimers();
    WakeAt(timers_.GetNextDeadline());
  }
}

void Process::WakeAt(TimePoint local_time) {
  if (local_time == kNever) return;
  const TimePoint now = Now();
  Duration delay = std::clamp(std::max(local_time, now) - now, kMinTurnInterval, kMaxWakeDelay);
  if (machine_.skew.drift_ppm != 0) delay = delay * kMillion / (kMillion + machine_.skew.drift_ppm);
  WakeAfter(delay);
}

void Process::WakeAfter(Duration delay) {
  const TimePoint time = machine_.scheduler.Now() + delay;
  if (time >= wake_time_) return;
  wake_time_ = time;
  machine_.scheduler.ScheduleAt(time, [this, time] {
    if (time != wake_time_) return;
    wake_time_ = kNever;
    RunTurn();
  });
}

}  // namespace cutover::simulator
