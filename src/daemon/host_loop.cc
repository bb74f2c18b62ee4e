#include "daemon/host_loop.h"

#include <algorithm>

#include "daemon/acknowledgment_poll.h"
#include "daemon/batch_policy.h"
#include "daemon/core_wait_estimator.h"
#include "system/scheduler_times.h"
#include "system/thread_priority.h"

namespace cutover {
namespace {

// Work that has taken this long has let further packets arrive.
constexpr Duration kRereadAfter = 200us;

class HostLoop {
 public:
  HostLoop(EventLoop& loop, Host& host, LoopCore& core, bool polls_between_batches)
      : loop_(loop), host_(host), core_(core), polls_between_batches_(polls_between_batches) {}

  // Returns true if the guests have more work.
  bool RunGuests() {
    // A handoff's reply must not wait for the guests. Behind a backlog, this flush would mostly
    // split the packets of bulk streams, unless there is such a reply.
    const bool has_handoff_message = host_.GetReplyPollEnd() > reply_poll_end_;
    if (has_handoff_message || !loop_.IsSaturated()) host_.Flush(FlushScope::kUrgent);
    const bool has_more_work = host_.Poll();
    if (!policy_.IsBatching() || loop_.Now() < policy_.GetNextFlush() + kRereadAfter) {
      return has_more_work;
    }
    // Otherwise their acknowledgments would wait for a whole interval.
    host_.Flush(FlushScope::kUrgent);
    loop_.WaitAndDispatch(TimePoint(), WakeMode::kBatched);
    return host_.Poll();
  }

  void Flush() {
    if (const TimePoint now = loop_.Now(); now >= policy_.GetNextFlush()) {
      FlushBatch(now);
    } else {
      host_.Flush(FlushScope::kUrgent);
    }
    reply_poll_end_ = host_.GetReplyPollEnd();
  }

  void WaitAndDispatch(bool has_more_work) {
    if (estimator_.HasIdleCores()) loop_.PollUntil(std::max(reply_poll_end_, GetTrafficPollEnd()));
    const TimePoint deadline = policy_.IsBatching() ? policy_.GetNextFlush() : kNever;
    const WakeMode mode = policy_.IsBatching() ? WakeMode::kBatched : WakeMode::kImmediate;
    loop_.WaitAndDispatch(has_more_work ? TimePoint() : deadline, mode);
    const std::optional<Duration> wake_delay = loop_.GetLastWakeDelay();
    if (wake_delay.has_value()) estimator_.OnWake(*wake_delay);
    core_.Update(wake_delay.value_or(0s), mode, loop_.Now());
  }

 private:
  void FlushBatch(TimePoint now) {
    const Duration round_trip = host_.HasUnsentFrames() ? host_.GetTypicalRoundTrip() : Duration{};
    host_.Flush(FlushScope::kAll);
    policy_.SetActiveLinkCount(host_.GetActiveLinkCount());
    const bool were_cores_short = policy_.AreCoresShort();
    policy_.OnFlush(now, loop_.Now(), round_trip, estimator_.GetWait(), loop_.IsSaturated());
    if (policy_.AreCoresShort() != were_cores_short) SetPromptnessSuspended(!were_cores_short);
    if (policy_.ShouldReadAfterFlush()) loop_.SkipNextSleep();
    acknowledgment_poll_.OnFlush(now, round_trip,
                                 host_.GetCounters().Get(Counter::kPacketsReceived));
    estimator_.OnFlush();
    if ((round_trip > Duration::zero() || policy_.IsBatching()) && estimator_.IsSampleDue(now)) {
      estimator_.AddSample(ReadSchedulerTimes(), now);
    }
  }

  TimePoint GetTrafficPollEnd() const {
    if (!policy_.IsBatching()) return acknowledgment_poll_.GetEnd();
    return polls_between_batches_ ? policy_.GetNextFlush() : TimePoint();
  }

  EventLoop& loop_;
  Host& host_;
  LoopCore& core_;
  bool polls_between_batches_;
  BatchPolicy policy_;
  CoreWaitEstimator estimator_;
  AcknowledgmentPoll acknowledgment_poll_;
  TimePoint reply_poll_end_;
};

}  // namespace

void RunHostLoop(EventLoop& loop, Host& host, LoopCore& core, bool polls_between_batches) {
  SetThreadPriority(ThreadPriority::kPrompt);
  core.Update(0s, WakeMode::kImmediate, loop.Now());
  HostLoop host_loop(loop, host, core, polls_between_batches);
  while (!loop.IsStopped()) {
    const bool has_more_work = host_loop.RunGuests();
    host_loop.Flush();
    host_loop.WaitAndDispatch(has_more_work);
  }
}

}  // namespace cutover
