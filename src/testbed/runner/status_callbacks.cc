#include "runner/status_callbacks.h"

#include <fmt/format.h>

#include <memory>
#include <string>
#include <utility>

namespace cutover {
namespace {

struct TaskQueue {
  size_t count;
  size_t free_slot_count;
  IndexedTask start;
  Fleet::StatusCallback barrier;
  size_t next_index = 0;
  // Keeps tasks that finish at once from nesting.
  bool is_starting = false;
};

void StartTasks(const std::shared_ptr<TaskQueue>& queue) {
  if (std::exchange(queue->is_starting, true)) return;
  while (queue->free_slot_count > 0 && queue->next_index < queue->count) {
    --queue->free_slot_count;
    queue->start(queue->next_index++, [queue](const absl::Status& status) {
      ++queue->free_slot_count;
      StartTasks(queue);
      queue->barrier(status);
    });
  }
  queue->is_starting = false;
}

}  // namespace

Fleet::StatusCallback CreateBarrier(size_t count, Fleet::StatusCallback done) {
  struct State {
    size_t remaining_count;
    Fleet::StatusCallback done;
    absl::Status first_error;
  };
  if (count == 0) done(absl::OkStatus());
  return
      [state = std::make_shared<State>(State{count, std::move(done)})](const absl::Status& status) {
        state->first_error.Update(status);
        if (--state->remaining_count == 0) state->done(state->first_error);
      };
}

void RunConcurrently(size_t count, size_t max_concurrency, IndexedTask start,
                     Fleet::StatusCallback done) {
  StartTasks(std::make_shared<TaskQueue>(
      TaskQueue{count, max_concurrency, std::move(start), CreateBarrier(count, std::move(done))}));
}

absl::Status AddContext(std::string_view context, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", context, std::string(status.message()))};
}

}  // namespace cutover
