#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/units.h"
#include "report/report.h"

// A scenario file as plain data. The initializers are the file's defaults, and docs/scenarios.md
// describes each key. scenario/parser.h returns only scenarios whose fields agree with each other.

namespace cutover {

enum class ScenarioTransport : uint8_t { kUdp, kTcp, kUdpIoUring };
inline constexpr std::array<std::string_view, 3> kScenarioTransportNames = {"udp", "tcp",
                                                                            "udp-io-uring"};

// What a [[racks]] or [[hosts]] table may override. The fields are those of ScenarioCluster.
struct RackSettings {
  uint64_t host_memory_bytes = 0;
  uint64_t migration_bandwidth = 0;
  uint64_t host_rate = 0;
  uint64_t uplink_rate = 0;
  double stolen_fraction = 0;
};

struct ScenarioCluster {
  uint32_t racks = 2;
  uint32_t hosts_per_rack = 4;
  uint32_t backend_hosts = 1;
  uint64_t host_memory_bytes = 256 * kGiB;
  // Bytes per second, for each host and direction. 0 is unlimited.
  uint64_t migration_bandwidth = 0;
  // The raw rates of a host's link and of a rack's uplink, in bytes per second; 0 is unknown. The
  // simulator enforces them. For `bench` they describe the network.
  uint64_t host_rate = 0;
  uint64_t uplink_rate = 0;
  // For the simulator: the mean share of the time in which a host does not run.
  double stolen_fraction = 0;
  Duration round_trip{};
  // The fraction of packets between hosts that is dropped, in each direction.
  double packet_loss = 0;
  ScenarioTransport channel_transport = ScenarioTransport::kUdp;
  // These two are for `bench`. Without the first, hosts have no `loop_cores`.
  bool reserves_loop_cores = true;
  bool polls_between_batches = false;
  std::vector<std::string> hidden_processor_features;
  uint32_t directory_members = 3;
  bool tls = true;
  std::map<uint32_t, RackSettings> rack_overrides;

  // By host name. Their `uplink_rate` is not used.
  std::map<std::string, RackSettings> host_overrides;

  // `rack` is absent for a backend host.
  RackSettings GetRackSettings(std::optional<uint32_t> rack) const;
  RackSettings GetHostSettings(const std::string& name) const;
};

enum class BackendAffinity : uint8_t { kNone, kRack };
inline constexpr std::array<std::string_view, 2> kBackendAffinityNames = {"none", "rack"};

// Whether a VM's program is a callback on its host's loop or a process. The simulator ignores it.
enum class ExecutionMode : uint8_t { kInLoop, kNative };
inline constexpr std::array<std::string_view, 2> kExecutionNames = {"in-loop", "native"};

// The group that a "migrate" step names to move backends. No guest group has this name.
inline constexpr std::string_view kBackendGroupName = "backends";

struct ScenarioBackends {
  uint32_t count = 2;
  uint64_t memory_bytes = 16 * kMiB;
  // If empty, backends start on the backend hosts, or on all hosts if there are none.
  std::vector<uint32_t> racks;
  // At most `count`.
  uint32_t per_guest = 2;
  BackendAffinity affinity = BackendAffinity::kNone;
  ExecutionMode execution = ExecutionMode::kInLoop;
};

enum class SiblingScope : uint8_t { kHost, kRack, kFleet };
inline constexpr std::array<std::string_view, 3> kSiblingScopeNames = {"host", "rack", "fleet"};

struct GuestGroup {
  std::string name;
  // One of these two is empty.
  std::vector<uint32_t> racks = {0};
  std::vector<std::string> hosts;
  uint32_t per_host = 40;
  // A whole number of pages, as is a backend's memory.
  uint64_t memory_bytes = 16 * kMiB;
  double resident_fraction = 1.0;
  // Absolute and sorted; each file holds at least one page. If empty, pages hold random bytes.
  std::vector<std::string> memory_corpus_files;
  // Bytes per second: the pages stored to per second, times 4 KiB.
  uint64_t dirty_rate = 0;
  uint32_t dirty_bytes_per_page = 4096;
  double working_set_fraction = 0.1;
  // 0 if there are no backends.
  uint32_t backend_channels = 40;
  uint32_t sibling_channels = 20;
  SiblingScope sibling_scope = SiblingScope::kRack;
  uint32_t granted_pages_per_channel = 2;
  double traffic_factor = 1.0;
  uint32_t anti_affinity_size = 0;
  int32_t priority = 0;
  ExecutionMode execution = ExecutionMode::kInLoop;
};

// Each rate is per second, toward the guests that start on one host.
struct ScenarioTraffic {
  double notifications_per_host = 50000;
  double grant_writes_per_host = 5000;
  uint32_t min_grant_write_bytes = 64;
  uint32_t max_grant_write_bytes = 4096;
  double ring_requests_per_host = 2000;
  double rebinds_per_host = 20;
  double zipf_exponent = 1.0;
  double burst_factor = 1.0;
  Duration burst_duration = 200ms;
  Duration burst_period = 5s;
  Duration warmup = 2s;
  Duration cooldown = 1s;
};

enum class StepAction : uint8_t { kDrain, kUncordon, kMigrate, kCancel, kWait, kRestart };
inline constexpr std::array<std::string_view, 6> kStepActionNames = {
    "drain", "uncordon", "migrate", "cancel", "wait", "restart"};

struct ScenarioStep {
  StepAction action = StepAction::kDrain;
  // For drain, uncordon and restart. GetStepHosts gives their union.
  std::vector<uint32_t> racks;
  std::vector<std::string> hosts;
  // For migrate. If the file omits `count`, the parser sets it to the size of the group.
  std::string group;
  uint32_t count = 0;
  // 0 leaves the choice to the hosts.
  uint32_t max_in_flight_per_host = 0;
  // Of a drain, from its start; 0 is none.
  Duration deadline{};
  bool require_peers = false;
  bool wait = true;
  // For wait.
  Duration duration = 1s;
};

enum class FaultAction : uint8_t { kKill, kPause, kPartition, kPartitionOutbound, kDelay, kLoss };
inline constexpr std::array<std::string_view, 6> kFaultActionNames = {
    "kill", "pause", "partition", "partition_outbound", "delay", "loss"};

enum class FaultRole : uint8_t {
  kSource,
  kDestination,
  kPeer,
  kDirectoryLeader,
  kDirectoryAll,
  kNamedHost,
  kRack,
};
inline constexpr std::array<std::string_view, 5> kFaultRoleNames = {
    "source", "destination", "peer", "directory_leader", "directory_all"};

struct FaultTarget {
  FaultRole role = FaultRole::kDestination;
  // Set for kNamedHost.
  std::string host;
  // Set for kRack.
  uint32_t rack = 0;

  bool IsDirectory() const {
    return role == FaultRole::kDirectoryLeader || role == FaultRole::kDirectoryAll;
  }
};

inline constexpr std::string_view kRackTargetPrefix = "rack:";

enum class FaultPhase : uint8_t { kPrecopy, kPrepared, kCut, kReady, kReleased, kResumed };
inline constexpr std::array<std::string_view, 6> kFaultPhaseNames = {
    "precopy", "prepared", "cut", "ready", "released", "resumed"};

struct ScenarioFault {
  FaultAction action = FaultAction::kKill;
  FaultTarget target;
  // Absent: every link of the target.
  std::optional<FaultTarget> between;
  std::optional<FaultPhase> phase;
  // From the first step.
  Duration at{};
  // Absent: the fault never ends.
  std::optional<Duration> duration;
  Duration delay = 20ms;
  // For kLoss, in each direction.
  double loss_fraction = 0;
  uint32_t count = 1;
  Duration interval = 2s;
};

// One key of the [tuning] table, which selects a design alternative. The program that runs the
// scenario checks it.
struct TuningSetting {
  std::string key;
  std::string value;
  // "FILE:LINE: tuning.KEY", to start an error message.
  std::string location;
};

struct Scenario {
  std::string name;
  uint64_t seed = 1;
  Duration timeout = 1800s;
  ScenarioCluster cluster;
  ScenarioBackends backends;
  std::vector<GuestGroup> guests;
  ScenarioTraffic traffic;
  std::vector<ScenarioStep> steps;
  std::vector<ScenarioFault> faults;
  std::vector<Target> targets;
  std::vector<TuningSetting> tuning;
  // Not a key of the file: hosts may also fail in ways that `faults` and `steps` do not list.
  bool has_unplanned_faults = false;

  // In any other scenario, a lost VM fails the run.
  bool MayLoseVms() const {
    return has_unplanned_faults ||
           std::ranges::count(faults, FaultAction::kKill, &ScenarioFault::action) > 0 ||
           std::ranges::count(steps, StepAction::kRestart, &ScenarioStep::action) > 0;
  }
};

// "r0h3" and "b0".
std::string GetRackHostName(uint32_t rack, uint32_t index);
std::string GetBackendHostName(uint32_t index);

struct ScenarioHost {
  // In GetHostNames.
  uint32_t index = 0;
  // Absent for a backend host.
  std::optional<uint32_t> rack;
};

// Nullopt if the cluster has no host of that name.
std::optional<ScenarioHost> FindScenarioHost(const ScenarioCluster& cluster, std::string_view name);

// Every host: rack by rack, then the backend hosts.
std::vector<std::string> GetHostNames(const ScenarioCluster& cluster);

// The hosts of a step's racks, then its named hosts, each once.
std::vector<std::string> GetStepHosts(const ScenarioCluster& cluster, const ScenarioStep& step);

std::vector<std::string> GetGroupHosts(const ScenarioCluster& cluster, const GuestGroup& group);

uint64_t CountGuests(const ScenarioCluster& cluster, const GuestGroup& group);

// The role, the rack or the host's name, as in the file.
std::string GetTargetName(const FaultTarget& target);

}  // namespace cutover
