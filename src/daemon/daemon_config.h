#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "memory/memory_limits.h"
#include "migration/migration_options.h"
#include "transport/transport.h"

namespace cutover {

// The configuration file of cutoverd. Members have the names of their keys, except where a comment
// gives the key. Relative paths start at the file's directory. docs/reference.md describes each.
struct DaemonConfig {
  // Each is HOST:PORT, and port 0 takes a free port.
  struct Listen {
    std::string peer = "127.0.0.1:7400";
    std::string api = "127.0.0.1:7401";
    // Empty turns metrics off.
    std::string metrics = "127.0.0.1:7402";
    // The address at which others reach these ports; empty means each listener's own.
    std::string advertise_host;
  };

  // PEM files, for peers, the API and etcd.
  struct Tls {
    bool enabled = true;
    std::string ca_file;
    std::string certificate_file;
    std::string key_file;
    // Absent means kMaxConnectionAge.
    std::optional<Duration> max_api_connection_age;
  };

  struct Directory {
    // HOST:PORT of each etcd member.
    std::vector<std::string> endpoints;
    // If etcd has its own CA. Each defaults to the one in [tls].
    std::string ca_file;
    std::string certificate_file;
    std::string key_file;
  };

  struct Migration {
    // `bandwidth`; 0 means unlimited.
    uint64_t bytes_per_second = 0;
    // `compression`: "off", "first-copies" or "all".
    CompressionPolicy compression = CompressionPolicy::kFirstCopies;
    // `cut`: "unaligned" or "aligned".
    CutMode cut_mode = CutMode::kUnaligned;
  };

  struct Maintenance {
    // Argument lists, or empty. The first patches and reboots the host in a rollout, and the second
    // says whether it is healthy afterwards.
    std::vector<std::string> command;
    std::vector<std::string> health_command;
    // Its first line differs after each reboot. Empty means the kernel's boot id.
    std::string boot_id_file;
    // See PatchMarker. With a command, the default is NAME.patching in $STATE_DIRECTORY, or else
    // beside the configuration.
    std::string marker_file;
  };

  std::string name;
  // Absent for a host outside every rack.
  std::optional<uint32_t> rack;
  std::string pool;
  // `memory`: the sum of the VM sizes that the host admits.
  uint64_t memory_bytes = 0;
  // `overcommit_memory`: admits VMs whose unwritten pages exceed the machine's memory. Off, because
  // guests that write those pages get the host killed. Turn it on where hosts share a machine for a
  // test (journal/resource-limits.md). Absent means GetMemoryPolicy's default.
  std::optional<bool> overcommits_memory;
  // `memory_reserve`: see MemoryReserve. Absent means its default, or 0 on a host that overcommits.
  std::optional<uint64_t> memory_reserve_bytes;
  // `native_memory_reserve`: the reserve serves native guests instead of the others, and then they
  // arrive several times faster. It is off because such a reserve takes ten times the CPU to fill;
  // turn it on if the host runs native guests (journal/native-guests.md).
  bool has_native_memory_reserve = false;
  // Flags of /proc/cpuinfo that a native guest that is created here does not see.
  std::vector<std::string> hidden_processor_features;
  // "debug", "info", "warning" or "error".
  std::string log_level = "info";
  // Where AuditLog appends. Empty for standard error.
  std::string audit_file;
  // If not empty, this JSON file appears once the host serves:
  // {"name", "incarnation", "pid", "peer_address", "api_address", "metrics_url"}.
  std::string ready_file;
  // The host loop takes one of these cores, and the other threads avoid them all. Absent means
  // ChooseDefaultLoopCores.
  std::optional<std::vector<uint32_t>> loop_cores;

  // `[channel] transport`: "udp", "tcp" or "udp-io-uring".
  ChannelProtocol channel_protocol = ChannelProtocol::kUdp;
  uint32_t page_dscp = kDefaultPageDscp;
  // `[channel] busy_poll`: a host with enough traffic to batch never sleeps. It shortens the median
  // stall by a fifth, and is off because it takes the whole core, and lengthens the tail where a
  // hypervisor shares that core. Turn it on where the core is the loop's (journal/loop-cores.md).
  bool polls_between_batches = false;

  Listen listen;
  Tls tls;
  Directory directory;
  Migration migration;
  Maintenance maintenance;
};

// By default only a host on a free loopback port, as in a local cluster, overcommits.
MemoryPolicy GetMemoryPolicy(const DaemonConfig& config);

// If this file lies beside the configuration, its [maintenance] table supplies the defaults of that
// table. A fleet can install it before its daemons know those keys.
inline constexpr std::string_view kMaintenanceFileName = "maintenance.toml";

// Errors are InvalidArgument, and give the file, the line and the key.
absl::StatusOr<DaemonConfig> LoadDaemonConfig(const std::string& path);
absl::StatusOr<DaemonConfig> ParseDaemonConfig(std::string_view text, const std::string& path);

// The TOML text that parses to `config`.
std::string FormatDaemonConfig(const DaemonConfig& config);
std::string FormatMaintenanceTable(const DaemonConfig::Maintenance& maintenance);

}  // namespace cutover
