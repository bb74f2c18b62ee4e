#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "daemon/daemon_config.h"
#include "process/process.h"
#include "tls/certificates.h"

namespace cutover {

inline constexpr size_t kMaxLocalHosts = 4096;

struct HostSpec {
  // The launcher sets `tls` and `ready_file`, and `directory.endpoints` if they are empty.
  DaemonConfig config;
  // Passed after `--config FILE`.
  std::vector<std::string> arguments;
};

// One etcd member. Addresses are HOST:PORT.
struct MemberSpec {
  // Where it listens: an IP address, and port 0 for a free port.
  std::string client_address = "127.0.0.1:0";
  std::string peer_address = "127.0.0.1:0";
  // Where others reach it, such as a proxy or its machine's name. Empty means where it listens.
  std::string advertised_client_address;
  std::string advertised_peer_address;
  // False if another machine's launcher starts it.
  bool is_local = true;
};

// This machine's share of a cluster: its own hosts, and every member.
struct ClusterSpec {
  // Must be absent, empty, or the directory of a cluster that is not running.
  std::filesystem::path directory;
  std::vector<HostSpec> hosts;
  // Named etcd0, etcd1 and so on. Every machine lists the same members in the same order.
  std::vector<MemberSpec> members = std::vector<MemberSpec>(3);

  // The names and contents of further files for the directory, written before any node starts.
  std::map<std::string, std::string> files;

  // A path, or a name to find beside this executable or on PATH.
  std::string host_program = "cutoverd";
  // NAME=VALUE entries added to each host's environment.
  std::vector<std::string> host_environment;
  ProcessLifetime lifetime = ProcessLifetime::kTiedToThread;

  bool tls = true;
  // The CA that several machines share. Absent means a new one.
  std::optional<KeyPair> authority;

  // See journal/etcd-failover.md.
  Duration election_timeout = 300ms;
  // How long start-up waits for a leader, and for each host.
  Duration start_timeout = 60s;
  // Optional. Polled during start-up, which rolls back with Cancelled once it returns true.
  std::function<bool()> is_cancelled;
};

// A host that listens on free loopback ports.
HostSpec CreateLoopbackHost(std::string name, std::optional<uint32_t> rack, uint64_t memory_bytes);

// The name of the member at `index` in ClusterSpec::members.
std::string GetMemberName(size_t index);

// InvalidArgument for a bad or repeated name, a bad address, or too many hosts or members.
absl::Status ValidateClusterSpec(const ClusterSpec& spec);

}  // namespace cutover
