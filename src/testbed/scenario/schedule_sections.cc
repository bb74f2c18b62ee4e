#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "scenario/sections.h"

// A key that a step's or a fault's action does not use is checked and then ignored.

namespace cutover {
namespace {

constexpr size_t kMaxSteps = 1000;
constexpr size_t kMaxFaults = 1000;

class ScheduleReader {
 public:
  explicit ScheduleReader(const Scenario& scenario) : scenario_(scenario) {}

  ScenarioStep ReadStep(const TomlTable& table) const {
    ScenarioStep step;
    table.Require("action");
    table.ReadEnum("action", step.action, kStepActionNames);
    ReadStepHosts(table, step);
    ReadStepGroup(table, step);
    table.ReadInteger("max_in_flight_per_host", step.max_in_flight_per_host, 1, 100'000);
    table.ReadBool("require_peers", step.require_peers);
    if (step.action == StepAction::kDrain)
      table.ReadDuration("deadline", step.deadline, 0s, kMaxScenarioDuration);
    table.ReadBool("wait", step.wait);
    table.ReadDuration("duration", step.duration, 0s, kMaxScenarioDuration);
    return step;
  }

  ScenarioFault ReadFault(const TomlTable& table) const {
    ScenarioFault fault;
    table.Require("action");
    table.ReadEnum("action", fault.action, kFaultActionNames);
    table.Require("target");
    fault.target = ReadTarget(table, "target").value_or(FaultTarget{});
    fault.between = ReadTarget(table, "between");
    if (fault.action == FaultAction::kKill || fault.action == FaultAction::kPause) {
      fault.between.reset();
    }
    if (fault.between && GetTargetName(*fault.between) == GetTargetName(fault.target)) {
      table.Reject("between", "must differ from target");
    }
    table.ReadEnum("phase", fault.phase.emplace(), kFaultPhaseNames);
    if (!table.Contains("phase")) fault.phase.reset();
    table.ReadDuration("at", fault.at, 0s, kMaxScenarioDuration);
    table.ReadDuration("duration", fault.duration.emplace(), 0s, kMaxScenarioDuration);
    if (!table.Contains("duration")) fault.duration.reset();
    table.ReadDuration("delay", fault.delay, 0s, 60s);
    ReadLossFraction(table, fault);
    table.ReadInteger("count", fault.count, 1, 10'000);
    table.ReadDuration("interval", fault.interval, 0s, kMaxScenarioDuration);
    return fault;
  }

 private:
  static void ReadLossFraction(const TomlTable& table, ScenarioFault& fault) {
    table.ReadNumber("fraction", fault.loss_fraction, 0, 1);
    if (fault.action != FaultAction::kLoss) return;
    table.Require("fraction");
    if (fault.target.IsDirectory() || fault.between.value_or(fault.target).IsDirectory()) {
      table.Reject("action", "\"loss\" applies to links between hosts, and not to the directory");
    }
  }

  void ReadStepHosts(const TomlTable& table, ScenarioStep& step) const {
    ReadRacks(table, scenario_.cluster, step.racks);
    ReadHosts(table, scenario_.cluster, step.hosts);
    const bool needs_hosts = step.action == StepAction::kDrain ||
                             step.action == StepAction::kUncordon ||
                             step.action == StepAction::kRestart;
    if (needs_hosts && step.racks.empty() && step.hosts.empty()) {
      table.Reject("racks", "this action requires racks or hosts");
    }
  }

  void ReadStepGroup(const TomlTable& table, ScenarioStep& step) const {
    std::vector<std::string_view> names = {kBackendGroupName};
    for (const GuestGroup& group : scenario_.guests) names.push_back(group.name);
    size_t index = 0;
    table.ReadEnum("group", index, names);
    table.ReadInteger("count", step.count, 1, INT32_MAX);
    if (step.action != StepAction::kMigrate) return;

    table.Require("group");
    step.group = names[index];
    const uint64_t size = index == 0 ? scenario_.backends.count
                                     : CountGuests(scenario_.cluster, scenario_.guests[index - 1]);
    if (step.count == 0) step.count = static_cast<uint32_t>(size);
    if (step.count > size) {
      table.Reject("count", fmt::format("{} exceeds the {} VMs of group \"{}\"", step.count, size,
                                        step.group));
    }
  }

  std::optional<FaultTarget> ReadTarget(const TomlTable& table, std::string_view key) const {
    std::string name;
    table.ReadString(key, name);
    if (!table.Contains(key)) return {};
    if (FindScenarioHost(scenario_.cluster, name)) return FaultTarget{FaultRole::kNamedHost, name};
    if (uint32_t rack = 0; name.starts_with(kRackTargetPrefix) &&
                           absl::SimpleAtoi(name.substr(kRackTargetPrefix.size()), &rack) &&
                           rack < scenario_.cluster.racks) {
      return FaultTarget{.role = FaultRole::kRack, .rack = rack};
    }
    const auto* role = std::ranges::find(kFaultRoleNames, name);
    if (role != kFaultRoleNames.end()) {
      return FaultTarget{static_cast<FaultRole>(role - kFaultRoleNames.begin())};
    }
    table.Reject(
        key,
        fmt::format(
            "expected one of \"{}\", \"rack:0\" to \"rack:{}\" or a host from {}, found \"{}\"",
            fmt::join(kFaultRoleNames, "\", \""), scenario_.cluster.racks - 1,
            DescribeHosts(scenario_.cluster), absl::Utf8SafeCEscape(name)));
    return {};
  }

  const Scenario& scenario_;
};

}  // namespace

void ReadSchedule(const TomlTable& root, Scenario& scenario) {
  const ScheduleReader reader(scenario);
  for (const TomlTable& table : root.ReadTables("steps", kMaxSteps)) {
    scenario.steps.push_back(reader.ReadStep(table));
  }
  for (const TomlTable& table : root.ReadTables("faults", kMaxFaults)) {
    scenario.faults.push_back(reader.ReadFault(table));
  }
}

}  // namespace cutover
