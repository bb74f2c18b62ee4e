#include "client/host_operations.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <set>
#include <thread>

#include "base/allowed_cores.h"
#include "base/check.h"
#include "directory/records/names.h"
#include "directory/recovery/generation.h"
#include "socket/port_probe.h"

namespace cutover {
namespace {

constexpr Duration kPortProbeTimeout = 1s;
// A connection costs the client about 5 ms of CPU time.
constexpr size_t kHostsPerThread = 16;
constexpr size_t kMaxThreadCount = 16;
// The host that serves a fence first probes for up to 9 s.
constexpr Duration kFenceTimeout = 30s;
// A fence lasts long enough to be sent to dozens of endpoints, each of which would probe the fleet.
constexpr size_t kMaxFenceEndpointCount = 3;

// Threads that share a library context spend most of a handshake on its locks
// (journal/host-list.md). A context is never freed, since gRPC may hold its objects for any time.
void UseOwnOpenSslContext(size_t thread_index) {
  static std::array<OSSL_LIB_CTX*, kMaxThreadCount> contexts{};
  static std::array<std::once_flag, kMaxThreadCount> once_flags;
  OSSL_LIB_CTX*& context = contexts.at(thread_index);
  std::call_once(once_flags.at(thread_index), [&context] { context = OSSL_LIB_CTX_new(); });
  OSSL_LIB_CTX_set0_default(context);
}

// Calls `task(rpc, thread_index)` on each of `thread_count` threads, the caller's among them.
void RunOnThreads(ClusterClient& client, size_t thread_count,
                  const std::function<void(RpcClient&, size_t)>& task) {
  std::vector<std::jthread> threads;
  for (size_t index = 1; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      UseOwnOpenSslContext(index);
      RpcClient rpc(client.GetCredentials());
      task(rpc, index);
    });
  }
  task(client.GetRpc(), 0);
}

void CompareWithRecord(const v1::HostStatus& record, HostReport& host) {
  host.is_pending = host.status.has_directive_generation() &&
                    host.status.directive_generation() < record.directive_generation();
}

// Returns the hosts whose calls failed.
std::vector<HostReport*> QueryOnce(RpcClient& rpc, const v1::GetHostStatusRequest& request,
                                   Duration timeout, const std::vector<HostReport*>& hosts) {
  std::vector<std::string> addresses;
  for (const HostReport* host : hosts) addresses.push_back(host->status.info().api_address());
  auto replies = rpc.CallEach<v1::HostStatus>(addresses, request, timeout);
  std::vector<HostReport*> failed_hosts;
  for (size_t index = 0; index < replies.size(); ++index) {
    HostReport& host = *hosts[index];
    if (!replies[index].ok()) failed_hosts.push_back(&host);
    // Another host may have taken the port of a dead one.
    host.is_reachable =
        replies[index].ok() && replies[index]->info().name() == host.status.info().name();
    host.error = std::string(replies[index].status().message());
    if (host.is_reachable) host.status = *std::move(replies[index]);
  }
  return failed_hosts;
}

absl::Status FenceHost(RpcClient& rpc, std::vector<std::string> endpoints, const HostReport& host,
                       const v1::GetLogSegmentReply& position) {
  const v1::HostInfo& info = host.status.info();
  // The host that serves the call checks this too, but it may be cut off from a host that runs.
  bool is_responding = host.is_reachable;
  if (IsConnectionError(absl::UnavailableError(host.error))) {
    const auto probe = FindRespondingPort({info.api_address()}, kPortProbeTimeout);
    if (!probe.ok()) return probe.status();
    is_responding = probe->has_value();
  }
  if (is_responding) {
    return absl::FailedPreconditionError(
        fmt::format("host {} still answers at {}: drain it or power it off before fencing it",
                    info.name(), info.api_address()));
  }
  if (endpoints.size() > 1) std::erase(endpoints, info.api_address());
  endpoints.resize(std::min(endpoints.size(), kMaxFenceEndpointCount));
  v1::FenceHostRequest request;
  request.set_host(info.name());
  request.set_incarnation(info.incarnation());
  request.set_request_id(DrawRandomId());
  request.set_log_segment(position.log_segment());
  request.set_issue_generation(position.generation());
  const absl::Status status =
      rpc.CallFirst<v1::FenceHostReply>(endpoints, request, kFenceTimeout).status();
  // The generation has changed. The input is valid, but the incarnation may be outdated.
  if (absl::IsOutOfRange(status)) return absl::FailedPreconditionError(status.message());
  return DescribeCommandError(status);
}

}  // namespace

std::string_view HostReport::GetState() const {
  if (status.info().is_fenced()) return "fenced";
  if (!is_reachable) return "unreachable";
  if (is_pending) return "pending";
  return status.is_cordoned() ? "cordoned" : "ready";
}

void QueryHosts(ClusterClient& client, const v1::GetHostStatusRequest& request,
                std::vector<HostReport>& hosts, Duration silence_timeout) {
  const size_t thread_count =
      std::min<size_t>({hosts.size() / kHostsPerThread + 1, kMaxThreadCount, CountAllowedCores()});
  RunOnThreads(client, thread_count, [&](RpcClient& rpc, size_t thread_index) {
    std::vector<HostReport*> share;
    for (size_t index = thread_index; index < hosts.size(); index += thread_count) {
      if (!hosts[index].status.info().is_fenced()) share.push_back(&hosts[index]);
    }
    // One failure proves nothing: a timeout also runs while the client is paused or busy with other
    // handshakes, and gRPC 1.51 fails about one connection in 20,000 by misreading errno.
    const Duration timeout = silence_timeout / 2;
    QueryOnce(rpc, request, timeout, QueryOnce(rpc, request, timeout, share));
  });
}

absl::StatusOr<std::vector<HostReport>> SelectHosts(ClusterClient& client,
                                                    const HostFilter& filter) {
  v1::ListHostsRequest request;
  for (const std::string& name : filter.names) {
    CUTOVER_RETURN_IF_ERROR(ValidateName("host", name));
    request.add_required_hosts(name);
  }
  request.set_requires_all_hosts(!filter.racks.empty() && !filter.accepts_partial_racks);
  auto reply = client.CallAnyHost<v1::ListHostsReply>(request);
  // One timeout is about as long as the shortest recovery.
  if (IsRecoveryError(reply.status())) reply = client.CallAnyHost<v1::ListHostsReply>(request);
  if (!reply.ok()) return reply.status();
  std::set<std::string> unmatched_names(filter.names.begin(), filter.names.end());
  std::set<uint32_t> empty_racks(filter.racks.begin(), filter.racks.end());
  const bool selects_all = filter.names.empty() && filter.racks.empty();
  std::vector<HostReport> hosts;
  for (const v1::HostStatus& status : reply->hosts()) {
    const v1::HostInfo& info = status.info();
    const bool is_named = unmatched_names.erase(info.name()) > 0;
    const bool is_in_rack = info.has_rack() && std::ranges::count(filter.racks, info.rack()) > 0;
    if (is_in_rack) empty_racks.erase(info.rack());
    if (selects_all || is_named || is_in_rack) hosts.push_back({status});
  }
  if (!unmatched_names.empty()) {
    return absl::NotFoundError(fmt::format("no host is named {}", *unmatched_names.begin()));
  }
  if (!empty_racks.empty() && !filter.accepts_partial_racks)
    return absl::NotFoundError(fmt::format("rack {} has no hosts", *empty_racks.begin()));
  return hosts;
}

absl::StatusOr<std::vector<HostReport>> ListHosts(ClusterClient& client, const HostFilter& filter) {
  const absl::StatusOr<std::vector<HostReport>> records = SelectHosts(client, filter);
  if (!records.ok()) return records.status();
  std::vector<HostReport> hosts = *records;
  QueryHosts(client, filter.request, hosts, filter.silence_timeout);
  for (size_t index = 0; index < hosts.size(); ++index)
    CompareWithRecord((*records)[index].status, hosts[index]);
  return hosts;
}

absl::StatusOr<v1::HostInfo> GetHost(ClusterClient& client, const std::string& name) {
  if (absl::Status status = ValidateName("host", name); !status.ok()) return status;
  v1::GetHostRequest request;
  request.set_name(name);
  return client.CallAnyHost<v1::HostInfo>(request);
}

std::vector<absl::Status> FenceHosts(ClusterClient& client, const std::vector<HostReport>& hosts) {
  const absl::StatusOr<v1::GetLogSegmentReply> position = client.GetLogSegment();
  std::vector<absl::Status> results(hosts.size(), position.status());
  if (!position.ok()) return results;
  const size_t thread_count = std::min(hosts.size(), kMaxThreadCount);
  RunOnThreads(client, thread_count, [&](RpcClient& rpc, size_t thread_index) {
    for (size_t index = thread_index; index < hosts.size(); index += thread_count) {
      results[index] = FenceHost(rpc, client.GetEndpoints(), hosts[index], *position);
    }
  });
  return results;
}

}  // namespace cutover
