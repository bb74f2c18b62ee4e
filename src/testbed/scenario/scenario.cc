#include "scenario/scenario.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

namespace cutover {

RackSettings ScenarioCluster::GetRackSettings(std::optional<uint32_t> rack) const {
  const auto entry = rack.has_value() ? rack_overrides.find(*rack) : rack_overrides.end();
  if (entry != rack_overrides.end()) return entry->second;
  return {host_memory_bytes, migration_bandwidth, host_rate, uplink_rate};
}

RackSettings ScenarioCluster::GetHostSettings(const std::string& name,
                                              std::optional<uint32_t> rack) const {
  RackSettings settings = GetRackSettings(rack);
  const auto entry = host_rate_overrides.find(name);
  if (entry != host_rate_overrides.end()) settings.host_rate = entry->second;
  return settings;
}

std::string GetRackHostName(uint32_t rack, uint32_t index) {
  return fmt::format("r{}h{}", rack, index);
}

std::string GetBackendHostName(uint32_t index) { return fmt::format("b{}", index); }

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

uint64_t CountGuests(const ScenarioCluster& cluster, const GuestGroup& group) {
  return group.racks.size() * cluster.hosts_per_rack * group.per_host;
}

std::string GetTargetName(const FaultTarget& target) {
  if (target.role == FaultRole::kNamedHost) return target.host;
  if (target.role == FaultRole::kRack) return fmt::format("{}{}", kRackTargetPrefix, target.rack);
  return std::string(kFaultRoleNames[static_cast<size_t>(target.role)]);
}

}  // namespace cutover
