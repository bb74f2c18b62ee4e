#include "runner/workload_driver.h"

#include <fmt/format.h>

#include <set>

namespace cutover {
namespace {

constexpr Duration kPollInterval = 20ms;
// Limits on reaching a stage: with no program running anywhere, and in all.
constexpr Duration kStallTimeout = 15s;
constexpr Duration kStageTimeout = 180s;
// Lets every host learn a time before it comes.
constexpr Duration kStartDelay = 50ms;
constexpr Duration kStartDelayPerHost = 250us;

// Returns a callback that passes an error to `done`, and otherwise runs `next`.
Fleet::StatusCallback ContinueIfOk(const WorkloadDriver::TimeCallback& done,
                                   std::function<void()> next) {
  return [done, next = std::move(next)](const absl::Status& status) {
    if (status.ok()) {
      next();
    } else {
      done(status);
    }
  };
}

}  // namespace

void WorkloadDriver::StartTraffic(const TimeCallback& done) {
  const auto start = [this, done] {
    const TimePoint time =
        context_.timers.Now() + kStartDelay + context_.nodes.GetHostCount() * kStartDelayPerHost;
    RequestStage(WorkloadStage::kRunning, time, ContinueIfOk(done, [done, time] { done(time); }));
  };
  const auto connect = [this, done, start] {
    ReachStage(WorkloadStage::kConnected, {}, ContinueIfOk(done, start));
  };
  const auto allocate = [this, done, connect] {
    context_.Log("connecting channels");
    ReachStage(WorkloadStage::kAllocated, {}, ContinueIfOk(done, connect));
  };
  const auto create = [this, done, allocate] { CreateVms(ContinueIfOk(done, allocate)); };
  context_.nodes.IdentifyHosts(ContinueIfOk(done, create));
}

void WorkloadDriver::CreateVms(const Fleet::StatusCallback& done) {
  context_.Log(fmt::format("creating {} VMs", FormatCount(context_.topology.GetVmCount())));
  CallEachHost([this](uint32_t host) { return GetCreateCommand(host); },
               [this, done](const NodeController::Replies& replies) {
                 done(AddContext("cannot create the VMs", context_.nodes.GetFirstError(replies)));
               });
}

runner::HostCommand WorkloadDriver::GetCreateCommand(HostIndex host) const {
  std::set<HostIndex> peer_hosts;
  for (const VmIndex peer : context_.topology.ListHostPeers(host)) {
    peer_hosts.insert(context_.topology.GetStartHost(peer));
  }
  peer_hosts.erase(host);
  runner::HostCommand command;
  runner::HostCommand::CreateVms& create = *command.mutable_create_vms();
  for (const HostIndex peer : peer_hosts)
    *create.add_peer_hosts() = context_.nodes.GetHostRef(peer);
  return command;
}

void WorkloadDriver::RequestStage(WorkloadStage stage, TimePoint time,
                                  const Fleet::StatusCallback& done) {
  runner::HostCommand command;
  command.mutable_request_stage()->set_stage(static_cast<uint32_t>(stage));
  command.mutable_request_stage()->set_time_ns(time.time_since_epoch().count());
  if (stage == WorkloadStage::kStopped) stop_command_ = command;
  context_.nodes.Broadcast(command, [this, done](const NodeController::Replies& replies) {
    done(context_.nodes.GetFirstError(replies));
  });
}

void WorkloadDriver::OnHostRestarted(uint32_t host_index) {
  if (!stop_command_.has_value()) return;
  context_.fleet.CallHost(host_index, *stop_command_,
                          [](const absl::StatusOr<runner::HostReply>&) {});
}

void WorkloadDriver::ReachStage(WorkloadStage stage, TimePoint time,
                                const Fleet::StatusCallback& done) {
  // A host that fails to answer has died, which the fleet reports by itself.
  RequestStage(stage, time, [this, stage, done](const absl::Status&) {
    const TimePoint now = context_.timers.Now();
    PollStatus({.needs_quiescence = stage == WorkloadStage::kStopped,
                .done = done,
                .deadline = now + kStageTimeout,
                .last_progress_time = now});
  });
}

void WorkloadDriver::PollStatus(const Poll& poll) {
  context_.nodes.GetStatus([this, poll](const runner::HostStatus& status, const absl::Status&) {
    EvaluateStatus(poll, status);
  });
}

void WorkloadDriver::EvaluateStatus(Poll poll, const runner::HostStatus& status) {
  const TimePoint now = context_.timers.Now();
  const bool has_run =
      !poll.previous.has_value() || poll.previous->step_count() != status.step_count();
  if (has_run) poll.last_progress_time = now;
  const bool is_quiescent = !has_run && status.busy_vm_count() == 0 &&
                            status.unsettled_vm_count() == 0 && context_.nodes.IsSettled();
  if (status.lagging_vm_count() == 0 && (is_quiescent || !poll.needs_quiescence)) {
    poll.done(absl::OkStatus());
  } else if (now > poll.deadline || now > poll.last_progress_time + kStallTimeout) {
    poll.done(absl::DeadlineExceededError(
        fmt::format("the workload makes no progress: of {} running VMs, {} are behind and {} wait "
                    "for a call; {} copies "
                    "are in a migration",
                    status.vm_count(), status.lagging_vm_count(), status.busy_vm_count(),
                    status.unsettled_vm_count())));
  } else {
    poll.previous = status;
    context_.Schedule(kPollInterval, [this, poll] { PollStatus(poll); });
  }
}

void WorkloadDriver::StopAndCheck(TimePoint end, RunRecord& record,
                                  const std::function<void()>& done) {
  context_.Log("stopping the traffic");
  ReachStage(WorkloadStage::kStopped, end, [this, &record, done](const absl::Status& status) {
    context_.RecordError("after the traffic stopped", status);
    context_.Log("checking records and memory");
    runner::HostCommand command;
    command.mutable_close_ledger();
    context_.nodes.Broadcast(command, [this, &record, done](const NodeController::Replies&) {
      CollectLedgers(record, done);
    });
  });
}

void WorkloadDriver::CollectLedgers(RunRecord& record, const std::function<void()>& done) {
  const auto size_bytes = std::make_shared<uint64_t>();
  context_.fleet.CollectLedgers(
      [this, &record, size_bytes](std::string_view ledger) {
        *size_bytes += ledger.size();
        context_.RecordError("cannot read a ledger", record.AddLedger(ledger));
      },
      [this, &record, size_bytes, done](const std::vector<uint32_t>& incomplete_hosts) {
        context_.Log(fmt::format("read {} of ledgers", FormatSize(*size_bytes)));
        for (const uint32_t host : incomplete_hosts) record.AddMissingLedger(host);
        CheckVms(record, done);
      });
}

void WorkloadDriver::CheckVms(RunRecord& record, const std::function<void()>& done) {
  CallEachHost(
      [&record](uint32_t host) {
        runner::HostCommand command;
        command.set_check_claims(record.ExportClaims(host));
        return command;
      },
      [this, &record, done](const NodeController::Replies& replies) {
        context_.RecordError("cannot check the VMs", context_.nodes.GetFirstError(replies));
        for (const auto& [host, reply] : replies) {
          if (!reply.ok()) continue;
          for (const std::string& findings : reply->findings()) {
            context_.RecordError("cannot read a checker's findings", record.AddFindings(findings));
          }
        }
        done();
      });
}

void WorkloadDriver::CallEachHost(
    const std::function<runner::HostCommand(uint32_t)>& create_command,
    const NodeController::RepliesCallback& done) {
  const auto commands = std::make_shared<std::vector<runner::HostCommand>>();
  context_.ScheduleLoop(
      context_.nodes.GetHostCount(),
      [commands, create_command](size_t host) { commands->push_back(create_command(host)); },
      [this, commands, done] {
        context_.nodes.CallEachHost(
            [commands](uint32_t host) { return std::move((*commands)[host]); }, done);
      });
}

}  // namespace cutover
