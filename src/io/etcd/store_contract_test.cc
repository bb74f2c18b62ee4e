// What every KeyValueStore must do, checked on the in-memory store and on real etcd.
#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "directory/store/memory_store.h"
#include "etcd/test_cluster.h"

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::Field;
using Operation = StoreOperation;

class MemoryBackend {
 public:
  KeyValueStore& GetStore() { return store_; }

  void RunUntil(const std::function<bool()>& is_done) {
    while (!is_done()) {
      CUTOVER_CHECK(timers_.GetNextDeadline() != kNever);
      clock_.Set(timers_.GetNextDeadline());
      timers_.FireDueTimers();
    }
  }

 private:
  ManualClock clock_;
  TimerQueue timers_{clock_};
  MemoryDatabase database_;
  MemoryStore store_{database_, timers_};
};

class EtcdBackend {
 public:
  KeyValueStore& GetStore() { return loop_.GetStore(); }
  void RunUntil(const std::function<bool()>& is_done) { loop_.RunUntil(is_done); }

 private:
  // These tests make one try each, so it must not time out on a busy machine.
  std::unique_ptr<EtcdClient> Connect() {
    EtcdOptions options = cluster_->GetEtcdOptions();
    options.request_timeout = 60s;
    return GetValueOrAbort(EtcdClient::Create(options));
  }

  TestEtcdCluster cluster_{1, {.election_timeout = 100ms}};
  std::unique_ptr<EtcdClient> client_ = Connect();
  StoreLoop loop_{*client_};
};

template <typename Backend>
class StoreContractTest : public testing::Test {
 protected:
  absl::StatusOr<TransactionResult> TryCommit(const Transaction& transaction) {
    return AwaitResult<absl::StatusOr<TransactionResult>>(
        backend_, [&](auto done) { return backend_.GetStore().Commit(transaction, done); });
  }

  TransactionResult Commit(const Transaction& transaction) {
    return GetValueOrAbort(TryCommit(transaction));
  }

  Revision Put(const std::string& key, const std::string& value) {
    return Commit({.on_success = {Operation::Put(key, value)}}).revision;
  }

  std::optional<KeyValue> Get(const std::string& key) {
    return Commit({.on_success = {Operation::Get(key)}}).GetEntry(0);
  }

  bool Holds(const Compare& compare) { return Commit({.compares = {compare}}).succeeded; }

  // Starts all of the transactions before any ends.
  std::vector<TransactionResult> CommitAll(const std::vector<Transaction>& transactions) {
    std::vector<TransactionResult> results(transactions.size());
    std::vector<RequestHandle> requests;
    size_t done_count = 0;
    for (const Transaction& transaction : transactions) {
      requests.push_back(backend_.GetStore().Commit(
          transaction, [&, index = requests.size()](absl::StatusOr<TransactionResult> result) {
            results[index] = GetValueOrAbort(std::move(result));
            ++done_count;
          }));
    }
    backend_.RunUntil([&] { return done_count == transactions.size(); });
    return results;
  }

  Backend backend_;
};

using Backends = testing::Types<MemoryBackend, EtcdBackend>;
TYPED_TEST_SUITE(StoreContractTest, Backends);

TYPED_TEST(StoreContractTest, ComparesRevisionsAndBytes) {
  EXPECT_TRUE(this->Holds(Compare::RevisionEquals("key", 0)));
  EXPECT_FALSE(this->Holds(Compare::ValueEquals("key", "")));
  EXPECT_FALSE(this->Holds(Compare::ValueLess("key", "z")));

  const std::string value("b\0\xff", 3);
  const Revision revision = this->Put("key", value);
  EXPECT_EQ(this->Get("key"), (KeyValue{"key", value, revision}));
  EXPECT_TRUE(this->Holds(Compare::RevisionEquals("key", revision)));
  EXPECT_FALSE(this->Holds(Compare::RevisionEquals("key", 0)));
  EXPECT_TRUE(this->Holds(Compare::ValueEquals("key", value)));
  EXPECT_FALSE(this->Holds(Compare::ValueLess("key", value)));
  EXPECT_FALSE(this->Holds(Compare::ValueLess("key", "b")));
  EXPECT_TRUE(this->Holds(Compare::ValueLess("key", "\x80")));
}

TYPED_TEST(StoreContractTest, RunsOneListInOrderAtOneRevision) {
  const Revision before = this->Put("a", "old");
  const TransactionResult result =
      this->Commit({.compares = {Compare::ValueEquals("a", "old"), Compare::RevisionEquals("b", 1)},
                    .on_success = {Operation::Put("c", "")},
                    .on_failure = {Operation::Get("a"), Operation::Put("a", "new"),
                                   Operation::Put("b", "new"), Operation::Get("a")}});
  EXPECT_FALSE(result.succeeded);
  EXPECT_EQ(result.revision, before + 1);
  EXPECT_EQ(result.GetEntry(0), (KeyValue{"a", "old", before}));
  EXPECT_EQ(result.GetEntry(3), (KeyValue{"a", "new", before + 1}));
  EXPECT_EQ(this->Get("b"), (KeyValue{"b", "new", before + 1}));
  EXPECT_EQ(this->Get("c"), std::nullopt);
  EXPECT_EQ(this->Commit({.on_success = {Operation::Delete("c")}}).revision, before + 1);
}

TYPED_TEST(StoreContractTest, ReadsAndDeletesRanges) {
  for (const char* key : {"a", "a/1", "a/2", "a/3", "a0"}) this->Put(key, "");
  const auto read_page = [&](int64_t limit) {
    return this->Commit({.on_success = {Operation::GetRange("a/", GetPrefixEnd("a/"), limit)}})
        .results.front();
  };
  EXPECT_THAT(read_page(2).entries,
              ElementsAre(Field(&KeyValue::key, "a/1"), Field(&KeyValue::key, "a/2")));
  EXPECT_TRUE(read_page(2).has_more);
  EXPECT_FALSE(read_page(3).has_more);

  this->Commit({.on_success = {Operation::DeleteRange("a/1", "a/3")}});
  EXPECT_THAT(read_page(0).entries, ElementsAre(Field(&KeyValue::key, "a/3")));
  EXPECT_TRUE(this->Holds(Compare::RevisionEquals("a/1", 0)));
}

TYPED_TEST(StoreContractTest, AcceptsTransactionsAtTheLimitsAndRefusesOthers) {
  Transaction longest;
  for (size_t index = 0; index < kMaxStoreOperations; ++index) {
    longest.on_success.push_back(Operation::Put(std::to_string(index), ""));
  }
  const Transaction largest{
      .on_success = {Operation::Put("k", std::string(kMaxStoreBytes - 1, 'x'))}};
  this->CommitAll({longest, largest, longest, largest});

  longest.on_success.push_back(Operation::Get("k"));
  longest.compares.resize(kMaxBulkCompares + 1, Compare::RevisionEquals("missing", 0));
  for (const Transaction& invalid : std::vector<Transaction>{
           longest,
           {.on_success = {Operation::Put("k", std::string(kMaxStoreBytes, 'x'))}},
           {.on_success = {Operation::Get("")}},
           {.on_success = {Operation::GetRange("b", "a")}},
           {.on_success = {Operation::Put("k", ""), Operation::Put("k", "")}},
           {.on_failure = {Operation::Put("k", ""), Operation::DeleteRange("j", "l")}}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(this->TryCommit(invalid).status()));
  }
}

TYPED_TEST(StoreContractTest, WritesABulkTransactionInOneRevision) {
  for (const size_t count : {kMaxStoreOperations + 1, size_t{401}, kMaxBulkOperations}) {
    Transaction bulk{.on_failure = {Operation::Get("0")}};
    bulk.compares.resize(kMaxBulkCompares, Compare::RevisionEquals("missing", 0));
    for (size_t index = 1; index < count; ++index)
      bulk.on_success.push_back(Operation::Put(std::to_string(index), std::string(120, 'x')));
    bulk.on_success.push_back(Operation::GetRange("0", "a"));
    const Transaction small{.on_success = {Operation::Put("small", "")}};
    const TransactionResult result = this->CommitAll({small, bulk, small})[1];
    ASSERT_EQ(result.results.size(), count);
    EXPECT_EQ(
        std::ranges::count(result.results.back().entries, result.revision, &KeyValue::revision),
        count - 1);

    bulk.compares.back() = Compare::RevisionEquals("small", 0);
    EXPECT_EQ(this->TryCommit(bulk).value().results.size(), 1);
    bulk.on_success.resize(kMaxBulkOperations + 1, Operation::Get("0"));
    EXPECT_TRUE(absl::IsInvalidArgument(this->TryCommit(bulk).status()));
  }
}

TYPED_TEST(StoreContractTest, ComparesTheRevisionsOfARange) {
  const auto put = [this](const std::string& key) {
    return this->TryCommit({.on_success = {Operation::Put(key, "")}}).value().revision;
  };
  const auto is_unchanged = [this](Revision revision) {
    return this->TryCommit({.compares = {Compare::NoPutAfter("b", "d", revision)}})->succeeded;
  };
  EXPECT_TRUE(is_unchanged(put("a")));
  const Revision revision = put("b");
  put("d");
  EXPECT_TRUE(is_unchanged(revision));
  EXPECT_FALSE(is_unchanged(revision - 1));
  put("c");
  EXPECT_FALSE(is_unchanged(revision));
}

TYPED_TEST(StoreContractTest, GivesConcurrentTransactionsTheirOwnResults) {
  std::vector<Transaction> writes;
  std::vector<Transaction> reads;
  for (int index = 0; index < 500; ++index) {
    const std::string key = std::to_string(index);
    writes.push_back({.compares = {Compare::RevisionEquals("shared", index % 2)},
                      .on_success = {Operation::Put(key, "even" + key)},
                      .on_failure = {Operation::Get("shared"), Operation::Put(key, "odd" + key)}});
    reads.push_back({.on_success = {Operation::Get("shared"), Operation::Get(key)}});
  }
  const std::vector<TransactionResult> write_results = this->CommitAll(writes);
  const std::vector<TransactionResult> read_results = this->CommitAll(reads);
  for (int index = 0; index < 500; ++index) {
    const std::string key = std::to_string(index);
    EXPECT_EQ(write_results[index].succeeded, index % 2 == 0);
    EXPECT_EQ(
        read_results[index].GetEntry(1),
        (KeyValue{key, (index % 2 == 0 ? "even" : "odd") + key, write_results[index].revision}));
  }
}

// Each pair is a write skew: either transaction succeeds only if the other has not.
TYPED_TEST(StoreContractTest, SerializesTransactionsThatCompareWhatOthersWrite) {
  std::vector<Transaction> transactions;
  for (int index = 0; index < 200; ++index) {
    transactions.push_back({.compares = {Compare::RevisionEquals(std::to_string(index ^ 1), 0)},
                            .on_success = {Operation::Put(std::to_string(index), "")}});
  }
  const std::vector<TransactionResult> results = this->CommitAll(transactions);
  for (int index = 0; index < 200; index += 2) {
    EXPECT_NE(results[index].succeeded, results[index + 1].succeeded) << index;
  }
}

TYPED_TEST(StoreContractTest, WatchReportsTheCurrentEntryAndThenChanges) {
  std::vector<std::optional<KeyValue>> entries;
  RequestHandle watch = this->backend_.GetStore().Watch(
      "key", [&](const std::optional<KeyValue>& entry) { entries.push_back(entry); });
  EXPECT_TRUE(entries.empty());
  this->backend_.RunUntil([&] { return entries.size() == 1; });
  this->Put("key2", "");
  const Revision revision = this->Put("key", "value");
  this->backend_.RunUntil([&] { return entries.size() == 2; });
  this->Commit({.on_success = {Operation::Delete("key")}});
  this->backend_.RunUntil([&] { return entries.size() == 3; });

  watch.reset();
  this->Put("key", "unwatched");
  this->Put("key2", "");
  EXPECT_THAT(entries, ElementsAre(std::nullopt, KeyValue{"key", "value", revision}, std::nullopt));
}

TYPED_TEST(StoreContractTest, DroppedHandleCancelsTheCallback) {
  const Transaction write{.on_success = {Operation::Put("key", "")}};
  this->backend_.GetStore().Commit(write, [](const auto&) { ADD_FAILURE(); }).reset();
  RequestHandle request;
  request = this->backend_.GetStore().Commit(write, [&](const auto&) { request.reset(); });
  this->backend_.RunUntil([&] { return request == nullptr; });
  EXPECT_NE(this->Get("key"), std::nullopt);
}

}  // namespace
}  // namespace cutover
