#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "drain/agent/drain_agent.h"
#include "drain/agent/relocation_runner.h"
#include "drain/commands/placement_client.h"

namespace cutover {

// One host's part in relocations: it moves its VMs when another host asks, and asks other hosts for
// the relocations of a rebalance or of its drain's plan. If a VM of its drain still has no
// destination, it plans further ones. It belongs to the host's thread.
class Relocator {
 public:
  // The plan's relocations start only while `is_drain_running` returns true.
  Relocator(const DrainEnvironment& environment, LocalVms& vms, DrainAgent& agent,
            std::function<bool()> is_drain_running);

  void OnRequest(const HostRef& sender, const records::RelocationRequest& request);
  void OnReply(const records::RelocationReply& reply);

  void SetDirective(const records::HostDirective& directive);
  // The plan's VMs whose target still has a relocation that has not ended.
  std::set<VmId> ListHeldVms() const;

  // As DrainAgent::RunRelocations.
  void Run(const std::vector<Relocation>& relocations, std::function<bool()> is_abandoned,
           RelocationCallback done);

 private:
  struct Batch {
    std::unique_ptr<RelocationRunner> runner;
    std::function<bool()> is_abandoned;
    RelocationCallback done;
  };

  void SendReply(const HostRef& receiver, uint64_t id);
  void FinishBatches();
  void ScheduleRoomSearch();
  void SearchRoom();

  DrainEnvironment environment_;
  LocalVms& vms_;
  DrainAgent& agent_;
  std::function<bool()> is_drain_running_;

  // By request id, and the ids of those that have ended, oldest first.
  std::map<uint64_t, records::RelocationReply> replies_;
  std::deque<uint64_t> ended_ids_;

  // Empty unless the plan has relocations.
  records::EvacuationPlan plan_;
  uint64_t plan_drain_id_ = 0;
  std::optional<RelocationRunner> plan_runner_;
  std::vector<Batch> batches_;
  PlacementClient placement_client_;
  bool is_in_drain_ = false;
  // From the read of the fleet until the relocations have ended.
  bool is_making_room_ = false;
  Duration search_interval_{};
  Timer search_timer_{environment_.timers, [this] { SearchRoom(); }};
  Timer batch_timer_{environment_.timers, [this] { FinishBatches(); }};
};

}  // namespace cutover
