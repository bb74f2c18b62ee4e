#pragma once

#include <filesystem>
#include <vector>

#include "base/toml_reader.h"
#include "scenario/scenario.h"

// The parts of the parser. Each checks its tables against those that were read before them.

namespace cutover {

inline constexpr Duration kMaxScenarioDuration = std::chrono::hours(24 * 7);

// [cluster], [[racks]], [[hosts]], [backends], [[guests]] and [traffic]. Paths are relative to
// `directory`.
void ReadFleet(const TomlTable& root, const std::filesystem::path& directory, Scenario& scenario);

// [[steps]] and [[faults]].
void ReadSchedule(const TomlTable& root, Scenario& scenario);

// The table's "racks": distinct racks of the cluster.
void ReadRacks(const TomlTable& table, const ScenarioCluster& cluster,
               std::vector<uint32_t>& racks);

// The table's "hosts": hosts of the cluster. After an error, `hosts` has only those.
void ReadHosts(const TomlTable& table, const ScenarioCluster& cluster,
               std::vector<std::string>& hosts);

// "r0h0 to r1h3, or b0 to b1".
std::string DescribeHosts(const ScenarioCluster& cluster);

}  // namespace cutover
