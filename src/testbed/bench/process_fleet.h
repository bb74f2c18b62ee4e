#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "bench/machine_roster.h"
#include "etcd/etcd_client.h"
#include "runner/fleet.h"

namespace cutover {

// The Fleet of real processes on the machines of a roster. The references must outlive it.
class ProcessFleet final : public Fleet {
 public:
  ProcessFleet(const Topology& topology, const MachineSettings& machines, MachineRoster& roster,
               EtcdClient& etcd);

  void CallHost(uint32_t host_index, const runner::HostCommand& command,
                ReplyCallback done) override;
  void ControlNode(Node node, NodeAction action, StatusCallback done) override;
  void SetLinkFaults(const std::vector<LinkFaultRule>& rules, StatusCallback done) override;
  void FindDirectoryLeader(std::function<void(const absl::StatusOr<uint32_t>&)> done) override;
  void MeasureUsage(std::function<void(const FleetUsage&)> done) override;
  void CollectLedgers(LedgerCallback on_ledger, HostListCallback done) override;

  // Gives a machine that has come back the link faults that are in force.
  void RestoreLinkFaults(uint32_t machine_index);

 private:
  using MachineReplyCallback = std::function<void(uint32_t, absl::StatusOr<bench::Reply>)>;

  static constexpr int kNoLeader = -1;

  // Runs `on_reply` for each machine, also for one that is down, and then `done`.
  void CallEachMachine(const bench::Request& request, const MachineReplyCallback& on_reply,
                       const std::function<void()>& done);
  // Reads the machine's ledgers from `position` on, a chunk at a time. `buffer` has the bytes of
  // the current one before `position`.
  void ReadLedgers(uint32_t machine, const bench::LedgerPosition& position,
                   const std::shared_ptr<std::string>& buffer, const LedgerCallback& on_ledger,
                   const StatusCallback& done);
  void TrackLeader(const std::stop_token& stop);

  const Topology& topology_;
  const MachineSettings& machines_;
  MachineRoster& roster_;
  EtcdClient& etcd_;
  // The link faults that each machine has been sent.
  std::vector<bench::Request> rule_requests_;
  // The last CPU time that each machine reported, and their total over its restarts.
  std::vector<double> machine_cpu_seconds_;
  FleetUsage usage_;
  // Polled in the background, so that a host that is held in a phase does not wait for etcd.
  std::atomic<int> leader_index_ = kNoLeader;
  std::jthread leader_thread_;
};

}  // namespace cutover
