#include "directory/recovery/attached_store.h"

#include <gmock/gmock.h>

#include <ranges>
#include <set>

#include "directory/records/liveness_challenge.h"
#include "directory/recovery/generation.h"
#include "directory/test_fleet.h"

namespace cutover {
namespace {

using Result = absl::StatusOr<TransactionResult>;

class AttachedStoreTest : public DirectoryTest {
 protected:
  static Attachment GetAttachment(const TestHost& host) {
    return host.attached_store->GetAttachment();
  }

  Result Commit(TestHost& host, const Transaction& transaction) {
    return Await<Result>(host.client, &StoreClient::Commit, transaction, kNoTimeout);
  }

  static Transaction CreatePut(const std::string& key) {
    return {.on_success = {StoreOperation::Put(key, "value")}};
  }

  std::string ReadStoredId() const {
    return database_.Get(std::string(kGenerationIdKey)).value_or(KeyValue()).value;
  }

  void WaitForNewGeneration(const TestHost& host, GenerationId old_id) {
    RunUntil([&] {
      return GetAttachment(host).is_attached && GetAttachment(host).generation.id != old_id;
    });
  }

  TestHost& first_ = CreateAttachedHost("first");
  const GenerationId first_id_ = first_.client.GetGenerationId();
  const MemoryDatabase::Backup backup_ = database_.CreateBackup();
};

TEST_F(AttachedStoreTest, LaterHostsJoinTheOpenGenerationAtOnce) {
  const TimePoint start_time = clock_.Now();
  for (int index = 0; index < 5; ++index) {
    const Result result = Commit(CreateAttachedHost("h" + std::to_string(index)), CreatePut("k"));
    ASSERT_TRUE(result.ok());
    EXPECT_EQ(result->generation.id, first_id_);
    EXPECT_TRUE(result->generation.is_open);
    EXPECT_EQ(result->results.size(), 1);
  }
  EXPECT_LT(clock_.Now() - start_time, 200ms);
}

TEST_F(AttachedStoreTest, StrayKeyDoesNotAffectALoggedRead) {
  ASSERT_TRUE(database_.Execute(CreatePut("/cutover/")).ok());
  Transaction read{.on_success = {StoreOperation::Get("k")}};
  read.RequireLog();
  EXPECT_EQ(Await<Result>(first_.client, &StoreClient::Commit, read, 1s).value().results.size(), 1);
}

TEST_F(AttachedStoreTest, DamagedGenerationIdFailsAWriteInsteadOfOmittingItsResults) {
  ASSERT_TRUE(database_.Execute(CreatePut(std::string(kGenerationIdKey))).ok());
  EXPECT_THAT(
      Await<Result>(first_.client, &StoreClient::Commit, CreatePut("k"), 1s).status().ToString(),
      testing::HasSubstr(kGenerationIdKey));
}

TEST_F(AttachedStoreTest, AnyAttachedHostVouchesIfTheListenerIsSilent) {
  RegisterAttachedHost("second");
  first_.store.SetFault(MemoryStore::Fault::kLoseRequests);
  const TimePoint start_time = clock_.Now();
  EXPECT_EQ(CreateAttachedHost("third").client.GetGenerationId(), first_id_);
  EXPECT_LT(clock_.Now() - start_time, 1s);
}

TEST_F(AttachedStoreTest, HostWithoutAVoucherStartsAGenerationThatTheOthersJoin) {
  StartSession(first_, "first");
  RunFor(1s);
  first_.store.SetFault(MemoryStore::Fault::kLoseRequests);
  const TimePoint start_time = clock_.Now();
  const Generation generation = GetAttachment(CreateAttachedHost("second")).generation;
  EXPECT_GE(clock_.Now() - start_time, kVoucherTimeout);
  EXPECT_NE(generation.id, first_id_);
  EXPECT_FALSE(generation.is_open);
  first_.store.SetFault(MemoryStore::Fault::kNone);
  WaitForNewGeneration(first_, first_id_);
  EXPECT_EQ(first_.client.GetGenerationId(), generation.id);
}

TEST_F(AttachedStoreTest, RestoreThatLosesNoWriteOfAnyHostStartsOneGeneration) {
  for (int index = 0; index < 200; ++index) CreateAttachedHost("h" + std::to_string(index));
  RunFor(1s);
  database_.Restore(database_.CreateBackup());
  WaitForNewGeneration(first_, first_id_);
  const GenerationId id = first_.client.GetGenerationId();
  RunFor(10s);
  for (const std::unique_ptr<TestHost>& host : hosts_) {
    EXPECT_TRUE(GetAttachment(*host).is_attached);
    EXPECT_EQ(host->client.GetGenerationId(), id);
  }
}

// One voucher needs far more than kVoucherTimeout for all requests.
TEST_F(AttachedStoreTest, LargeFleetOnASlowStoreJoinsOneGeneration) {
  for (int index = 0; index < 2000; ++index) CreateAttachedHost("h" + std::to_string(index));
  for (const std::unique_ptr<TestHost>& host : hosts_) host->store.SetLatency(200ms);
  database_.Restore(database_.CreateBackup());
  RunUntil([&] { return ReadStoredId() != EncodeGenerationId(first_id_); });
  const std::string id = ReadStoredId();
  RunFor(30s);
  for (const std::unique_ptr<TestHost>& host : hosts_) {
    ASSERT_TRUE(GetAttachment(*host).is_attached);
    ASSERT_EQ(EncodeGenerationId(host->client.GetGenerationId()), id);
  }
}

TEST_F(AttachedStoreTest, OneListenerRemainsAfterManyHostsHaveVouched) {
  for (int index = 0; index < 100; ++index) CreateAttachedHost("h" + std::to_string(index));
  first_.store.SetFault(MemoryStore::Fault::kLoseRequests);
  for (const std::unique_ptr<TestHost>& host : hosts_) host->store.SetLatency(200ms);
  CreateAttachedHost("first-late");
  RunFor(10s);
  const auto count_commits = [&] {
    uint64_t count = 0;
    for (const std::unique_ptr<TestHost>& host : hosts_ | std::views::drop(1))
      count += host->store.GetCommitCount();
    return count;
  };
  const uint64_t commit_count = count_commits();
  ASSERT_TRUE(database_.Execute(CreatePut("/cutover/attachments/signal")).ok());
  RunFor(1s);
  EXPECT_THAT(count_commits() - commit_count, testing::AllOf(testing::Ge(1), testing::Le(4)));
}

TEST_F(AttachedStoreTest, RequestBacksOffWhileAVoucherAnswersOthers) {
  first_.store.SetFault(MemoryStore::Fault::kLoseRequests);
  MemoryStore store(database_, timers_);
  StoreClient client(store, timers_, /*seed=*/1);
  const AttachmentOptions options{.host_name = "queued"};
  const AttachmentRequest request(client, options, {}, [](auto...) { ADD_FAILURE(); });
  std::set<Revision> poll_revisions;
  for (int step = 0; step < 600; ++step) {
    ASSERT_TRUE(database_.Execute(CreatePut("/cutover/attachments/progress")).ok());
    RunFor(100ms);
    poll_revisions.insert(database_.Get("/cutover/attachments/signal").value().revision);
  }
  EXPECT_LE(poll_revisions.size(), 20);
}

TEST_F(AttachedStoreTest, RetriedWriteDoesNotCrossARestore) {
  first_.store.SetFault(MemoryStore::Fault::kLoseRequests);
  std::optional<Result> result;
  const RequestHandle request = first_.client.Commit(
      CreatePut("k"), kNoTimeout, [&](Result value) { result = std::move(value); });
  RunFor(3s);
  database_.Restore(backup_);
  first_.store.SetFault(MemoryStore::Fault::kNone);
  RunFor(10s);
  EXPECT_TRUE(IsGenerationChange(result.value_or(TransactionResult()).status()));
  EXPECT_EQ(database_.Get("k"), std::nullopt);
}

// The backup has the same generation, so only the stream can show the restore.
TEST_F(AttachedStoreTest, ResultFromARestoredStoreIsNotPassedOn) {
  ASSERT_TRUE(Commit(first_, CreatePut("k")).ok());
  database_.Restore(backup_);
  const Result result = Commit(first_, {.on_success = {StoreOperation::Get("k")}});
  ASSERT_TRUE(result.ok());
  EXPECT_NE(result->generation.id, first_id_);
  EXPECT_FALSE(result->generation.is_open);
}

TEST_F(AttachedStoreTest, WatchReportsARestoredEntryOnlyInANewGeneration) {
  ASSERT_TRUE(Commit(first_, CreatePut("k")).ok());
  std::optional<GenerationId> id_at_loss;
  const RequestHandle watch = first_.client.GetStore().Watch("k", [&](const auto& entry) {
    if (!entry && !id_at_loss) id_at_loss = first_.client.GetGenerationId();
  });
  RunFor(1s);
  database_.Restore(backup_);
  RunUntil([&] { return id_at_loss.has_value(); });
  EXPECT_NE(id_at_loss, first_id_);
}

// As when a member returns with an old disk, and a lagging one has kept the streams open.
TEST_F(AttachedStoreTest, LowerRevisionStartsAGenerationDespiteALiveStreamAndAVoucher) {
  // Its stream follows another database, which is never restored.
  MemoryDatabase other_database;
  MemoryStore stream_source(other_database, timers_);
  const auto attach = [&](const std::string& name, uint64_t seed) {
    return std::make_unique<AttachedStore>(first_.store, stream_source.CreateContinuityStream(),
                                           timers_, seed, AttachmentOptions{.host_name = name});
  };
  const std::unique_ptr<AttachedStore> voucher = attach("voucher", 100);
  RunFor(1s);
  const std::unique_ptr<AttachedStore> writer = attach("writer", 101);
  RunFor(1s);
  first_.attached_store = nullptr;
  const MemoryDatabase::Backup backup = database_.CreateBackup();
  StoreClient client(*writer, timers_, 1);
  ASSERT_TRUE(Await<Result>(client, &StoreClient::Commit, CreatePut("k"), kNoTimeout).ok());
  database_.Restore(backup);
  RunFor(1s);
  EXPECT_NE(writer->GetAttachment().generation.id, first_id_);
  EXPECT_EQ(voucher->GetAttachment().generation.id, writer->GetAttachment().generation.id);
}

// The backup has every revision that the fence compares.
TEST_F(AttachedStoreTest, ChallengeOfAFenceDoesNotOutliveItsGeneration) {
  TestHost& target = RegisterAttachedHost("target");
  const auto await = [this]<typename Value>(std::optional<absl::StatusOr<Value>>& result,
                                            const RequestHandle& /*request*/) {
    RunUntil([&] { return result.has_value(); });
    return result.value_or(absl::UnknownError(""));
  };
  std::optional<absl::StatusOr<Challenge>> pending_challenge;
  const absl::StatusOr<Challenge> challenge = await(
      pending_challenge, StartChallenge(first_.client, target.session->GetSelf(), "activity", 3s,
                                        [&](auto value) { pending_challenge = std::move(value); }));
  ASSERT_TRUE(challenge.ok());
  database_.Restore(database_.CreateBackup());
  WaitForNewGeneration(first_, first_id_);
  FleetDirectory fleet(first_.client);
  const FenceCommand command = {.result = std::string(),
                                .challenge = *challenge,
                                .check_write = [] { return absl::OkStatus(); }};
  EXPECT_TRUE(IsGenerationChange(
      Await<absl::StatusOr<std::string>>(fleet, &FleetDirectory::RunFenceCommand, command)
          .status()));
  EXPECT_FALSE(IsIncarnationFenced(database_.Get(GetHostKey("target")),
                                   target.session->GetSelf().incarnation));
}

TEST_F(AttachedStoreTest, RefusesAWriteThatAnotherGenerationWouldRun) {
  const Result result = Commit(first_, {.compares = {Compare::RevisionEquals("k", 1)},
                                        .on_failure = {StoreOperation::Put("k", "")}});
  EXPECT_TRUE(absl::IsInvalidArgument(result.status()));
}

}  // namespace
}  // namespace cutover
