#include "daemon/host_loop.h"

#include <algorithm>

#include "daemon/batch_policy.h"
#include "daemon/core_wait_estimator.h"
#include "transport/scheduler_times.h"
#include "transport/thread_priority.h"

namespace cutover {
namespace {

// Work that has taken this long has let further packets arrive.
constexpr Duration kRereadAfter = 200us;

void FlushBatch(EventLoop& loop, Host& host, BatchPolicy& policy, CoreWaitEstimator& estimator,
                TimePoint now) {
  const Duration round_trip = host.HasUnsentFrames() ? host.GetTypicalRoundTrip() : Duration{};
  host.Flush(FlushScope::kAll);
  policy.SetActiveLinkCount(host.GetActiveLinkCount());
  const bool were_cores_short = policy.AreCoresShort();
  policy.OnFlush(now, loop.Now(), round_trip, estimator.GetWait(), loop.IsSaturated());
  if (policy.AreCoresShort() != were_cores_short) SetPromptnessSuspended(!were_cores_short);
  if (policy.ShouldReadAfterFlush()) loop.SkipNextSleep();
  estimator.OnFlush();
  if ((round_trip > Duration::zero() || policy.IsBatching()) && estimator.IsSampleDue(now)) {
    estimator.AddSample(ReadSchedulerTimes(), now);
  }
}

}  // namespace

void RunHostLoop(EventLoop& loop, Host& host, LoopCore& core, bool polls_between_batches) {
  SetThreadPriority(ThreadPriority::kPrompt);
  BatchPolicy policy;
  CoreWaitEstimator estimator;
  TimePoint reply_poll_end;
  core.Update(0s, loop.Now());
  while (!loop.IsStopped()) {
    // A handoff's reply must not wait for the guests. Behind a backlog, this flush would mostly
    // split the packets of bulk streams, unless there is such a reply.
    const bool has_handoff_message = host.GetReplyPollEnd() > reply_poll_end;
    if (has_handoff_message || !loop.IsSaturated()) host.Flush(FlushScope::kUrgent);
    bool has_more_work = host.Poll();
    if (policy.IsBatching() && loop.Now() >= policy.GetNextFlush() + kRereadAfter) {
      // Otherwise their acknowledgments would wait for a whole interval.
      host.Flush(FlushScope::kUrgent);
      loop.WaitAndDispatch(TimePoint(), WakeMode::kBatched);
      has_more_work = host.Poll();
    }
    if (const TimePoint now = loop.Now(); now >= policy.GetNextFlush()) {
      FlushBatch(loop, host, policy, estimator, now);
    } else {
      host.Flush(FlushScope::kUrgent);
    }
    reply_poll_end = host.GetReplyPollEnd();
    if (estimator.HasIdleCores()) {
      loop.PollUntil(polls_between_batches ? std::max(reply_poll_end, policy.GetNextFlush())
                                           : reply_poll_end);
    }
    const TimePoint deadline = policy.IsBatching() ? policy.GetNextFlush() : kNever;
    loop.WaitAndDispatch(has_more_work ? TimePoint() : deadline,
                         policy.IsBatching() ? WakeMode::kBatched : WakeMode::kImmediate);
    const std::optional<Duration> wake_delay = loop.GetLastWakeDelay();
    if (wake_delay.has_value()) estimator.OnWake(*wake_delay);
    core.Update(wake_delay.value_or(0s), loop.Now());
  }
}

}  // namespace cutover
