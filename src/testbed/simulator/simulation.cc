#include "simulator/simulation.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "runner/tuning.h"
#include "scenario/link_rates.h"
#include "simulator/compact_memory.h"
#include "simulator/host_noise.h"
#include "simulator/load_sampler.h"
#include "simulator/time_stealer.h"
#include "simulator/virtual_fleet.h"

namespace cutover::simulator {
namespace {

// With fewer, a window of the schedulers holds too little work to share among threads.
constexpr size_t kMinHostsPerShard = 8;
constexpr size_t kMinShardCount = 8;
constexpr size_t kMaxShardCount = 128;

// Measured, for both ends of a channel together; see journal/fleet-scale.md.
constexpr uint64_t kBytesPerChannel = 1200;
// A handshake takes 2.8 ms at both ends together (journal/handshakes.md).
constexpr NetworkCosts kNetworkCosts{.packet = 2us, .handshake_flight = 700us};
// What a run may take beyond the scenario's own durations, for start-up, healing and the checks.
constexpr Duration kRunOverhead = 1800s;

uint64_t ScaleValue(uint64_t value, double factor) {
  return static_cast<uint64_t>(std::ceil(static_cast<double>(value) * factor));
}

void ScaleScenario(const SimulationOptions& options, Scenario& scenario) {
  ScenarioTraffic& traffic = scenario.traffic;
  for (double* rate : {&traffic.notifications_per_host, &traffic.grant_writes_per_host,
                       &traffic.ring_requests_per_host, &traffic.rebinds_per_host}) {
    *rate *= options.traffic_scale;
  }
  for (GuestGroup& group : scenario.guests) {
    group.memory_bytes =
        ScaleValue(group.memory_bytes / kPageSize, options.memory_scale) * kPageSize;
    group.dirty_rate = ScaleValue(group.dirty_rate, options.memory_scale);
  }
  const auto scale_bandwidth = [&options](auto& settings) {
    settings.migration_bandwidth = ScaleValue(settings.migration_bandwidth, options.memory_scale);
  };
  scale_bandwidth(scenario.cluster);
  for (auto& [rack, settings] : scenario.cluster.rack_overrides) scale_bandwidth(settings);
  for (auto& [name, settings] : scenario.cluster.host_overrides) scale_bandwidth(settings);
}

absl::Status CheckMemory(const Scenario& scenario) {
  uint64_t size_bytes =
      scenario.backends.count *
      CompactMemory::EstimateCost(scenario.backends.memory_bytes, scenario.backends.memory_bytes);
  for (const GuestGroup& group : scenario.guests) {
    const uint64_t channel_count = group.backend_channels + (group.sibling_channels / 2);
    const uint64_t working_set_bytes =
        group.dirty_rate == 0 ? 0 : ScaleValue(group.memory_bytes, group.working_set_fraction);
    size_bytes += CountGuests(scenario.cluster, group) *
                  (CompactMemory::EstimateCost(group.memory_bytes, working_set_bytes) +
                   channel_count * kBytesPerChannel);
  }
  const auto physical_bytes =
      static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  if (size_bytes <= physical_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "simulating {} needs about {} MiB, and this machine has {} MiB; use fewer guests or "
      "channels, or a lower --memory-scale",
      scenario.name, size_bytes / kMiB, physical_bytes / kMiB));
}

// A longer tick adds twice its length to every latency, and makes a run cheaper.
Duration ChooseTick(const Topology& topology) {
  return topology.GetHosts().size() < kMinHostsPerShard * kMinShardCount ? 250us : 1ms;
}

// A fault lands exactly in its phase only if one thread runs every host.
size_t ChooseShardCount(const Topology& topology, const SimulationOptions& options) {
  const size_t count = std::min(topology.GetHosts().size() / kMinHostsPerShard, kMaxShardCount);
  const bool has_phase_fault =
      std::ranges::any_of(topology.GetScenario().faults,
                          [](const ScenarioFault& fault) { return fault.phase.has_value(); });
  const bool has_queues = std::ranges::any_of(topology.GetHosts(), [&](const HostPlan& host) {
    const RackSettings settings = topology.GetScenario().cluster.GetHostSettings(host.name);
    return settings.host_rate > 0 || settings.uplink_rate > 0;
  });
  const bool is_serial = has_phase_fault || options.is_tracing || has_queues;
  return is_serial || count < kMinShardCount ? 0 : count;
}

WorldOptions CreateFleetOptions(const Topology& topology, const HostOptions& core,
                                const SimulationOptions& options) {
  const Scenario& scenario = topology.GetScenario();
  const Duration latency = std::max(scenario.cluster.round_trip / 2, kMinLatency);
  WorldOptions world{
      .seed = scenario.seed,
      .links = {.latency = latency, .loss_probability = scenario.cluster.packet_loss},
      .directory = {.member_count = scenario.cluster.directory_members},
      .shard_count = ChooseShardCount(topology, options),
      .thread_count = options.thread_count};
  const CompressionModel compression_model = MeasureCompression(topology);
  for (const HostPlan& host : topology.GetHosts()) {
    const RackSettings settings = scenario.cluster.GetHostSettings(host.name);
    world.hosts.push_back({.name = host.name,
                           .rack = host.rack,
                           .pool = host.pool,
                           .capacity_bytes = settings.host_memory_bytes,
                           .bandwidth_bytes_per_second = settings.migration_bandwidth,
                           .core = core,
                           .tick = ChooseTick(topology),
                           .has_drain_agent = true,
                           .skew = GetDefaultSkew(world.hosts.size()),
                           .network_costs = kNetworkCosts,
                           .compression_model = compression_model,
                           .has_block_hashes = true});
  }
  if (options.is_tracing && options.log) {
    world.trace_sink = [&options](std::string_view line) { options.log(std::string(line)); };
  }
  return world;
}

void SetLinkRates(const Topology& topology, const FabricOptions& options, World& world) {
  const ScenarioCluster& cluster = topology.GetScenario().cluster;
  const auto set_rate = [&](DuplexLink& link, uint64_t bytes_per_second) {
    link.SetCapacity(bytes_per_second, options.queue_bytes);
    if (options.limits_only_egress) link.ingress.bytes_per_second = 0;
  };
  std::map<uint32_t, DuplexLink*> uplinks;
  for (uint32_t index = 0; index < world.GetHostCount(); ++index) {
    const HostPlan& host = topology.GetHosts()[index];
    Machine& machine = world.GetMachine(index);
    const RackSettings settings = cluster.GetHostSettings(host.name);
    set_rate(machine.link, settings.host_rate);
    if (options.slow_host_rates.contains(host.name)) machine.jitter = options.slow_host_jitter;
    if (settings.stolen_fraction > 0) StealTime(world, index, settings.stolen_fraction);
    if (!host.rack || settings.uplink_rate == 0) continue;
    DuplexLink*& uplink = uplinks[*host.rack];
    if (uplink == nullptr) uplink = &world.GetFabric().AddUplink();
    set_rate(*uplink, settings.uplink_rate);
    machine.uplink = uplink;
  }
}

void StartFleetNoise(Duration median_delay, World& world) {
  const Duration pause_time = 10 * median_delay;
  for (uint32_t index = 0; index < world.GetHostCount(); ++index) {
    StartHostNoise(world, index,
                   {(index % 3 == 0 ? 1 : 19) * pause_time, pause_time, median_delay});
  }
}

absl::StatusOr<Report> RunFleet(const Topology& topology, VirtualFleet& fleet,
                                const SimulationOptions& options) {
  World& world = fleet.GetWorld();
  const auto log = [&](const std::string& text) {
    if (options.log)
      options.log(fmt::format("[{:8.3f}] {}", ToSeconds(world.Now() - kStartTime), text));
  };
  const std::unique_ptr<ScenarioRunner> runner = ScenarioRunner::Create(
      {topology, fleet, world.GetOperatorStore(), world.GetOperator().GetTimers(), log,
       world.GetOperatorEnvironment().get_unix_ms});
  fleet.SetRunner(*runner);
  const Scenario& scenario = topology.GetScenario();
  const TimePoint deadline = world.Now() + scenario.traffic.warmup + scenario.timeout +
                             scenario.traffic.cooldown + kRunOverhead;
  while (!world.AreAllHostsReady() && world.Now() < deadline) world.RunFor(10ms);
  if (options.fabric.noise > Duration::zero()) StartFleetNoise(options.fabric.noise, world);
  LoadSampler sampler(world);
  log(sampler.TakeSample());
  std::optional<Report> report;
  world.GetOperator().Post(
      [&] { runner->Run([&](Report result) { report = std::move(result); }); });
  while (!world.RunUntil([&] { return report.has_value(); }, 1s)) {
    if (world.Now() >= deadline) return absl::DeadlineExceededError("the run did not end");
    log(sampler.TakeSample());
  }
  return *std::move(report);
}

}  // namespace

absl::StatusOr<Report> Simulate(Scenario scenario, const SimulationOptions& options) {
  HostOptions core;
  core.migration.cut_mode = options.cut_mode;
  core.mutation = options.mutation;
  CUTOVER_RETURN_IF_ERROR(ApplyTuning(scenario, core));
  const FabricOptions& fabric = options.fabric;
  CUTOVER_RETURN_IF_ERROR(OverrideLinkRates(
      {fabric.host_rate, fabric.uplink_rate, fabric.slow_host_rates}, scenario.cluster));
  ScaleScenario(options, scenario);
  CUTOVER_RETURN_IF_ERROR(CheckMemory(scenario));
  const absl::StatusOr<Topology> topology = Topology::Create(std::move(scenario));
  if (!topology.ok()) return topology.status();

  VirtualFleet fleet(*topology, CreateFleetOptions(*topology, core, options));
  SetLinkRates(*topology, options.fabric, fleet.GetWorld());
  absl::StatusOr<Report> report = RunFleet(*topology, fleet, options);
  if (!report.ok()) return report;
  report->mode = "simulate";
  report->cut = kCutModeNames.at(static_cast<size_t>(options.cut_mode));
  report->notes.push_back(
      fmt::format("Virtual time: hosts need time only for packets and handshakes, and batch on a "
                  "tick of {}. The CPU and "
                  "memory figures are 0.",
                  FormatDuration(ChooseTick(*topology))));
  report->notes.push_back(
      fmt::format("Traffic rates are {} times the scenario's; guest memory, dirty rates and "
                  "bandwidth {} times.",
                  options.traffic_scale, options.memory_scale));
  return report;
}

}  // namespace cutover::simulator
