#include "channel/handshake_scheduler.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// Bounds of a first request's retry interval while the budget does not lengthen it.
constexpr Duration kMinRetryInterval = 15ms;
constexpr Duration kMaxRetryInterval = 40ms;
// Silence may also be loss, and a lossy path needs tens of tries for a flight.
constexpr Duration kMaxStartedRetryInterval = 600ms;
// A repeat costs the budget of this many probes, since a flight and its reply are fragmented.
constexpr size_t kRetryWeight = 4;
// Each applies to one request. A started handshake has work to lose, and so a long timeout.
constexpr Duration kSlotTimeout = 500ms;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kStartedTimeout = 8s;

}  // namespace

HandshakeScheduler::HandshakeScheduler(TimerQueue& timers, uint64_t seed, Callbacks callbacks,
                                       Mutation mutation)
    : timers_(timers),
      callbacks_(std::move(callbacks)),
      has_backoff_(!IsMutated(mutation, Mutation::kNoBackoff)),
      budget_(seed),
      start_timer_(timers, [this] { StartQueued(); }) {}

void HandshakeScheduler::Add(Id id) {
  Remove(id);
  BeginRequest(entries_.try_emplace(id, timers_, [this, id] { HandleTimer(id); }).first->second);
}

void HandshakeScheduler::OnReachable(Id id) {
  Entry& entry = entries_.at(id);
  if (entry.stage != Stage::kProbing) return;
  entry.stage = Stage::kQueued;
  entry.last_reply_time = timers_.Now() - entry.first_send_time;
  entry.timer.Stop();
  queue_.push_back(id);
  start_timer_.StartNoLaterThan(timers_.Now());
}

void HandshakeScheduler::OnProgress(Id id) {
  Entry& entry = entries_.at(id);
  entry.last_reply_time = timers_.Now() - entry.first_send_time;
  // The cap keeps one paused peer from slowing the retries toward the others.
  const Duration sample =
      std::min(entry.last_reply_time, 4 * std::max(smoothed_reply_time_, kMinRetryInterval));
  smoothed_reply_time_ += (sample - smoothed_reply_time_) / 8;
  BeginRequest(entry);
}

void HandshakeScheduler::OnPartialReply(Id id) {
  Entry& entry = entries_.at(id);
  entry.has_partial_reply = true;
  entry.timer.StartNoLaterThan(
      budget_.GetRetryTime(entry.first_send_time, timers_.Now(), kMinRetryInterval));
}

void HandshakeScheduler::Remove(Id id) {
  const auto entry = entries_.extract(id);
  if (!entry.empty()) ReleaseSlot(entry.mapped());
  if (entries_.empty()) smoothed_reply_time_ = {};
}

void HandshakeScheduler::BeginRequest(Entry& entry) {
  entry.first_send_time = timers_.Now();
  entry.has_partial_reply = false;
  ScheduleRetry(entry);
}

void HandshakeScheduler::ScheduleRetry(Entry& entry) {
  if (!has_backoff_) return entry.timer.StartAfter(kMinRetryInterval);
  const TimePoint now = timers_.Now();
  budget_.SetRequestCount(entries_.size() * kRetryWeight);
  const bool expects_loss = entry.stage == Stage::kProbing || entry.is_path_lossy;
  // An early repeat of a first request would only reach the end of the queue sooner.
  const Duration expected_wait = expects_loss ? budget_.GetFairInterval() / 2
                                              : std::min(2 * smoothed_reply_time_, kSlotTimeout);
  const Duration silence = now - entry.first_send_time;
  // A peer that has answered the first request is more likely busy with other hosts than cut off.
  const Duration max_interval = expects_loss ? kMaxRetryInterval : kMaxStartedRetryInterval;
  const Duration interval = std::max(
      expected_wait,
      std::clamp(std::max(silence, entry.last_reply_time), kMinRetryInterval, max_interval));
  entry.timer.StartAt(budget_.GetRetryTime(entry.first_send_time, now, interval));
}

void HandshakeScheduler::HandleTimer(Id id) {
  Entry& entry = entries_.at(id);
  const Duration silence = timers_.Now() - entry.first_send_time;
  // The next attempt restarts the backoff, so the timeout grows with the interval.
  const Duration timeout = entry.stage == Stage::kProbing || !has_backoff_
                               ? std::max(kProbeTimeout, 8 * budget_.GetFairInterval())
                               : kStartedTimeout;
  if (silence >= timeout) {
    Remove(id);
    callbacks_.on_timeout(id);
    return;
  }
  if (silence >= std::max(kSlotTimeout, 4 * smoothed_reply_time_)) ReleaseSlot(entry);
  entry.is_path_lossy |= entry.has_partial_reply;
  ScheduleRetry(entry);
  callbacks_.repeat_request(id);
}

void HandshakeScheduler::ReleaseSlot(Entry& entry) {
  if (entry.stage != Stage::kInWindow) return;
  entry.stage = Stage::kOverdue;
  --used_slot_count_;
  if (!queue_.empty()) start_timer_.StartNoLaterThan(timers_.Now());
}

void HandshakeScheduler::StartQueued() {
  while (!queue_.empty() && (used_slot_count_ < kWindowSize || !has_backoff_)) {
    const Id id = queue_.front();
    queue_.pop_front();
    const auto found = entries_.find(id);
    if (found == entries_.end() || found->second.stage != Stage::kQueued) continue;
    found->second.stage = Stage::kInWindow;
    ++used_slot_count_;
    BeginRequest(found->second);
    callbacks_.start(id);
  }
}

}  // namespace cutover
