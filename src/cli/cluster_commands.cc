#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "base/check.h"
#include "base/units.h"
#include "bench/run_bench.h"
#include "cli/command_tree.h"
#include "cli/commands.h"
#include "cli/memory_option.h"
#include "cli/scenario_options.h"
#include "cluster/core_reservation.h"
#include "cluster/local_cluster.h"
#include "cluster/local_maintenance.h"

namespace cutover {
namespace {

struct UpOptions {
  uint32_t rack_count = 2;
  uint32_t hosts_per_rack = 4;
  uint32_t member_count = 3;
  std::string host_memory = "256GiB";
  std::string scenario_file;
  std::string maintenance_program;
  // For telling a flag that was given from its default.
  const CLI::App* command = nullptr;
};

// Holds back SIGINT, SIGTERM and SIGHUP, so that start-up can roll back before one takes effect.
// Threads that start meanwhile inherit the mask.
class TerminationBlocker {
 public:
  TerminationBlocker() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : kSignals) {
      // A blocked signal stays pending even if it is ignored, as it is under nohup.
      struct sigaction action{};
      sigaction(number, nullptr, &action);
      if (action.sa_handler != SIG_IGN) sigaddset(&signals, number);
    }
    pthread_sigmask(SIG_BLOCK, &signals, &saved_mask_);
  }
  TerminationBlocker(const TerminationBlocker&) = delete;
  TerminationBlocker& operator=(const TerminationBlocker&) = delete;
  ~TerminationBlocker() { pthread_sigmask(SIG_SETMASK, &saved_mask_, nullptr); }

  static bool IsSignalPending() {
    sigset_t pending;
    sigpending(&pending);
    return std::ranges::any_of(kSignals, [&](int number) { return sigismember(&pending, number); });
  }

 private:
  static constexpr std::array kSignals = {SIGINT, SIGTERM, SIGHUP};

  sigset_t saved_mask_{};
};

absl::StatusOr<ClusterSpec> BuildSpec(const UpOptions& options, const std::string& directory) {
  const absl::StatusOr<uint64_t> memory_bytes =
      ParseMemoryOption("--host-memory", options.host_memory);
  if (!memory_bytes.ok()) return memory_bytes.status();
  if (*memory_bytes == 0) return absl::InvalidArgumentError("--host-memory must be above 0");
  if (size_t{options.rack_count} * options.hosts_per_rack > kMaxLocalHosts) {
    return absl::InvalidArgumentError(
        fmt::format("--racks {} times --hosts-per-rack {} is above the limit of {} local hosts",
                    options.rack_count, options.hosts_per_rack, kMaxLocalHosts));
  }
  ClusterSpec spec{.directory = directory,
                   .members = std::vector<MemberSpec>(options.member_count),
                   .lifetime = ProcessLifetime::kDetached,
                   .is_cancelled = TerminationBlocker::IsSignalPending};
  for (uint32_t rack = 0; rack < options.rack_count; ++rack) {
    for (uint32_t index = 0; index < options.hosts_per_rack; ++index) {
      spec.hosts.push_back(
          CreateLoopbackHost(fmt::format("r{}h{}", rack, index), rack, *memory_bytes));
    }
  }
  return spec;
}

void PrintResult(const CommandContext& context, const nlohmann::ordered_json& json,
                 const std::string& text) {
  if (context.is_json) return PrintJson(json);
  std::cout << text << '\n';
}

absl::StatusOr<std::unique_ptr<LocalCluster>> LaunchEmptyHosts(ClusterSpec spec) {
  const CoreReservation cores(spec.hosts.size(), /*bytes_per_second=*/0);
  cores.AssignCores(spec);
  return LocalCluster::Launch(std::move(spec));
}

absl::StatusOr<std::unique_ptr<LocalCluster>> LaunchWithScenario(const UpOptions& options,
                                                                 const ClusterSpec& spec) {
  ClusterOverrides overrides;
  const auto add_override = [&](const std::string& flag, const std::string& key, uint64_t value) {
    if (options.command->count(flag) > 0) overrides[key] = static_cast<int64_t>(value);
  };
  add_override("--racks", "racks", options.rack_count);
  add_override("--hosts-per-rack", "hosts_per_rack", options.hosts_per_rack);
  add_override("--directory-members", "directory_members", options.member_count);
  add_override("--host-memory", "host_memory", spec.hosts.front().config.memory_bytes);
  CUTOVER_RETURN_IF_ERROR(StartScenarioCluster(spec.directory, options.scenario_file, overrides));
  return LocalCluster::Open(spec.directory);
}

// Empty without --maintenance-command.
absl::StatusOr<std::filesystem::path> FindMaintenanceProgram(const std::string& name) {
  if (name.empty()) return std::filesystem::path();
  absl::StatusOr<std::filesystem::path> program = FindProgram(name);
  if (std::error_code error; program.ok() && std::filesystem::is_regular_file(*program, error) &&
                             access(program->c_str(), X_OK) == 0) {
    return program;
  }
  return absl::InvalidArgumentError(fmt::format(
      "--maintenance-command: '{}' is not an executable file or a program on PATH", name));
}

absl::StatusOr<int> StartCluster(const UpOptions& options, const CommandContext& context) {
  absl::StatusOr<ClusterSpec> spec = BuildSpec(options, context.cluster_directory);
  if (!spec.ok()) return spec.status();
  const auto program = FindMaintenanceProgram(options.maintenance_program);
  if (!program.ok()) return program.status();
  const TerminationBlocker blocker;
  const absl::StatusOr<std::unique_ptr<LocalCluster>> cluster =
      options.scenario_file.empty() ? LaunchEmptyHosts(*std::move(spec))
                                    : LaunchWithScenario(options, *spec);
  if (!cluster.ok()) return cluster.status();
  const std::vector<std::string> hosts = (*cluster)->GetHostNames();
  for (const std::string& host : program->empty() ? std::vector<std::string>() : hosts) {
    CUTOVER_RETURN_IF_ERROR(
        SetMaintenanceProgram(ClusterDirectory(context.cluster_directory), host, *program));
  }
  const std::vector<std::string> endpoints = (*cluster)->GetEtcdOptions().endpoints;
  PrintResult(
      context,
      {{"cluster", context.cluster_directory}, {"hosts", hosts}, {"etcd_endpoints", endpoints}},
      fmt::format("The cluster in {} is up (hosts: {}, etcd members: {}).",
                  context.cluster_directory, hosts.size(), endpoints.size()));
  return kExitSuccess;
}

absl::StatusOr<int> RestartNode(const std::string& name, const CommandContext& context) {
  const absl::StatusOr<std::unique_ptr<LocalCluster>> cluster =
      LocalCluster::Open(context.cluster_directory);
  if (!cluster.ok()) return cluster.status();
  CUTOVER_RETURN_IF_ERROR((*cluster)->RestartNode(name));
  const int pid = (*cluster)->FindProcess(name).value_or(ProcessId()).pid;
  PrintResult(context, {{"name", name}, {"pid", pid}},
              fmt::format("Restarted {} (pid {}).", name, pid));
  return kExitSuccess;
}

absl::StatusOr<int> PatchHost(const std::string& name, const CommandContext& context) {
  CUTOVER_RETURN_IF_ERROR(PatchLocalHost(context.cluster_directory, name));
  PrintResult(context, {{"name", name}}, fmt::format("Patched {}.", name));
  return kExitSuccess;
}

absl::StatusOr<int> StopCluster(const CommandContext& context) {
  const absl::StatusOr<std::unique_ptr<LocalCluster>> cluster =
      LocalCluster::Open(context.cluster_directory);
  if (!cluster.ok()) return cluster.status();
  CUTOVER_RETURN_IF_ERROR((*cluster)->Stop());
  PrintResult(context, {{"cluster", context.cluster_directory}},
              fmt::format("The cluster in {} is down.", context.cluster_directory));
  return kExitSuccess;
}

void AddUpCommand(CommandTree& tree, CLI::App& parent) {
  auto options = std::make_shared<UpOptions>();
  CLI::App& command = tree.AddCommand(
      parent,
      {.name = "up",
       .description = "Start etcd and one process per host on free loopback ports",
       .example = "cutover cluster up --cluster /tmp/demo --racks 2 --hosts-per-rack 4"},
      [options](const CommandContext& context) { return StartCluster(*options, context); });
  options->command = &command;
  command
      .add_option("--scenario", options->scenario_file,
                  "Start this scenario's hosts, VMs and traffic. The flags below override it")
      ->type_name("FILE");
  command
      .add_option("--maintenance-command", options->maintenance_program,
                  "In a rollout, each host runs `PROGRAM HOST` before it restarts")
      ->type_name("PROGRAM");
  const CLI::Range host_range(size_t{1}, kMaxLocalHosts);
  command.add_option("--racks", options->rack_count, "The number of racks")
      ->check(host_range)
      ->capture_default_str();
  command.add_option("--hosts-per-rack", options->hosts_per_rack, "Named r<rack>h<index>")
      ->check(host_range)
      ->capture_default_str();
  command
      .add_option("--host-memory", options->host_memory, "The sum of VM sizes that a host admits")
      ->capture_default_str();
  command.add_option("--directory-members", options->member_count, "The number of etcd members")
      ->check(CLI::IsMember({1, 3, 5}))
      ->capture_default_str();
}

void AddVerifyCommand(CommandTree& tree, CLI::App& cluster_command) {
  const auto html_file = std::make_shared<std::string>();
  CLI::App& command = tree.AddCommand(
      cluster_command,
      {.name = "verify",
       .description = "Stops the traffic of `cluster up --scenario` and checks promises P1 to P5",
       .example = "cutover cluster verify --cluster /tmp/demo --json"},
      [html_file](const CommandContext& context) -> absl::StatusOr<int> {
        CUTOVER_RETURN_IF_ERROR(CheckHtmlFile(*html_file));
        const absl::StatusOr<Report> report = VerifyScenarioCluster(context.cluster_directory);
        if (!report.ok()) return report.status();
        return PrintReport(*report, context.is_json, *html_file);
      });
  command.add_option("--html", *html_file, "Also write the report as one self-contained page")
      ->type_name("FILE");
}

}  // namespace

void AddClusterCommands(CommandTree& tree) {
  CLI::App& cluster =
      tree.AddCommand(tree.GetRoot(), {.name = "cluster",
                                       .description = "Start and stop a cluster on this machine",
                                       .example = "cutover cluster up --cluster /tmp/demo\n"
                                                  "cutover cluster down --cluster /tmp/demo"});
  AddUpCommand(tree, cluster);
  AddVerifyCommand(tree, cluster);
  auto name = std::make_shared<std::string>();
  tree.AddCommand(cluster,
                  {.name = "restart",
                   .description = "Kill a local host and start it again, empty, as a reboot does",
                   .example = "cutover cluster restart r0h0\ncutover cluster restart etcd1"},
                  [name](const CommandContext& context) { return RestartNode(*name, context); })
      .add_option("HOST", *name, "A host, or an etcd member, which keeps its data")
      ->required();
  tree.AddCommand(cluster,
                  {.name = "patch",
                   .description = "A local host's maintenance.command: run the program of "
                                  "--maintenance-command, then restart the host with a new boot id",
                   .example = "cutover cluster patch r0h0"},
                  [name](const CommandContext& context) { return PatchHost(*name, context); })
      .add_option("HOST", *name, "A host that has been drained")
      ->required();
  tree.AddCommand(cluster,
                  {.name = "down",
                   .description = "Kill everything that `cluster up` started, VMs included",
                   .example = "cutover cluster down --cluster /tmp/demo"},
                  StopCluster);
}

}  // namespace cutover
