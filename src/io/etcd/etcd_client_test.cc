#include "etcd/etcd_client.h"

#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <set>

#include "directory/store/store_client.h"
#include "etcd/blocking_directory.h"
#include "etcd/test_cluster.h"

namespace cutover {
namespace {

namespace fs = std::filesystem;

struct Connection {
  explicit Connection(const EtcdOptions& options)
      : etcd(GetValueOrAbort(EtcdClient::Create(options))) {}

  absl::StatusOr<TransactionResult> Commit(const Transaction& transaction, Duration timeout = 60s) {
    return AwaitResult<absl::StatusOr<TransactionResult>>(
        loop, [&](auto done) { return client.Commit(transaction, timeout, done); });
  }

  absl::Status Create(const std::string& key, Duration timeout = 60s) {
    return Commit({.compares = {Compare::RevisionEquals(key, 0)},
                   .on_success = {StoreOperation::Put(key, "value")},
                   .priority = Priority::kUrgent},
                  timeout)
        .status();
  }

  bool Contains(const std::string& key) {
    return GetValueOrAbort(Commit({.on_success = {StoreOperation::Get(key)}}))
        .GetEntry(0)
        .has_value();
  }

  std::unique_ptr<EtcdClient> etcd;
  StoreLoop loop{*etcd};
  StoreClient client{loop.GetStore(), loop.GetTimers(), 1};
};

TEST(EtcdClientTest, RefusesMissingEndpointsAndFiles) {
  EXPECT_TRUE(absl::IsInvalidArgument(EtcdClient::Create({}).status()));
  const absl::Status status =
      EtcdClient::Create({.endpoints = {"etcd.invalid:2379"}, .ca_file = "/nonexistent/ca.crt"})
          .status();
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("/nonexistent/ca.crt"));
}

TEST(EtcdClientTest, WritesAndWatchesContinueWhileAnyOneMemberIsKilledOrPaused) {
  TestEtcdCluster cluster(3);
  Connection connection(cluster->GetEtcdOptions());
  for (const int signal_number : {SIGKILL, SIGSTOP}) {
    for (size_t index = 0; index < 3; ++index) {
      const std::string name = GetMemberName(index);
      const std::string key = name + "/" + std::to_string(signal_number);
      std::vector<bool> reports;
      const RequestHandle watch = connection.loop.GetStore().Watch(
          key, [&](const std::optional<KeyValue>& entry) { reports.push_back(entry.has_value()); });
      connection.loop.RunUntil([&] { return !reports.empty(); });

      ASSERT_EQ(cluster->SignalNode(name, signal_number), absl::OkStatus());
      EXPECT_EQ(connection.Create(key), absl::OkStatus());
      connection.loop.RunUntil([&] { return bool{reports.back()}; });
      ASSERT_EQ(cluster->RestartNode(name), absl::OkStatus());
      EXPECT_TRUE(connection.Contains(key));
    }
  }
  EXPECT_GT(connection.etcd->GetStatistics().member_switch_count, 0);
}

std::set<fs::path> ListOpenSockets() {
  std::set<fs::path> sockets;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    const fs::path target = fs::read_symlink(entry, error);
    if (target.string().starts_with("socket:")) sockets.insert(target);
  }
  return sockets;
}

TEST(EtcdClientTest, ReplacesItsConnectionAtTheRecordLimit) {
  TestEtcdCluster cluster(1);
  EtcdOptions options = cluster->GetEtcdOptions();
  options.rekey_record_count = 40;
  std::set<fs::path> sockets = ListOpenSockets();
  const size_t expected_socket_count = sockets.size() + 10;
  Connection connection(options);
  for (int index = 0; sockets.size() < expected_socket_count; ++index) {
    ASSERT_LT(index, 5000);
    ASSERT_EQ(connection.Create(std::to_string(index)), absl::OkStatus());
    sockets.merge(ListOpenSockets());
  }
}

TEST(EtcdClientTest, NormalWritesContinueWhileAnyOneMemberIsPaused) {
  TestEtcdCluster cluster(3);
  Connection connection(cluster->GetEtcdOptions());
  const Transaction write{.on_success = {StoreOperation::Put("key", "")}};
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(connection.Commit(write).ok());
    ASSERT_EQ(cluster->SignalNode(GetMemberName(index), SIGSTOP), absl::OkStatus());
    EXPECT_EQ(connection.Commit(write).status(), absl::OkStatus());
    ASSERT_EQ(cluster->SignalNode(GetMemberName(index), SIGCONT), absl::OkStatus());
  }
  EXPECT_GT(connection.etcd->GetStatistics().member_switch_count, 0);
}

// With the other two paused and a long election timeout, the member is as one with a long queue:
// it has a leader and answers probes, but no write.
TEST(EtcdClientTest, SlowMemberCausesNoCopiesAndNoSwitch) {
  TestEtcdCluster cluster(3, {.election_timeout = 3s});
  const size_t leader = cluster.FindLeader();
  EtcdOptions options = cluster->GetEtcdOptions();
  options.endpoints.assign(3, std::string(options.endpoints[leader]));
  Connection connection(options);
  const Transaction write{.on_success = {StoreOperation::Put("key", "")}};
  ASSERT_TRUE(connection.Commit(write).ok());
  for (const size_t offset : {1, 2}) {
    ASSERT_EQ(cluster->SignalNode(GetMemberName((leader + offset) % 3), SIGSTOP), absl::OkStatus());
  }
  const EtcdStatistics before = connection.etcd->GetStatistics();
  EXPECT_TRUE(absl::IsUnavailable(connection.Commit(write, 700ms).status()));
  const EtcdStatistics after = connection.etcd->GetStatistics();
  EXPECT_EQ(after.request_count, before.request_count + 1);
  EXPECT_EQ(after.member_switch_count, before.member_switch_count);
}

TEST(EtcdClientTest, RecoversByItselfAfterAnOutage) {
  TestEtcdCluster cluster(1);
  Connection connection(cluster->GetEtcdOptions());
  std::optional<KeyValue> watched;
  const RequestHandle watch =
      connection.loop.GetStore().Watch("key", [&](const auto& entry) { watched = entry; });
  ASSERT_EQ(connection.Create("before"), absl::OkStatus());

  ASSERT_EQ(cluster->KillNode("etcd0"), absl::OkStatus());
  const absl::Status status = connection.Create("during", 1200ms);
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_THAT(std::string(status.message()),
              testing::HasSubstr(cluster->GetEtcdOptions().endpoints.front()));
  EXPECT_FALSE(connection.client.IsAvailable());

  ASSERT_EQ(cluster->RestartNode("etcd0"), absl::OkStatus());
  ASSERT_EQ(Connection(cluster->GetEtcdOptions()).Create("key"), absl::OkStatus());
  connection.loop.RunUntil([&] { return connection.client.IsAvailable() && watched.has_value(); });
  EXPECT_TRUE(connection.Contains("before"));
}

TEST(EtcdClientTest, BatchesConcurrentTransactions) {
  TestEtcdCluster cluster(1);
  Connection connection(cluster->GetEtcdOptions());
  std::vector<RequestHandle> requests;
  size_t done_count = 0;
  for (int index = 0; index < 1600; ++index) {
    requests.push_back(connection.client.Commit(
        {.on_success = {StoreOperation::Put(std::to_string(index), "")}}, kNoTimeout,
        [&](const auto& result) { done_count += result.ok() ? 1 : 0; }));
  }
  connection.loop.RunUntil([&] { return done_count == requests.size(); });
  const EtcdStatistics statistics = connection.etcd->GetStatistics();
  EXPECT_LT(statistics.request_count * 4, statistics.transaction_count);
}

TEST(EtcdClientTest, NeedsACertificateOfTheClusterAndReloadsIt) {
  TestEtcdCluster cluster(1);
  const EtcdOptions valid = cluster->GetEtcdOptions();
  EXPECT_TRUE(absl::IsUnavailable(Connection({.endpoints = valid.endpoints}).Create("key", 300ms)));

  const TemporaryDirectory directory;
  const CredentialFiles files{directory.GetPath() / "ca", directory.GetPath() / "certificate",
                              directory.GetPath() / "key"};
  const KeyPair foreign = GetValueOrAbort(IssueCertificate(
      GetValueOrAbort(CreateCertificateAuthority("other")), {.identity = {Role::kOperator, "x"}}));
  ASSERT_EQ(WriteCredentials({"", foreign.certificate_pem, foreign.key_pem}, files),
            absl::OkStatus());
  Connection connection({valid.endpoints, valid.ca_file, files.certificate_file, files.key_file});
  EXPECT_TRUE(absl::IsUnavailable(connection.Create("key", 300ms)));
  EXPECT_FALSE(Connection(valid).Contains("key"));

  fs::copy_file(valid.certificate_file, files.certificate_file,
                fs::copy_options::overwrite_existing);
  fs::copy_file(valid.key_file, files.key_file, fs::copy_options::overwrite_existing);
  EXPECT_EQ(connection.Create("key"), absl::OkStatus());
}

TEST(EtcdClientTest, BlockingDirectoryWorksInPlaintext) {
  TestEtcdCluster cluster(1, {.tls = false});
  const std::unique_ptr<EtcdClient> etcd = cluster.Connect();
  const BlockingDirectory directory(*etcd);
  EXPECT_TRUE(GetValueOrAbort(directory.ListVms()).empty());
  EXPECT_TRUE(absl::IsNotFound(directory.GetHost("r0h0").status()));
  EXPECT_TRUE(absl::IsInvalidArgument(directory.FindVm("a/b").status()));
  EXPECT_EQ(cluster.FindLeader(), 0);
}

}  // namespace
}  // namespace cutover
