#include "cluster/cluster_spec.h"

#include <fmt/format.h>

#include <set>
#include <utility>

#include "base/check.h"
#include "directory/records/names.h"
#include "socket/socket_address.h"

namespace cutover {
namespace {

constexpr size_t kMaxMembers = 9;

absl::Status ValidateListenAddress(const std::string& address) {
  return SocketAddress::Resolve(address, AF_UNSPEC, SocketAddress::Lookup::kNumericOnly).status();
}

}  // namespace

HostSpec CreateLoopbackHost(std::string name, std::optional<uint32_t> rack, uint64_t memory_bytes) {
  HostSpec host;
  host.config.name = std::move(name);
  host.config.rack = rack;
  host.config.memory_bytes = memory_bytes;
  host.config.listen.peer = host.config.listen.api = host.config.listen.metrics = "127.0.0.1:0";
  return host;
}

std::string GetMemberName(size_t index) { return fmt::format("etcd{}", index); }

absl::Status ValidateClusterSpec(const ClusterSpec& spec) {
  if (spec.directory.empty()) return absl::InvalidArgumentError("the cluster directory is not set");
  if (spec.hosts.size() > kMaxLocalHosts) {
    return absl::InvalidArgumentError(
        fmt::format("{} hosts are too many for one machine: the limit is {}", spec.hosts.size(),
                    kMaxLocalHosts));
  }
  if (spec.members.empty() || spec.members.size() > kMaxMembers) {
    return absl::InvalidArgumentError(fmt::format("a cluster has 1 to {} etcd members, not {}",
                                                  kMaxMembers, spec.members.size()));
  }
  std::set<std::string> names;
  for (size_t index = 0; index < spec.members.size(); ++index) {
    names.insert(GetMemberName(index));
    if (!spec.members[index].is_local) continue;
    CUTOVER_RETURN_IF_ERROR(ValidateListenAddress(spec.members[index].client_address));
    CUTOVER_RETURN_IF_ERROR(ValidateListenAddress(spec.members[index].peer_address));
  }
  for (const HostSpec& host : spec.hosts) {
    CUTOVER_RETURN_IF_ERROR(ValidateName("host", host.config.name));
    if (!names.insert(host.config.name).second) {
      return absl::InvalidArgumentError(fmt::format("two nodes are named '{}'", host.config.name));
    }
  }
  for (const auto& [name, contents] : spec.files)
    CUTOVER_RETURN_IF_ERROR(ValidateName("file", name));
  return absl::OkStatus();
}

}  // namespace cutover
