#pragma once

#include <functional>
#include <memory>

#include "event_loop/event_loop.h"

namespace cutover {

// Posts tasks to a loop on behalf of an object that the loop outlives: destroying the mailbox
// cancels them. It is destroyed on the loop's thread, after the threads that post have stopped.
class Mailbox {
 public:
  explicit Mailbox(EventLoop& loop) : loop_(loop) {}

  // Thread-safe.
  void Post(std::function<void()> task);

  // Runs the queued tasks now, ahead of the loop's dispatch.
  void RunTasks() { queue_->RunTasks(); }

 private:
  EventLoop& loop_;
  std::shared_ptr<TaskQueue> queue_ = std::make_shared<TaskQueue>();
};

}  // namespace cutover
