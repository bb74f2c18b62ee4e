#include "daemon/daemon_config.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "base/toml_reader.h"
#include "base/units.h"
#include "directory/records/names.h"
#include "memory/memory_reserve.h"
#include "native_guest/processor_features.h"
#include "rpc/address.h"
#include "rpc/method.h"
#include "system/core_set.h"

namespace cutover {
namespace {

using std::filesystem::path;

constexpr int64_t kMaxRack = 1'000'000;
constexpr uint64_t kMaxHostMemoryBytes = 1024 * kTiB;
// CutMode::kOneSided has no name here, so no file can select it.
constexpr std::array<std::string_view, 2> kCutNames = {"unaligned", "aligned"};
constexpr std::array<std::string_view, 3> kCompressionNames = {"off", "first-copies", "all"};
constexpr std::array<std::string_view, 3> kChannelProtocolNames = {"udp", "tcp", "udp-io-uring"};
constexpr std::array<std::string_view, 4> kLogLevelNames = {"debug", "info", "warning", "error"};

// Above 0 and below 2^20, with no unit.
bool IsSmallNumber(const std::string& text) {
  double number = 0;
  return absl::SimpleAtod(text, &number) && number > 0 && number < kMiB;
}

void RejectIfError(const TomlTable& table, std::string_view key, const absl::Status& status) {
  if (!status.ok()) table.Reject(key, std::string(status.message()));
}

// A small number with no unit would be bytes, although its writer meant `likely_unit`.
void RejectMissingUnit(const TomlTable& table, std::string_view key, std::string_view likely_unit) {
  std::string text;
  table.ReadScalarAsString(key, text);
  if (IsSmallNumber(text)) {
    table.Reject(key, fmt::format("{0} has no unit; write it with one, such as \"{0}{1}\"", text,
                                  likely_unit));
  }
}

void ReadPath(const TomlTable& table, std::string_view key, const path& base, std::string& value) {
  table.ReadString(key, value);
  if (!value.empty()) value = base / value;
}

void ReadListenAddress(const TomlTable& table, std::string_view key, bool is_advertised,
                       std::string& value) {
  table.ReadString(key, value);
  if (key == "metrics" && value.empty()) return;
  const absl::StatusOr<HostPort> address = ParseHostPort(value);
  RejectIfError(table, key, address.status());
  if (address.ok() && is_advertised && (address->host == "0.0.0.0" || address->host == "[::]")) {
    table.Reject(key, "a wildcard address needs listen.advertise_host");
  }
}

void ReadListen(const TomlTable& table, DaemonConfig::Listen& listen) {
  table.ReadString("advertise_host", listen.advertise_host);
  const bool is_advertised = listen.advertise_host.empty();
  if (!is_advertised) {
    const absl::StatusOr<std::string> host = ParseHost(listen.advertise_host);
    RejectIfError(table, "advertise_host", host.status());
    listen.advertise_host = host.value_or("");
  }
  ReadListenAddress(table, "peer", is_advertised, listen.peer);
  ReadListenAddress(table, "api", is_advertised, listen.api);
  ReadListenAddress(table, "metrics", is_advertised, listen.metrics);
}

template <typename Section>
void ReadPemPaths(const TomlTable& table, const path& base, Section& section) {
  ReadPath(table, "ca_file", base, section.ca_file);
  ReadPath(table, "certificate_file", base, section.certificate_file);
  ReadPath(table, "key_file", base, section.key_file);
}

void ReadTls(const TomlTable& table, const path& base, DaemonConfig::Tls& tls) {
  table.ReadBool("enabled", tls.enabled);
  ReadPemPaths(table, base, tls);
  if (table.Contains("max_api_connection_age")) {
    table.ReadDuration("max_api_connection_age", tls.max_api_connection_age.emplace(), 1s,
                       kMaxConnectionAge);
  }
  if (!tls.enabled) return;
  for (const std::string_view key : {"ca_file", "certificate_file", "key_file"}) table.Require(key);
}

void ReadIdentity(const TomlTable& root, DaemonConfig& config) {
  root.Require("name");
  root.ReadString("name", config.name);
  RejectIfError(root, "name", ValidateName("host", config.name));
  if (root.Contains("rack")) root.ReadInteger("rack", config.rack.emplace(), 0, kMaxRack);
  root.ReadString("pool", config.pool);
  if (!config.pool.empty()) RejectIfError(root, "pool", ValidateName("pool", config.pool));
}

// No PATH is searched, since that of a service is not the operator's.
void ReadCommand(const TomlTable& table, std::string_view key, std::vector<std::string>& command) {
  table.ReadStrings(key, command);
  if (table.Contains(key) && (command.empty() || !command.front().starts_with('/')))
    table.Reject(key, "expected a list that begins with the absolute path of a program");
}

void ReadMaintenance(const TomlTable& table, const path& base,
                     DaemonConfig::Maintenance& maintenance) {
  ReadCommand(table, "command", maintenance.command);
  ReadCommand(table, "health_command", maintenance.health_command);
  if (table.Contains("boot_id_file"))
    ReadPath(table, "boot_id_file", base, maintenance.boot_id_file);
  if (table.Contains("marker_file")) ReadPath(table, "marker_file", base, maintenance.marker_file);
}

// systemd sets STATE_DIRECTORY to a list with colons.
path GetDefaultMarkerFile(const path& base, const std::string& host_name) {
  const char* const variable = std::getenv("STATE_DIRECTORY");
  const std::string_view list = variable != nullptr ? variable : "";
  return (list.empty() ? base : path(list.substr(0, list.find(':')))) / (host_name + ".patching");
}

absl::Status LoadMaintenanceFile(const path& base, DaemonConfig::Maintenance& maintenance) {
  const path file = base / kMaintenanceFileName;
  if (std::error_code error; !std::filesystem::exists(file, error)) return absl::OkStatus();
  const absl::StatusOr<TomlDocument> document = TomlDocument::Load(file);
  if (!document.ok()) return document.status();
  ReadMaintenance(document->GetRoot().ReadTable("maintenance"), base, maintenance);
  return document->Finish();
}

absl::StatusOr<DaemonConfig> ReadConfig(const absl::StatusOr<TomlDocument>& document,
                                        const path& file, DaemonConfig config = {}) {
  if (!document.ok()) return document.status();
  const path base = file.parent_path();
  const TomlTable root = document->GetRoot();
  ReadIdentity(root, config);
  root.Require("memory");
  RejectMissingUnit(root, "memory", "MiB");
  root.ReadSize("memory", config.memory_bytes, 4 * kKiB, kMaxHostMemoryBytes);
  if (root.Contains("memory_reserve")) {
    RejectMissingUnit(root, "memory_reserve", "MiB");
    root.ReadSize("memory_reserve", config.memory_reserve_bytes.emplace(), 0, kMaxReserveBytes);
  }
  root.ReadBool("native_memory_reserve", config.has_native_memory_reserve);
  root.ReadStrings("hidden_processor_features", config.hidden_processor_features);
  for (const std::string& name : config.hidden_processor_features) {
    if (FindProcessorFeature(name) != 0) continue;
    root.Reject("hidden_processor_features", fmt::format("unknown feature \"{}\"", name));
  }
  if (root.Contains("overcommit_memory")) {
    root.ReadBool("overcommit_memory", config.overcommits_memory.emplace());
  }
  size_t log_level_index = 1;
  root.ReadEnum("log_level", log_level_index, kLogLevelNames);
  config.log_level = kLogLevelNames.at(log_level_index);
  ReadPath(root, "audit_file", base, config.audit_file);
  ReadPath(root, "ready_file", base, config.ready_file);
  if (root.Contains("loop_cores")) {
    root.ReadIntegers("loop_cores", config.loop_cores.emplace(), 0, kMaxCoreIndex);
  }

  ReadListen(root.ReadTable("listen"), config.listen);
  ReadTls(root.ReadTable("tls"), base, config.tls);
  const TomlTable directory = root.ReadTable("directory");
  ReadAddresses(directory, "endpoints", config.directory.endpoints);
  ReadPemPaths(directory, base, config.directory);
  const TomlTable channel = root.ReadTable("channel");
  channel.ReadEnum("transport", config.channel_protocol, kChannelProtocolNames);
  channel.ReadBool("busy_poll", config.polls_between_batches);
  const TomlTable migration = root.ReadTable("migration");
  RejectMissingUnit(migration, "bandwidth", "Mbit/s");
  migration.ReadBandwidthLimit("bandwidth", config.migration.bytes_per_second);
  migration.ReadInteger("dscp", config.page_dscp, 0, 63);
  migration.ReadEnum("compression", config.migration.compression, kCompressionNames);
  migration.ReadEnum("cut", config.migration.cut_mode, kCutNames);
  ReadMaintenance(root.ReadTable("maintenance"), base, config.maintenance);
  if (!config.maintenance.command.empty() && config.maintenance.marker_file.empty())
    config.maintenance.marker_file = GetDefaultMarkerFile(base, config.name);
  CUTOVER_RETURN_IF_ERROR(document->Finish());
  return config;
}

// JSON's booleans, integers, strings and arrays are also TOML's.
std::string FormatKey(std::string_view key, const nlohmann::json& value) {
  return fmt::format("{} = {}\n", key,
                     value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::string FormatQuantityKey(std::string_view key, uint64_t value, std::string_view unit) {
  const std::string number = fmt::to_string(value);
  return IsSmallNumber(number) ? FormatKey(key, number + std::string(unit)) : FormatKey(key, value);
}

template <typename Section>
std::string FormatPemPaths(const Section& section) {
  return FormatKey("ca_file", section.ca_file) +
         FormatKey("certificate_file", section.certificate_file) +
         FormatKey("key_file", section.key_file);
}

}  // namespace

MemoryPolicy GetMemoryPolicy(const DaemonConfig& config) {
  return config.overcommits_memory.value_or(config.listen.peer == "127.0.0.1:0")
             ? MemoryPolicy::kOvercommit
             : MemoryPolicy::kReserve;
}

absl::StatusOr<DaemonConfig> LoadDaemonConfig(const std::string& path) {
  DaemonConfig defaults;
  CUTOVER_RETURN_IF_ERROR(
      LoadMaintenanceFile(std::filesystem::path(path).parent_path(), defaults.maintenance));
  return ReadConfig(TomlDocument::Load(path), path, std::move(defaults));
}

absl::StatusOr<DaemonConfig> ParseDaemonConfig(std::string_view text, const std::string& path) {
  return ReadConfig(TomlDocument::Parse(text, path), path);
}

std::string FormatMaintenanceTable(const DaemonConfig::Maintenance& maintenance) {
  std::string text;
  if (!maintenance.command.empty()) text += FormatKey("command", maintenance.command);
  if (!maintenance.health_command.empty())
    text += FormatKey("health_command", maintenance.health_command);
  if (!maintenance.boot_id_file.empty())
    text += FormatKey("boot_id_file", maintenance.boot_id_file);
  if (!maintenance.marker_file.empty()) text += FormatKey("marker_file", maintenance.marker_file);
  return text.empty() ? text : "\n[maintenance]\n" + text;
}

std::string FormatDaemonConfig(const DaemonConfig& config) {
  std::string text = FormatKey("name", config.name);
  if (config.rack.has_value()) text += FormatKey("rack", *config.rack);
  text += FormatKey("pool", config.pool) + FormatQuantityKey("memory", config.memory_bytes, "B") +
          FormatKey("log_level", config.log_level) + FormatKey("ready_file", config.ready_file);
  if (!config.audit_file.empty()) text += FormatKey("audit_file", config.audit_file);
  if (config.memory_reserve_bytes.has_value()) {
    text += FormatQuantityKey("memory_reserve", *config.memory_reserve_bytes, "B");
  }
  if (config.has_native_memory_reserve) text += FormatKey("native_memory_reserve", true);
  if (!config.hidden_processor_features.empty()) {
    text += FormatKey("hidden_processor_features", config.hidden_processor_features);
  }
  if (config.overcommits_memory.has_value()) {
    text += FormatKey("overcommit_memory", *config.overcommits_memory);
  }
  if (config.loop_cores.has_value()) text += FormatKey("loop_cores", *config.loop_cores);
  text += "\n[listen]\n" + FormatKey("peer", config.listen.peer) +
          FormatKey("api", config.listen.api) + FormatKey("metrics", config.listen.metrics) +
          FormatKey("advertise_host", config.listen.advertise_host);
  text += "\n[tls]\n" + FormatKey("enabled", config.tls.enabled) + FormatPemPaths(config.tls);
  if (const std::optional<Duration>& age = config.tls.max_api_connection_age) {
    text += FormatKey("max_api_connection_age", fmt::format("{}ms", *age / 1ms));
  }
  text += "\n[directory]\n" + FormatKey("endpoints", config.directory.endpoints) +
          FormatPemPaths(config.directory);
  text += FormatMaintenanceTable(config.maintenance);
  text += "\n[channel]\n" +
          FormatKey("transport",
                    kChannelProtocolNames.at(static_cast<size_t>(config.channel_protocol)));
  if (config.polls_between_batches) text += FormatKey("busy_poll", true);
  CUTOVER_CHECK(config.migration.cut_mode != CutMode::kOneSided);
  text += "\n[migration]\n" +
          FormatKey("cut", kCutNames.at(static_cast<size_t>(config.migration.cut_mode)));
  if (config.migration.compression != CompressionPolicy::kFirstCopies) {
    text += FormatKey("compression",
                      kCompressionNames.at(static_cast<size_t>(config.migration.compression)));
  }
  if (config.page_dscp != kDefaultPageDscp) text += FormatKey("dscp", config.page_dscp);
  if (config.migration.bytes_per_second != 0) {
    text += FormatQuantityKey("bandwidth", config.migration.bytes_per_second, "B/s");
  }
  return text;
}

}  // namespace cutover
