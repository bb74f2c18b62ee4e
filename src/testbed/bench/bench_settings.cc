#include "bench/bench_settings.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <set>

#include "base/check.h"
#include "runner/tuning.h"
#include "scenario/parser.h"

namespace cutover {
namespace {

constexpr size_t kMaxMachineCount = 4096;

// The workload keeps probes and records only for what the steps can cause.
void AllowEveryStep(Scenario& scenario) {
  scenario.faults.clear();
  scenario.targets.clear();
  scenario.steps = {{.action = StepAction::kMigrate,
                     .group = std::string(kBackendGroupName),
                     .count = scenario.backends.count}};
  for (const GuestGroup& group : scenario.guests) {
    scenario.steps.push_back(
        {.action = StepAction::kMigrate,
         .group = group.name,
         .count = static_cast<uint32_t>(CountGuests(scenario.cluster, group))});
  }
}

}  // namespace

// Round-robin, so that the hosts of a draining rack land on different machines.
uint32_t MachineSettings::GetHostMachine(uint32_t host_index) const {
  return is_first_dedicated ? 1 + host_index % (GetCount() - 1) : host_index % GetCount();
}

uint32_t MachineSettings::GetMemberMachine(uint32_t member_index) const {
  return is_first_dedicated ? 0 : member_index % GetCount();
}

absl::StatusOr<Topology> CreateTopology(const ScenarioSource& source) {
  absl::StatusOr<Scenario> scenario = ParseScenario(source.text, source.file_name);
  if (!scenario.ok()) return scenario.status();
  HostOptions options;
  CUTOVER_RETURN_IF_ERROR(ApplyTuning(*scenario, options));
  CUTOVER_RETURN_IF_ERROR(OverrideLinkRates(source.link_rates, scenario->cluster));
  scenario->seed = source.seed.value_or(scenario->seed);
  scenario->has_unplanned_faults = source.has_operator || source.is_distributed;
  if (source.has_operator) AllowEveryStep(*scenario);
  return Topology::Create(*std::move(scenario));
}

absl::StatusOr<std::vector<HostPort>> ParseMachineList(std::string_view text,
                                                       uint16_t default_port) {
  std::vector<HostPort> addresses;
  std::set<std::pair<std::string, uint32_t>> seen_addresses;
  const std::vector<std::string> entries =
      absl::StrSplit(std::string(text), absl::ByAnyChar(", \t\r\n"), absl::SkipEmpty());
  for (const std::string& entry : entries) {
    const absl::StatusOr<std::string> host = ParseHost(entry);
    const absl::StatusOr<HostPort> address =
        host.ok() ? HostPort{*host, default_port} : ParseHostPort(entry);
    if (!address.ok() || address->port == 0) {
      return absl::InvalidArgumentError(
          fmt::format("the machine \"{}\" is neither HOST nor HOST:PORT", entry));
    }
    if (!seen_addresses.emplace(address->host, address->port).second) {
      return absl::InvalidArgumentError(fmt::format("the machine \"{}\" is listed twice", entry));
    }
    addresses.push_back(*address);
  }
  if (addresses.empty() || addresses.size() > kMaxMachineCount) {
    return absl::InvalidArgumentError(fmt::format("the list has {} machines; it must have 1 to {}",
                                                  addresses.size(), kMaxMachineCount));
  }
  return addresses;
}

uint64_t HashSharedSettings(const BenchSettings& settings) {
  const MachineSettings& machines = settings.machines;
  std::string text =
      fmt::format("{} {} {} {} {}", settings.scenario.seed.has_value(),
                  settings.scenario.seed.value_or(0), static_cast<int>(settings.cut_mode),
                  machines.is_first_dedicated, machines.silence_timeout.count());
  for (const HostPort& address : machines.addresses) {
    text += fmt::format(" {}:{}", address.host, address.port);
  }
  text += '\n' + settings.scenario.text;
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace cutover
