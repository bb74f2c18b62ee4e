#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "drain/commands/placement_client.h"
#include "drain/rollout/rollout_records.h"

namespace cutover {

// DrainAgent::RunRelocations, from any thread. `done` runs on the caller's.
using RelocationRunner = std::function<void(
    const std::vector<Relocation>&, std::function<bool()> is_abandoned, RelocationCallback done)>;

// The hosts that are patched last return empty. This fills them with those moves of a rebalance
// that end on a patched host, so that a rollout of a few hosts leaves the rest of the fleet alone.
// It plans again, twice at most, if a move fails. None starts after the destructor. It belongs to
// the thread of `environment`.
class FinalRebalance {
 public:
  FinalRebalance(const DrainEnvironment& environment, RelocationRunner run_relocations);
  FinalRebalance(const FinalRebalance&) = delete;
  FinalRebalance& operator=(const FinalRebalance&) = delete;
  ~FinalRebalance() { *is_abandoned_ = true; }

  // Call it in each step until HasEnded. `listed_vm_bytes` is as in RolloutObservations.
  void Advance(const RolloutSnapshot& snapshot, uint64_t listed_vm_bytes);
  bool HasEnded() const { return has_ended_; }

 private:
  void RunPlan(const RebalancePlan& plan, const std::set<std::string>& patched_names);

  TimerQueue& timers_;
  PlacementClient placement_;
  RelocationRunner run_relocations_;
  TimePoint usage_deadline_;
  TimePoint earliest_start_time_ = TimePoint::min();
  int round_count_ = 0;
  bool has_started_ = false;
  bool has_ended_ = false;
  std::shared_ptr<std::atomic<bool>> is_abandoned_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace cutover
