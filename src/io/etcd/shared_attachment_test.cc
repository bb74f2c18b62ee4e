#include "etcd/shared_attachment.h"

#include <gmock/gmock.h>

#include <csignal>

#include "directory/recovery/generation.h"
#include "etcd/test_cluster.h"

namespace cutover {
namespace {

// The only attached process of its cluster, so that the loss of its stream starts a generation.
class AttachedConnection {
 public:
  explicit AttachedConnection(EtcdOptions options, const std::string& name = "alder")
      : etcd_(Connect(std::move(options), name)) {}

  absl::StatusOr<TransactionResult> TryWrite(Duration timeout) {
    return AwaitResult<absl::StatusOr<TransactionResult>>(loop_, [&](auto done) {
      return client_.Commit({.on_success = {StoreOperation::Put("key", "")}}, timeout, done);
    });
  }

  // Repeats a write that outlives its generation.
  GenerationId WriteKey() {
    while (true) {
      const absl::StatusOr<TransactionResult> result = TryWrite(60s);
      if (!IsGenerationChange(result.status())) return GetValueOrAbort(result).generation.id;
    }
  }

  // Keeps writing, since no interface shows when a restarted member's stream is trusted.
  void ExpectGenerationFor(GenerationId id, Duration duration) {
    const TimePoint end_time = SteadyClock().Now() + duration;
    while (SteadyClock().Now() < end_time) ASSERT_EQ(WriteKey(), id);
  }

  void WatchKey() {
    watch_ = loop_.GetStore().Watch("key", [this](const auto& entry) {
      watched_revision_ = entry.value_or(KeyValue()).revision;
    });
  }

  // Makes no request meanwhile.
  Revision WaitForWatchedRevision(Revision revision, Duration timeout) {
    bool has_timed_out = false;
    const RequestHandle timer = client_.Schedule(timeout, [&] { has_timed_out = true; });
    loop_.RunUntil([&] { return has_timed_out || watched_revision_ >= revision; });
    return watched_revision_;
  }

 private:
  static std::unique_ptr<EtcdClient> Connect(EtcdOptions options, const std::string& name) {
    options.attachment = AttachmentOptions{.host_name = name};
    std::unique_ptr<EtcdClient> etcd = GetValueOrAbort(EtcdClient::Create(options));
    CUTOVER_CHECK(etcd->CheckEndpoints(60s).ok());
    return etcd;
  }

  std::unique_ptr<EtcdClient> etcd_;
  StoreLoop loop_{*etcd_};
  StoreClient client_{loop_.GetStore(), loop_.GetTimers(), 1};
  RequestHandle watch_;
  Revision watched_revision_ = 0;
};

// gRPC reconnects within 1.2 s, and a stream that a member refuses is opened again in 250 ms.
constexpr Duration kReconnectDuration = 2s;

TEST(SharedAttachmentTest, RollingRestartAndAPausedMemberKeepTheGeneration) {
  TestEtcdCluster cluster(3);
  AttachedConnection connection(cluster->GetEtcdOptions());
  const GenerationId id = connection.WriteKey();
  for (size_t index = 0; index < 3; ++index) {
    const std::string name = GetMemberName(index);
    connection.ExpectGenerationFor(id, kReconnectDuration);
    ASSERT_EQ(cluster->SignalNode(name, SIGSTOP), absl::OkStatus());
    EXPECT_EQ(connection.WriteKey(), id);
    ASSERT_EQ(cluster->KillNode(name), absl::OkStatus());
    EXPECT_EQ(connection.WriteKey(), id);
    ASSERT_EQ(cluster->RestartNode(name), absl::OkStatus());
  }
}

// Keepalive would end the silent connection only after 10 s.
TEST(SharedAttachmentTest, IdleWatchFollowsItsKeyWhileAnyOneMemberIsPaused) {
  TestEtcdCluster cluster(3);
  AttachedConnection writer(cluster->GetEtcdOptions());
  writer.WriteKey();
  AttachedConnection watcher(cluster->GetEtcdOptions(), "birch");
  watcher.WatchKey();
  watcher.WaitForWatchedRevision(INT64_MAX, kReconnectDuration);
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_EQ(cluster->SignalNode(GetMemberName(index), SIGSTOP), absl::OkStatus());
    const Revision revision = GetValueOrAbort(writer.TryWrite(60s)).revision;
    EXPECT_GE(watcher.WaitForWatchedRevision(revision, 4s), revision);
    ASSERT_EQ(cluster->SignalNode(GetMemberName(index), SIGCONT), absl::OkStatus());
  }
}

// The last member has no leader, and must still answer its stream.
TEST(SharedAttachmentTest, LossOfTheQuorumKeepsTheGeneration) {
  TestEtcdCluster cluster(3);
  AttachedConnection connection(cluster->GetEtcdOptions());
  const GenerationId id = connection.WriteKey();
  connection.ExpectGenerationFor(id, kReconnectDuration);
  for (const size_t index : {0, 1})
    ASSERT_EQ(cluster->KillNode(GetMemberName(index)), absl::OkStatus());
  while (cluster.Connect()->FindLeader(1s).ok()) {
  }
  ASSERT_EQ(cluster->RestartNode(GetMemberName(0)), absl::OkStatus());
  EXPECT_EQ(connection.WriteKey(), id);
}

TEST(SharedAttachmentTest, RestartOfEveryMemberStartsOneGenerationForAllProcesses) {
  TestEtcdCluster cluster(1);
  AttachedConnection first(cluster->GetEtcdOptions());
  const GenerationId id = first.WriteKey();
  AttachedConnection second(cluster->GetEtcdOptions(), "birch");
  EXPECT_EQ(second.WriteKey(), id);
  ASSERT_EQ(cluster->KillNode("etcd0"), absl::OkStatus());
  EXPECT_THAT(std::string(first.TryWrite(2s).status().message()),
              testing::HasSubstr(cluster->GetEtcdOptions().endpoints.front()));
  ASSERT_EQ(cluster->RestartNode("etcd0"), absl::OkStatus());
  const GenerationId next_id = first.WriteKey();
  EXPECT_NE(next_id, id);
  EXPECT_EQ(second.WriteKey(), next_id);
}

TEST(SharedAttachmentTest, ReplacementOfTheOnlyConnectionKeepsTheGeneration) {
  TestEtcdCluster cluster(1);
  EtcdOptions options = cluster->GetEtcdOptions();
  options.rekey_record_count = 400;
  AttachedConnection connection(options);
  connection.ExpectGenerationFor(connection.WriteKey(), 3s);
}

}  // namespace
}  // namespace cutover
