#include "daemon/startup_checks.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/units.h"
#include "directory/records/schema.h"
#include "socket/port_probe.h"
#include "socket/socket_address.h"

namespace cutover {
namespace {

// More than a rack, which may be powered off as a whole.
constexpr int64_t kSampledHostCount = 64;
// Each probe takes a descriptor.
constexpr size_t kMaxProbeCount = 256;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kDirectoryTimeout = 5s;

absl::StatusOr<SocketAddress> ResolveAddress(const std::string& address) {
  return SocketAddress::Resolve(address, AF_UNSPEC, SocketAddress::Lookup::kAllowNames);
}

bool IsLoopbackAddress(const std::string& text) {
  const absl::StatusOr<SocketAddress> address = ResolveAddress(text);
  return address.ok() && address->IsLoopback();
}

bool IsRemoteAddress(const std::string& text) {
  const absl::StatusOr<SocketAddress> address = ResolveAddress(text);
  return address.ok() && !address->IsLoopback() && !address->IsLocal();
}

bool SupportsFamily(const SocketAddress& bound, int family) {
  return bound.GetFamily() == family || (bound.GetFamily() == AF_INET6 && bound.IsWildcard());
}

absl::Status CheckCapacity(const DaemonConfig& config) {
  if (GetMemoryPolicy(config) == MemoryPolicy::kOvercommit) return absl::OkStatus();
  if (config.memory_bytes > GetPhysicalMemoryBytes()) {
    return absl::InvalidArgumentError(fmt::format("memory is {}, but this machine has {}: lower it",
                                                  FormatSize(config.memory_bytes),
                                                  FormatSize(GetPhysicalMemoryBytes())));
  }
  // The other limits can change while the host runs, so each admission checks them.
  if (const absl::Status status = CheckMemoryLimits({config.memory_bytes}); !status.ok()) {
    spdlog::warn("this host will refuse VMs before they fill its memory of {}: {}",
                 FormatSize(config.memory_bytes), std::string(status.message()));
  }
  return absl::OkStatus();
}

absl::Status CheckListener(std::string_view key, const std::string& bound_text,
                           const std::string& advertised_text) {
  const absl::StatusOr<SocketAddress> bound = ResolveAddress(bound_text);
  const absl::StatusOr<SocketAddress> advertised = ResolveAddress(advertised_text);
  if (!bound.ok()) return bound.status();
  if (!advertised.ok()) return advertised.status();
  const bool accepts_scope = bound->IsWildcard() || bound->IsLoopback() == advertised->IsLoopback();
  if (SupportsFamily(*bound, advertised->GetFamily()) && accepts_scope && !advertised->IsWildcard())
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} is {}, which others cannot reach at the advertised address {}: change it or "
                  "listen.advertise_host",
                  key, bound_text, advertised_text));
}

// `other` names the process at `other_address`.
absl::Status CheckLoopbackUse(const records::HostRecord& record, std::string_view other,
                              const std::string& other_address) {
  for (const std::string& text : {record.ref().address(), record.api_address()}) {
    if (!IsLoopbackAddress(text) || !IsRemoteAddress(other_address)) continue;
    return absl::InvalidArgumentError(
        fmt::format("this host advertises the loopback address {}, but {} is on another machine, "
                    "at {}: set listen.peer and listen.api to an address that the fleet can reach",
                    text, other, other_address));
  }
  return absl::OkStatus();
}

absl::Status CheckIpVersions(const records::HostRecord& from, const records::HostRecord& to) {
  const absl::StatusOr<SocketAddress> bound = ResolveAddress(from.peer_listen_address());
  const absl::StatusOr<SocketAddress> target = ResolveAddress(to.ref().address());
  if (!bound.ok() || !target.ok() || SupportsFamily(*bound, target->GetFamily()))
    return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "listen.peer of host {} is {}, which cannot reach host {} at {}: their IP versions differ",
      from.ref().name(), from.peer_listen_address(), to.ref().name(), to.ref().address()));
}

absl::Status CompareHosts(const records::HostRecord& record, const records::HostRecord& other) {
  const std::string& name = other.ref().name();
  if (!other.channel_transport().empty() &&
      other.channel_transport() != record.channel_transport()) {
    return absl::InvalidArgumentError(fmt::format(
        "channel.transport is {}, but the running host {} uses {}: all hosts must agree",
        record.channel_transport(), name, other.channel_transport()));
  }
  CUTOVER_RETURN_IF_ERROR(CheckIpVersions(record, other));
  CUTOVER_RETURN_IF_ERROR(CheckIpVersions(other, record));
  return CheckLoopbackUse(record, "host " + name, other.ref().address());
}

absl::StatusOr<TransactionResult> ReadHostPage(EventLoop& loop, StoreClient& client,
                                               const std::string& own_name,
                                               const std::string& first_key) {
  const std::string prefix(kHostKeyPrefix);
  while (true) {
    std::optional<absl::StatusOr<TransactionResult>> result;
    const RequestHandle request =
        client.Commit({.on_success = {StoreOperation::Get(GetHostKey(own_name)),
                                      StoreOperation::GetRange(first_key, GetPrefixEnd(prefix),
                                                               kSampledHostCount)}},
                      kDirectoryTimeout, [&result](auto value) { result = std::move(value); });
    while (!result.has_value() && !loop.IsStopped()) loop.WaitAndDispatch(kNever);
    if (!result.has_value()) return absl::CancelledError("stopped before the host was ready");
    if (!absl::IsUnavailable(result->status())) return *std::move(result);
    spdlog::warn("waiting to start: {}", std::string(result->status().message()));
  }
}

// The hosts that are not fenced and conflict with `record`, up to the page on which
// kSampledHostCount have agreed with it. Removed hosts keep their records.
absl::StatusOr<std::vector<records::HostRecord>> ListConflictingHosts(
    EventLoop& loop, StoreClient& client, const records::HostRecord& record) {
  const bool is_registered = record.registration_id() != 0;
  std::vector<records::HostRecord> hosts;
  int64_t compatible_count = 0;
  for (std::string first_key(kHostKeyPrefix); compatible_count < kSampledHostCount;) {
    const absl::StatusOr<TransactionResult> result =
        ReadHostPage(loop, client, record.ref().name(), first_key);
    if (!result.ok()) return result.status();
    const KeyValue own_entry = result->GetEntry(0).value_or(KeyValue());
    const StoreOperationResult& page = result->results[1];
    for (const KeyValue& entry : page.entries) {
      if (entry.key == own_entry.key || (is_registered && entry.revision > own_entry.revision))
        continue;
      const absl::StatusOr<HostView> other = DecodeHost(entry);
      if (!other.ok() || other->is_fenced) continue;
      if (CompareHosts(record, other->record).ok()) {
        ++compatible_count;
      } else {
        hosts.push_back(other->record);
      }
    }
    if (!page.has_more || page.entries.empty()) break;
    first_key = page.entries.back().key + '\0';
  }
  return hosts;
}

}  // namespace

absl::Status CheckLocalConfiguration(const DaemonConfig& config,
                                     const records::HostRecord& record) {
  CUTOVER_RETURN_IF_ERROR(CheckListener("listen.peer", config.listen.peer, record.ref().address()));
  CUTOVER_RETURN_IF_ERROR(CheckListener("listen.api", config.listen.api, record.api_address()));
  for (const std::string& endpoint : config.directory.endpoints) {
    CUTOVER_RETURN_IF_ERROR(CheckLoopbackUse(record, "etcd", endpoint));
  }
  return CheckCapacity(config);
}

absl::Status CheckFleetCompatibility(EventLoop& loop, StoreClient& client,
                                     const DaemonConfig& config,
                                     const records::HostRecord& record) {
  CUTOVER_RETURN_IF_ERROR(ResolveAddress(config.listen.peer).status());
  const auto hosts = ListConflictingHosts(loop, client, record);
  if (!hosts.ok()) return hosts.status();
  for (size_t first = 0; first < hosts->size(); first += kMaxProbeCount) {
    std::vector<std::string> addresses;
    for (size_t index = first; index < std::min(first + kMaxProbeCount, hosts->size()); ++index) {
      addresses.push_back((*hosts)[index].ref().address());
    }
    // A stopped host's record must not keep a fleet from restarting with another configuration.
    const absl::StatusOr<std::optional<size_t>> probe =
        FindRespondingPort(addresses, kProbeTimeout);
    if (!probe.ok()) return probe.status();
    if (const std::optional<size_t> index = *probe)
      return CompareHosts(record, (*hosts)[first + *index]);
  }
  return absl::OkStatus();
}

}  // namespace cutover
