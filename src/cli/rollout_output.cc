#include "cli/rollout_output.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/units.h"
#include "cli/output.h"
#include "daemon/wall_clock.h"
#include "report/render.h"
#include "report/rollout_chart.h"
#include "rpc/enum_names.h"

namespace cutover {
namespace {

using nlohmann::ordered_json;
using Rows = std::vector<std::vector<std::string>>;
using Costs = google::protobuf::RepeatedPtrField<v1::RolloutCost>;

// Beyond these, the text leaves out the hosts that need no attention, and the cheaper VMs.
constexpr int kMaxTextHostCount = 64;
constexpr size_t kMaxTextCostCount = 10;
constexpr size_t kMaxHtmlCostCount = 1000;

std::string FormatMs(uint64_t duration_ms) { return FormatDuration(duration_ms * 1ms); }
std::string FormatUs(uint64_t duration_us) {
  return duration_us == 0 ? "-" : FormatDuration(duration_us * 1us);
}

ordered_json ConvertTime(int64_t unix_ms) {
  return unix_ms == 0 ? ordered_json() : ordered_json(unix_ms);
}

ordered_json ConvertSettings(const v1::RolloutSettings& settings) {
  return {{"max_unavailable", settings.max_unavailable()},
          {"canary", settings.canary_count()},
          {"soak_seconds",
           settings.has_soak_ms() ? ordered_json(settings.soak_ms() / 1e3) : ordered_json()},
          {"reboot_timeout_seconds", settings.reboot_timeout_ms() / 1e3},
          {"restart_only", settings.is_restart_only()},
          {"manual", settings.is_manual()}};
}

ordered_json ConvertOmissions(const auto& omissions) {
  ordered_json list = ordered_json::array();
  for (const v1::RolloutPlan::Omission& omission : omissions)
    list.push_back({{"name", omission.host()}, {"reason", omission.reason()}});
  return list;
}

ordered_json ConvertCost(const v1::RolloutCost& cost, ordered_json fields) {
  fields.update({{"moves", cost.move_count()},
                 {"failed_attempts", cost.failed_attempt_count()},
                 {"paused_ms", cost.paused_us() / 1e3},
                 {"max_pause_ms", cost.max_pause_us() / 1e3},
                 {"max_peer_stall_ms", cost.max_peer_stall_us() / 1e3},
                 {"throttled_ms", cost.throttled_us() / 1e3},
                 {"wire_bytes", cost.wire_bytes()}});
  return fields;
}

// The time from `start_unix_ms` to the first of `end_times` that is set.
std::string FormatPhase(int64_t start_unix_ms, std::initializer_list<int64_t> end_times) {
  if (start_unix_ms == 0) return "-";
  const int64_t end_unix_ms =
      *std::ranges::find_if(end_times, [](int64_t time) { return time != 0; });
  return FormatMs(std::max<int64_t>(end_unix_ms - start_unix_ms, 0));
}

Rows BuildHostTable(const v1::RolloutStatus& status, bool includes_all_hosts) {
  Rows rows = {{"HOST", "STATE", "VMS", "DRAIN", "PATCH", "DETAIL"}};
  const int64_t now_unix_ms = GetUnixMilliseconds();
  for (const v1::RolloutHostStatus& host : status.hosts()) {
    const bool is_settled = host.state() == v1::ROLLOUT_HOST_STATE_WAITING ||
                            host.state() == v1::ROLLOUT_HOST_STATE_PATCHED;
    if (!includes_all_hosts && is_settled && host.detail().empty()) continue;
    const v1::RolloutHostTimes& times = host.times();
    rows.push_back({host.name(), GetEnumName(host.state()) + (host.is_canary() ? " (canary)" : ""),
                    std::to_string(host.vm_count()),
                    FormatPhase(times.draining_unix_ms(),
                                {times.ready_unix_ms(), times.end_unix_ms(), now_unix_ms}),
                    FormatPhase(times.patching_unix_ms(), {times.end_unix_ms(), now_unix_ms}),
                    absl::StrReplaceAll(host.detail(), {{"\n", " | "}})});
  }
  return rows;
}

// The costliest first: by throttled and paused time.
Rows BuildCostTable(const std::string& kind, const Costs& costs, size_t max_count) {
  std::vector<const v1::RolloutCost*> ranking;
  for (const v1::RolloutCost& cost : costs) ranking.push_back(&cost);
  std::ranges::stable_sort(ranking, std::greater(), [](const v1::RolloutCost* cost) {
    return cost->throttled_us() + cost->paused_us();
  });
  ranking.resize(std::min(ranking.size(), max_count));
  Rows rows = {
      {kind, "MOVES", "FAILED", "PAUSED", "MAX_PAUSE", "MAX_PEER_STALL", "THROTTLED", "SENT"}};
  for (const v1::RolloutCost* cost : ranking) {
    rows.push_back({cost->name(), FormatCount(cost->move_count()),
                    FormatCount(cost->failed_attempt_count()), FormatUs(cost->paused_us()),
                    FormatUs(cost->max_pause_us()), FormatUs(cost->max_peer_stall_us()),
                    FormatUs(cost->throttled_us()), FormatSize(cost->wire_bytes())});
  }
  return rows;
}

std::string DescribeTotal(const v1::RolloutCost& total) {
  if (total.vm_count() == 0) return "no VM has moved";
  return fmt::format(
      "{} moves of {} VMs ({:.2f} each), {} sent; longest pause {}, longest peer stall {}",
      FormatCount(total.move_count()), FormatCount(total.vm_count()),
      static_cast<double>(total.move_count()) / total.vm_count(), FormatSize(total.wire_bytes()),
      FormatUs(total.max_pause_us()), FormatUs(total.max_peer_stall_us()));
}

std::vector<std::string> ListLosses(const v1::RolloutStatus& status) {
  std::vector<std::string> lines;
  for (const v1::RolloutLostVm& vm : status.lost_vms())
    lines.push_back(fmt::format("VM {} was lost with host {}", vm.name(), vm.host()));
  return lines;
}

}  // namespace

std::string FormatSummary(const v1::RolloutStatus& status) {
  std::map<v1::RolloutHostState, size_t> counts;
  for (const v1::RolloutHostStatus& host : status.hosts()) ++counts[host.state()];
  std::string text = fmt::format(
      "rollout {} {}: {}/{} hosts patched", status.id(), GetEnumName(status.state()),
      FormatCount(counts[v1::ROLLOUT_HOST_STATE_PATCHED]), FormatCount(status.hosts_size()));
  for (const auto& [state, count] : counts) {
    if (state != v1::ROLLOUT_HOST_STATE_WAITING && state != v1::ROLLOUT_HOST_STATE_PATCHED)
      text += fmt::format(", {} {}", FormatCount(count), GetEnumName(state));
  }
  if (!status.lost_vms().empty())
    text += fmt::format(", {} VMs lost", FormatCount(status.lost_vms_size()));
  if (status.end_unix_ms() != 0)
    text += ", in " + FormatPhase(status.start_unix_ms(), {status.end_unix_ms()});
  if (status.estimated_remaining_ms() >= 1000)
    text += fmt::format("; about {} left", FormatMs(status.estimated_remaining_ms() / 1000 * 1000));
  return text;
}

ordered_json ConvertToJson(const v1::RolloutStatus& status) {
  ordered_json hosts = ordered_json::array();
  for (const v1::RolloutHostStatus& host : status.hosts()) {
    hosts.push_back({{"name", host.name()},
                     {"state", GetEnumName(host.state())},
                     {"detail", host.detail()},
                     {"rack", host.has_rack() ? ordered_json(host.rack()) : ordered_json()},
                     {"canary", host.is_canary()},
                     {"cordoned", host.is_cordoned()},
                     {"vms", host.vm_count()},
                     {"draining_unix_ms", ConvertTime(host.times().draining_unix_ms())},
                     {"ready_unix_ms", ConvertTime(host.times().ready_unix_ms())},
                     {"patching_unix_ms", ConvertTime(host.times().patching_unix_ms())},
                     {"end_unix_ms", ConvertTime(host.times().end_unix_ms())}});
  }
  ordered_json lost_vms = ordered_json::array();
  for (const v1::RolloutLostVm& vm : status.lost_vms())
    lost_vms.push_back({{"name", vm.name()}, {"host", vm.host()}});
  return {{"id", status.id()},
          {"state", GetEnumName(status.state())},
          {"detail", status.detail()},
          {"hosts", hosts},
          {"lost_vms", lost_vms},
          {"settings", ConvertSettings(status.settings())},
          {"driver", status.driver()},
          {"start_unix_ms", status.start_unix_ms()},
          {"soak_end_unix_ms", ConvertTime(status.soak_end_unix_ms())},
          {"end_unix_ms", ConvertTime(status.end_unix_ms())},
          {"estimated_remaining_seconds", status.has_estimated_remaining_ms()
                                              ? ordered_json(status.estimated_remaining_ms() / 1e3)
                                              : ordered_json()}};
}

ordered_json ConvertToJson(const v1::RolloutPlan& plan) {
  ordered_json hosts = ordered_json::array();
  for (const v1::RolloutPlan::Step& step : plan.steps()) {
    hosts.push_back({{"name", step.host()},
                     {"canary", step.is_canary()},
                     {"start_seconds", step.start_ms() / 1e3},
                     {"end_seconds", step.end_ms() / 1e3}});
  }
  return {{"fits", plan.fits()},
          {"hosts", hosts},
          {"skipped", ConvertOmissions(plan.skipped_hosts())},
          {"blockers", ConvertOmissions(plan.blockers())},
          {"estimated_seconds", plan.estimated_ms() / 1e3},
          {"min_free_bytes", plan.min_free_bytes()},
          {"reboot_seconds", plan.expected_reboot_ms() / 1e3},
          {"is_bandwidth_assumed", plan.is_bandwidth_assumed()},
          {"settings", ConvertSettings(plan.settings())}};
}

ordered_json ConvertToJson(const v1::RolloutReport& report) {
  ordered_json fields = ConvertToJson(report.status());
  fields["total"] = ConvertCost(report.total(), {{"vms", report.total().vm_count()}});
  fields["vms"] = fields["labels"] = ordered_json::array();
  for (const v1::RolloutCost& cost : report.vms())
    fields["vms"].push_back(ConvertCost(cost, {{"name", cost.name()}}));
  for (const v1::RolloutCost& cost : report.labels())
    fields["labels"].push_back(
        ConvertCost(cost, {{"label", cost.name()}, {"vms", cost.vm_count()}}));
  return fields;
}

void PrintStatus(const v1::RolloutStatus& status) {
  std::cout << FormatSummary(status) << '\n';
  if (!status.detail().empty()) std::cout << status.detail() << '\n';
  for (const std::string& line : ListLosses(status)) std::cout << line << '\n';
  const Rows rows = BuildHostTable(status, status.hosts_size() <= kMaxTextHostCount);
  if (rows.size() > 1) PrintTable(rows);
}

void PrintPlan(const v1::RolloutPlan& plan) {
  Rows rows = {{"HOST", "START", "END", "NOTE"}};
  for (const v1::RolloutPlan::Step& step : plan.steps()) {
    rows.push_back({step.host(), FormatMs(step.start_ms()), FormatMs(step.end_ms()),
                    step.is_canary() ? "canary" : ""});
  }
  for (const v1::RolloutPlan::Omission& host : plan.skipped_hosts())
    rows.push_back({host.host(), "-", "-", "skipped: " + host.reason()});
  PrintTable(rows);
  for (const v1::RolloutPlan::Omission& host : plan.blockers())
    std::cout << fmt::format("{} cannot be emptied: {}\n", host.host(), host.reason());
  std::cout << fmt::format(
      "{} hosts, at most {} at a time, in about {}; at least {} stay free\n"
      "That assumes {} for each patch and reboot (--reboot-time){}, and no full uplink.\n",
      FormatCount(plan.steps_size()), FormatCount(plan.settings().max_unavailable()),
      FormatMs(plan.estimated_ms()), FormatSize(plan.min_free_bytes()),
      FormatMs(plan.expected_reboot_ms()),
      plan.is_bandwidth_assumed() ? ", links of 10 Gbit/s" : "");
}

void PrintReport(const v1::RolloutReport& report) {
  PrintStatus(report.status());
  std::cout << '\n' << DescribeTotal(report.total()) << '\n';
  for (const Rows& rows : {BuildCostTable("LABEL", report.labels(), kMaxTextCostCount),
                           BuildCostTable("VM", report.vms(), kMaxTextCostCount)}) {
    if (rows.size() == 1) continue;
    std::cout << '\n';
    PrintTable(rows);
  }
}

std::string RenderHtml(const v1::RolloutReport& report) {
  const v1::RolloutStatus& status = report.status();
  std::vector<std::string> problems = ListLosses(status);
  if (status.state() == v1::ROLLOUT_STATE_STOPPED)
    problems.insert(problems.begin(), status.detail());
  const Rows host_rows = BuildHostTable(status, status.hosts_size() <= kMaxTextHostCount);
  return RenderRolloutHtml(
      {.name = fmt::format("Rollout {}", status.id()),
       .outcome = FormatSummary(status) + "; " + DescribeTotal(report.total()),
       .errors = problems,
       .timeline_svg = DrawRolloutTimeline(status, GetUnixMilliseconds()),
       .tables = {{"Hosts", host_rows, host_rows.front().size()},
                  {"Cost by label", BuildCostTable("LABEL", report.labels(), kMaxHtmlCostCount), 1},
                  {"Cost by VM, the highest first",
                   BuildCostTable("VM", report.vms(), kMaxHtmlCostCount), 1}}});
}

}  // namespace cutover
