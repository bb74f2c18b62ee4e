#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/host_port.h"
#include "migration/migration_options.h"
#include "scenario/link_rates.h"
#include "workload/topology.h"

namespace cutover {

enum class BenchMode : uint8_t {
  // Starts a cluster, runs the whole scenario, and stops the cluster.
  kRunScenario,
  // Starts a detached cluster with traffic, whose steps an operator takes.
  kStartCluster,
  // Stops and verifies the traffic of such a cluster.
  kVerifyCluster,
};

// The scenario as every process of a run must read it.
struct ScenarioSource {
  std::string text;
  // For error messages and relative paths.
  std::string file_name;
  std::optional<uint64_t> seed;
  // An operator may move any VM and restart any host, whatever the file's steps say.
  bool has_operator = false;
  // Machines may fail by themselves.
  bool is_distributed = false;
  // Only the report depends on them.
  LinkRates link_rates;
};

struct MachineSettings {
  // Empty for a run on loopback.
  std::vector<HostPort> addresses;
  uint32_t index = 0;
  // An IP address. Empty means that of this machine's entry in `addresses`.
  std::string listen_address;
  std::string secret;
  // The first machine then has every etcd member and no host.
  bool is_first_dedicated = false;
  Duration join_timeout = 120s;
  // A machine that is cut off from the first for this long kills its hosts, which are then fenced.
  Duration silence_timeout = 15s;

  uint32_t GetCount() const { return std::max<uint32_t>(addresses.size(), 1); }
  uint32_t GetHostMachine(uint32_t host_index) const;
  uint32_t GetMemberMachine(uint32_t member_index) const;
};

struct BenchSettings {
  BenchMode mode = BenchMode::kRunScenario;
  ScenarioSource scenario;
  CutMode cut_mode = CutMode::kUnaligned;
  // The cluster's directory, which is kept. Empty means a temporary one.
  std::filesystem::path directory;
  // Whether destinations touch memory for the VMs that they are likely to receive before the run.
  bool should_prefault = false;
  MachineSettings machines;
};

// InvalidArgument for a bad scenario, its [tuning] table included.
absl::StatusOr<Topology> CreateTopology(const ScenarioSource& source);

// Parses entries of the form HOST or HOST:PORT, separated by commas or white space.
absl::StatusOr<std::vector<HostPort>> ParseMachineList(std::string_view text,
                                                       uint16_t default_port);

// Equal on two machines if they can take part in the same run.
uint64_t HashSharedSettings(const BenchSettings& settings);

}  // namespace cutover
