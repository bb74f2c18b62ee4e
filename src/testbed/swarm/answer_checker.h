#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "drain/drain_client.h"
#include "simulator/testbed.h"

namespace cutover::swarm {

// Compares what operators are told about cordons, reboots and drains with the state of the hosts
// and of the directory. It asks hosts and reads drains at random times. The hosts need drain
// agents.
class AnswerChecker {
 public:
  AnswerChecker(simulator::Testbed& testbed, Mutation mutation, uint64_t seed);

  void Start();
  // One more read of the drains follows.
  void Stop() { is_stopped_ = true; }
  bool IsIdle() const { return !is_reading_drains_; }

  // Call it when a cordon request is sent, and its result when that has succeeded.
  std::function<void()> CreateCordonCheck(const v1::SetCordonRequest& request);
  void OnMigrationEvent(const MigrationEvent& event);

  uint64_t GetAnswerCount() const { return answer_count_; }

 private:
  records::HostDirective ReadDirective(const std::string& host_name) const;
  std::set<std::string> ListLostVms() const;

  void ScheduleRebootQuery();
  void CheckSafeToReboot(simulator::VirtualHost& host, const records::HostDirective& at_request);
  void ScheduleDrainRead();
  void CheckDrain(const v1::DrainStatus& status, const std::set<std::string>& lost_at_request);

  simulator::Testbed& testbed_;
  simulator::World& world_;
  Random random_;
  std::unique_ptr<DrainClient> client_;
  // By host name, the generation of the cordon under which it was said to be safe to reboot.
  std::map<std::string, uint64_t> safe_generations_;
  // By drain id, the VMs that have begun to leave a host that was following the drain.
  std::map<uint64_t, std::set<std::string>> drained_vms_;
  // By drain id, the first final answer.
  std::map<uint64_t, std::string> results_;
  uint64_t answer_count_ = 0;
  bool is_reading_drains_ = false;
  bool is_stopped_ = false;
};

}  // namespace cutover::swarm
