#include "daemon/fleet_vm_counter.h"

#include <algorithm>
#include <system_error>

#include "daemon/api_conversions.h"

namespace cutover {
namespace {

constexpr int64_t kCountingHostCount = 2;
constexpr Duration kDirectoryTimeout = 2s;
constexpr Duration kMaxScrapeDelay = 200ms;
// A host reads for at most this part of the time.
constexpr int kIdleFactor = 50;
// A host that is far from its turn checks rarely, so the fleet's load grows with log(hosts).
constexpr Duration kIntervalPerRank = 2s;

}  // namespace

FleetVmCounter::FleetVmCounter(EtcdClient& etcd, std::string host_name,
                               std::function<void(const VmView&)> on_orphan)
    : directory_(etcd, std::nullopt, kDirectoryTimeout),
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
    if (absl::StatusOr<Reading> reading = pending_.get(); reading.ok())
      latest_ = *std::move(reading);
  }
  return latest_.counts;
}

absl::StatusOr<FleetVmCounter::Reading> FleetVmCounter::ReadDirectory() const {
  const SteadyClock clock;
  const TimePoint start = clock.Now();
  const absl::StatusOr<std::vector<HostView>> hosts = directory_.ListHosts();
  if (!hosts.ok()) return hosts.status();
  const int64_t rank = std::ranges::count_if(*hosts, [this](const HostView& host) {
    return host.record.ref().name() < host_name_ && !host.is_fenced &&
           host.record.version() == CUTOVER_VERSION;
  });
  if (rank >= kCountingHostCount) return Reading{.expiry = start + rank * kIntervalPerRank};

  const absl::StatusOr<std::vector<VmView>> vms = directory_.ListVms();
  if (!vms.ok()) return vms.status();
  Counts counts = {{v1::VmInfo::RUNNING, 0},
                   {v1::VmInfo::MIGRATING, 0},
                   {v1::VmInfo::SUSPENDED, 0},
                   {v1::VmInfo::LOST, 0}};
  for (const VmView& vm : *vms) {
    ++counts[ConvertVm(vm).state()];
    if (vm.IsOrphaned()) on_orphan_(vm);
  }
  return Reading{std::move(counts), start + kIdleFactor * (clock.Now() - start)};
}

}  // namespace cutover
