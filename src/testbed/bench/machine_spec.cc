#include "bench/machine_spec.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/allowed_cores.h"
#include "bench/directory_relay.h"
#include "bench/memory_fit.h"
#include "runner/tuning.h"

namespace cutover {
namespace {

constexpr uint32_t kMaxWorkerThreads = 16;
// A machine's first port is the coordinator's. Each member and then each host takes two.
constexpr uint32_t kPortsPerNode = 2;

// Indexed by ScenarioTransport.
constexpr std::array kChannelProtocols = {ChannelProtocol::kUdp, ChannelProtocol::kTcp,
                                          ChannelProtocol::kUdpIoUring};

uint32_t GetNodePort(const HostPort& machine, size_t slot) {
  return machine.port + 1 + kPortsPerNode * static_cast<uint32_t>(slot);
}

MemberSpec CreateMemberSpec(const MachineSettings& machines, uint32_t member_index) {
  if (machines.addresses.empty()) return {};
  const uint32_t machine_index = machines.GetMemberMachine(member_index);
  const HostPort& machine = machines.addresses[machine_index];
  const uint32_t port = GetNodePort(machine, member_index);
  return {.client_address = fmt::format("{}:{}", machines.listen_address, port),
          .peer_address = fmt::format("{}:{}", machines.listen_address, port + 1),
          .advertised_client_address = fmt::format("{}:{}", machine.host, port),
          .advertised_peer_address = fmt::format("{}:{}", machine.host, port + 1),
          .is_local = machine_index == machines.index};
}

HostSpec CreateHostSpec(const ScenarioCluster& cluster, const HostPlan& plan,
                        const MachineSettings& machines, size_t slot) {
  const RackSettings settings = cluster.GetHostSettings(plan.name);
  HostSpec host = CreateLoopbackHost(plan.name, plan.rack, settings.host_memory_bytes);
  DaemonConfig& config = host.config;
  config.pool = plan.pool;
  config.migration.bytes_per_second = settings.migration_bandwidth;
  config.channel_protocol = kChannelProtocols.at(static_cast<size_t>(cluster.channel_transport));
  config.polls_between_batches = cluster.polls_between_batches;
  if (machines.addresses.empty()) return host;
  config.overcommits_memory = true;
  const HostPort& machine = machines.addresses[machines.index];
  const uint32_t port = GetNodePort(machine, cluster.directory_members + slot);
  config.listen = {.peer = fmt::format("{}:{}", machines.listen_address, port),
                   .api = fmt::format("{}:{}", machines.listen_address, port + 1),
                   .metrics = "",
                   .advertise_host = machine.host};
  return host;
}

uint32_t GetWorkerThreadCount(const Topology& topology, const std::vector<uint32_t>& hosts) {
  const auto loaded_count = static_cast<uint32_t>(std::ranges::count_if(
      hosts, [&](uint32_t host) { return !topology.GetHosts()[host].vms.empty(); }));
  return std::clamp(CountAllowedCores() / std::max(loaded_count, 1U), 1U, kMaxWorkerThreads);
}

}  // namespace

std::vector<uint32_t> ListMachineHosts(const Topology& topology, const MachineSettings& machines,
                                       uint32_t machine_index) {
  std::vector<uint32_t> hosts;
  for (uint32_t host = 0; host < topology.GetHosts().size(); ++host) {
    if (machines.GetHostMachine(host) == machine_index) hosts.push_back(host);
  }
  return hosts;
}

ClusterSpec CreateMachineSpec(const Topology& topology, const BenchSettings& settings,
                              Duration clock_offset) {
  const Scenario& scenario = topology.GetScenario();
  const MachineSettings& machines = settings.machines;
  const bool has_operator = settings.scenario.has_operator;
  ClusterSpec spec{
      .directory = settings.directory,
      .members = {},
      .host_program = "cutoverd-bench",
      .lifetime = has_operator ? ProcessLifetime::kDetached : ProcessLifetime::kTiedToThread,
      .tls = scenario.cluster.tls};
  if (machines.GetCount() > 1) spec.start_timeout = machines.join_timeout;
  spec.files[std::string(kScenarioFileName)] = settings.scenario.text;
  for (uint32_t index = 0; index < scenario.cluster.directory_members; ++index) {
    spec.members.push_back(CreateMemberSpec(machines, index));
  }
  const std::vector<uint32_t> hosts = ListMachineHosts(topology, machines, machines.index);
  std::vector<std::string> arguments = {
      "--scenario=" + (settings.directory / kScenarioFileName).string(),
      "--scenario-origin=" +
          (std::filesystem::current_path() / settings.scenario.file_name).string(),
      fmt::format("--seed={}", scenario.seed),
      fmt::format("--cut={}", kCutModeNames.at(static_cast<size_t>(settings.cut_mode))),
      fmt::format("--clock-offset-ns={}", clock_offset.count()),
      fmt::format("--worker-threads={}", GetWorkerThreadCount(topology, hosts))};
  if (settings.scenario.is_distributed) arguments.emplace_back("--distributed");
  if (has_operator) arguments.emplace_back("--operator");
  const std::vector<uint64_t> reserve_sizes =
      DivideMemoryReserve(topology, machines, settings.should_prefault ? GetAvailableMemory() : 0);
  for (const uint32_t host : hosts) {
    spec.hosts.push_back(
        CreateHostSpec(scenario.cluster, topology.GetHosts()[host], machines, spec.hosts.size()));
    spec.hosts.back().arguments = arguments;
    spec.hosts.back().config.memory_reserve_bytes = reserve_sizes[host];
    spec.hosts.back().config.hidden_processor_features = scenario.cluster.hidden_processor_features;
    spec.hosts.back().config.has_native_memory_reserve =
        std::ranges::count(scenario.guests, ExecutionMode::kNative, &GuestGroup::execution) > 0;
  }
  return spec;
}

absl::Status ValidateMachines(const Topology& topology, const MachineSettings& machines) {
  if (machines.index >= machines.GetCount()) {
    return absl::InvalidArgumentError(fmt::format(
        "--machine-index is {}, and there are {} machines", machines.index, machines.GetCount()));
  }
  if (machines.is_first_dedicated && machines.GetCount() < 2) {
    return absl::InvalidArgumentError("--dedicated-first needs at least two machines");
  }
  if (machines.addresses.empty()) return absl::OkStatus();
  const Scenario& scenario = topology.GetScenario();
  if (HasMemberLinkFault(scenario) && machines.GetCount() > 1 && !machines.is_first_dedicated) {
    return absl::InvalidArgumentError(
        "a partition or delay of a directory member needs every member on one machine; add "
        "--dedicated-first");
  }
  const HostPort& machine = machines.addresses[machines.index];
  const size_t node_count = scenario.cluster.directory_members +
                            ListMachineHosts(topology, machines, machines.index).size();
  if (GetNodePort(machine, node_count) > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("this machine needs {} ports from {}; lower --port",
                    GetNodePort(machine, node_count) - machine.port, machine.port));
  }
  return absl::OkStatus();
}

}  // namespace cutover
