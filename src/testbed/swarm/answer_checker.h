#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cutover/internal/drain_records.pb.h"
#include "drain/commands/drain_client.h"
#include "simulator/testbed.h"
#include "swarm/loss_oracle.h"

namespace cutover::swarm {

// Compares what operators are told about cordons, reboots and drains with the state of the hosts
// and of the directory. It asks hosts and reads drains at random times. The hosts need drain
// agents.
class AnswerChecker {
 public:
  AnswerChecker(simulator::Testbed& testbed, KeyValueStore& store, const LossOracle& losses,
                Mutation mutation, uint64_t seed);

  void Start();
  // One more read of the drains follows.
  void Stop() { is_stopped_ = true; }
  bool IsIdle() const { return !is_reading_drains_; }

  // Call it when a cordon request is sent, and its result when that has succeeded.
  std::function<void()> CreateCordonCheck(const v1::SetCordonRequest& request);
  void OnMigrationEvent(const MigrationEvent& event);

  uint64_t GetAnswerCount() const { return answer_count_; }

 private:
  // The directory when a read of the drains was sent.
  struct ReadState {
    std::set<std::string> lost_vms;
    Generation generation;
    uint64_t restore_count = 0;
    // By host name, the directive that it has confirmed in this generation, if that is open.
    std::map<std::string, uint64_t> confirmed_directives;
  };

  records::HostDirective ReadDirective(const std::string& host_name) const;
  records::HostUsage ReadUsage(const std::string& host_name) const;
  ReadState CaptureReadState() const;
  bool HasConfirmedState(const v1::DrainStatus& status, const ReadState& at_request) const;
  std::set<std::string> ListLostVms() const;
  std::set<std::string> ListGoneVms() const;
  void ForgetRestoredRecords();

  void ScheduleRebootQuery();
  void CheckSafeToReboot(simulator::VirtualHost& host, const records::HostDirective& at_request);
  void ScheduleDrainRead();
  void CheckDrain(const v1::DrainStatus& status, const ReadState& at_request);

  simulator::Testbed& testbed_;
  simulator::World& world_;
  const LossOracle& losses_;
  Random random_;
  StoreClient store_client_;
  std::unique_ptr<DrainClient> client_;
  // By host name, the generation of the cordon under which it was said to be safe to reboot.
  std::map<std::string, uint64_t> safe_generations_;
  // The incarnations that were said to be safe to reboot, and that no command may have uncordoned
  // since. It does not depend on the directory, so it holds across a restore.
  std::map<std::string, const simulator::VirtualHost*> safe_hosts_;
  // By host name, the uncordon commands that have not succeeded, and so may still take effect.
  std::map<std::string, std::set<uint64_t>> open_uncordons_;
  uint64_t cordon_command_count_ = 0;
  uint64_t restore_count_ = 0;
  // Whether the VM reached its host after that host's drain had begun.
  std::map<VmId, bool> late_arrivals_;
  // By drain id, the VMs that have begun to leave a host that was following the drain.
  std::map<uint64_t, std::set<std::string>> drained_vms_;
  // By drain id, the first final answer.
  std::map<uint64_t, std::string> results_;
  uint64_t answer_count_ = 0;
  bool is_reading_drains_ = false;
  bool is_stopped_ = false;
};

}  // namespace cutover::swarm
