#include "daemon/rollout_service.h"

#include <fmt/format.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/logging.h"
#include "daemon/maintenance_command.h"
#include "daemon/reply_callback.h"
#include "drain/rollout/rollout_agent.h"
#include "drain/rollout/rollout_client.h"
#include "rpc/enum_names.h"

namespace cutover {
namespace {

constexpr Duration kCallTimeout = 3s;
// How long a stopping daemon waits for maintenance.command, which may in turn wait for the daemon.
constexpr Duration kCommandExitTimeout = 10s;

template <typename Request, typename Reply>
void AddMethod(RpcServer& server, RolloutClient& client, StoreClient& store,
               void (RolloutClient::*method)(const Request&, ResultCallback<Reply>)) {
  server.AddMethod<Request, Reply>(
      [&client, &store, method](const Request& request, const Responder<Reply>& responder) {
        (client.*method)(request, CreateReplyCallback(store, responder));
      });
}

absl::Status CheckNoGuestHasCrashed(const Host& host) {
  for (const LocalVm& vm : host.ListVms()) {
    const std::optional<v1::GuestExit> exit = host.GetGuestExit(VmId{vm.spec->id()});
    if (!exit || exit->crash_reason().empty()) continue;
    return absl::AbortedError(
        fmt::format("VM {} has crashed on it: {}", vm.spec->name(), exit->crash_reason()));
  }
  return absl::OkStatus();
}

void LogMarkerError(const absl::Status& status) {
  if (status.ok()) return;
  LogEvent(spdlog::level::err, "cannot update marker_file",
           {{"error", std::string(status.message())}});
}

}  // namespace

RolloutService::RolloutService(const DaemonContext& context, LoopThread& control_thread,
                               const DrainEnvironment& environment,
                               DaemonConfig::Maintenance config, const CoreSet& command_cores)
    : context_(context),
      control_thread_(control_thread),
      store_(environment.store),
      config_(std::move(config)),
      command_cores_(command_cores),
      self_(context.host.GetSelf()),
      boot_id_(GetBootId(context.session.GetView().record)),
      patch_marker_(config_.marker_file),
      client_(std::make_unique<RolloutClient>(environment, kCallTimeout)) {
  if (patch_marker_.IsRebootPending(boot_id_)) {
    LogEvent(spdlog::level::warn,
             "admitting no VM, since maintenance.command may still reboot this machine; if it will "
             "not, delete marker_file and restart the daemon",
             {{"marker_file", config_.marker_file}});
    context.drain_agent.CloseForPatch();
  }
  control_thread_.Post([this, self = context.session.GetView().record, environment] {
    StartAgent(self, environment);
  });
}

RolloutService::~RolloutService() = default;

void RolloutService::AddMethods(RpcServer& server) {
  server.SetExecutor([this](std::function<void()> task) { control_thread_.Post(std::move(task)); });
  AddMethod(server, *client_, store_, &RolloutClient::PlanRollout);
  AddMethod(server, *client_, store_, &RolloutClient::StartRollout);
  AddMethod(server, *client_, store_, &RolloutClient::GetRollout);
  AddMethod(server, *client_, store_, &RolloutClient::UpdateRollout);
  AddMethod(server, *client_, store_, &RolloutClient::GetRolloutReport);
  server.SetExecutor(
      [&loop = context_.loop](std::function<void()> task) { loop.Post(std::move(task)); });
}

void RolloutService::StartAgent(const records::HostRecord& self,
                                const DrainEnvironment& environment) {
  const auto run_command = [this](const MaintenanceRequest& request,
                                  const DirectoryStatusCallback& done) {
    const auto report_result = [this, done](const absl::Status& status) {
      if (!is_stopping_) done(status);
    };
    return request.command == MaintenanceRequest::Command::kPatch
               ? RunPatchCommand(request, report_result)
               : RunCommand(request, report_result);
  };
  const auto check_guests =
      [context = context_, &control_thread = control_thread_](const DirectoryStatusCallback& done) {
        context.loop.Post([&host = context.host, &control_thread, done] {
          control_thread.Post([done, status = CheckNoGuestHasCrashed(host)] { done(status); });
        });
      };
  const auto load_canary = [context = context_](const std::string& canary) {
    context.loop.Post([context, canary] {
      LoadCanary(context.host, context.drain_agent, canary,
                 [&](VmId vm) { return context.host.GetGuestExit(vm).has_value(); });
    });
  };
  const auto run_relocations = [context = context_, &control_thread = control_thread_](
                                   const std::vector<Relocation>& relocations,
                                   const std::function<bool()>& is_abandoned,
                                   const RelocationCallback& done) {
    const auto post_result = [&control_thread, done](const std::vector<std::string>& reasons) {
      control_thread.Post([done, reasons] { done(reasons); });
    };
    context.loop.Post(
        [=] { context.drain_agent.RunRelocations(relocations, is_abandoned, post_result); });
  };
  const auto on_change = [this, self](const records::RolloutRecord& rollout,
                                      const records::RolloutMember& member) {
    rollout_state_ = rollout.state();
    const bool has_record = member.rollout_id() == rollout.id();
    const int state = has_record                  ? member.state()
                      : IsSelected(rollout, self) ? v1::ROLLOUT_HOST_STATE_WAITING
                                                  : -1;
    if (host_state_.exchange(state) == state || !has_record) return;
    const bool has_failed = member.state() == v1::ROLLOUT_HOST_STATE_FAILED;
    LogEvent(has_failed ? spdlog::level::err : spdlog::level::info, "rollout state",
             {{"rollout", rollout.id()},
              {"state", GetEnumName(member.state())},
              {"detail", member.detail()}});
  };
  agent_ = std::make_unique<RolloutAgent>(
      self, environment,
      RolloutAgentOptions{.run_command = run_command,
                          .close_admission = std::bind_front(&RolloutService::CloseAdmission, this),
                          .begin_shutdown =
                              [context = context_] {
                                context.loop.Post(
                                    [context] { context.drain_agent.CloseForPatch(); });
                              },
                          .check_guests = check_guests,
                          .load_canary = load_canary,
                          .run_relocations = run_relocations,
                          .on_change = on_change});
}

RequestHandle RolloutService::RunCommand(const MaintenanceRequest& request,
                                         const DirectoryStatusCallback& done) {
  const bool is_patch = request.command == MaintenanceRequest::Command::kPatch;
  std::error_code error;
  return RunMaintenanceCommand(
      control_thread_.GetLoop().GetTimers(),
      {.arguments = is_patch ? config_.command : config_.health_command,
       .environment = {"CUTOVER_HOST=" + self_.name,
                       "CUTOVER_MARKER_FILE=" +
                           std::filesystem::absolute(config_.marker_file, error).string(),
                       fmt::format("CUTOVER_ROLLOUT={}", request.rollout_id),
                       fmt::format("CUTOVER_RESTART_ONLY={:d}", request.is_restart_only)},
       .cores = command_cores_,
       .timeout = request.timeout},
      done);
}

RequestHandle RolloutService::RunPatchCommand(const MaintenanceRequest& request,
                                              const DirectoryStatusCallback& done) {
  const bool was_pending = patch_marker_.IsMachineRebootPending(boot_id_);
  const absl::Status marker_status =
      was_pending && request.is_restart_only
          ? absl::FailedPreconditionError(fmt::format(
                "an earlier command may still reboot the machine; if it will not, delete {}",
                config_.marker_file))
          : patch_marker_.BeginPatch(boot_id_, self_.incarnation, request.is_restart_only);
  if (!marker_status.ok()) {
    const absl::Status error = absl::FailedPreconditionError(fmt::format(
        "did not start: maintenance.marker_file: {}", std::string(marker_status.message())));
    return store_.Schedule(0s, [done, error] { done(error); });
  }
  is_patch_running_ = true;
  return RunCommand(request, [this, was_pending, done](const absl::Status& status) {
    if (status.ok()) LogMarkerError(patch_marker_.AppendEvent(PatchMarker::kExited));
    is_patch_running_ = false;
    // A command that was killed may have started a unit that still reboots the machine.
    if (!is_stopping_ && (absl::IsAborted(status) || absl::IsFailedPrecondition(status))) {
      LogMarkerError(was_pending ? patch_marker_.BeginPatch(boot_id_, 0, /*is_restart_only=*/false)
                                 : patch_marker_.Remove());
    }
    done(status);
  });
}

void RolloutService::NotifyShutdown() {
  if (!is_stopping_.exchange(true) && is_patch_running_ && patch_marker_.NeedsExitStatus())
    command_exit_deadline_ = context_.loop.GetTimers().Now() + kCommandExitTimeout;
}

bool RolloutService::IsWaitingForCommand() const {
  return is_patch_running_ && context_.loop.GetTimers().Now() < command_exit_deadline_;
}

void RolloutService::CloseAdmission(const std::function<void(bool)>& done) {
  context_.loop.Post([&agent = context_.drain_agent, &control_thread = control_thread_, done] {
    const bool is_safe = agent.IsSafeToReboot();
    if (is_safe) agent.CloseForPatch();
    control_thread.Post([done, is_safe] { done(is_safe); });
  });
}

void RolloutService::CollectMetrics(MetricFamilies& families) const {
  for (int state = v1::ROLLOUT_STATE_RUNNING; state <= v1::RolloutState_MAX; ++state) {
    families.AddGauge("rollout_state", "1 for the state of the latest rollout.",
                      state == rollout_state_,
                      {{"state", GetEnumName(static_cast<v1::RolloutState>(state))}});
  }
  for (int state = v1::RolloutHostState_MIN; state <= v1::RolloutHostState_MAX; ++state) {
    families.AddGauge("rollout_host_state", "1 for this host's state in the latest rollout.",
                      state == host_state_,
                      {{"state", GetEnumName(static_cast<v1::RolloutHostState>(state))}});
  }
}

}  // namespace cutover
