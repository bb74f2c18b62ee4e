#include "channel/handshake_scheduler.h"

#include <gtest/gtest.h>

namespace cutover {
namespace {

// How often a started handshake repeats its request within 2 s of `on_start`.
int CountRepeats(const std::function<void(HandshakeScheduler&)>& on_start) {
  ManualClock clock;
  TimerQueue timers(clock);
  int repeat_count = 0;
  HandshakeScheduler scheduler(timers, /*seed=*/1,
                               {.repeat_request = [&](uint64_t /*id*/) { ++repeat_count; },
                                .start = [&](uint64_t /*id*/) { on_start(scheduler); }});
  scheduler.Add(1);
  scheduler.OnReachable(1);
  for (int step = 0; step < 2000; ++step) {
    clock.Advance(1ms);
    timers.FireDueTimers();
  }
  return repeat_count;
}

TEST(HandshakeSchedulerTest, BacksOffAfterAReplyWhoseFragmentsAllArrived) {
  EXPECT_LT(CountRepeats([](HandshakeScheduler& scheduler) {
              scheduler.OnPartialReply(1);
              scheduler.OnProgress(1);
            }),
            12);
}

TEST(HandshakeSchedulerTest, RepeatsOftenOnceAFragmentWasLost) {
  EXPECT_GT(CountRepeats([](HandshakeScheduler& scheduler) { scheduler.OnPartialReply(1); }), 45);
}

}  // namespace
}  // namespace cutover
