#include "cli/drain_output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/units.h"
#include "cli/attempt_output.h"
#include "cli/output.h"
#include "daemon/wall_clock.h"
#include "directory/records/names.h"
#include "drain/commands/drain_status.h"

namespace cutover {
namespace {

using Json = nlohmann::ordered_json;
using Table = std::vector<std::vector<std::string>>;

std::string ShortenEnumName(const std::string& name, const char* prefix) {
  return absl::AsciiStrToLower(absl::StripPrefix(name, prefix));
}

std::string GetStateName(v1::DrainState state) {
  return ShortenEnumName(v1::DrainState_Name(state), "DRAIN_STATE_");
}

std::string GetReasonName(v1::WaitReason reason) {
  return ShortenEnumName(v1::WaitReason_Name(reason), "WAIT_REASON_");
}

std::string FormatMilliseconds(uint64_t duration_ms) {
  return FormatDuration(std::chrono::milliseconds(duration_ms));
}

std::string FormatTime(int64_t unix_ms) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(static_cast<time_t>(unix_ms / 1000)));
}

std::string DescribeBottleneck(const v1::Transfer& transfer) {
  if (transfer.bottleneck() == v1::BOTTLENECK_LIMIT) return "its bandwidth limit";
  if (transfer.bottleneck() == v1::BOTTLENECK_LINK) return "its link";
  if (transfer.bottleneck() == v1::BOTTLENECK_SOURCE) return "its processors";
  const uint64_t rate = transfer.bytes_per_second();
  return fmt::format("{} {}{}",
                     transfer.bottleneck() == v1::BOTTLENECK_PATH ? "path to" : "destination",
                     transfer.destination(), rate == 0 ? "" : " at " + FormatRate(rate));
}

// Empty unless the guest makes the transfer send most of its pages again, or is throttled.
std::string DescribeGuest(const v1::Transfer& transfer) {
  const uint64_t dirty_rate = transfer.dirty_bytes_per_second();
  const uint64_t limit = transfer.dirty_limit_bytes_per_second();
  const uint64_t rate = transfer.bytes_per_second();
  if (limit == 0 && (rate == 0 || 2 * dirty_rate < rate)) return "";
  return fmt::format(" ({} dirties {}{})", transfer.vm(), FormatRate(dirty_rate),
                     limit == 0 ? "" : ", throttled to " + FormatRate(limit));
}

std::string DescribeBottlenecks(const v1::HostDrainStatus& host) {
  std::set<std::string> descriptions;
  for (const v1::Transfer& transfer : host.transfers())
    descriptions.insert(DescribeBottleneck(transfer) + DescribeGuest(transfer));
  return descriptions.empty() ? "-" : absl::StrJoin(descriptions, ", ");
}

std::string FormatStraggler(const v1::HostDrainStatus& host) {
  const v1::DrainProgress& progress = host.progress();
  std::string cause = host.detail();
  if (cause.empty() && !host.transfers().empty()) cause = "limited by " + DescribeBottlenecks(host);
  for (const v1::VmDrainStatus& vm : host.vms()) {
    if (cause.empty() || vm.wait_reason() == v1::WAIT_REASON_NO_DESTINATION)
      cause = fmt::format("{}: {}", vm.name(), vm.wait_detail());
  }
  return fmt::format("straggler: {}, with {} left{}", host.name(),
                     FormatSize(progress.remaining_bytes()), cause.empty() ? "" : "; " + cause);
}

// A host of version 0.6.0 answers without the limit that is in force.
std::string FormatBandwidth(const v1::HostDrainStatus& host) {
  const uint64_t setting = host.settings().bandwidth_bytes_per_second();
  const uint64_t limit = host.bandwidth_limit_bytes_per_second();
  if (limit == 0 || limit == setting) return setting == 0 ? "as configured" : FormatRate(setting);
  return FormatRate(limit) +
         (setting != 0 && limit > setting ? " (raised to stop in time)" : " (migration.bandwidth)");
}

std::string FormatLimits(const v1::HostDrainStatus& host) {
  const v1::DrainSettings& settings = host.settings();
  std::string deadline = "none";
  if (settings.deadline_unix_ms() != 0) {
    const int64_t left_ms = settings.deadline_unix_ms() - GetUnixMilliseconds();
    deadline = fmt::format("{} ({})", FormatTime(settings.deadline_unix_ms()),
                           left_ms > 0 ? "in " + FormatMilliseconds(left_ms) : "passed");
  }
  return fmt::format("{} in flight, bandwidth {}{}{}\ndeadline: {}", settings.max_in_flight(),
                     FormatBandwidth(host), settings.require_peers() ? ", peers required" : "",
                     settings.urgent() ? ", urgent" : "", deadline);
}

// A host may have its own limit, or other settings from another drain.
void PrintLimits(const v1::DrainStatus& status) {
  const auto first = std::ranges::min_element(status.hosts(), {}, [](const auto& host) {
    return std::pair(!host.has_settings(), host.safe_to_reboot());
  });
  std::string subject = "each host";
  for (const v1::HostDrainStatus& host : status.hosts()) {
    if (!host.has_settings() || host.safe_to_reboot() ||
        (host.settings().SerializeAsString() == first->settings().SerializeAsString() &&
         FormatBandwidth(host) == FormatBandwidth(*first))) {
      continue;
    }
    std::cout << fmt::format("limits for {}: {}\n", host.name(), FormatLimits(host));
    subject = "each other host";
  }
  std::cout << fmt::format("limits for {}: {}\n", subject, FormatLimits(*first));
}

std::string FormatDeadlineWarning(const v1::DrainStatus& status) {
  const auto slowest = std::ranges::max_element(status.hosts(), {}, [](const auto& host) {
    return std::pair(WillMissDeadline(host, GetUnixMilliseconds()),
                     host.progress().estimated_remaining_ms());
  });
  return fmt::format("warning: at its present rate, host {} will miss the deadline",
                     slowest->name());
}

Json ConvertLostVms(const v1::DrainStatus& status) {
  if (!status.is_loss_checked()) return nullptr;
  Json vms = Json::array();
  for (const v1::LostVm& vm : status.lost_vms())
    vms.push_back({{"name", vm.name()}, {"host", vm.host()}});
  return vms;
}

Json ConvertProgress(const v1::DrainProgress& progress) {
  return {
      {"moved_vm_count", progress.moved_vm_count()},
      {"remaining_vm_count", progress.remaining_vm_count()},
      {"lost_vm_count", progress.lost_vm_count()},
      {"in_flight_count", progress.in_flight_count()},
      {"failed_attempt_count", progress.failed_attempt_count()},
      {"moved_bytes", progress.moved_bytes()},
      {"remaining_bytes", progress.remaining_bytes()},
      {"estimated_remaining_ms",
       progress.has_estimated_remaining_ms() ? Json(progress.estimated_remaining_ms()) : Json()}};
}

Json ConvertSettings(const v1::DrainSettings& settings) {
  return {{"max_in_flight", settings.max_in_flight()},
          {"bandwidth_bytes_per_second", settings.bandwidth_bytes_per_second()},
          {"require_peers", settings.require_peers()},
          {"urgent", settings.urgent()},
          {"deadline_unix_ms", settings.deadline_unix_ms()},
          {"max_aborts", settings.max_aborts()},
          {"abort_window_ms", settings.abort_window_ms()}};
}

Json ConvertHost(const v1::HostDrainStatus& host) {
  Json vms = Json::array();
  for (const v1::VmDrainStatus& vm : host.vms()) {
    vms.push_back({{"name", vm.name()},
                   {"memory_bytes", vm.memory_bytes()},
                   {"priority", vm.priority()},
                   {"wait_reason", GetReasonName(vm.wait_reason())},
                   {"wait_detail", vm.wait_detail()},
                   {"destination", vm.destination()},
                   {"failure_count", vm.failure_count()},
                   {"dirty_bytes_per_second", vm.dirty_bytes_per_second()},
                   {"dirty_limit_bytes_per_second", vm.dirty_limit_bytes_per_second()}});
  }
  Json transfers = Json::array();
  for (const v1::Transfer& transfer : host.transfers()) {
    transfers.push_back(
        {{"destination", transfer.destination()},
         {"bytes_per_second", transfer.bytes_per_second()},
         {"bottleneck", GetBottleneckName(transfer.bottleneck())},
         {"vm", transfer.vm()},
         {"dirty_bytes_per_second", transfer.dirty_bytes_per_second()},
         {"dirty_limit_bytes_per_second", transfer.dirty_limit_bytes_per_second()}});
  }
  return {{"name", host.name()},
          {"state", cutover::GetStateName(host.state())},
          {"safe_to_reboot", host.safe_to_reboot()},
          {"detail", host.detail()},
          {"bytes_per_second", host.bytes_per_second()},
          {"bandwidth_limit_bytes_per_second", host.bandwidth_limit_bytes_per_second()},
          {"transfers", std::move(transfers)},
          {"progress", ConvertProgress(host.progress())},
          {"vms", std::move(vms)}};
}

Json ConvertMoves(const google::protobuf::RepeatedPtrField<v1::PlannedMove>& moves) {
  Json list = Json::array();
  for (const v1::PlannedMove& move : moves) {
    Json entry = {
        {"vm", move.vm()}, {"memory_bytes", move.memory_bytes()}, {"source", move.source()}};
    if (move.destination().empty()) {
      entry["reason"] = move.reason();
    } else {
      entry["destination"] = move.destination();
    }
    if (!move.makes_room_for().empty()) entry["makes_room_for"] = move.makes_room_for();
    list.push_back(std::move(entry));
  }
  return list;
}

}  // namespace

std::string GetStateName(v1::HostDrainState state) {
  return ShortenEnumName(v1::HostDrainState_Name(state), "HOST_DRAIN_STATE_");
}

Json ConvertToJson(const v1::DrainStatus& status) {
  Json hosts = Json::array();
  for (const v1::HostDrainStatus& host : status.hosts()) hosts.push_back(ConvertHost(host));
  return {
      {"id", status.id()},
      {"state", GetStateName(status.state())},
      {"start_unix_ms", status.start_unix_ms()},
      {"settings", status.has_settings() ? ConvertSettings(status.settings()) : Json()},
      {"progress", ConvertProgress(status.progress())},
      {"will_miss_deadline", status.will_miss_deadline()},
      {"straggler", status.straggler().empty() ? Json() : Json(status.straggler())},
      {"hosts", std::move(hosts)},
      {"lost_vms", ConvertLostVms(status)},
      {"hosts_with_unknown_vms", std::vector<std::string>(status.hosts_with_unknown_vms().begin(),
                                                          status.hosts_with_unknown_vms().end())},
      {"may_lack_hosts", status.may_lack_hosts()}};
}

Json ConvertToJson(const v1::DrainPlan& plan) {
  return {{"fits", plan.fits()},
          {"hosts", std::vector<std::string>(plan.hosts().begin(), plan.hosts().end())},
          {"total_bytes", plan.total_bytes()},
          {"estimated_ms", plan.estimated_ms()},
          {"estimated_bytes", plan.estimated_bytes()},
          {"busiest_link", plan.busiest_link()},
          {"is_bandwidth_assumed", plan.is_bandwidth_assumed()},
          {"will_miss_deadline", plan.will_miss_deadline()},
          {"moves", ConvertMoves(plan.moves())},
          {"blockers", ConvertMoves(plan.blockers())}};
}

std::string FormatSummary(const v1::DrainStatus& status) {
  const v1::DrainProgress& progress = status.progress();
  std::string line = fmt::format(
      "drain {} {}: {}/{} hosts drained, {}/{} VMs moved", status.id(),
      GetStateName(status.state()),
      std::ranges::count(status.hosts(), v1::HOST_DRAIN_STATE_DRAINED, &v1::HostDrainStatus::state),
      status.hosts_size(), progress.moved_vm_count(),
      progress.moved_vm_count() + progress.remaining_vm_count() + progress.lost_vm_count());
  if (progress.lost_vm_count() > 0) line += fmt::format(", {} lost", progress.lost_vm_count());
  if (progress.in_flight_count() > 0) {
    line += fmt::format(", {} in flight", progress.in_flight_count());
  }
  if (progress.failed_attempt_count() > 0) {
    line += fmt::format(", {} failed attempts", progress.failed_attempt_count());
  }
  if (status.state() == v1::DRAIN_STATE_RUNNING && progress.estimated_remaining_ms() > 0) {
    line += fmt::format(", about {} left", FormatMilliseconds(progress.estimated_remaining_ms()));
  }
  return line;
}

std::vector<std::string> ListProblems(const v1::DrainStatus& status) {
  std::vector<std::string> lines;
  if (status.will_miss_deadline()) lines.push_back(FormatDeadlineWarning(status));
  for (const v1::HostDrainStatus& host : status.hosts()) {
    const bool is_expected = host.state() == v1::HOST_DRAIN_STATE_PENDING ||
                             host.state() == v1::HOST_DRAIN_STATE_DRAINING;
    if (!is_expected && !host.detail().empty()) {
      lines.push_back(fmt::format("{}: {}", host.name(), host.detail()));
    }
    std::set<std::string> causes;
    for (const v1::VmDrainStatus& vm : host.vms()) {
      if (vm.wait_reason() != v1::WAIT_REASON_NO_DESTINATION &&
          vm.wait_reason() != v1::WAIT_REASON_BACKOFF) {
        continue;
      }
      causes.insert(vm.wait_detail());
    }
    for (const std::string& cause : causes) {
      lines.push_back(fmt::format("{}: a VM waits: {}", host.name(), cause));
    }
  }
  return lines;
}

void PrintStatus(const v1::DrainStatus& status) {
  Table hosts = {
      {"HOST", "STATE", "SAFE_TO_REBOOT", "MOVED", "LEFT", "LOST", "RATE", "BOTTLENECK", "DETAIL"}};
  Table vms = {{"VM", "HOST", "MEMORY", "WAITING", "DESTINATION", "FAILURES", "DETAIL"}};
  for (const v1::HostDrainStatus& host : status.hosts()) {
    hosts.push_back({host.name(), GetStateName(host.state()), host.safe_to_reboot() ? "yes" : "no",
                     fmt::to_string(host.progress().moved_vm_count()),
                     fmt::to_string(host.progress().remaining_vm_count()),
                     fmt::to_string(host.progress().lost_vm_count()),
                     host.bytes_per_second() == 0 ? "-" : FormatRate(host.bytes_per_second()),
                     DescribeBottlenecks(host), host.detail()});
    for (const v1::VmDrainStatus& vm : host.vms()) {
      vms.push_back({vm.name(), host.name(), FormatSize(vm.memory_bytes()),
                     GetReasonName(vm.wait_reason()), vm.destination(),
                     fmt::to_string(vm.failure_count()), vm.wait_detail()});
    }
  }
  Table lost_vms = {{"LOST_VM", "HOST"}};
  for (const v1::LostVm& vm : status.lost_vms()) lost_vms.push_back({vm.name(), vm.host()});
  std::cout << FormatSummary(status) << '\n';
  if (status.has_settings() && !IsFinal(status.state())) PrintLimits(status);
  for (const v1::HostDrainStatus& host : status.hosts()) {
    if (host.name() == status.straggler()) std::cout << FormatStraggler(host) << '\n';
  }
  if (status.will_miss_deadline()) std::cout << FormatDeadlineWarning(status) << '\n';
  if (!status.is_loss_checked())
    std::cout << "whether VMs were lost is unknown; see 'cutover vm list --state lost'\n";
  if (const auto& names = status.hosts_with_unknown_vms(); !names.empty()) {
    std::cout << fmt::format(
        "warning: the list of lost VMs may be incomplete: if etcd was restored, it lacks the VMs "
        "that are newer than the backup on {}, which died before reporting them\n",
        JoinNames({names.begin(), names.end()}));
  }
  if (status.may_lack_hosts()) std::cout << kIncompleteRacksWarning << '\n';
  for (const Table* table : {&hosts, &vms, &lost_vms}) {
    if (table->size() == 1) continue;
    std::cout << '\n';
    PrintTable(*table);
  }
}

void PrintDrainTable(const v1::DrainList& list) {
  Table rows = {{"ID", "STATE", "STARTED", "MOVED", "LEFT", "LOST", "HOSTS"}};
  for (const v1::DrainStatus& drain : list.drains()) {
    const v1::DrainProgress& progress = drain.progress();
    std::string hosts = drain.hosts().empty() ? "" : drain.hosts(0).name();
    if (drain.hosts_size() > 1) hosts += fmt::format(" and {} more", drain.hosts_size() - 1);
    rows.push_back({fmt::to_string(drain.id()), GetStateName(drain.state()),
                    FormatTime(drain.start_unix_ms()), fmt::to_string(progress.moved_vm_count()),
                    fmt::to_string(progress.remaining_vm_count()),
                    fmt::to_string(progress.lost_vm_count()), hosts});
  }
  PrintTable(rows);
}

void PrintPlan(const v1::DrainPlan& plan) {
  Table moves = {{"VM", "MEMORY", "FROM", "TO"}};
  int vm_count = plan.moves_size() + plan.blockers_size();
  for (const v1::PlannedMove& move : plan.moves()) {
    moves.push_back(
        {move.vm(), FormatSize(move.memory_bytes()), move.source(), move.destination()});
    if (move.makes_room_for().empty()) continue;
    moves.back().back() += fmt::format(" (makes room for {})", move.makes_room_for());
    --vm_count;
  }
  for (const v1::PlannedMove& move : plan.blockers()) {
    moves.push_back({move.vm(), FormatSize(move.memory_bytes()), move.source(), move.reason()});
  }
  if (moves.size() > 1) {
    PrintTable(moves);
    std::cout << '\n';
  }
  if (!plan.blockers().empty()) {
    std::cout << fmt::format("The drain does not fit: {} of {} VMs have no destination.\n",
                             plan.blockers_size(), vm_count);
    return;
  }
  std::cout << fmt::format("The drain {}: {} VMs ({}) leave {} hosts in about {}{}.\n",
                           plan.fits() ? "fits" : "does not fit its deadline", vm_count,
                           FormatSize(plan.total_bytes()), plan.hosts_size(),
                           FormatMilliseconds(plan.estimated_ms()),
                           plan.is_bandwidth_assumed() ? ", assuming 10 Gbit/s links" : "");
  if (plan.busiest_link().empty()) return;
  std::cout << fmt::format("It sends about {}, and {} takes longest.\n",
                           FormatSize(plan.estimated_bytes()), plan.busiest_link());
}

}  // namespace cutover
