#pragma once

#include <deque>
#include <functional>

#include "base/timer.h"
#include "simulator/fabric.h"

namespace cutover::simulator {

// The event loop of one process, with its machine's clock. Events refer to it after the process has
// died, so it must live as long as the scheduler runs.
//
// Kill and Pause may be called from within one of its own events. That event then runs to its end,
// but whatever it passes to Emit is dropped, or held until Resume.
class Process final : public Clock {
 public:
  // Runs after each event, and fires the timers. Returns the local time at which it must run again.
  using TurnHandler = std::function<TimePoint()>;

  explicit Process(Machine& machine, Duration tick = {})
      : machine_(machine), tick_(tick), timers_(*this) {}

  TimePoint Now() const override { return ToLocalTime(machine_.scheduler.Now()); }
  TimePoint ToLocalTime(TimePoint scheduler_time) const;
  // The first tick at or after the local time `time`. With a tick of 0, every moment is one.
  TimePoint RoundUpToTick(TimePoint time) const;

  Machine& GetMachine() const { return machine_; }
  TimerQueue& GetTimers() { return timers_; }
  void SetTurnHandler(TurnHandler handler) { turn_handler_ = std::move(handler); }

  bool IsRunning() const { return state_ == State::kRunning; }
  bool IsDead() const { return state_ == State::kDead; }
  void Kill();
  void Pause();
  void Resume();

  // Runs `output` now, or once the process is resumed, or never if it is dead.
  template <typename Callable>
  void Emit(Callable&& output) {
    if (IsRunning()) {
      output();
    } else if (!IsDead()) {
      backlog_.emplace_back(std::forward<Callable>(output));
    }
  }

  // As Emit, followed by a turn of the loop. Not from within one of the process's events.
  template <typename Callable>
  void Dispatch(Callable&& input) {
    Emit(std::forward<Callable>(input));
    RunTurn();
  }

  // Dispatches `input` as a later event.
  void Post(Action input, Duration delay = {});

  // Requests a turn, after code outside the loop has called the process's objects.
  void Wake() { WakeAfter({}); }
  void WakeAt(TimePoint local_time);

 private:
  enum class State : uint8_t { kRunning, kPaused, kDead };

  void RunTurn();
  void WakeAfter(Duration delay);

  Machine& machine_;
  Duration tick_;
  TimerQueue timers_;
  TurnHandler turn_handler_;
  State state_ = State::kRunning;
  // The earliest wake-up in the scheduler. Later ones that it replaced do nothing.
  TimePoint wake_time_ = kNever;
  std::deque<Action> backlog_;
};

}  // namespace cutover::simulator
