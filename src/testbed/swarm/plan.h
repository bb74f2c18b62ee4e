#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "simulator/world.h"
#include "swarm/random_guests.h"

namespace cutover::swarm {

enum class FaultKind : uint8_t {
  kKill,
  kPause,
  kPartition,
  kPartitionOneWay,
  kIsolate,
  kDelay,
  kDirectoryPartition,
  kDirectoryLeader,
  kDirectoryOutage,
  kDirectoryQuota,
  kMemoryShortage,
  kCount,
};

inline constexpr std::array kFaultNames = {"kill",
                                           "pause",
                                           "partition",
                                           "partition_one_way",
                                           "isolate",
                                           "delay",
                                           "directory_partition",
                                           "directory_leader",
                                           "directory_outage",
                                           "directory_quota",
                                           "memory_shortage"};
static_assert(kFaultNames.size() == static_cast<size_t>(FaultKind::kCount));

enum class OperatorAction : uint8_t {
  kMigrate,
  kMigrateSiblings,
  kSwap,
  kCancel,
  kSuspend,
  kOfferView,
  kDestroy,
  kDrain,
  kChangeDrains,
  kCount,
};

inline constexpr size_t kPhaseCount = static_cast<size_t>(MigrationPhase::kGateOpened) + 1;

// What the command line or a test fixes for every seed.
struct PlanOverrides {
  std::optional<CutMode> cut_mode;
  Mutation mutation = Mutation::kNone;
};

// Everything that a seed fixes before its run. Each seed leaves out a different subset of actions
// and faults, so that the remaining ones are frequent.
struct Plan {
  // Without faults, which start after the set-up.
  simulator::WorldOptions world;
  simulator::LinkOptions faulty_links;
  simulator::DirectoryOptions faulty_directory;

  std::vector<GuestBehavior> guests;
  bool has_api_pair = false;
  bool has_connecting_guests = false;
  bool has_client_crowd = false;

  Duration duration{};
  Duration mean_operator_interval{};
  std::array<uint32_t, static_cast<size_t>(OperatorAction::kCount)> operator_weights{};
  double require_peers_probability = 0;
  bool retires_destroyed_vms = false;

  Duration mean_fault_interval{};
  Duration max_fault_duration{};
  std::array<uint32_t, kFaultNames.size()> fault_weights{};
  uint32_t max_kill_count = 0;
  // If above 0, the run ends with a fault that outlasts the retention of routes and links.
  Duration last_fault_duration{};

  // If above 0, the run has `burst_count` periods of `duration`, with idle intervals between them
  // in which faults last and the directory recovers.
  uint32_t max_restore_count = 0;
  uint32_t burst_count = 1;
  // Of a fault that may outlast a recovery.
  double long_fault_probability = 0;

  // If above 0, drains are slow enough to replace a silent rack scheduler, and the hosts of their
  // schedulers fail with this probability when an attempt starts.
  double scheduler_fault_probability = 0;

  // What happens inside a host that reports a phase.
  std::array<double, kPhaseCount> phase_fault_probabilities{};
  double follow_up_probability = 0;
  double phase_operator_probability = 0;
  double phase_signal_probability = 0;
  // At which a handoff may be split before a restore.
  std::optional<MigrationPhase> restore_phase;
};

Plan DrawPlan(uint64_t seed, const PlanOverrides& overrides);

// The plan's main values, for a trace.
std::string DescribePlan(const Plan& plan);

}  // namespace cutover::swarm
