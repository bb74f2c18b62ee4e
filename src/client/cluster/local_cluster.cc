#include "cluster/local_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <thread>
#include <utility>

#include "base/allowed_cores.h"
#include "base/check.h"
#include "client/cluster_config.h"
#include "cluster/cluster_setup.h"
#include "cluster/local_maintenance.h"
#include "directory/records/schema.h"
#include "etcd/store_loop.h"

namespace cutover {
namespace {

namespace fs = std::filesystem;

constexpr Duration kExitTimeout = 60s;
constexpr Duration kHostPollInterval = 2ms;
constexpr Duration kMemberPollInterval = 10ms;
constexpr Duration kMembershipRetryInterval = 250ms;

// Passes one transaction through the consensus log, on a new connection that no backoff delays.
absl::Status ProbeMember(EtcdOptions options, const std::string& endpoint) {
  options.endpoints = {endpoint};
  options.request_timeout = 1s;
  const absl::StatusOr<std::unique_ptr<EtcdClient>> client = EtcdClient::Create(options);
  if (!client.ok()) return client.status();
  StoreLoop loop(**client);
  std::optional<absl::Status> status;
  const RequestHandle request = loop.GetStore().Commit(
      {.compares = {Compare::RevisionEquals(std::string(kKeyPrefix), 0)}},
      [&](const absl::StatusOr<TransactionResult>& result) { status = result.status(); });
  loop.RunUntil([&] { return status.has_value(); });
  return *status;
}

class ProcessCluster final : public LocalCluster {
 public:
  // Of `spec`, only the lifetime, the start timeout and the cancellation are used after Start.
  ProcessCluster(ClusterDirectory directory, ClusterManifest manifest, ClusterSpec spec,
                 std::vector<PortReservation> reservations)
      : directory_(std::move(directory)),
        manifest_(std::move(manifest)),
        spec_(std::move(spec)),
        reservations_(std::move(reservations)) {}
  ProcessCluster(const ProcessCluster&) = delete;
  ProcessCluster& operator=(const ProcessCluster&) = delete;

  ~ProcessCluster() override {
    if (spec_.lifetime == ProcessLifetime::kTiedToThread) KillAllNodes().IgnoreError();
  }

  // The caller holds the directory's lock.
  absl::Status Start() {
    absl::Status status = StartAllNodes();
    if (!status.ok()) KillAllNodes().IgnoreError();
    spec_.is_cancelled = nullptr;
    return status;
  }

  absl::Status StartNode(const std::string& name) override {
    const absl::StatusOr<const NodeManifest*> node = FindNode(name);
    if (!node.ok()) return node.status();
    ProcessCommand command{.arguments = (*node)->arguments,
                           .environment = (*node)->environment,
                           .log_file = directory_.GetLogFile(name),
                           .lifetime = spec_.lifetime};
    if (const std::optional<ProcessId> last_process = directory_.ReadProcessId(name)) {
      if (IsProcessRunning(*last_process)) {
        return absl::FailedPreconditionError(fmt::format("{} is already running", name));
      }
      CUTOVER_RETURN_IF_ERROR(WaitForProcessExit(*last_process, kExitTimeout));
      if (!(*node)->IsHost()) {
        CUTOVER_RETURN_IF_ERROR(ReplaceMemberWithoutData(**node));
        command.arguments.emplace_back("--initial-cluster-state=existing");
      }
    }
    std::error_code error;
    fs::remove(directory_.GetReadyFile(name), error);
    const absl::StatusOr<ProcessId> process = StartProcess(command);
    if (!process.ok()) return process.status();
    absl::Status status = directory_.WriteProcessId(name, *process);
    if (!status.ok()) SignalProcess(*process, SIGKILL).IgnoreError();
    return status;
  }

  absl::StatusOr<std::optional<ReadyHost>> PollHost(const std::string& name) override {
    CUTOVER_RETURN_IF_ERROR(CheckRunning(name));
    return directory_.ReadReadyFile(name);
  }

  absl::Status SignalNode(const std::string& name, int signal_number) override {
    CUTOVER_RETURN_IF_ERROR(FindNode(name).status());
    const std::optional<ProcessId> process = directory_.ReadProcessId(name);
    return process ? SignalProcess(*process, signal_number) : absl::OkStatus();
  }

  absl::Status KillNode(const std::string& name) override {
    CUTOVER_RETURN_IF_ERROR(SignalNode(name, SIGKILL));
    const std::optional<ProcessId> process = directory_.ReadProcessId(name);
    return process ? WaitForProcessExit(*process, kExitTimeout) : absl::OkStatus();
  }

  absl::Status RestartNode(const std::string& name) override {
    return Restart(name, /*is_reboot=*/false);
  }
  absl::Status RebootHost(const std::string& name) override {
    return Restart(name, /*is_reboot=*/true);
  }

  absl::Status Stop() override {
    return RunLocked([&] { return KillAllNodes(); });
  }

  std::optional<ProcessId> FindProcess(const std::string& name) const override {
    std::optional<ProcessId> process = directory_.ReadProcessId(name);
    return process && IsProcessRunning(*process) ? process : std::nullopt;
  }

  fs::path GetNodeDirectory(const std::string& name) const override {
    return directory_.GetNodeDirectory(name);
  }

  std::vector<std::string> GetHostNames() const override {
    std::vector<std::string> names;
    for (const NodeManifest& node : manifest_.nodes) {
      if (node.IsHost()) names.push_back(node.name);
    }
    return names;
  }

  EtcdOptions GetEtcdOptions() const override {
    if (!manifest_.tls) return {.endpoints = manifest_.etcd_endpoints};
    const CredentialFiles files = GetClientCredentialFiles(directory_.GetRoot());
    return {.endpoints = manifest_.etcd_endpoints,
            .ca_file = files.ca_file,
            .certificate_file = files.certificate_file,
            .key_file = files.key_file};
  }

 private:
  // The lock is released while waiting, since a host may be waiting for a member's restart.
  absl::Status Restart(const std::string& name, bool is_reboot) {
    const absl::StatusOr<const NodeManifest*> node = FindNode(name);
    if (!node.ok()) return node.status();
    CUTOVER_RETURN_IF_ERROR(RunLocked([&] {
      if (directory_.IsMarkedStopped()) {
        return absl::FailedPreconditionError(
            fmt::format("the cluster in {} is not running: run `cutover cluster up`",
                        directory_.GetRoot().string()));
      }
      CUTOVER_RETURN_IF_ERROR(KillNode(name));
      if (is_reboot) CUTOVER_RETURN_IF_ERROR(WriteNewBootId(directory_, name));
      return StartNode(name);
    }));
    if (!(*node)->IsHost()) return CanHaveQuorum() ? WaitForMember(**node) : absl::OkStatus();
    CUTOVER_RETURN_IF_ERROR(WaitForHost(name));
    return RunLocked([&] { return WriteClientConfig(); });
  }

  absl::Status StartAllNodes() {
    CUTOVER_RETURN_IF_ERROR(directory_.WriteManifest(manifest_));
    CUTOVER_RETURN_IF_ERROR(WriteMemberFiles(spec_, directory_));
    for (const NodeManifest& node : manifest_.nodes) {
      if (node.IsHost()) continue;
      CUTOVER_RETURN_IF_ERROR(StartNode(node.name));
      CUTOVER_RETURN_IF_ERROR(WaitForBootstrap(node.name));
    }
    CUTOVER_RETURN_IF_ERROR(WriteHostFiles(spec_, directory_));
    for (const NodeManifest& node : manifest_.nodes) {
      if (!node.IsHost()) CUTOVER_RETURN_IF_ERROR(WaitForMember(node));
    }
    return StartHosts();
  }

  absl::Status StartHosts() {
    // The window keeps every core busy, and bounds the handshakes that etcd has in progress.
    const size_t window = size_t{4} * CountAllowedCores();
    const std::vector<std::string> names = GetHostNames();
    for (size_t index = 0; index < names.size() + window; ++index) {
      if (index >= window) CUTOVER_RETURN_IF_ERROR(WaitForHost(names[index - window]));
      if (index == window && index < names.size()) {
        CUTOVER_RETURN_IF_ERROR(CheckCapacity(names.front(), names.size(), index));
      }
      if (index < names.size()) CUTOVER_RETURN_IF_ERROR(StartNode(names[index]));
    }
    return WriteClientConfig();
  }

  // Running out of process ids would make every other program on the machine fail too.
  absl::Status CheckCapacity(const std::string& ready_host, size_t host_count,
                             size_t started_count) const {
    const std::optional<size_t> capacity =
        EstimateProcessCapacity(FindProcess(ready_host).value_or(ProcessId()));
    if (!capacity || started_count + *capacity >= host_count) return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format(
        "{} hosts need more threads than kernel.pid_max allows: about {} fit on this machine",
        host_count, started_count + *capacity));
  }

  // Hosts are signalled first, so that none logs the loss of etcd.
  absl::Status KillAllNodes() {
    absl::Status status = directory_.MarkStopped();
    std::vector<ProcessId> processes;
    for (auto node = manifest_.nodes.rbegin(); node != manifest_.nodes.rend(); ++node) {
      if (const std::optional<ProcessId> process = directory_.ReadProcessId(node->name)) {
        status.Update(SignalProcess(*process, SIGKILL));
        processes.push_back(*process);
      }
    }
    for (const ProcessId& process : processes) {
      status.Update(WaitForProcessExit(process, kExitTimeout));
    }
    return status;
  }

  absl::StatusOr<const NodeManifest*> FindNode(const std::string& name) const {
    const auto node = std::ranges::find(manifest_.nodes, name, &NodeManifest::name);
    if (node != manifest_.nodes.end()) return &*node;
    return absl::NotFoundError(fmt::format("the cluster in {} has no host or etcd member '{}'",
                                           directory_.GetRoot().string(), name));
  }

  absl::Status RunLocked(const std::function<absl::Status()>& action) const {
    const absl::StatusOr<FileDescriptor> lock = directory_.Lock(/*should_wait=*/true);
    return lock.ok() ? action() : lock.status();
  }

  absl::Status CheckRunning(const std::string& name) const {
    if (FindProcess(name)) return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format("{} has exited; {} ends with:\n{}", name,
                                                     directory_.GetLogFile(name).string(),
                                                     directory_.ReadLogTail(name)));
  }

  bool CanHaveQuorum() const {
    const size_t stopped_count = std::ranges::count_if(manifest_.nodes, [&](const auto& node) {
      return !node.IsHost() && !FindProcess(node.name);
    });
    return 2 * stopped_count < manifest_.etcd_endpoints.size();
  }

  // Repeats `action` for as long as it returns Unavailable.
  absl::Status RetryUntilAvailable(const std::string& name, Duration interval,
                                   const std::function<absl::Status()>& action) const {
    const SteadyClock clock;
    const TimePoint deadline = clock.Now() + spec_.start_timeout;
    while (true) {
      if (spec_.is_cancelled && spec_.is_cancelled()) {
        return absl::CancelledError("the start of the cluster was interrupted");
      }
      absl::Status status = action();
      if (!absl::IsUnavailable(status)) return status;
      if (clock.Now() >= deadline) {
        return absl::DeadlineExceededError(fmt::format(
            "{} was not ready within {:g} s ({}); see {}", name, ToSeconds(spec_.start_timeout),
            std::string(status.message()), directory_.GetLogFile(name).string()));
      }
      std::this_thread::sleep_for(interval);
    }
  }

  // Before it creates its log, a new member queries each of the others, and waits 1 s for any that
  // listens but is at the same step.
  absl::Status WaitForBootstrap(const std::string& name) const {
    return RetryUntilAvailable(name, kHostPollInterval, [&] {
      std::error_code error;
      if (fs::exists(directory_.GetDataDirectory(name) / "member/wal", error))
        return absl::OkStatus();
      CUTOVER_RETURN_IF_ERROR(CheckRunning(name));
      return absl::UnavailableError("it has not created its log");
    });
  }

  absl::Status WaitForHost(const std::string& name) {
    return RetryUntilAvailable(name, kHostPollInterval, [&] {
      const absl::StatusOr<std::optional<ReadyHost>> ready = PollHost(name);
      if (!ready.ok() || ready->has_value()) return ready.status();
      return absl::UnavailableError("it has not registered in the directory");
    });
  }

  absl::Status WaitForMember(const NodeManifest& member) const {
    return RetryUntilAvailable(member.name, kMemberPollInterval, [&] {
      CUTOVER_RETURN_IF_ERROR(CheckRunning(member.name));
      return ProbeMember(GetEtcdOptions(), member.client_address);
    });
  }

  // A member that voted and then lost its log could help to elect a leader that lacks acknowledged
  // writes, so it may return only under a new identity.
  absl::Status ReplaceMemberWithoutData(const NodeManifest& member) const {
    std::error_code error;
    if (fs::exists(directory_.GetDataDirectory(member.name) / "member" / "wal", error)) {
      return absl::OkStatus();
    }
    if (!CanHaveQuorum()) {
      return absl::FailedPreconditionError(fmt::format(
          "{} has lost its data, and replacing it needs a majority of the members running",
          member.name));
    }
    const absl::StatusOr<std::unique_ptr<EtcdClient>> client = EtcdClient::Create(GetEtcdOptions());
    if (!client.ok()) return client.status();
    return RetryUntilAvailable(member.name, kMembershipRetryInterval,
                               [&] { return (*client)->ReplaceMember(member.peer_url); });
  }

  absl::Status WriteClientConfig() const {
    ClusterConfig config{.tls = manifest_.tls};
    for (const std::string& name : GetHostNames()) {
      if (const std::optional<ReadyHost> ready = directory_.ReadReadyFile(name)) {
        config.endpoints.push_back(ready->api_address);
      }
    }
    return WriteClusterConfig(directory_.GetRoot(), config);
  }

  ClusterDirectory directory_;
  ClusterManifest manifest_;
  ClusterSpec spec_;
  std::vector<PortReservation> reservations_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<LocalCluster>> LocalCluster::Launch(ClusterSpec spec) {
  CUTOVER_RETURN_IF_ERROR(ValidateClusterSpec(spec));
  std::error_code error;
  const ClusterDirectory directory(fs::absolute(spec.directory, error));
  absl::StatusOr<std::vector<PortReservation>> reservations = AssignMemberAddresses(spec);
  if (!reservations.ok()) return reservations.status();
  absl::StatusOr<ClusterManifest> manifest = BuildManifest(spec, directory);
  if (!manifest.ok()) return manifest.status();
  if (spec.tls && !spec.authority) {
    absl::StatusOr<KeyPair> authority = CreateCertificateAuthority("Cutover local cluster CA");
    if (!authority.ok()) return authority.status();
    spec.authority = *std::move(authority);
  }
  const absl::StatusOr<FileDescriptor> lock = directory.Claim();
  if (!lock.ok()) return lock.status();
  auto cluster = std::make_unique<ProcessCluster>(directory, *std::move(manifest), std::move(spec),
                                                  *std::move(reservations));
  CUTOVER_RETURN_IF_ERROR(cluster->Start());
  return cluster;
}

absl::StatusOr<std::unique_ptr<LocalCluster>> LocalCluster::Open(const fs::path& path) {
  std::error_code error;
  const ClusterDirectory directory(fs::absolute(path, error));
  absl::StatusOr<ClusterManifest> manifest = directory.ReadManifest();
  if (!manifest.ok()) return manifest.status();
  return std::make_unique<ProcessCluster>(directory, *std::move(manifest),
                                          ClusterSpec{.lifetime = ProcessLifetime::kDetached},
                                          std::vector<PortReservation>());
}

}  // namespace cutover
