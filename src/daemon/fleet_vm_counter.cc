#include "daemon/fleet_vm_counter.h"

#include <algorithm>
#include <system_error>

#include "daemon/api_conversions.h"
#include "daemon/health.h"
#include "grpc/health/v1/health.pb.h"
#include "rpc/rpc_client.h"

namespace cutover {
namespace {

constexpr int64_t kCountingHostCount = 2;
constexpr Duration kDirectoryTimeout = 2s;
constexpr Duration kMaxScrapeDelay = 200ms;
// A host reads for at most this part of the time.
constexpr int kIdleFactor = 50;
// A host that is far from its turn checks rarely, so the fleet's load grows with log(hosts).
constexpr Duration kIntervalPerRank = 2s;
constexpr Duration kProbeTimeout = 1s;

// The hosts that would count before `host_name`. `hosts` is in ascending order of name.
std::vector<const HostView*> ListPredecessors(const std::vector<HostView>& hosts,
                                              const std::string& host_name) {
  std::map<uint32_t, size_t> counts_by_rack;
  std::multimap<size_t, const HostView*> hosts_by_turn;
  for (const HostView& host : hosts) {
    if (!host.is_fenced && host.record.version() == CUTOVER_VERSION &&
        !host.record.metrics_url().empty()) {
      hosts_by_turn.emplace(counts_by_rack[host.record.rack()]++, &host);
    }
  }
  std::vector<const HostView*> predecessors;
  for (const auto& [turn, host] : hosts_by_turn) {
    if (host->record.ref().name() == host_name) break;
    predecessors.push_back(host);
  }
  return predecessors;
}

bool HasEnoughLiveHosts(const std::vector<const HostView*>& hosts, const CredentialStore* store) {
  if (std::ssize(hosts) < kCountingHostCount) return false;
  const std::shared_ptr<const Credentials> credentials = store != nullptr ? store->Get() : nullptr;
  RpcClient rpc(credentials.get());
  int64_t live_count = 0;
  return std::ranges::any_of(hosts, [&](const HostView* host) {
    grpc::health::v1::HealthCheckRequest request;
    request.set_service(GetHealthServiceName(host->GetRef()));
    const auto reply = rpc.Call<grpc::health::v1::HealthCheckResponse>(host->record.api_address(),
                                                                       request, kProbeTimeout);
    return reply.ok() && ++live_count == kCountingHostCount;
  });
}

// A lost VM reads as unknown while the directory recovers, which must end no alert.
void CarryOverLostCount(const FleetVmCounter::Counts& earlier, FleetVmCounter::Counts& counts) {
  if (!earlier.contains(v1::VmInfo::LOST) || counts.empty()) return;
  const uint64_t count = std::min(earlier.at(v1::VmInfo::LOST), counts[v1::VmInfo::UNKNOWN]);
  counts[v1::VmInfo::UNKNOWN] -= count;
  counts[v1::VmInfo::LOST] += count;
}

}  // namespace

FleetVmCounter::FleetVmCounter(EtcdClient& etcd, const CredentialStore* credentials,
                               std::string host_name, std::function<void(const VmView&)> on_orphan)
    : directory_(etcd, std::nullopt, kDirectoryTimeout),
      credentials_(credentials),
      host_name_(std::move(host_name)),
      on_orphan_(std::move(on_orphan)) {}

const FleetVmCounter::Counts& FleetVmCounter::GetCounts() {
  if (!pending_.valid()) {
    if (SteadyClock().Now() < latest_.expiry) return latest_.counts;
    try {
      pending_ = std::async(std::launch::async, [this] { return ReadDirectory(); });
    } catch (const std::system_error&) {
      // The host is short of threads. The next scrape tries again.
      return latest_.counts;
    }
  }
  if (pending_.wait_for(kMaxScrapeDelay) == std::future_status::ready) {
    // After an error the earlier counts stay, so that an outage of etcd ends no alert.
    if (absl::StatusOr<Reading> reading = pending_.get(); reading.ok()) {
      CarryOverLostCount(latest_.counts, reading->counts);
      latest_ = *std::move(reading);
    }
  }
  return latest_.counts;
}

absl::StatusOr<FleetVmCounter::Reading> FleetVmCounter::ReadDirectory() const {
  const SteadyClock clock;
  const TimePoint start = clock.Now();
  const absl::StatusOr<std::vector<HostView>> hosts = directory_.ListHosts();
  if (!hosts.ok()) return hosts.status();
  const std::vector<const HostView*> predecessors = ListPredecessors(*hosts, host_name_);
  const TimePoint next_check_time = start + std::ssize(predecessors) * kIntervalPerRank;
  if (HasEnoughLiveHosts(predecessors, credentials_)) return Reading{.expiry = next_check_time};

  const TimePoint read_start = clock.Now();
  const absl::StatusOr<std::vector<VmView>> vms = directory_.ListVms();
  if (!vms.ok()) return vms.status();
  Counts counts = {{v1::VmInfo::RUNNING, 0},
                   {v1::VmInfo::MIGRATING, 0},
                   {v1::VmInfo::SUSPENDED, 0},
                   {v1::VmInfo::LOST, 0},
                   {v1::VmInfo::UNKNOWN, 0}};
  for (const VmView& vm : *vms) {
    ++counts[ConvertVm(vm).state()];
    if (vm.IsOrphaned()) on_orphan_(vm);
  }
  return Reading{std::move(counts), read_start + kIdleFactor * (clock.Now() - read_start)};
}

}  // namespace cutover
