#include "daemon/host_loop.h"

#include <algorithm>
#include <utility>

#include "channel/load_monitor.h"
#include "daemon/acknowledgment_poll.h"
#include "daemon/batch_policy.h"
#include "system/contention_monitor.h"
#include "system/thread_priority.h"

namespace cutover {
namespace {

// Work that has taken this long has let further packets arrive. Unless they are read, they wait
// for a whole interval (journal/stall-tail.md).
constexpr Duration kRereadAfterGuests = 200us;
constexpr Duration kRereadAfterFlush = 80us;
// Above the longest sleep of an idle loop, and below the silence after which a host can be fenced.
constexpr Duration kMinStallForFence = 3s;

class HostLoop {
 public:
  HostLoop(EventLoop& loop, Host& host, LoopCore& core, bool polls_between_batches,
           const std::function<bool()>& is_fenced)
      : loop_(loop),
        host_(host),
        core_(core),
        polls_between_batches_(polls_between_batches),
        is_fenced_(is_fenced) {}

  // Returns true for good once it has found a fence. Call it after each dispatch.
  bool CheckForFence() {
    const TimePoint now = loop_.Now();
    if (now - std::exchange(last_check_time_, now) >= kMinStallForFence && is_fenced_) {
      has_found_fence_ = has_found_fence_ || is_fenced_();
      last_check_time_ = loop_.Now();
    }
    return has_found_fence_;
  }

  // Returns true if the guests have more work.
  bool RunGuests() {
    // A handoff's reply must not wait for the guests. Behind a backlog, this flush would mostly
    // split the packets of bulk streams, unless there is such a reply.
    const bool has_handoff_message = host_.GetReplyPollEnd() > reply_poll_end_;
    if (has_handoff_message || !loop_.IsSaturated()) host_.Flush(FlushScope::kUrgent);
    const bool has_more_work = host_.Poll();
    if (!MayReread() || loop_.Now() < policy_.GetNextFlushTime() + kRereadAfterGuests) {
      return has_more_work;
    }
    host_.Flush(FlushScope::kUrgent);
    loop_.WaitAndDispatch(TimePoint(), WakeMode::kBatched);
    return !CheckForFence() && host_.Poll();
  }

  void Flush() {
    if (const TimePoint now = loop_.Now(); now >= policy_.GetNextFlushTime()) {
      FlushBatch(now);
    } else {
      host_.Flush(FlushScope::kUrgent);
    }
    reply_poll_end_ = host_.GetReplyPollEnd();
  }

  void WaitAndDispatch(bool has_more_work) {
    loop_.PollUntil(contention_.IsContended() ? TimePoint()
                                              : std::max(reply_poll_end_, GetTrafficPollEnd()));
    const TimePoint deadline = policy_.IsBatching() ? policy_.GetNextFlushTime() : kNever;
    const WakeMode mode = policy_.IsBatching() ? WakeMode::kBatched : WakeMode::kImmediate;
    loop_.WaitAndDispatch(has_more_work ? TimePoint() : deadline, mode);
    core_.Update(contention_.IsContended(), mode, loop_.Now());
    SampleLoad();
  }

 private:
  void FlushBatch(TimePoint now) {
    const Duration round_trip = host_.HasUnsentFrames() ? host_.GetTypicalRoundTrip() : Duration{};
    host_.Flush(FlushScope::kAll);
    const TimePoint end = loop_.Now();
    // An idle host takes no samples.
    if (round_trip > Duration::zero() || policy_.IsBatching()) contention_.Update(end);
    policy_.OnFlush(end, {.active_link_count = host_.GetActiveLinkCount(),
                          .round_trip = round_trip,
                          .run_queue_delay = contention_.GetRunQueueDelay(),
                          .is_saturated = loop_.IsSaturated()});
    UpdatePromptness();
    if (MayReread() && end - now > kRereadAfterFlush) loop_.SkipNextSleep();
    acknowledgment_poll_.OnFlush(now, round_trip,
                                 host_.GetCounters().Get(Counter::kPacketsReceived));
  }

  void SampleLoad() {
    const EventLoop::Usage usage = loop_.GetUsage();
    const Duration elapsed = usage.time - sampled_usage_.time;
    if (elapsed < LoadMonitor::kSampleInterval) return;
    host_.AddLoadSample(ToSeconds(usage.busy_time - sampled_usage_.busy_time) / ToSeconds(elapsed));
    sampled_usage_ = usage;
  }

  bool MayReread() const { return policy_.IsBatching() && !policy_.IsIntervalLong(); }

  void UpdatePromptness() {
    const bool is_prompt = !policy_.IsIntervalLong();
    if (std::exchange(is_prompt_, is_prompt) != is_prompt) SetPromptnessSuspended(!is_prompt);
  }

  TimePoint GetTrafficPollEnd() const {
    if (!policy_.IsBatching()) {
      return std::max(acknowledgment_poll_.GetEnd(), loop_.GetSuggestedPollEnd());
    }
    return polls_between_batches_ ? policy_.GetNextFlushTime() : loop_.GetSuggestedPollEnd();
  }

  EventLoop& loop_;
  Host& host_;
  LoopCore& core_;
  bool polls_between_batches_;
  const std::function<bool()>& is_fenced_;
  TimePoint last_check_time_ = loop_.Now();
  bool has_found_fence_ = false;
  EventLoop::Usage sampled_usage_ = loop_.GetUsage();
  BatchPolicy policy_;
  ContentionMonitor contention_;
  AcknowledgmentPoll acknowledgment_poll_;
  TimePoint reply_poll_end_;
  bool is_prompt_ = true;
};

}  // namespace

void RunHostLoop(EventLoop& loop, Host& host, LoopCore& core, bool polls_between_batches,
                 const std::function<bool()>& is_fenced) {
  SetThreadPriority(ThreadPriority::kPrompt);
  core.Update(/*is_contended=*/false, WakeMode::kImmediate, loop.Now());
  HostLoop host_loop(loop, host, core, polls_between_batches, is_fenced);
  while (!loop.IsStopped() && !host_loop.CheckForFence()) {
    const bool has_more_work = host_loop.RunGuests();
    if (host_loop.CheckForFence()) return;
    host_loop.Flush();
    host_loop.WaitAndDispatch(has_more_work);
  }
}

}  // namespace cutover
