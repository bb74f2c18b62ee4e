// The hosts here are a shell script, so that start-up can be made to fail. tests/e2e starts real
// ones.
#include "cluster/local_cluster.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/atomic_file.h"
#include "client/cluster_config.h"
#include "cluster/port_reservation.h"
#include "etcd/blocking_directory.h"
#include "etcd/test_cluster.h"

namespace cutover {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::string_view kHostScript = R"(#!/bin/sh
ready="$(dirname "$2")/ready.json"
case "$3" in
  fail) echo "bad configuration: $DETAIL"; exit 2 ;;
  hang) exec sleep 600 ;;
esac
echo '{"name": "", "incarnation": 1, "peer_address": "", "metrics_url": "",' \
  "\"api_address\": \"host$$.invalid:1\"}" > "$ready.new"
mv "$ready.new" "$ready"
exec sleep 600
)";

class LocalClusterTest : public testing::Test {
 protected:
  LocalClusterTest() {
    spec_.directory = temporary_.GetPath() / "a cluster";
    spec_.host_program = temporary_.GetPath() / "host";
    CUTOVER_CHECK(WriteFileAtomically(spec_.host_program, kHostScript, 0755).ok());
    spec_.hosts = {CreateLoopbackHost("a", 0, 1), CreateLoopbackHost("b", 0, 1)};
    spec_.members.resize(1);
    spec_.election_timeout = 100ms;
  }

  std::string GetLaunchError() const {
    return std::string(LocalCluster::Launch(spec_).status().message());
  }

  size_t CountRunningNodes() const {
    const auto cluster = GetValueOrAbort(LocalCluster::Open(spec_.directory));
    return std::ranges::count_if(std::array{"etcd0", "a", "b"}, [&](const char* name) {
      return cluster->FindProcess(name).has_value();
    });
  }

  TemporaryDirectory temporary_;
  ClusterSpec spec_;
};

TEST_F(LocalClusterTest, RestartReplacesTheProcessAndItsEndpoint) {
  auto cluster = GetValueOrAbort(LocalCluster::Launch(spec_));
  const ProcessId first = *cluster->FindProcess("a");
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster->StartNode("a")));
  EXPECT_TRUE(absl::IsNotFound(cluster->RestartNode("../a")));

  ASSERT_EQ(cluster->SignalNode("a", SIGSTOP), absl::OkStatus());
  ASSERT_EQ(cluster->RestartNode("a"), absl::OkStatus());
  EXPECT_FALSE(IsProcessRunning(first));
  EXPECT_THAT(LoadClusterConfig(spec_.directory)->endpoints.front(),
              HasSubstr(std::to_string(cluster->FindProcess("a")->pid)));

  EXPECT_EQ(CountRunningNodes(), 3);
  cluster.reset();
  EXPECT_EQ(CountRunningNodes(), 0);
}

TEST_F(LocalClusterTest, FailedStartReportsTheLogAndLeavesNoProcess) {
  spec_.lifetime = ProcessLifetime::kDetached;
  spec_.hosts[1].arguments = {"fail"};
  spec_.host_environment = {"DETAIL=line 3"};
  EXPECT_THAT(GetLaunchError(), HasSubstr("bad configuration: line 3"));
  EXPECT_EQ(CountRunningNodes(), 0);
}

TEST_F(LocalClusterTest, CancelledStartLeavesNoProcess) {
  spec_.lifetime = ProcessLifetime::kDetached;
  spec_.hosts[1].arguments = {"hang"};
  spec_.is_cancelled = [&] { return CountRunningNodes() == 3; };
  EXPECT_TRUE(absl::IsCancelled(LocalCluster::Launch(spec_).status()));
  EXPECT_EQ(CountRunningNodes(), 0);
}

TEST_F(LocalClusterTest, KernelKillsTiedNodesWhenTheirLauncherEnds) {
  std::unique_ptr<LocalCluster> cluster;
  std::thread([&] { cluster = GetValueOrAbort(LocalCluster::Launch(spec_)); }).join();
  for (const char* name : {"etcd0", "a", "b"}) {
    const ProcessId process = *ClusterDirectory(spec_.directory).ReadProcessId(name);
    EXPECT_EQ(WaitForProcessExit(process, 60s), absl::OkStatus());
  }
}

TEST_F(LocalClusterTest, ReusesOnlyTheDirectoryOfAStoppedCluster) {
  auto cluster = GetValueOrAbort(LocalCluster::Launch(spec_));
  EXPECT_THAT(GetLaunchError(), HasSubstr("a cluster is running"));
  EXPECT_EQ(CountRunningNodes(), 3);

  cluster.reset();
  std::ofstream(spec_.directory / "notes.txt") << "kept";
  EXPECT_EQ(GetLaunchError(), "");
  EXPECT_TRUE(fs::exists(spec_.directory / "notes.txt"));

  std::ofstream(spec_.directory / "cluster.json") << R"({"format_version": 2})";
  EXPECT_THAT(GetLaunchError(), HasSubstr("format_version 2"));
  fs::remove(spec_.directory / "cluster.json");
  EXPECT_THAT(GetLaunchError(), HasSubstr("holds files"));
}

TEST_F(LocalClusterTest, RefusesABadSpecBeforeItWritesAnything) {
  spec_.hosts[1].config.name = "etcd0";
  EXPECT_THAT(GetLaunchError(), HasSubstr("two nodes are named 'etcd0'"));
  spec_.hosts[1].config.name = "../b";
  EXPECT_THAT(GetLaunchError(), HasSubstr("invalid host name"));
  spec_.hosts.pop_back();
  spec_.host_program = "no-such-program";
  EXPECT_THAT(GetLaunchError(), HasSubstr("no-such-program"));
  EXPECT_FALSE(fs::exists(spec_.directory));
}

TEST_F(LocalClusterTest, TwoLaunchersShareOneCluster) {
  std::vector<PortReservation> reservations;
  const auto reserve_address = [&] {
    reservations.push_back(GetValueOrAbort(ReservePort("127.0.0.1")));
    return "127.0.0.1:" + std::to_string(reservations.back().port);
  };
  spec_.authority = GetValueOrAbort(CreateCertificateAuthority("shared"));
  spec_.members = {{.client_address = reserve_address(), .peer_address = reserve_address()}};
  ClusterSpec hosts_only = spec_;
  hosts_only.directory = temporary_.GetPath() / "hosts";
  hosts_only.members.front().is_local = false;
  spec_.hosts.clear();

  const auto members = GetValueOrAbort(LocalCluster::Launch(spec_));
  const auto hosts = GetValueOrAbort(LocalCluster::Launch(hosts_only));
  EXPECT_FALSE(hosts->FindProcess("etcd0"));
  const auto etcd = GetValueOrAbort(EtcdClient::Create(hosts->GetEtcdOptions()));
  EXPECT_EQ(BlockingDirectory(*etcd).ListHosts().status(), absl::OkStatus());
}

TEST(ProcessTest, NeverSignalsAProcessThatReusedThePid) {
  const ProcessId process =
      GetValueOrAbort(StartProcess({.arguments = {"/bin/sleep", "600"}, .log_file = "/dev/null"}));
  ProcessId earlier = process;
  --earlier.start_ticks;
  ProcessId of_another_boot = process;
  of_another_boot.boot_id = "another";
  for (const ProcessId& other : {earlier, of_another_boot}) {
    EXPECT_FALSE(IsProcessRunning(other));
    EXPECT_EQ(SignalProcess(other, SIGKILL), absl::OkStatus());
  }
  EXPECT_TRUE(absl::IsDeadlineExceeded(WaitForProcessExit(process, 50ms)));
  EXPECT_EQ(SignalProcess(process, SIGKILL), absl::OkStatus());
  EXPECT_EQ(WaitForProcessExit(process, 60s), absl::OkStatus());
}

TEST(ProcessTest, ReportsAProgramThatCannotStart) {
  const absl::Status status =
      StartProcess({.arguments = {"/nonexistent/program"}, .log_file = "/dev/null"}).status();
  EXPECT_THAT(std::string(status.message()), HasSubstr("No such file"));
}

}  // namespace
}  // namespace cutover
