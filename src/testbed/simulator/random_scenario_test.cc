// The workload and its checkers on small scenarios that are drawn from a seed.
#include <gtest/gtest.h>

#include <initializer_list>
#include <utility>
#include <vector>

#include "base/random.h"
#include "report/render.h"
#include "report/verdict.h"
#include "simulator/simulation.h"

namespace cutover::simulator {
namespace {

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(uint64_t seed) : seed_(seed), random_(MixBits(seed)) {}

  Scenario DrawScenario() {
    Scenario scenario{.name = "random", .seed = seed_, .timeout = 120s};
    scenario.cluster = {.racks = 3,
                        .hosts_per_rack = 2,
                        .backend_hosts = Pick({0U, 1U}),
                        .migration_bandwidth = Pick({8 * kMiB, 32 * kMiB}),
                        .round_trip = Pick<Duration>({0ms, 1ms, 4ms}),
                        .packet_loss = Pick({0.0, 0.0, 0.01})};
    scenario.backends = {
        .count = Pick({2U, 3U}), .memory_bytes = kMiB, .per_guest = Pick({1U, 2U})};
    scenario.guests = {DrawGroup("moving", 0), DrawGroup("staying", 1)};
    scenario.traffic = {.notifications_per_host = Pick({200.0, 1000.0}),
                        .grant_writes_per_host = Pick({50.0, 300.0}),
                        .ring_requests_per_host = Pick({0.0, 200.0}),
                        .rebinds_per_host = Pick({0.0, 20.0, 200.0}),
                        .zipf_exponent = Pick({0.0, 1.0, 2.0}),
                        .burst_factor = Pick({1.0, 3.0}),
                        .warmup = 100ms,
                        .cooldown = 100ms};
    scenario.steps = {{.action = StepAction::kDrain, .racks = {0}},
                      {.action = StepAction::kUncordon, .racks = {0}},
                      {.action = StepAction::kDrain, .racks = {2}}};
    scenario.faults = {DrawFault()};
    // A short log makes the programs keep backlogs.
    if (random_.DrawBool(0.3)) scenario.tuning = {{.key = "send_log_bytes", .value = "32768"}};
    return scenario;
  }

 private:
  template <typename Value>
  Value Pick(std::initializer_list<Value> values) {
    return values.begin()[random_.DrawBelow(values.size())];
  }

  GuestGroup DrawGroup(const char* name, uint32_t rack) {
    return {.name = name,
            .racks = {rack},
            .per_host = Pick({2U, 3U, 4U}),
            .memory_bytes = Pick({512 * kKiB, 2 * kMiB}),
            .resident_fraction = Pick({0.5, 1.0}),
            .dirty_rate = Pick<uint64_t>({0, 128 * kKiB, 8 * kMiB}),
            .dirty_bytes_per_page = Pick({4U, 4096U}),
            .backend_channels = Pick({1U, 4U, 9U}),
            .sibling_channels = Pick({0U, 3U, 8U}),
            .sibling_scope = Pick({SiblingScope::kHost, SiblingScope::kRack}),
            .granted_pages_per_channel = Pick({0U, 1U, 3U})};
  }

  ScenarioFault DrawFault() {
    ScenarioFault fault{
        .action = static_cast<FaultAction>(random_.DrawBelow(kFaultActionNames.size())),
        .target = {static_cast<FaultRole>(random_.DrawBelow(kFaultRoleNames.size()))},
        .phase = static_cast<FaultPhase>(random_.DrawBelow(kFaultPhaseNames.size())),
        .duration = Pick<Duration>({30ms, 300ms, 2s})};
    if (fault.action >= FaultAction::kPartition && fault.target.role == FaultRole::kSource &&
        random_.DrawBool(0.5)) {
      fault.between = {FaultRole::kDestination};
    }
    return fault;
  }

  const uint64_t seed_;
  Random random_;
};

Report RunSeed(uint64_t seed, Mutation mutation) {
  Scenario scenario = ScenarioGenerator(seed).DrawScenario();
  // These guests grant no page during a move, so each mapped page would be copied after the fence.
  if (mutation == Mutation::kNoDirectMappingResend) {
    scenario.tuning.push_back({.key = "sends_hot_pages_last", .value = "false"});
  }
  return Simulate(scenario, {.mutation = mutation}).value();
}

TEST(RandomScenarioTest, EveryPromiseIsKept) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const Report report = RunSeed(seed, Mutation::kNone);
    EXPECT_EQ(GetExitStatus(report), 0) << RenderText(report, false);
    // A stall is rounded up to a microsecond.
    EXPECT_LE(report.switchover_stall_ms.max, report.peer_latency_ms.max + 0.001) << seed;
  }
}

TEST(RandomScenarioTest, EachCheckerFindsABrokenSafetyRule) {
  const std::vector<std::pair<Mutation, uint64_t ViolationCounts::*>> cases = {
      {Mutation::kOmitPendingBits, &ViolationCounts::lost_notifications},
      {Mutation::kCloseClearsPending, &ViolationCounts::lost_notifications},
      {Mutation::kNoPeerDirtyLog, &ViolationCounts::lost_writes},
      {Mutation::kNoDirectMappingFence, &ViolationCounts::lost_writes},
      {Mutation::kNoDirectMappingResend, &ViolationCounts::lost_writes},
      {Mutation::kApplyOutOfOrder, &ViolationCounts::channel_state},
      {Mutation::kReclaimWithoutFence, &ViolationCounts::dual_execution},
      {Mutation::kForgetResults, &ViolationCounts::ring_errors},
      {Mutation::kOmitSendLog, &ViolationCounts::unresolved_operations},
  };
  constexpr uint64_t kLastSeed = 500;
  for (const auto& [mutation, count] : cases) {
    uint64_t seed = 1;
    while (seed <= kLastSeed && RunSeed(seed, mutation).violations.*count == 0) ++seed;
    EXPECT_LE(seed, kLastSeed) << "mutation " << static_cast<int>(mutation);
  }
}

}  // namespace
}  // namespace cutover::simulator
