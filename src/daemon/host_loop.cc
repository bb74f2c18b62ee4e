#include "daemon/host_loop.h"

#include "daemon/batch_policy.h"
#include "transport/thread_priority.h"

namespace cutover {
namespace {

// Work that has taken this long has let further packets arrive.
constexpr Duration kRereadAfter = 200us;

}  // namespace

void RunHostLoop(EventLoop& loop, Host& host) {
  SetThreadPriority(ThreadPriority::kPrompt);
  BatchPolicy policy;
  TimePoint reply_poll_end;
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
      const Duration round_trip = host.HasUnsentFrames() ? host.GetTypicalRoundTrip() : Duration{};
      host.Flush(FlushScope::kAll);
      policy.SetActiveLinkCount(host.GetActiveLinkCount());
      policy.OnFlush(now, loop.Now(), round_trip, loop.IsSaturated());
    } else {
      host.Flush(FlushScope::kUrgent);
    }
    reply_poll_end = host.GetReplyPollEnd();
    if (policy.HasIdleCores()) loop.PollUntil(reply_poll_end);
    const TimePoint deadline = policy.IsBatching() ? policy.GetNextFlush() : kNever;
    loop.WaitAndDispatch(has_more_work ? TimePoint() : deadline,
                         policy.IsBatching() ? WakeMode::kBatched : WakeMode::kImmediate);
    if (const std::optional<Duration> delay = loop.GetLastWakeDelay()) policy.OnWake(*delay);
  }
}

}  // namespace cutover
