#include "etcd/standby_watches.h"

#include <gtest/gtest.h>

#include <future>
#include <optional>

#include "etcd/test_cluster.h"
#include "tls/credentials.h"

namespace cutover {
namespace {

TEST(StandbyWatchesTest, ReportsAChangeThatPrecedesItsWatch) {
  TestEtcdCluster cluster(1);
  EtcdOptions options = cluster->GetEtcdOptions();
  const std::unique_ptr<EtcdClient> etcd = GetValueOrAbort(EtcdClient::Create(options));
  StoreLoop store_loop(*etcd);
  StoreClient client(store_loop.GetStore(), store_loop.GetTimers(), 1);
  const Revision revision =
      GetValueOrAbort(AwaitResult<absl::StatusOr<TransactionResult>>(store_loop, [&](auto done) {
        return client.Commit({.on_success = {StoreOperation::Put("key", "")}}, 60s, done);
      })).revision;
  options.credentials = GetValueOrAbort(
      CredentialStore::Open({options.ca_file, options.certificate_file, options.key_file}));

  std::promise<Revision> reported_revision;
  std::future<Revision> future = reported_revision.get_future();
  CompletionLoop loop;
  std::optional<MemberSet> members;
  std::optional<StandbyWatches> watches;
  loop.Post([&] {
    members.emplace(loop, options, GetTlsOptions(options), [](size_t /*index*/) {});
    watches.emplace(loop, *members)
        .AddKey(
            "key", [&] { return revision - 1; },
            [&](size_t /*index*/, Revision change) { reported_revision.set_value(change); });
  });
  const std::future_status status = future.wait_for(20s);
  loop.Stop();
  ASSERT_EQ(status, std::future_status::ready);
  EXPECT_EQ(future.get(), revision);
}

}  // namespace
}  // namespace cutover
