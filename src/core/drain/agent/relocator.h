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

namespace cutover {

// One host's part in relocations: it moves its VMs when another host asks, and asks other hosts for
// the relocations of its drain's plan or of a rebalance. It belongs to the host's thread.
class Relocator {
 public:
  // The plan's relocations start only while `is_drain_running` returns true.
  Relocator(const DrainEnvironment& environment, LocalVms& vms, DrainAgent& agent,
            std::function<bool()> is_drain_running);

  void OnRequest(const HostRef& sender, const records::RelocationRequest& request);
  void OnReply(const records::RelocationReply& reply);

  void SetPlan(const records::EvacuationPlan& plan);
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

  DrainEnvironment environment_;
  LocalVms& vms_;
  DrainAgent& agent_;
  std::function<bool()> is_drain_running_;

  // By request id, and the ids of those that have ended, oldest first.
  std::map<uint64_t, records::RelocationReply> replies_;
  std::deque<uint64_t> ended_ids_;

  // Empty unless the plan has relocations.
  records::EvacuationPlan plan_;
  std::optional<RelocationRunner> plan_runner_;
  std::vector<Batch> batches_;
  Timer batch_timer_{environment_.timers, [this] { FinishBatches(); }};
};

}  // namespace cutover
