#include "bench/run_bench.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <csignal>
#include <fstream>
#include <optional>

#include "base/check.h"
#include "base/host_port.h"
#include "bench/coordinator.h"
#include "bench/machine_agent.h"
#include "bench/machine_spec.h"
#include "bench/memory_fit.h"
#include "bench/self_removing_directory.h"

namespace cutover {
namespace {

// Exists while a cluster's traffic runs, and holds its start on the monotonic clock. It is below
// nodes/, which the next cluster in the directory replaces.
constexpr std::string_view kTrafficStartFileName = "nodes/traffic-start";

// Threads that start later inherit the mask, so only the descriptor receives these signals.
FileDescriptor BlockTerminationSignals() {
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    // As under nohup.
    struct sigaction action{};
    sigaction(number, nullptr, &action);
    if (number != SIGHUP || action.sa_handler != SIG_IGN) sigaddset(&signals, number);
  }
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
}

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// What every kind of run has: checked settings, a directory, and a loop that a signal ends.
class Session {
 public:
  explicit Session(BenchSettings settings)
      : settings_(std::move(settings)),
        signals_(BlockTerminationSignals()),
        loop_(clock_),
        display_(clock_),
        signal_watch_(loop_, signals_.Get(), [this] { End(absl::CancelledError("interrupted")); }) {
  }

  absl::Status Prepare() {
    absl::StatusOr<Topology> topology = CreateTopology(settings_.scenario);
    if (!topology.ok()) return topology.status();
    topology_ = *std::move(topology);
    MachineSettings& machines = settings_.machines;
    CUTOVER_RETURN_IF_ERROR(ValidateMachines(*topology_, machines));
    if (settings_.mode != BenchMode::kVerifyCluster) {
      CUTOVER_RETURN_IF_ERROR(CheckMemoryFit(*topology_, machines, GetAvailableMemory()));
    }
    CUTOVER_RETURN_IF_ERROR(ResolveListenAddress(machines));
    RaiseDescriptorLimit();
    if (settings_.directory.empty()) {
      absl::StatusOr<std::unique_ptr<SelfRemovingDirectory>> directory =
          SelfRemovingDirectory::Create();
      if (!directory.ok()) return directory.status();
      temporary_directory_ = *std::move(directory);
      settings_.directory = temporary_directory_->GetPath();
    }
    settings_.directory = std::filesystem::absolute(settings_.directory);
    return absl::OkStatus();
  }

  // Brings the nodes up and calls `use_runner`, which must lead to End or EndWithReport.
  absl::Status Coordinate(const std::function<void(ScenarioRunner&)>& use_runner) {
    CUTOVER_RETURN_IF_ERROR(Prepare());
    Coordinator coordinator(loop_, display_, *topology_, settings_);
    coordinator.Start([&](const absl::StatusOr<ScenarioRunner*>& runner) {
      if (runner.ok()) {
        use_runner(**runner);
      } else {
        End(runner.status());
      }
    });
    const absl::Status status = WaitForEnd();
    coordinator.CompleteReport(report_);
    coordinator.Finish(status);
    return status;
  }

  absl::Status Join() {
    CUTOVER_RETURN_IF_ERROR(Prepare());
    const MachineAgent agent(loop_, display_, *topology_, settings_,
                             std::bind_front(&Session::End, this));
    return WaitForEnd();
  }

  void End(const absl::Status& status) {
    if (!result_.has_value()) result_ = status;
  }

  void EndWithReport(Report report) {
    report_ = std::move(report);
    End(absl::OkStatus());
  }

  Report TakeReport() { return std::move(report_); }

 private:
  static absl::Status ResolveListenAddress(MachineSettings& machines) {
    if (machines.addresses.empty()) return absl::OkStatus();
    const absl::StatusOr<SocketAddress> address =
        ResolveTcpAddress(machines.listen_address.empty() ? machines.addresses[machines.index].host
                                                          : machines.listen_address,
                          0);
    if (!address.ok()) return absl::InvalidArgumentError(address.status().message());
    machines.listen_address = ParseHostPort(address->ToString()).value().host;
    return absl::OkStatus();
  }

  absl::Status WaitForEnd() {
    while (!result_.has_value()) loop_.WaitAndDispatch(kNever);
    display_.SetStatus("");
    return *result_;
  }

  BenchSettings settings_;
  std::optional<Topology> topology_;
  std::unique_ptr<SelfRemovingDirectory> temporary_directory_;
  FileDescriptor signals_;
  SteadyClock clock_;
  EventLoop loop_;
  ProgressDisplay display_;
  FdWatch signal_watch_;
  std::optional<absl::Status> result_;
  Report report_;
};

absl::StatusOr<BenchSettings> LoadClusterSettings(BenchMode mode,
                                                  const std::filesystem::path& directory,
                                                  const std::string& scenario_path,
                                                  const ClusterOverrides& overrides) {
  absl::StatusOr<std::string> text = ReadScenarioWithOverrides(scenario_path, overrides);
  if (!text.ok()) return text.status();
  return BenchSettings{
      .mode = mode,
      .scenario = {.text = *std::move(text), .file_name = scenario_path, .has_operator = true},
      .directory = directory};
}

}  // namespace

absl::StatusOr<Report> RunBench(const BenchSettings& settings) {
  Session session(settings);
  CUTOVER_RETURN_IF_ERROR(session.Coordinate([&](ScenarioRunner& runner) {
    runner.Run(std::bind_front(&Session::EndWithReport, &session));
  }));
  return session.TakeReport();
}

absl::Status JoinBench(const BenchSettings& settings) { return Session(settings).Join(); }

absl::Status StartScenarioCluster(const std::filesystem::path& directory,
                                  const std::string& scenario_path,
                                  const ClusterOverrides& overrides) {
  const absl::StatusOr<BenchSettings> settings =
      LoadClusterSettings(BenchMode::kStartCluster, directory, scenario_path, overrides);
  if (!settings.ok()) return settings.status();
  Session session(*settings);
  bool was_launched = false;
  const absl::Status status = session.Coordinate([&](ScenarioRunner& runner) {
    was_launched = true;
    runner.StartTraffic([&](const absl::StatusOr<TimePoint>& start) {
      if (start.ok()) {
        std::ofstream(directory / kTrafficStartFileName)
            << start->time_since_epoch().count() << '\n';
      }
      session.End(start.status());
    });
  });
  if (!status.ok() && was_launched) {
    if (const auto cluster = LocalCluster::Open(directory); cluster.ok())
      (*cluster)->Stop().IgnoreError();
  }
  return status;
}

absl::StatusOr<Report> VerifyScenarioCluster(const std::filesystem::path& directory) {
  int64_t start_ns = 0;
  if (!(std::ifstream(directory / kTrafficStartFileName) >> start_ns)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has no traffic to verify; start it with `cutover cluster up --scenario FILE`",
        directory.string()));
  }
  const absl::StatusOr<BenchSettings> settings =
      LoadClusterSettings(BenchMode::kVerifyCluster, directory, directory / kScenarioFileName, {});
  if (!settings.ok()) return settings.status();
  Session session(*settings);
  CUTOVER_RETURN_IF_ERROR(session.Coordinate([&](ScenarioRunner& runner) {
    // The ledgers close, so there is no second verification.
    std::error_code ignored;
    std::filesystem::remove(directory / kTrafficStartFileName, ignored);
    runner.StopAndVerify(TimePoint(Duration(start_ns)),
                         std::bind_front(&Session::EndWithReport, &session));
  }));
  return session.TakeReport();
}

}  // namespace cutover
