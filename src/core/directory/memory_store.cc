#include "directory/memory_store.h"

#include <memory>
#include <utility>

namespace cutover {

RequestHandle MemoryStore::Commit(Transaction transaction, CommitCallback done) {
  ++commit_count_;
  absl::StatusOr<TransactionResult> result;
  if (fault_ != Fault::kLoseRequests) result = database_.Execute(transaction);
  if (fault_ != Fault::kNone) result = absl::UnavailableError("the store did not answer");
  auto timer = std::make_shared<Timer>(
      timers_, [result = std::move(result), done = std::move(done)] { done(result); });
  timer->StartAfter(latency_);
  return timer;
}

RequestHandle MemoryStore::Watch(std::string key, WatchCallback on_change) {
  struct State {
    std::optional<Timer> timer;
    RequestHandle subscription;
  };
  auto state = std::make_shared<State>();
  Timer& timer =
      state->timer.emplace(timers_, [&database = database_, key, on_change = std::move(on_change)] {
        on_change(database.Get(key));
      });
  timer.StartAfter(latency_);
  state->subscription = database_.Subscribe(
      key, [&timer, &timers = timers_, latency = latency_](const std::optional<KeyValue>&) {
        timer.StartNoLaterThan(timers.Now() + latency);
      });
  return state;
}

}  // namespace cutover
