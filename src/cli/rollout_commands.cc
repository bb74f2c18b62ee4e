#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/check.h"
#include "base/units.h"
#include "cli/cluster_handler.h"
#include "cli/commands.h"
#include "cli/option_value.h"
#include "cli/rollout_output.h"
#include "cli/rollout_run.h"
#include "cli/scenario_options.h"
#include "client/confirmed_command.h"
#include "rpc/enum_names.h"

namespace cutover {
namespace {

using Update = v1::UpdateRolloutRequest;

// A dry run probes every host, and a report reads every VM's history.
constexpr Duration kLongCallTimeout = 120s;
constexpr Duration kCancelPollInterval = 100ms;

struct RolloutArguments {
  std::vector<std::string> hosts;
  std::vector<uint32_t> racks;
  v1::RolloutSettings settings;
  uint64_t expected_reboot_ms = 0;
  bool is_dry_run = false;
  bool is_detached = false;
  std::string html_file;
};

using RolloutHandler =
    std::function<absl::StatusOr<int>(ClusterClient&, const RolloutArguments&, bool)>;

CLI::Option* AddDurationOption(CLI::App& command, const std::string& name,
                               const std::string& description, Duration min_duration,
                               const std::function<void(uint64_t)>& store_ms) {
  const auto parse = [=](const std::string& text) {
    const Duration duration = GetOptionValue(name, ParseDuration(text));
    if (duration < min_duration || duration > std::chrono::hours(7 * 24))
      throw CLI::ValidationError(
          name, fmt::format("{} is not from {} to 7 days", text, FormatDuration(min_duration)));
    store_ms(duration / 1ms);
  };
  return command.add_option_function<std::string>(name, parse, description)->type_name("DURATION");
}

void AddSettingsOptions(CLI::App& command, v1::RolloutSettings& settings) {
  constexpr uint32_t kMaxHostCount = 1'000'000;
  command
      .add_option_function<uint32_t>(
          "--max-unavailable", [&](uint32_t count) { settings.set_max_unavailable(count); },
          "Hosts out of service at once, with those that fail (default: 5% of the fleet)")
      ->check(CLI::Range(1U, kMaxHostCount))
      ->type_name("N");
  command
      .add_option_function<uint32_t>(
          "--canary", [&](uint32_t count) { settings.set_canary_count(count); },
          "Hosts to patch before the soak; 0 for no soak (default: 1)")
      ->check(CLI::Range(0U, kMaxHostCount))
      ->type_name("N");
  AddDurationOption(
      command, "--soak",
      "How long the canaries run a few VMs (default: as long as they took, up to 10m)", 0s,
      [&](uint64_t duration_ms) { settings.set_soak_ms(duration_ms); });
  AddDurationOption(command, "--reboot-timeout",
                    "Fail a host that is not back this long after its command began (default: 30m)",
                    1s, [&](uint64_t duration_ms) { settings.set_reboot_timeout_ms(duration_ms); });
  command.add_flag_callback(
      "--restart-only", [&] { settings.set_is_restart_only(true); },
      "A restart of cutoverd counts as the reboot");
  command.add_flag_callback(
      "--manual", [&] { settings.set_is_manual(true); },
      "Hosts run no maintenance.command, and stay 'ready' until you reboot them");
}

absl::StatusOr<int> RunStart(ClusterClient& client, const RolloutArguments& arguments,
                             bool is_json) {
  v1::StartRolloutRequest request;
  request.mutable_hosts()->Add(arguments.hosts.begin(), arguments.hosts.end());
  request.mutable_racks()->Add(arguments.racks.begin(), arguments.racks.end());
  *request.mutable_settings() = arguments.settings;
  request.set_is_whole_fleet(arguments.hosts.empty() && arguments.racks.empty());
  request.set_is_awaited(!arguments.is_detached);
  request.set_expected_reboot_ms(arguments.expected_reboot_ms);
  if (!arguments.is_dry_run) return RunRollout(client, request, is_json);
  const auto plan = client.CallAnyHost<v1::RolloutPlan>(request, kLongCallTimeout);
  if (!plan.ok()) return plan.status();
  is_json ? PrintJson(ConvertToJson(*plan)) : PrintPlan(*plan);
  return plan->fits() ? kExitSuccess : kExitFailure;
}

absl::StatusOr<int> RunStatus(ClusterClient& client, const RolloutArguments& /*arguments*/,
                              bool is_json) {
  const auto status = client.CallAnyHost<v1::RolloutStatus>(v1::GetRolloutRequest());
  if (!status.ok()) return status.status();
  is_json ? PrintJson(ConvertToJson(*status)) : PrintStatus(*status);
  AcknowledgeResult(client, *status);
  return kExitSuccess;
}

absl::StatusOr<int> RunReport(ClusterClient& client, const RolloutArguments& arguments,
                              bool is_json) {
  CUTOVER_RETURN_IF_ERROR(CheckHtmlFile(arguments.html_file));
  const auto report =
      client.CallAnyHost<v1::RolloutReport>(v1::GetRolloutReportRequest(), kLongCallTimeout);
  if (!report.ok()) return report.status();
  is_json ? PrintJson(ConvertToJson(*report)) : PrintReport(*report);
  if (!arguments.html_file.empty())
    CUTOVER_RETURN_IF_ERROR(WriteHtmlFile(arguments.html_file, RenderHtml(*report)));
  AcknowledgeResult(client, report->status());
  return kExitSuccess;
}

absl::Status WaitUntilNoHostDrains(ClusterClient& client, uint64_t id) {
  const TimePoint deadline = GetSteadyTime() + kHostConfirmationTimeout;
  for (; GetSteadyTime() < deadline; std::this_thread::sleep_for(kCancelPollInterval)) {
    const auto status = client.CallAnyHost<v1::RolloutStatus>(v1::GetRolloutRequest());
    const auto is_unreleased = [](const v1::RolloutHostStatus& host) {
      return host.state() == v1::ROLLOUT_HOST_STATE_DRAINING ||
             host.state() == v1::ROLLOUT_HOST_STATE_READY;
    };
    if (status.ok() && (status->id() > id || std::ranges::none_of(status->hosts(), is_unreleased)))
      return absl::OkStatus();
  }
  return absl::UnavailableError(fmt::format(
      "rollout {} is cancelled, but some hosts may still be draining; see 'cutover rollout status'",
      id));
}

RolloutHandler CreateUpdateHandler(Update::Action action) {
  return [=](ClusterClient& client, const RolloutArguments& arguments,
             bool is_json) -> absl::StatusOr<int> {
    Update request;
    request.set_action(action);
    *request.mutable_settings() = arguments.settings;
    const auto reply = SendConfirmedCommand<v1::UpdateRolloutResponse>(client, request);
    if (!reply.ok()) return reply.status();
    if (action == Update::ACTION_CANCEL)
      CUTOVER_RETURN_IF_ERROR(WaitUntilNoHostDrains(client, reply->id()));
    if (is_json) {
      PrintJson({{"id", reply->id()}, {"state", GetEnumName(reply->state())}});
    } else {
      std::cout << fmt::format("rollout {} is {}\n", reply->id(), GetEnumName(reply->state()));
    }
    return kExitSuccess;
  };
}

}  // namespace

void AddRolloutCommands(CommandTree& tree) {
  const auto arguments = std::make_shared<RolloutArguments>();
  CLI::App& rollout = tree.AddCommand(
      tree.GetRoot(),
      {"rollout", "Drain, patch and reboot the fleet, a few hosts at a time",
       "cutover rollout start --dry-run\ncutover rollout start --max-unavailable 120"});
  const auto add_command = [&](const CommandSpec& spec,
                               const RolloutHandler& handler) -> CLI::App& {
    return tree.AddCommand(rollout, spec, WithCluster([=](ClusterClient& client, bool is_json) {
                             return handler(client, *arguments, is_json);
                           }));
  };
  CLI::App& start = add_command({"start",
                                 "Patch hosts and wait; exit 0 only if each was patched and no VM "
                                 "was lost. The same command again joins it",
                                 "cutover rollout start --max-unavailable 120 --canary 2 --soak "
                                 "10m\ncutover rollout start --rack 3 --dry-run"},
                                RunStart);
  start.add_option("HOST", arguments->hosts, "Hosts to patch (default: every host)");
  start.add_option("--rack", arguments->racks, "Patch every host of this rack; may be repeated")
      ->allow_extra_args(false)
      ->type_name("N");
  AddSettingsOptions(start, arguments->settings);
  start.add_flag("--dry-run", arguments->is_dry_run,
                 "Show the order, the time and the least free memory, and change nothing; exit 1 "
                 "if a host cannot be emptied");
  AddDurationOption(
      start, "--reboot-time",
      "For the dry run: a host's patch and reboot (default: as in the last rollout, or 10m)", 1ms,
      [arguments](uint64_t duration_ms) { arguments->expected_reboot_ms = duration_ms; })
      ->needs("--dry-run");
  start.add_flag("--detach", arguments->is_detached, "Return once the rollout is recorded")
      ->excludes("--dry-run");
  add_command({"status", "Show each host's state, and what the rollout waits for",
               "cutover rollout status"},
              RunStatus);
  add_command({"report", "Show what the rollout has cost each VM and label",
               "cutover rollout report --html night.html"},
              RunReport)
      .add_option("--html", arguments->html_file,
                  "Also write the report and a timeline as one self-contained page")
      ->type_name("FILE");
  add_command({"pause", "Start no more drains or patches; those in progress continue",
               "cutover rollout pause"},
              CreateUpdateHandler(Update::ACTION_PAUSE));
  AddSettingsOptions(
      add_command({"resume",
                   "Continue a paused rollout, or a stopped one with its failed and skipped hosts",
                   "cutover rollout resume --max-unavailable 60"},
                  CreateUpdateHandler(Update::ACTION_RESUME)),
      arguments->settings);
  add_command({"cancel", "End the rollout, and return the hosts that it is draining to service",
               "cutover rollout cancel"},
              CreateUpdateHandler(Update::ACTION_CANCEL));
}

}  // namespace cutover
