#include "daemon/shutdown_drain.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

namespace cutover {
namespace {

constexpr Duration kCheckInterval = 20ms;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kFirstLogDelay = 1s;
constexpr Duration kLogInterval = 5s;
// How long an empty host waits for the directory to take its cordon and its last report.
constexpr Duration kLastReportTimeout = 15s;

// Why the host cannot become empty at present; empty if it is making progress.
std::string FindBlocker(const records::HostReport& report) {
  for (const v1::VmDrainStatus& vm : report.vms()) {
    if (vm.wait_reason() == v1::WAIT_REASON_NO_DESTINATION || vm.failure_count() > 0)
      return fmt::format("VM {}: {}", vm.name(), vm.wait_detail());
  }
  return "";
}

}  // namespace

ShutdownDrain::ShutdownDrain(const DaemonContext& context, DrainClient& drain_client,
                             std::function<bool()> is_exit_deferred,
                             std::function<void()> on_finished)
    : context_(context),
      drain_client_(drain_client),
      is_exit_deferred_(std::move(is_exit_deferred)),
      on_finished_(std::move(on_finished)),
      check_timer_(context.loop.GetTimers(), [this] { CheckProgress(); }),
      log_timer_(context.loop.GetTimers(), [this] { LogProgress(); }) {}

void ShutdownDrain::Start() {
  if (check_timer_.IsActive()) return;
  if (!context_.host.IsEmpty()) {
    spdlog::warn("asked to stop while holding {} VMs: draining this host first",
                 context_.host.ListVms().size());
  }
  context_.drain_agent.BeginShutdown();
  log_timer_.StartAfter(kFirstLogDelay);
  CheckProgress();
}

// Unlike safe_to_reboot, this also obeys a hold that arrives after the host has become safe.
bool ShutdownDrain::IsHostNeeded() const {
  return !context_.host.IsEmpty() || context_.host.IsHeldAsWitness() || is_exit_deferred_();
}

void ShutdownDrain::CheckProgress() {
  check_timer_.StartAfter(kCheckInterval);
  const TimePoint now = context_.loop.GetTimers().Now();
  if (!context_.drain_agent.IsShutdownRecorded() && now >= next_request_time_) RecordShutdown();

  if (IsHostNeeded()) {
    exit_deadline_ = kNever;
    return;
  }
  exit_deadline_ = std::min(exit_deadline_, now + kLastReportTimeout);
  if (now >= exit_deadline_) {
    spdlog::warn(
        "exiting with no VM, but the directory has not confirmed the last report in {:g} s",
        ToSeconds(kLastReportTimeout));
    return on_finished_();
  }
  if (context_.drain_agent.HasPublishedShutdown() && !std::exchange(is_recording_results_, true)) {
    drain_client_.RecordResults(context_.host.GetSelf().name, [this] {
      is_recording_results_ = false;
      if (context_.drain_agent.HasPublishedShutdown() && !IsHostNeeded()) on_finished_();
    });
  }
}

// A cancel, an uncordon or a restore may remove the records again.
void ShutdownDrain::RecordShutdown() {
  next_request_time_ = kNever;
  const auto finish_request = [this](const auto& reply) {
    request_status_ = reply.status();
    next_request_time_ = context_.loop.GetTimers().Now() + kRetryInterval;
  };
  const std::string& name = context_.host.GetSelf().name;
  if (context_.host.IsEmpty())
    return drain_client_.SetCordon(CreateCordonRequest({name}, true), finish_request);
  v1::StartDrainRequest request;
  request.add_hosts(name);
  drain_client_.StartDrain(request, finish_request);
}

void ShutdownDrain::LogProgress() {
  log_timer_.StartAfter(kLogInterval);
  if (const std::string reason = context_.host.GetWitnessHoldReason(); !reason.empty()) {
    spdlog::error(
        "not exiting, because a suspended VM may need this host's vote (SIGKILL forces it): {}",
        reason);
  }
  if (context_.host.IsEmpty()) return;
  const size_t vm_count = context_.host.ListVms().size();
  std::string blocker = FindBlocker(context_.drain_agent.CreateReport());
  if (!context_.store_client.IsAvailable()) blocker = "the directory does not answer";
  if (!context_.drain_agent.IsShutdownRecorded() && !request_status_.ok())
    blocker = std::string(request_status_.message());
  if (blocker.empty()) return spdlog::info("exiting once {} more VMs have moved", vm_count);
  spdlog::error("not exiting, because that would lose {} VMs (SIGKILL forces it): {}", vm_count,
                blocker);
}

}  // namespace cutover
