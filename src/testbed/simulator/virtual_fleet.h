#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "runner/fleet.h"
#include "runner/scenario_runner.h"
#include "simulator/world.h"
#include "workload/ledger.h"
#include "workload/topology.h"

namespace cutover::simulator {

// A scenario's hosts and directory in a world, each host with the runner's agent. The runner runs
// in the world's operator process.
class VirtualFleet final : public Fleet {
 public:
  // `options.hosts` are those of `topology`. A world with shards cannot land a fault in a phase.
  VirtualFleet(const Topology& topology, WorldOptions options);

  World& GetWorld() { return world_; }
  // Precedes the runner's first call.
  void SetRunner(ScenarioRunner& runner) { runner_ = &runner; }

  void CallHost(uint32_t host_index, const runner::HostCommand& command,
                ReplyCallback done) override;
  void ControlNode(Node node, NodeAction action, StatusCallback done) override;
  void SetLinkFaults(const std::vector<LinkFaultRule>& rules, StatusCallback done) override;
  void FindDirectoryLeader(std::function<void(const absl::StatusOr<uint32_t>&)> done) override;
  // All zeroes: virtual hosts take no time, and share one address space.
  void MeasureUsage(std::function<void(const FleetUsage&)> done) override { done({}); }
  void CollectLedgers(LedgerCallback on_ledger, HostListCallback done) override;

 private:
  class Extension;

  void ControlHost(uint32_t host_index, NodeAction action, StatusCallback done);
  void FinishCall(uint32_t host_index, uint64_t call_id,
                  const absl::StatusOr<runner::HostReply>& reply);
  void SendToOperator(VirtualHost& host, Action action);
  void AddHostLinkFault(const LinkFaultRule& rule);
  void AddDirectoryLinkFaults(uint32_t host_index);
  void UpdateDirectoryMembers();

  const Topology& topology_;
  const DirectoryOptions directory_options_;
  ScenarioRunner* runner_ = nullptr;
  // One for each incarnation.
  std::deque<Ledger> ledgers_;
  // The callbacks of unanswered calls, by host and call id.
  std::vector<std::map<uint64_t, ReplyCallback>> calls_;
  uint64_t next_call_id_ = 0;
  std::map<uint32_t, StatusCallback> start_callbacks_;
  std::set<uint32_t> stopped_members_;
  // The rules that name a member of the directory.
  std::vector<LinkFaultRule> member_rules_;
  World world_;
};

}  // namespace cutover::simulator
