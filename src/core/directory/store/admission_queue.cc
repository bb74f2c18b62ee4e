#include "directory/store/admission_queue.h"

#include <utility>
#include <vector>

namespace cutover {

AdmissionQueue::Ticket::Ticket(AdmissionQueue& queue, Priority priority,
                               std::function<void(bool)> start)
    : queue_(queue),
      priority_(priority),
      start_(std::move(start)),
      hold_timer_(queue.timers_, [this] { Enqueue(Duration::zero()); }) {}

void AdmissionQueue::Ticket::Enqueue(Duration max_hold) {
  if (priority_ == Priority::kUrgent) {
    start_time_ = queue_.timers_.Now();
    start_(/*is_followed=*/false);
  } else if (priority_ == Priority::kBackground && max_hold > Duration::zero()) {
    MoveTo(queue_.held_);
    hold_timer_.StartAfter(max_hold);
  } else {
    MoveTo(priority_ == Priority::kNormal ? queue_.waiting_normal_ : queue_.waiting_background_);
    queue_.Dispatch();
  }
}

void AdmissionQueue::Ticket::RecordAnswer() {
  queue_.window_.RecordAnswer(start_time_, queue_.timers_.Now(), queue_.HasBacklog(),
                              queue_.random_);
}

// The timer lets all answers of one batch free their slots before the next batch is formed.
void AdmissionQueue::Ticket::Release() {
  hold_timer_.Stop();
  if (list_ == nullptr) return;
  std::exchange(list_, nullptr)->erase(position_);
  if (queue_.HasBacklog()) queue_.dispatch_timer_.StartNoLaterThan(queue_.timers_.Now());
}

void AdmissionQueue::Ticket::MoveTo(std::list<Ticket*>& list) {
  hold_timer_.Stop();
  if (list_ != nullptr) list_->erase(position_);
  list_ = &list;
  position_ = list.insert(list.end(), this);
}

AdmissionQueue::AdmissionQueue(TimerQueue& timers, Random& random)
    : timers_(timers), random_(random), dispatch_timer_(timers, [this] { Dispatch(); }) {}

void AdmissionQueue::Dispatch() {
  const TimePoint now = timers_.Now();
  const size_t window_size = window_.GetSize(now);
  std::vector<Ticket*> batch;
  const auto admit = [&](std::list<Ticket*>& waiting, std::list<Ticket*>& started,
                         size_t other_count) {
    while (!waiting.empty() && started.size() + other_count < window_size) {
      batch.push_back(waiting.front());
      batch.back()->MoveTo(started);
    }
  };
  admit(waiting_normal_, started_normal_, 0);
  if (now >= window_.GetPauseEnd()) {
    admit(waiting_background_, started_background_, started_normal_.size());
    if (!batch.empty()) admit(held_, started_background_, started_normal_.size());
  } else if (!waiting_background_.empty()) {
    dispatch_timer_.StartNoLaterThan(window_.GetPauseEnd());
  }
  for (Ticket* ticket : batch) {
    ticket->start_time_ = now;
    ticket->start_(/*is_followed=*/ticket != batch.back());
  }
}

}  // namespace cutover
