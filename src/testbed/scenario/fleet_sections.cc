#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "absl/strings/escaping.h"
#include "directory/records/names.h"
#include "hypervisor/guest_memory.h"
#include "hypervisor/vcpu.h"
#include "scenario/sections.h"

namespace cutover {
namespace {

constexpr uint64_t kMinVmBytes = 64 * kKiB;
constexpr uint32_t kMaxHosts = 100'000;
constexpr uint32_t kMaxVms = 2'000'000;
constexpr uint32_t kMaxGuestsPerHost = 10'000;
constexpr uint32_t kMaxChannels = kMaxTableIndex;
constexpr size_t kMaxGroups = 1000;
constexpr size_t kMaxGroupNameLength = 40;
constexpr double kMaxOperationRate = 1e8;

void ReadVmMemory(const TomlTable& table, const ScenarioCluster& cluster, uint64_t& memory_bytes) {
  table.ReadSize("memory", memory_bytes, kMinVmBytes, kMaxVmMemoryBytes);
  memory_bytes = (memory_bytes + kPageSize - 1) / kPageSize * kPageSize;
  uint64_t max_host_bytes = cluster.host_memory_bytes;
  for (const auto& [rack, settings] : cluster.rack_overrides) {
    max_host_bytes = std::max(max_host_bytes, settings.host_memory_bytes);
  }
  for (const auto& [name, settings] : cluster.host_overrides) {
    max_host_bytes = std::max(max_host_bytes, settings.host_memory_bytes);
  }
  if (memory_bytes > max_host_bytes) {
    table.Reject("memory", fmt::format("{} exceeds the largest host_memory, {}",
                                       FormatSize(memory_bytes), FormatSize(max_host_bytes)));
  }
}

// `Settings` is ScenarioCluster or RackSettings.
template <typename Settings>
void ReadHostSettings(const TomlTable& table, Settings& settings) {
  table.ReadSize("host_memory", settings.host_memory_bytes, kMinVmBytes, 1024 * kTiB);
  table.ReadBandwidthLimit("migration_bandwidth", settings.migration_bandwidth);
  table.ReadBandwidthLimit("host_rate", settings.host_rate);
  table.ReadNumber("stolen_fraction", settings.stolen_fraction, 0, 0.6);
}

// A later table overrides the keys that it shares with an earlier one.
void ReadRackOverrides(const TomlTable& root, ScenarioCluster& cluster) {
  for (const TomlTable& table : root.ReadTables("racks", kMaxGroups)) {
    std::vector<uint32_t> racks;
    ReadRacks(table, cluster, racks);
    if (racks.empty()) {
      table.Reject("racks", "expected at least one rack");
      // Its other keys are still known keys.
      racks = {0};
    }
    for (const uint32_t rack : racks) {
      RackSettings settings = cluster.GetRackSettings(rack);
      ReadHostSettings(table, settings);
      table.ReadBandwidthLimit("uplink_rate", settings.uplink_rate);
      cluster.rack_overrides[rack] = settings;
    }
  }
}

void ReadHostOverrides(const TomlTable& root, ScenarioCluster& cluster) {
  for (const TomlTable& table : root.ReadTables("hosts", kMaxGroups)) {
    std::vector<std::string> names;
    ReadHosts(table, cluster, names);
    if (names.empty()) {
      table.Reject("hosts", "expected at least one host");
      names = {GetRackHostName(0, 0)};
    }
    for (const std::string& name : names) {
      RackSettings settings = cluster.GetHostSettings(name);
      ReadHostSettings(table, settings);
      cluster.host_overrides[name] = settings;
    }
  }
}

std::vector<std::string> ReadMemoryCorpus(const TomlTable& table,
                                          const std::filesystem::path& scenario_directory) {
  std::string name;
  table.ReadString("memory_corpus", name);
  if (!table.Contains("memory_corpus")) return {};
  std::vector<std::string> files;
  std::error_code error;
  const std::filesystem::path directory =
      std::filesystem::absolute(name.empty() ? "" : scenario_directory / name, error);
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    // It fails for anything but a regular file.
    std::error_code size_error;
    if (entry->file_size(size_error) < kPageSize || size_error) continue;
    files.push_back(entry->path());
  }
  if (error || files.empty()) {
    table.Reject("memory_corpus",
                 fmt::format("expected a directory with files of at least {} bytes; \"{}\": {}",
                             kPageSize, absl::Utf8SafeCEscape(directory.string()),
                             error ? error.message() : "it has none"));
  }
  std::ranges::sort(files);
  return files;
}

void ReadCluster(const TomlTable& table, ScenarioCluster& cluster) {
  table.ReadInteger("racks", cluster.racks, 1, 10'000);
  table.ReadInteger("hosts_per_rack", cluster.hosts_per_rack, 1, 1000);
  table.ReadInteger("backend_hosts", cluster.backend_hosts, 0, 10'000);
  ReadHostSettings(table, cluster);
  table.ReadBandwidthLimit("uplink_rate", cluster.uplink_rate);
  table.ReadDuration("round_trip", cluster.round_trip, 0s, 10s);
  table.ReadNumber("packet_loss", cluster.packet_loss, 0, 0.5);
  table.ReadEnum("channel_transport", cluster.channel_transport, kScenarioTransportNames);
  table.ReadBool("reserve_loop_cores", cluster.reserves_loop_cores);
  table.ReadStrings("hidden_processor_features", cluster.hidden_processor_features);
  table.ReadBool("busy_poll", cluster.polls_between_batches);
  table.ReadInteger("directory_members", cluster.directory_members, 1, 9);
  table.ReadBool("tls", cluster.tls);
  const uint32_t host_count = (cluster.racks * cluster.hosts_per_rack) + cluster.backend_hosts;
  if (host_count > kMaxHosts) {
    table.Reject("racks", fmt::format("{} hosts exceed the limit of {}", host_count, kMaxHosts));
    cluster.hosts_per_rack = 1;
  }
}

void ReadBackends(const TomlTable& table, const ScenarioCluster& cluster,
                  ScenarioBackends& backends) {
  table.ReadInteger("count", backends.count, 0, kMaxHosts);
  ReadVmMemory(table, cluster, backends.memory_bytes);
  ReadRacks(table, cluster, backends.racks);
  table.ReadInteger("per_guest", backends.per_guest, 0, kMaxChannels);
  table.ReadEnum("affinity", backends.affinity, kBackendAffinityNames);
  table.ReadEnum("execution", backends.execution, kExecutionNames);
  if (table.Contains("per_guest") && backends.per_guest > backends.count) {
    table.Reject("per_guest", fmt::format("{} exceeds backends.count of {}", backends.per_guest,
                                          backends.count));
  }
  backends.per_guest = std::min(backends.per_guest, backends.count);
}

void ReadGroupName(const TomlTable& table, const Scenario& scenario, std::string& name) {
  table.Require("name");
  table.ReadString("name", name);
  if (const absl::Status status = ValidateName("group", name); !status.ok()) {
    table.Reject("name", std::string(status.message()));
  } else if (name.size() > kMaxGroupNameLength) {
    table.Reject("name", fmt::format("expected at most {} characters", kMaxGroupNameLength));
  } else if (name == kBackendGroupName) {
    table.Reject("name", fmt::format("\"{}\" is reserved for the backend VMs", name));
  } else if (std::ranges::count(scenario.guests, name, &GuestGroup::name) > 0) {
    table.Reject("name", fmt::format("another group is named \"{}\"", name));
  }
}

void ReadGroupChannels(const TomlTable& table, const Scenario& scenario, GuestGroup& group) {
  if (scenario.backends.per_guest == 0) group.backend_channels = 0;
  table.ReadInteger("backend_channels", group.backend_channels, 0, kMaxChannels);
  table.ReadInteger("sibling_channels", group.sibling_channels, 0, kMaxChannels);
  table.ReadEnum("sibling_scope", group.sibling_scope, kSiblingScopeNames);
  table.ReadInteger("granted_pages_per_channel", group.granted_pages_per_channel, 0, 65'536);
  if (group.backend_channels > 0 && scenario.backends.per_guest == 0) {
    table.Reject("backend_channels", "must be 0 when backends.count or backends.per_guest is 0");
  }
  const uint64_t channel_count = group.backend_channels + group.sibling_channels;
  if (channel_count > kMaxChannels) {
    table.Reject("sibling_channels", fmt::format("{} channels exceed the limit of {} per VM",
                                                 channel_count, kMaxChannels));
  }
  const uint64_t shared_bytes = channel_count * (group.granted_pages_per_channel + 1) * kPageSize;
  if (shared_bytes > group.memory_bytes) {
    table.Reject(
        "memory",
        fmt::format("{} cannot hold the {} of ring pages and granted pages of {} channels",
                    FormatSize(group.memory_bytes), FormatSize(shared_bytes), channel_count));
  }
}

void ReadGroupHosts(const TomlTable& table, const ScenarioCluster& cluster, GuestGroup& group) {
  ReadRacks(table, cluster, group.racks);
  if (group.racks.empty()) table.Reject("racks", "expected at least one rack");
  ReadHosts(table, cluster, group.hosts);
  if (!table.Contains("hosts")) return;
  group.racks.clear();
  const bool are_in_racks = std::ranges::all_of(group.hosts, [&](const std::string& name) {
    return FindScenarioHost(cluster, name).value_or(ScenarioHost()).rack.has_value();
  });
  if (table.Contains("racks") || group.hosts.empty() || !are_in_racks ||
      GetGroupHosts(cluster, group).size() != group.hosts.size()) {
    table.Reject("hosts", "expected one or more distinct hosts of racks, and no \"racks\" key");
  }
}

GuestGroup ReadGroup(const TomlTable& table, const std::filesystem::path& directory,
                     const Scenario& scenario) {
  GuestGroup group;
  ReadGroupName(table, scenario, group.name);
  ReadGroupHosts(table, scenario.cluster, group);
  table.ReadInteger("per_host", group.per_host, 1, kMaxGuestsPerHost);
  ReadVmMemory(table, scenario.cluster, group.memory_bytes);
  table.ReadNumber("resident_fraction", group.resident_fraction, 0, 1);
  group.memory_corpus_files = ReadMemoryCorpus(table, directory);
  table.ReadRate("dirty_rate", group.dirty_rate, 100 * kGiB);
  table.ReadInteger("dirty_bytes_per_page", group.dirty_bytes_per_page, 1, kPageSize);
  table.ReadNumber("working_set_fraction", group.working_set_fraction, 0, 1);
  ReadGroupChannels(table, scenario, group);
  table.ReadNumber("traffic_factor", group.traffic_factor, 0, 1000);
  table.ReadEnum("execution", group.execution, kExecutionNames);
  table.ReadInteger("priority", group.priority, INT32_MIN, INT32_MAX);
  table.ReadInteger("anti_affinity_size", group.anti_affinity_size, 0, kMaxHosts);
  const uint64_t host_count = CountGuests(scenario.cluster, group) / group.per_host;
  if (group.anti_affinity_size > 1 && group.anti_affinity_size > host_count) {
    table.Reject("anti_affinity_size", fmt::format("{} exceeds the group's host count of {}",
                                                   group.anti_affinity_size, host_count));
  }
  return group;
}

void ReadGuests(const TomlTable& root, const std::filesystem::path& directory, Scenario& scenario) {
  const ScenarioCluster& cluster = scenario.cluster;
  std::map<std::string, uint64_t> bytes_by_host;
  uint64_t vm_count = scenario.backends.count;
  uint64_t backend_channel_count = 0;
  for (const TomlTable& table : root.ReadTables("guests", kMaxGroups)) {
    const GuestGroup& group = scenario.guests.emplace_back(ReadGroup(table, directory, scenario));
    vm_count += CountGuests(cluster, group);
    if (vm_count > kMaxVms) {
      table.Reject("per_host", fmt::format("{} VMs exceed the limit of {}", vm_count, kMaxVms));
      continue;
    }
    for (const std::string& host : GetGroupHosts(cluster, group)) {
      const uint64_t bytes = bytes_by_host[host] += group.per_host * group.memory_bytes;
      const uint64_t host_bytes = cluster.GetHostSettings(host).host_memory_bytes;
      if (bytes <= host_bytes) continue;
      table.Reject("per_host", fmt::format("guests need {} on host {}; its host_memory is {}",
                                           FormatSize(bytes), host, FormatSize(host_bytes)));
      break;
    }
    backend_channel_count += CountGuests(cluster, group) * group.backend_channels;
    if (backend_channel_count > uint64_t{kMaxChannels} * scenario.backends.count) {
      table.Reject("backend_channels",
                   fmt::format("{} channels to {} backends exceed the limit of {} per VM",
                               backend_channel_count, scenario.backends.count, kMaxChannels));
    }
  }
  if (scenario.guests.empty()) root.Reject("guests", "expected at least one [[guests]] table");
}

void ReadGrantWriteBytes(const TomlTable& table, ScenarioTraffic& traffic) {
  std::vector<uint32_t> range = {traffic.min_grant_write_bytes, traffic.max_grant_write_bytes};
  table.ReadIntegers("grant_write_bytes", range, 1, kPageSize);
  if (range.size() != 2 || range[0] > range[1]) {
    table.Reject("grant_write_bytes", "expected [minimum, maximum], such as [64, 4096]");
    return;
  }
  traffic.min_grant_write_bytes = range[0];
  traffic.max_grant_write_bytes = range[1];
}

void ReadTraffic(const TomlTable& table, ScenarioTraffic& traffic) {
  table.ReadNumber("notifications_per_host", traffic.notifications_per_host, 0, kMaxOperationRate);
  table.ReadNumber("grant_writes_per_host", traffic.grant_writes_per_host, 0, kMaxOperationRate);
  ReadGrantWriteBytes(table, traffic);
  table.ReadNumber("ring_requests_per_host", traffic.ring_requests_per_host, 0, kMaxOperationRate);
  table.ReadNumber("rebinds_per_host", traffic.rebinds_per_host, 0, kMaxOperationRate);
  table.ReadNumber("zipf_exponent", traffic.zipf_exponent, 0, 10);
  table.ReadNumber("burst_factor", traffic.burst_factor, 0, 1000);
  table.ReadDuration("burst_duration", traffic.burst_duration, 0s, kMaxScenarioDuration);
  table.ReadDuration("burst_period", traffic.burst_period, 1ms, kMaxScenarioDuration);
  table.ReadDuration("warmup", traffic.warmup, 0s, kMaxScenarioDuration);
  table.ReadDuration("cooldown", traffic.cooldown, 0s, kMaxScenarioDuration);
  if (traffic.burst_factor != 1 && traffic.burst_duration > traffic.burst_period) {
    table.Reject("burst_duration", fmt::format("{} exceeds burst_period of {}",
                                               FormatDuration(traffic.burst_duration),
                                               FormatDuration(traffic.burst_period)));
  }
}

}  // namespace

void ReadRacks(const TomlTable& table, const ScenarioCluster& cluster,
               std::vector<uint32_t>& racks) {
  table.ReadIntegers("racks", racks, 0, cluster.racks - 1);
  if (std::set(racks.begin(), racks.end()).size() != racks.size()) {
    table.Reject("racks", "a rack is listed twice");
  }
}

std::string DescribeHosts(const ScenarioCluster& cluster) {
  std::string text = "r0h0 to " + GetRackHostName(cluster.racks - 1, cluster.hosts_per_rack - 1);
  if (cluster.backend_hosts > 0)
    text += ", or b0 to " + GetBackendHostName(cluster.backend_hosts - 1);
  return text;
}

void ReadHosts(const TomlTable& table, const ScenarioCluster& cluster,
               std::vector<std::string>& hosts) {
  table.ReadStrings("hosts", hosts);
  std::erase_if(hosts, [&](const std::string& name) {
    if (FindScenarioHost(cluster, name).has_value()) return false;
    table.Reject("hosts", fmt::format("expected hosts from {}, found \"{}\"",
                                      DescribeHosts(cluster), absl::Utf8SafeCEscape(name)));
    return true;
  });
}

void ReadFleet(const TomlTable& root, const std::filesystem::path& directory, Scenario& scenario) {
  ReadCluster(root.ReadTable("cluster"), scenario.cluster);
  ReadRackOverrides(root, scenario.cluster);
  ReadHostOverrides(root, scenario.cluster);
  ReadBackends(root.ReadTable("backends"), scenario.cluster, scenario.backends);
  ReadGuests(root, directory, scenario);
  ReadTraffic(root.ReadTable("traffic"), scenario.traffic);
}

}  // namespace cutover
