#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <utility>

namespace cutover {

// Tasks from any thread for one thread to run, in order. It takes no lock: a background thread that
// lost its core while holding one would block the host loop (journal/scheduling.md).
class TaskQueue {
 public:
  TaskQueue() = default;
  TaskQueue(const TaskQueue&) = delete;
  TaskQueue& operator=(const TaskQueue&) = delete;
  ~TaskQueue() {
    for (Node* node = newest_; node != nullptr;) delete std::exchange(node, node->next);
  }

  bool IsEmpty() const { return newest_ == nullptr; }

  // Returns true if the queue was empty.
  bool Push(std::function<void()> task) {
    auto* const node = new Node{std::move(task)};
    // Once it is in the queue, the node may be freed at any time.
    Node* next = newest_;
    do {
      node->next = next;
    } while (!newest_.compare_exchange_weak(next, node));
    return next == nullptr;
  }

  // Runs the tasks that were pushed before the call.
  void RunTasks() {
    if (IsEmpty()) return;
    Node* oldest = nullptr;
    for (Node* node = newest_.exchange(nullptr); node != nullptr;) {
      Node* const older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    while (oldest != nullptr) std::unique_ptr<Node>(std::exchange(oldest, oldest->next))->task();
  }

 private:
  struct Node {
    std::function<void()> task;
    Node* next = nullptr;
  };

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace cutover
