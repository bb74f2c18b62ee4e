#include "directory/store/admission_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "directory/test_fleet.h"

namespace cutover {
namespace {

// A server that all clients share. It serves one transaction at a time, in order of arrival.
class QueueingStore final : public KeyValueStore {
 public:
  QueueingStore(TimerQueue& timers, Duration service_time)
      : timers_(timers), service_time_(service_time) {}

  RequestHandle Commit(Transaction /*transaction*/, CommitCallback done) override {
    ++commit_count_;
    idle_time_ = std::max(idle_time_, timers_.Now()) + service_time_;
    auto timer = std::make_shared<Timer>(
        timers_, [done = std::move(done)] { done(TransactionResult{.succeeded = true}); });
    timer->StartAt(idle_time_);
    return timer;
  }

  RequestHandle Watch(std::string /*key*/, WatchCallback /*on_change*/) override { return nullptr; }

  Duration GetQueueDelay() const { return std::max(idle_time_, timers_.Now()) - timers_.Now(); }
  size_t GetCommitCount() const { return commit_count_; }

 private:
  TimerQueue& timers_;
  Duration service_time_;
  TimePoint idle_time_;
  size_t commit_count_ = 0;
};

class AdmissionTest : public DirectoryTest {
 protected:
  void Submit(StoreClient& client, size_t count, Priority priority, Duration max_hold = {}) {
    for (size_t index = 0; index < count; ++index) {
      requests_.push_back(client.Commit({.on_success = {StoreOperation::Put("key", "")},
                                         .priority = priority,
                                         .max_hold = max_hold},
                                        kNoTimeout,
                                        [this](const auto& /*result*/) { ++done_count_; }));
    }
  }

  TestHost& host_ = CreateHost();
  std::vector<RequestHandle> requests_;
  size_t done_count_ = 0;
};

TEST_F(AdmissionTest, BackgroundBacklogDelaysNeitherUrgentNorNormalTransactions) {
  Submit(host_.client, 100, Priority::kBackground);
  EXPECT_EQ(host_.store.GetCommitCount(), AdmissionWindow::kInitialSize);
  Submit(host_.client, 100, Priority::kNormal);
  EXPECT_EQ(host_.store.GetCommitCount(), 2 * AdmissionWindow::kInitialSize);
  Submit(host_.client, 100, Priority::kUrgent);
  EXPECT_EQ(host_.store.GetCommitCount(), 2 * AdmissionWindow::kInitialSize + 100);
}

TEST_F(AdmissionTest, SlowNormalTransactionsDoNotStarveBackgroundOnes) {
  host_.store.SetLatency(500ms);
  bool is_done = false;
  RequestHandle background;
  for (Duration elapsed{}; elapsed < 6s; elapsed += 200ms) {
    Submit(host_.client, 1, Priority::kNormal);
    RunFor(200ms);
    if (elapsed != 2s) continue;
    background = host_.client.Commit(
        {.on_success = {StoreOperation::Put("key", "")}, .priority = Priority::kBackground},
        kNoTimeout, [&](const auto& /*result*/) { is_done = true; });
  }
  EXPECT_TRUE(is_done);
}

TEST_F(AdmissionTest, WindowDoublesWithEachFastRoundTripAndResetsWhenIdle) {
  Submit(host_.client, 1000, Priority::kBackground);
  RunFor(8ms);
  EXPECT_EQ(done_count_, 1000);
  RunFor(2s);
  Submit(host_.client, 1000, Priority::kBackground);
  EXPECT_EQ(host_.store.GetCommitCount(), 1000 + AdmissionWindow::kInitialSize);
}

TEST_F(AdmissionTest, HeldTransactionStartsWithTheNextOneOrAfterItsHold) {
  Submit(host_.client, 1, Priority::kBackground, 1s);
  RunFor(500ms);
  EXPECT_EQ(host_.store.GetCommitCount(), 0);
  Submit(host_.client, 1, Priority::kNormal);
  EXPECT_EQ(host_.store.GetCommitCount(), 2);

  Submit(host_.client, 1, Priority::kBackground, 1s);
  RunFor(1100ms);
  EXPECT_EQ(done_count_, 3);
}

TEST_F(AdmissionTest, QueuedTransactionTimesOutOrIsDroppedWithoutBeingSent) {
  host_.store.SetLatency(150ms);
  Submit(host_.client, 2 * AdmissionWindow::kInitialSize, Priority::kNormal);
  const Transaction write{.on_success = {StoreOperation::Put("late", "")}};
  const auto result =
      Await<absl::StatusOr<TransactionResult>>(host_.client, &StoreClient::Commit, write, 100ms);
  EXPECT_TRUE(absl::IsUnavailable(result.status()));
  requests_.clear();
  RunFor(1s);
  EXPECT_EQ(host_.store.GetCommitCount(), AdmissionWindow::kInitialSize);
}

TEST_F(AdmissionTest, FleetKeepsASaturatedStoreBusyAndItsQueueShort) {
  constexpr size_t kHostCount = 2000;
  constexpr size_t kVmCount = 40 * kHostCount;
  constexpr Duration kServiceTime = 80us;
  QueueingStore store(timers_, kServiceTime);
  std::vector<std::unique_ptr<StoreClient>> clients;
  const TimePoint start_time = clock_.Now();
  while (clients.size() < kHostCount) {
    clients.push_back(std::make_unique<StoreClient>(store, timers_, clients.size()));
    Submit(*clients.back(), kVmCount / kHostCount, Priority::kBackground);
  }
  Duration max_queue_delay{};
  RunUntil([&] {
    max_queue_delay = std::max(max_queue_delay, store.GetQueueDelay());
    return done_count_ == kVmCount;
  });
  requests_.clear();
  // With no admission control the queue would hold all of them.
  EXPECT_LT(max_queue_delay, kVmCount * kServiceTime / 3);
  EXPECT_LT(clock_.Now() - start_time,
            2 * kVmCount * kServiceTime + 2 * AdmissionWindow::kMaxMeanPause);
  EXPECT_LT(store.GetCommitCount(), kVmCount * 3 / 2);
}

}  // namespace
}  // namespace cutover
