#pragma once

#include <absl/status/statusor.h>

#include <cstdlib>
#include <filesystem>
#include <iostream>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/check.h"
#include "cluster/local_cluster.h"
#include "etcd/etcd_client.h"
#include "etcd/store_loop.h"

// Real etcd members for tests and benchmarks.
namespace cutover {

template <typename T>
T GetValueOrAbort(absl::StatusOr<T> result) {
  if (!result.ok()) std::cerr << result.status() << '\n';
  CUTOVER_CHECK(result.ok());
  return *std::move(result);
}

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "cutover-test-XXXXXX";
    CUTOVER_CHECK(mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& GetPath() const { return path_; }

 private:
  std::filesystem::path path_;
};

// A cluster with no hosts, in a directory of its own.
class TestEtcdCluster {
 public:
  explicit TestEtcdCluster(size_t member_count, ClusterSpec spec = {}) {
    spec.directory = directory_.GetPath();
    spec.members.resize(member_count);
    cluster_ = GetValueOrAbort(LocalCluster::Launch(std::move(spec)));
  }

  LocalCluster* operator->() { return cluster_.get(); }

  std::unique_ptr<EtcdClient> Connect() const {
    return GetValueOrAbort(EtcdClient::Create(cluster_->GetEtcdOptions()));
  }

  // Waits for an election to end.
  size_t FindLeader() const {
    const std::unique_ptr<EtcdClient> client = Connect();
    absl::StatusOr<size_t> leader = client->FindLeader(1s);
    while (!leader.ok()) leader = client->FindLeader(1s);
    return *leader;
  }

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<LocalCluster> cluster_;
};

// Runs `loop` until the request that `start(done)` returns has called `done(Result)`.
template <typename Result, typename Loop, typename Start>
Result AwaitResult(Loop& loop, const Start& start) {
  std::optional<Result> result;
  const RequestHandle request = start([&](Result value) { result.emplace(std::move(value)); });
  loop.RunUntil([&] { return result.has_value(); });
  return *std::move(result);
}

}  // namespace cutover
