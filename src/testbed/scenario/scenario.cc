#include "scenario/scenario.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <set>

namespace cutover {

RackSettings ScenarioCluster::GetRackSettings(std::optional<uint32_t> rack) const {
  const auto entry = rack.has_value() ? rack_overrides.find(*rack) : rack_overrides.end();
  if (entry != rack_overrides.end()) return entry->second;
  return {host_memory_bytes, migration_bandwidth, host_rate, uplink_rate, stolen_fraction};
}

RackSettings ScenarioCluster::GetHostSettings(const std::string& name) const {
  const RackSettings rack =
      GetRackSettings(FindScenarioHost(*this, name).value_or(ScenarioHost()).rack);
  const auto entry = host_overrides.find(name);
  if (entry == host_overrides.end()) return rack;
  RackSettings settings = entry->second;
  settings.uplink_rate = rack.uplink_rate;
  return settings;
}

std::string GetRackHostName(uint32_t rack, uint32_t index) {
  return fmt::format("r{}h{}", rack, index);
}

std::string GetBackendHostName(uint32_t index) { return fmt::format("b{}", index); }

std::optional<ScenarioHost> FindScenarioHost(const ScenarioCluster& cluster,
                                             std::string_view name) {
  const size_t index_start = name.find_first_of("bh") + 1;
  uint32_t index = 0;
  if (index_start == 0 || !absl::SimpleAtoi(std::string(name.substr(index_start)), &index))
    return std::nullopt;
  if (index < cluster.backend_hosts && name == GetBackendHostName(index)) {
    return ScenarioHost{(cluster.racks * cluster.hosts_per_rack) + index};
  }
  uint32_t rack = 0;
  if (!absl::SimpleAtoi(std::string(name.substr(1, index_start - 2)), &rack) ||
      rack >= cluster.racks || index >= cluster.hosts_per_rack ||
      name != GetRackHostName(rack, index)) {
    return std::nullopt;
  }
  return ScenarioHost{(rack * cluster.hosts_per_rack) + index, rack};
}

std::vector<std::string> GetHostNames(const ScenarioCluster& cluster) {
  std::vector<std::string> names;
  for (uint32_t rack = 0; rack < cluster.racks; ++rack) {
    for (uint32_t index = 0; index < cluster.hosts_per_rack; ++index) {
      names.push_back(GetRackHostName(rack, index));
    }
  }
  for (uint32_t index = 0; index < cluster.backend_hosts; ++index) {
    names.push_back(GetBackendHostName(index));
  }
  return names;
}

std::vector<std::string> GetStepHosts(const ScenarioCluster& cluster, const ScenarioStep& step) {
  std::vector<std::string> names;
  std::set<std::string> seen;
  const auto add_host = [&](const std::string& name) {
    if (seen.insert(name).second) names.push_back(name);
  };
  for (const uint32_t rack : step.racks) {
    for (uint32_t index = 0; index < cluster.hosts_per_rack; ++index) {
      add_host(GetRackHostName(rack, index));
    }
  }
  for (const std::string& name : step.hosts) add_host(name);
  return names;
}

std::vector<std::string> GetGroupHosts(const ScenarioCluster& cluster, const GuestGroup& group) {
  return GetStepHosts(cluster, {.racks = group.racks, .hosts = group.hosts});
}

uint64_t CountGuests(const ScenarioCluster& cluster, const GuestGroup& group) {
  return ((group.racks.size() * cluster.hosts_per_rack) + group.hosts.size()) * group.per_host;
}

std::string GetTargetName(const FaultTarget& target) {
  if (target.role == FaultRole::kNamedHost) return target.host;
  if (target.role == FaultRole::kRack) return fmt::format("{}{}", kRackTargetPrefix, target.rack);
  return std::string(kFaultRoleNames[static_cast<size_t>(target.role)]);
}

}  // namespace cutover
