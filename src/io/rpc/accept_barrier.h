#pragma once

#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>

#include <functional>
#include <mutex>
#include <vector>

namespace cutover {

// Runs tasks on the server's thread, once it has accepted every call that gRPC held when they were
// posted and has handled the events that were queued. gRPC hands over one call at a time and does
// not report its backlog, so an alarm passes through the queue until no call precedes it.
class AcceptBarrier {
 public:
  // The tag of the barrier's events in `queue` is its own address.
  explicit AcceptBarrier(grpc::CompletionQueue& queue) : queue_(queue) {}

  // These are thread-safe. Stop must precede the shutdown of `queue`, and discards the tasks.
  void PostTask(std::function<void()> task);
  void Stop();

  // These are for the server's thread.
  void OnCallAccepted() { has_accepted_call_ = true; }
  void OnAlarm();

 private:
  // Needs `mutex_`.
  void SetAlarm();

  grpc::CompletionQueue& queue_;
  // These two belong to the server's thread. The tasks were posted before the alarm was last set.
  std::vector<std::function<void()>> waiting_tasks_;
  bool has_accepted_call_ = false;

  std::mutex mutex_;
  grpc::Alarm alarm_;
  bool is_alarm_set_ = false;
  bool is_stopped_ = false;
  std::vector<std::function<void()>> posted_tasks_;
};

}  // namespace cutover
