#include "directory/store/memory_store.h"

#include <deque>
#include <memory>
#include <utility>

#include "directory/records/schema.h"

namespace cutover {
namespace {

class MemoryContinuityStream final : public ContinuityStream {
 public:
  MemoryContinuityStream(MemoryDatabase& database, TimerQueue& timers)
      : database_(database),
        timer_(timers, [this] { Answer(); }),
        // No transaction writes this key, so only a restore reports it.
        subscription_(database.Subscribe(std::string(kKeyPrefix), [this](const auto& /*entry*/) {
          timer_.StartAfter(Duration::zero());
        })) {}

  void Start(std::function<void(bool)> on_change) override {
    on_change_ = std::move(on_change);
    timer_.StartAfter(Duration::zero());
  }

  void Confirm(std::function<void()> done) override {
    waiters_.push_back(std::move(done));
    timer_.StartAfter(Duration::zero());
  }

 private:
  void Answer() {
    const auto waiters = std::exchange(waiters_, {});
    if (restore_count_ == database_.GetRestoreCount()) {
      for (const std::function<void()>& done : waiters) done();
      return;
    }
    if (std::exchange(restore_count_, database_.GetRestoreCount())) on_change_(false);
    on_change_(true);
  }

  MemoryDatabase& database_;
  Timer timer_;
  RequestHandle subscription_;
  std::function<void(bool)> on_change_;
  std::deque<std::function<void()>> waiters_;
  // When the stream was opened.
  std::optional<uint64_t> restore_count_;
};

}  // namespace

std::unique_ptr<ContinuityStream> MemoryStore::CreateContinuityStream() {
  return std::make_unique<MemoryContinuityStream>(database_, timers_);
}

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
