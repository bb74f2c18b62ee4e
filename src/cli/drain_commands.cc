#include <fmt/format.h>

#include <chrono>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/units.h"
#include "cli/cluster_handler.h"
#include "cli/commands.h"
#include "cli/drain_output.h"
#include "cli/drain_report_output.h"
#include "cli/drain_run.h"
#include "cli/option_value.h"
#include "cli/scenario_options.h"
#include "client/confirmed_command.h"
#include "daemon/wall_clock.h"
#include "drain/drain_settings.h"

namespace cutover {
namespace {

constexpr Duration kMaxAbortWindow = std::chrono::hours(24);

struct DrainArguments {
  v1::StartDrainRequest GetStartRequest() const {
    v1::StartDrainRequest request;
    for (const std::string& host : hosts) request.add_hosts(host);
    for (const uint32_t rack : racks) request.add_racks(rack);
    *request.mutable_settings() = settings;
    request.set_minimize_moves(minimizes_moves);
    request.set_host_bytes_per_second(link_rates.host_rate);
    request.set_uplink_bytes_per_second(link_rates.uplink_rate);
    return request;
  }

  std::vector<std::string> hosts;
  std::vector<uint32_t> racks;
  bool is_dry_run = false;
  bool is_detached = false;
  bool minimizes_moves = false;
  uint64_t id = 0;
  v1::DrainSettings settings;
  std::string html_file;
  LinkRates link_rates;
};

void AddSettingsOptions(CLI::App& command, v1::DrainSettings& settings) {
  const auto add_text_option = [&](const std::string& name, const std::string& type,
                                   const std::string& description, const auto& store) {
    command.add_option_function<std::string>(name, store, description)->type_name(type);
  };
  command
      .add_option_function<uint32_t>(
          "--max-in-flight", [&](uint32_t count) { settings.set_max_in_flight(count); },
          "Migrations in flight per host (default: 4)")
      ->check(CLI::Range(1U, kMaxInFlightLimit));
  add_text_option("--bandwidth", "RATE", "Cap on each host's memory transfer, or 'unlimited'",
                  [&](const std::string& text) {
                    settings.set_bandwidth_bytes_per_second(
                        GetOptionValue("--bandwidth", ParseBandwidthLimit(text)));
                  });
  add_text_option(
      "--deadline", "DURATION",
      "Abort the migrations and stop after this long; 0 removes the deadline",
      [&](const std::string& text) {
        const Duration limit = GetOptionValue("--deadline", ParseDuration(text));
        settings.set_deadline_unix_ms(limit == 0s ? 0 : GetUnixMilliseconds() + (limit / 1ms));
      });
  command
      .add_flag_function(
          "--require-peers,!--no-require-peers",
          [&](int64_t count) { settings.set_require_peers(count > 0); },
          "Do not move a VM while one of its peers is unreachable")
      ->multi_option_policy(CLI::MultiOptionPolicy::Throw);
  command
      .add_flag_function(
          "--urgent,!--no-urgent", [&](int64_t count) { settings.set_urgent(count > 0); },
          "Empty the hosts in the least time: throttle each guest while it is copied, and move the "
          "VMs with the least data first")
      ->multi_option_policy(CLI::MultiOptionPolicy::Throw);
  command.add_option_function<uint32_t>(
      "--max-aborts", [&](uint32_t count) { settings.set_max_aborts(count); },
      "Stop a host after this many aborts in a row; 0 for no limit (default: 20)");
  add_text_option("--abort-window", "DURATION",
                  "The least time that those aborts must span, up to 24h (default: 2m)",
                  [&](const std::string& text) {
                    const Duration window = GetOptionValue("--abort-window", ParseDuration(text));
                    if (window > kMaxAbortWindow) {
                      throw CLI::ValidationError("--abort-window", text + " is above 24h");
                    }
                    settings.set_abort_window_ms(window / 1ms);
                  });
}

absl::StatusOr<int> RunDryRun(ClusterClient& client, const DrainArguments& arguments,
                              bool is_json) {
  const auto plan = client.CallAnyHost<v1::DrainPlan>(arguments.GetStartRequest());
  if (!plan.ok()) return plan.status();
  if (is_json) {
    PrintJson(ConvertToJson(*plan));
  } else {
    PrintPlan(*plan);
  }
  return plan->fits() ? kExitSuccess : kExitFailure;
}

absl::StatusOr<int> RunDrain(ClusterClient& client, const DrainArguments& arguments, bool is_json) {
  if (arguments.hosts.empty() && arguments.racks.empty()) {
    return absl::InvalidArgumentError("name the hosts to drain, or pass --rack N");
  }
  if (arguments.is_dry_run) return RunDryRun(client, arguments, is_json);
  if (arguments.is_detached) return RunDetachedDrain(client, arguments.GetStartRequest(), is_json);
  return RunDrainToEnd(client, arguments.GetStartRequest(), is_json);
}

absl::StatusOr<int> PrintDrains(const absl::StatusOr<v1::DrainList>& list, bool is_json,
                                void (*print_text)(const v1::DrainList&)) {
  if (!list.ok()) return list.status();
  if (is_json) {
    nlohmann::ordered_json drains = nlohmann::ordered_json::array();
    for (const v1::DrainStatus& status : list->drains()) drains.push_back(ConvertToJson(status));
    PrintJson(drains);
  } else if (list->drains().empty()) {
    std::cout << "no drain has been started\n";
  } else {
    print_text(*list);
  }
  return kExitSuccess;
}

absl::StatusOr<int> RunStatus(ClusterClient& client, const DrainArguments& arguments,
                              bool is_json) {
  v1::GetDrainsRequest request;
  request.set_id(arguments.id);
  request.set_include_vms(true);
  return PrintDrains(client.CallAnyHost<v1::DrainList>(request), is_json,
                     [](const v1::DrainList& list) {
                       for (const v1::DrainStatus& status : list.drains()) {
                         if (&status != &list.drains(0)) std::cout << '\n';
                         PrintStatus(status);
                       }
                     });
}

absl::StatusOr<int> RunList(ClusterClient& client, const DrainArguments& /*arguments*/,
                            bool is_json) {
  return PrintDrains(client.CallAnyHost<v1::DrainList>(v1::ListDrainsRequest()), is_json,
                     PrintDrainTable);
}

absl::StatusOr<int> RunReport(ClusterClient& client, const DrainArguments& arguments,
                              bool is_json) {
  CUTOVER_RETURN_IF_ERROR(CheckHtmlFile(arguments.html_file));
  v1::GetDrainReportRequest request;
  request.set_id(arguments.id);
  request.set_host_bytes_per_second(arguments.link_rates.host_rate);
  request.set_uplink_bytes_per_second(arguments.link_rates.uplink_rate);
  const auto report = client.CallAnyHost<v1::DrainReport>(request);
  if (!report.ok()) return report.status();
  CUTOVER_RETURN_IF_ERROR(PrintDrainReport(*report, is_json, arguments.html_file));
  return kExitSuccess;
}

using DrainHandler =
    std::function<absl::StatusOr<int>(ClusterClient&, const DrainArguments&, bool)>;

// `result` says what happened to each drain, such as "paused".
DrainHandler CreateUpdateHandler(v1::UpdateDrainsRequest::Action action, std::string_view result) {
  return [=](ClusterClient& client, const DrainArguments& arguments,
             bool is_json) -> absl::StatusOr<int> {
    if (action == v1::UpdateDrainsRequest::ACTION_UNSPECIFIED &&
        arguments.settings.ByteSizeLong() == 0) {
      return absl::InvalidArgumentError("pass a setting to change, such as --max-in-flight");
    }
    v1::UpdateDrainsRequest request;
    request.set_id(arguments.id);
    request.set_action(action);
    *request.mutable_settings() = arguments.settings;
    const auto reply = SendConfirmedCommand<v1::UpdateDrainsResponse>(client, request);
    if (!reply.ok()) return reply.status();
    const std::vector stopping_hosts(reply->stopping_hosts().begin(),
                                     reply->stopping_hosts().end());
    for (const std::string& host : stopping_hosts)
      std::cerr << fmt::format("host {} was asked to stop, and drains until it is empty\n", host);
    if (is_json) {
      nlohmann::ordered_json output = {
          {"ids", std::vector(reply->ids().begin(), reply->ids().end())}};
      if (!stopping_hosts.empty()) output["stopping_hosts"] = stopping_hosts;
      PrintJson(output);
      return kExitSuccess;
    }
    if (reply->ids().empty()) std::cout << "no active drain matches\n";
    for (const uint64_t id : reply->ids()) std::cout << fmt::format("drain {} {}\n", id, result);
    return kExitSuccess;
  };
}

}  // namespace

void AddDrainCommands(CommandTree& tree) {
  const auto arguments = std::make_shared<DrainArguments>();
  const auto add_command = [&](CLI::App& parent, const CommandSpec& spec,
                               const DrainHandler& handler) -> CLI::App& {
    return tree.AddCommand(parent, spec, WithCluster([=](ClusterClient& client, bool is_json) {
                             return handler(client, *arguments, is_json);
                           }));
  };
  CLI::App& drain = add_command(
      tree.GetRoot(),
      {"drain", "Cordon hosts, move their VMs away, and wait until each is safe to reboot",
       "cutover drain --rack 0 --dry-run\ncutover drain r0h0 r0h1 --deadline 30m"},
      RunDrain);
  drain.add_option("HOST", arguments->hosts, "Hosts to drain");
  drain.add_option("--rack", arguments->racks, "Drain every host of this rack; may be repeated")
      ->allow_extra_args(false)
      ->type_name("N");
  drain.add_flag("--dry-run", arguments->is_dry_run,
                 "Show where the VMs would go, and change nothing; exit 1 if they do not fit, or "
                 "would miss the deadline");
  drain.add_flag("--detach", arguments->is_detached, "Return once each host has started")
      ->excludes("--dry-run");
  drain.add_flag("--minimize-moves", arguments->minimizes_moves,
                 "Send more VMs to patched hosts, even if the drain takes up to 4 times as long");
  AddSettingsOptions(drain, arguments->settings);
  for (CLI::Option* option : AddLinkRateOptions(drain, "The network's rates, for a dry run's time",
                                                arguments->link_rates, /*has_named_rates=*/false)) {
    option->needs("--dry-run");
  }

  const auto add_subcommand = [&](const CommandSpec& spec, const DrainHandler& handler) -> auto& {
    CLI::App& command = add_command(drain, spec, handler);
    command.add_option("ID", arguments->id, "One drain (default: every active drain)")
        ->check(CLI::PositiveNumber);
    return command;
  };
  add_command(drain, {"list", "List the active and the recent drains", "cutover drain list"},
              RunList);
  CLI::App& report =
      add_command(drain,
                  {"report", "Show where a drain's time went, its losses and guest pauses",
                   "cutover drain report 3 --html drain.html"},
                  RunReport);
  report.add_option("ID", arguments->id, "The drain")->check(CLI::PositiveNumber)->required();
  AddLinkRateOptions(report, "The network's rates, for the limit", arguments->link_rates,
                     /*has_named_rates=*/false);
  report
      .add_option("--html", arguments->html_file,
                  "Also write the report as one self-contained page")
      ->type_name("FILE");
  using Request = v1::UpdateDrainsRequest;
  add_subcommand({"status", "Show each host's state and why each VM waits", "cutover drain status"},
                 RunStatus);
  add_subcommand(
      {"pause", "Stop copying memory; handoffs in progress finish", "cutover drain pause"},
      CreateUpdateHandler(Request::ACTION_PAUSE, "paused"));
  AddSettingsOptions(
      add_subcommand(
          {"resume",
           "Continue a paused, stopped or expired drain; an expired deadline starts again",
           "cutover drain resume --deadline 10m"},
          CreateUpdateHandler(Request::ACTION_RESUME, "resumed")),
      arguments->settings);
  add_subcommand({"cancel", "Abort the migrations and end the drain", "cutover drain cancel"},
                 CreateUpdateHandler(Request::ACTION_CANCEL, "cancelled; its hosts stay cordoned"));
  AddSettingsOptions(add_subcommand({"update", "Change the settings of a running drain",
                                     "cutover drain update --bandwidth 5Gbit/s --max-in-flight 2"},
                                    CreateUpdateHandler(Request::ACTION_UNSPECIFIED, "updated")),
                     arguments->settings);
}

}  // namespace cutover
