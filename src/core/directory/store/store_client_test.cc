#include "directory/store/store_client.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "directory/test_fleet.h"

namespace cutover {
namespace {

class StoreClientTest : public DirectoryTest {
 protected:
  absl::Status Write(Duration timeout) {
    const Transaction write{.on_success = {StoreOperation::Put("key", "")},
                            .priority = Priority::kUrgent};
    return Await<absl::StatusOr<TransactionResult>>(host_.client, &StoreClient::Commit, write,
                                                    timeout)
        .status();
  }

  TestHost& host_ = CreateHost();
};

TEST_F(StoreClientTest, SecondCopyOvertakesAStuckOne) {
  host_.store.SetLatency(3s);
  const RequestHandle recovery = host_.client.Schedule(1ms, [&] { host_.store.SetLatency(1ms); });
  const TimePoint start_time = clock_.Now();
  EXPECT_EQ(Write(kNoTimeout), absl::OkStatus());
  EXPECT_LE(clock_.Now() - start_time, 30ms);
  EXPECT_EQ(host_.store.GetCommitCount(), 2);
}

TEST_F(StoreClientTest, SlowStoreMakesProgressAndStopsReceivingCopies) {
  host_.store.SetLatency(200ms);
  for (int index = 0; index < 30; ++index) ASSERT_EQ(Write(kNoTimeout), absl::OkStatus());
  const uint64_t commit_count = host_.store.GetCommitCount();
  EXPECT_EQ(Write(kNoTimeout), absl::OkStatus());
  EXPECT_EQ(host_.store.GetCommitCount(), commit_count + 1);
  EXPECT_TRUE(host_.client.IsAvailable());
}

TEST_F(StoreClientTest, WaitingCallsShareOneCopyUntilALaterRequestIsAnswered) {
  constexpr size_t kCallCount = 40;
  host_.store.SetLatency(100s);
  std::vector<RequestHandle> requests;
  size_t done_count = 0;
  while (requests.size() < kCallCount) {
    requests.push_back(host_.client.Commit({.on_success = {StoreOperation::Put("key", "")}},
                                           kNoTimeout, [&](const auto&) { ++done_count; }));
  }
  RunFor(5s);
  EXPECT_LE(host_.store.GetCommitCount(), kCallCount + 20);

  host_.store.SetLatency(1ms);
  RunFor(4s);
  EXPECT_EQ(done_count, kCallCount);
}

TEST_F(StoreClientTest, OutageBacksOffAndAvailabilityReturnsByItself) {
  host_.store.SetFault(MemoryStore::Fault::kLoseRequests);
  EXPECT_TRUE(absl::IsUnavailable(Write(500ms)));
  EXPECT_TRUE(host_.client.IsAvailable());
  EXPECT_TRUE(absl::IsUnavailable(Write(5s)));
  EXPECT_FALSE(host_.client.IsAvailable());
  const uint64_t commit_count = host_.store.GetCommitCount();
  RunFor(60s);
  EXPECT_LE(host_.store.GetCommitCount() - commit_count, 80);

  host_.store.SetFault(MemoryStore::Fault::kNone);
  RunFor(2s);
  EXPECT_TRUE(host_.client.IsAvailable());
  EXPECT_EQ(timers_.GetNextDeadline(), kNever);
}

TEST_F(StoreClientTest, InvalidTransactionIsNotRetried) {
  const Transaction invalid{.on_success = {StoreOperation::Get("")}};
  EXPECT_TRUE(absl::IsInvalidArgument(Await<absl::StatusOr<TransactionResult>>(
                                          host_.client, &StoreClient::Commit, invalid, kNoTimeout)
                                          .status()));
}

TEST_F(StoreClientTest, ReadPrefixCrossesPages) {
  constexpr int kKeyCount = 120000;
  for (int index = -1; index < kKeyCount; ++index) {
    const std::string key = index < 0 ? "p0" : fmt::format("p/{}", index);
    ASSERT_TRUE(database_.Execute({.on_success = {StoreOperation::Put(key, "")}}).ok());
  }
  const std::vector<KeyValue> entries = *Await<absl::StatusOr<std::vector<KeyValue>>>(
      host_.client, &StoreClient::ReadPrefix, std::string("p/"), 1s);
  EXPECT_EQ(entries.size(), kKeyCount);
  EXPECT_TRUE(std::ranges::is_sorted(entries, {}, &KeyValue::key));
  EXPECT_GT(host_.store.GetCommitCount(), 1);
}

TEST_F(StoreClientTest, ConcurrentUpdatesLoseNoChange) {
  std::vector<RequestHandle> requests;
  size_t done_count = 0;
  for (const char letter : std::string("abcde")) {
    const auto append = [letter](const std::optional<KeyValue>& entry) {
      return StoreClient::KeyUpdate::Put((entry ? entry->value : "") + letter);
    };
    requests.push_back(host_.client.UpdateKey(
        "key", {}, append, 1s, [&](const auto& entry) { done_count += entry.ok() ? 1 : 0; }));
  }
  RunUntil([&] { return done_count == requests.size(); });
  EXPECT_TRUE(std::ranges::is_permutation(database_.Get("key")->value, std::string("abcde")));
}

}  // namespace
}  // namespace cutover
