#include "event_loop/mailbox.h"

#include <utility>

namespace cutover {

void Mailbox::Post(std::function<void()> task) {
  if (!queue_->Push(std::move(task))) return;
  loop_.Post([weak_queue = std::weak_ptr(queue_)] {
    if (const std::shared_ptr<TaskQueue> queue = weak_queue.lock()) queue->RunTasks();
  });
}

}  // namespace cutover
