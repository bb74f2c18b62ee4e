#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "drain/agent/drain_agent.h"
#include "drain/rollout/driver_election.h"
#include "drain/rollout/record_replica.h"
#include "drain/rollout/rollout_driver.h"

namespace cutover {

struct MaintenanceRequest {
  enum class Command : uint8_t { kPatch, kCheckHealth };

  Command command{};
  uint64_t rollout_id = 0;
  bool is_restart_only = false;
  // The command is killed after this long, and fails with DeadlineExceeded.
  Duration timeout{};
};

// What a rollout needs of its host. Each callback runs later, on the agent's thread.
struct RolloutAgentOptions {
  // Runs a command of the host's configuration. An error ends with the command's output.
  std::function<RequestHandle(const MaintenanceRequest&, DirectoryStatusCallback)> run_command;
  // Makes the host admit no VM for good, and passes true, unless it is not safe to reboot.
  std::function<void(std::function<void(bool)>)> close_admission;
  // Makes it admit no VM for good, and move away any that it has.
  std::function<void()> begin_shutdown;
  // Fails, with its name and the cause, if a guest on the host has crashed.
  std::function<void(DirectoryStatusCallback)> check_guests;
  // Calls LoadCanary on the host's thread.
  std::function<void(const std::string& canary)> load_canary;
  RelocationRunner run_relocations;
  // Unless null, it takes each change of the rollout or of this host's part in it.
  std::function<void(const records::RolloutRecord&, const records::RolloutMember&)> on_change =
      nullptr;
};

// One incarnation's part in rollouts. It keeps copies of the rollout's record and of its own, runs
// the host's commands, and drives the rollout if no other host does. It does no I/O, and belongs to
// the thread of `environment`, which needs `probe_host` and `requester`.
class RolloutAgent {
 public:
  RolloutAgent(records::HostRecord self, const DrainEnvironment& environment,
               RolloutAgentOptions options);

 private:
  using MemberEdit = std::function<void(records::RolloutMember&)>;

  void Update();
  void UpdateElection();
  void UpdateDriver();
  void StartTask(const records::RolloutRecord& rollout, const records::RolloutMember& member);
  void ClaimPatch();
  void RunPatchCommand();
  void CheckCanary();
  void RunHealthCommand();
  void ReportUnhealthy(const std::string& detail);
  void RunCommand(MaintenanceRequest::Command command, DirectoryStatusCallback done);
  // Applies `edit` unless the record is of another patch by then.
  void EditMember(const MemberEdit& edit);
  void FinishTask();

  records::HostRecord self_;
  DrainEnvironment environment_;
  RolloutAgentOptions options_;
  Timer update_timer_;
  RecordReplica<records::RolloutRecord> rollout_;
  // From the first rollout on.
  std::optional<RecordReplica<records::RolloutMember>> member_;
  std::optional<DriverElection> election_;
  std::optional<RolloutDriver> driver_;

  // The claim, command or write in progress, and the member's record when that began.
  RequestHandle task_;
  records::RolloutMember task_member_;
  // The last record that this incarnation has tried to write in order to run its command.
  std::optional<records::RolloutMember> claim_;
  bool has_closed_admission_ = false;
  TimePoint next_canary_check_time_;
  uint64_t loaded_rollout_id_ = 0;
};

// Moves a few of the host's VMs to `canary`: of those whose programs have not ended, the ones of
// the lowest priority, and the smallest first.
void LoadCanary(const LocalVms& vms, DrainAgent& agent, const std::string& canary,
                const std::function<bool(VmId)>& has_ended);

}  // namespace cutover
