// The steps of Topology::Create.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "base/random.h"
#include "workload/content.h"
#include "workload/memory_corpus.h"
#include "workload/topology.h"

namespace cutover {
namespace {

std::vector<HostIndex> ListRackHosts(const ScenarioCluster& cluster,
                                     const std::vector<uint32_t>& racks) {
  std::vector<HostIndex> hosts;
  for (const uint32_t rack : racks) {
    for (uint32_t index = 0; index < cluster.hosts_per_rack; ++index) {
      hosts.push_back((rack * cluster.hosts_per_rack) + index);
    }
  }
  return hosts;
}

absl::Status CheckVmCount(const Scenario& scenario) {
  uint64_t count = scenario.backends.count;
  for (const GuestGroup& group : scenario.guests) count += CountGuests(scenario.cluster, group);
  if (count <= kMaxVmCount) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the scenario has {} VMs, and the limit is {}", count, kMaxVmCount));
}

double SumZipfWeights(uint64_t count, double exponent) {
  double total = 0;
  for (uint64_t rank = 1; rank <= count; ++rank) {
    total += std::pow(static_cast<double>(rank), -exponent);
  }
  return total;
}

}  // namespace

absl::StatusOr<Topology> Topology::Create(Scenario scenario) {
  CUTOVER_RETURN_IF_ERROR(CheckVmCount(scenario));
  Topology topology(std::move(scenario));
  topology.AddHosts();
  topology.AddBackends();
  for (uint32_t group = 0; group < topology.scenario_.guests.size(); ++group) {
    CUTOVER_RETURN_IF_ERROR(topology.AddGuests(group));
  }
  topology.group_starts_.push_back(topology.GetVmCount());
  CUTOVER_RETURN_IF_ERROR(topology.CheckHostCapacity());
  CUTOVER_RETURN_IF_ERROR(topology.OpenCorpora());

  topology.sibling_order_.resize(topology.GetVmCount());
  for (uint32_t group = 0; group < topology.scenario_.guests.size(); ++group) {
    topology.FormSiblingCircles(group);
  }
  topology.AssignBackends();
  topology.MarkMigratingVms();
  CUTOVER_RETURN_IF_ERROR(topology.SizeOutboundTables());
  for (VmIndex vm = 0; vm < topology.GetVmCount(); ++vm) {
    CUTOVER_RETURN_IF_ERROR(topology.FitVm(vm));
  }
  topology.RankChannels();
  return topology;
}

absl::Status Topology::OpenCorpora() {
  std::map<std::vector<std::string>, std::shared_ptr<const MemoryCorpus>> corpora;
  for (const GuestGroup& group : scenario_.guests) {
    const auto [entry, is_new] = corpora.try_emplace(group.memory_corpus_files);
    if (is_new && !entry->first.empty()) {
      const auto corpus = MemoryCorpus::Open(entry->first);
      if (!corpus.ok()) return corpus.status();
      entry->second = *corpus;
    }
    corpora_.push_back(entry->second);
  }
  return absl::OkStatus();
}

void Topology::AddHosts() {
  const ScenarioCluster& cluster = scenario_.cluster;
  for (std::string& name : GetHostNames(cluster)) {
    const auto index = static_cast<HostIndex>(hosts_.size());
    host_indexes_.emplace(name, index);
    HostPlan& host = hosts_.emplace_back(HostPlan{.name = std::move(name)});
    if (index < cluster.racks * cluster.hosts_per_rack) {
      host.rack = index / cluster.hosts_per_rack;
    } else {
      host.pool = kBackendPool;
    }
  }
}

void Topology::AddBackends() {
  const ScenarioBackends& backends = scenario_.backends;
  std::vector<HostIndex> hosts = ListRackHosts(scenario_.cluster, backends.racks);
  if (hosts.empty()) {
    const uint32_t backend_hosts = scenario_.cluster.backend_hosts;
    hosts.resize(backend_hosts > 0 ? backend_hosts : hosts_.size());
    std::iota(hosts.begin(), hosts.end(), hosts_.size() - hosts.size());
  }
  for (VmIndex vm = 0; vm < backends.count; ++vm) {
    const HostIndex host = hosts[backends.count < hosts.size() ? vm * hosts.size() / backends.count
                                                               : vm % hosts.size()];
    vms_.push_back({.start_host = host});
    hosts_[host].vms.push_back(vm);
  }
}

absl::Status Topology::AddGuests(uint32_t group_index) {
  const GuestGroup& group = scenario_.guests[group_index];
  std::vector<HostIndex> hosts;
  for (const std::string& name : GetGroupHosts(scenario_.cluster, group))
    hosts.push_back(host_indexes_.at(name));
  if (group.anti_affinity_size > hosts.size() && group.per_host > 1) {
    return absl::InvalidArgumentError(fmt::format(
        "guests \"{}\": anti_affinity_size is {}, but the group starts on only {} hosts",
        group.name, group.anti_affinity_size, hosts.size()));
  }
  if (group.granted_pages_per_channel > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("guests \"{}\": granted_pages_per_channel is {}, and the limit is {}",
                    group.name, group.granted_pages_per_channel, UINT16_MAX));
  }
  group_starts_.push_back(GetVmCount());
  for (const HostIndex host : hosts) {
    for (uint32_t slot = 0; slot < group.per_host; ++slot) {
      hosts_[host].vms.push_back(GetVmCount());
      vms_.push_back({.start_host = host, .group = group_index});
    }
  }
  return absl::OkStatus();
}

// A scope with only one guest of the group widens to the next.
void Topology::FormSiblingCircles(uint32_t group_index) {
  const GuestGroup& group = scenario_.guests[group_index];
  const VmIndex begin = group_starts_[group_index];
  const VmIndex end = group_starts_[group_index + 1];
  uint32_t size = group.per_host;
  if (size == 1 || group.sibling_scope != SiblingScope::kHost) {
    size *= group.hosts.empty() ? scenario_.cluster.hosts_per_rack
                                : static_cast<uint32_t>(group.hosts.size());
  }
  if (size == 1 || group.sibling_scope == SiblingScope::kFleet) size = end - begin;

  Random random(DeriveSeed(scenario_.seed, SeedUse::kSiblingOrder, group_index));
  for (VmIndex first = begin; first < end; first += size) {
    const std::span<VmIndex> circle = std::span(sibling_order_).subspan(first, size);
    std::iota(circle.begin(), circle.end(), first);
    for (uint32_t position = 0; position < size; ++position) {
      std::swap(circle[position], circle[position + random.DrawBelow(size - position)]);
      vms_[circle[position]].circle = {first, size};
      vms_[circle[position]].circle_position = position;
    }
  }
}

// A guest uses consecutive backends, counted around the circle of all of them.
void Topology::AssignBackends() {
  const uint64_t backend_count = scenario_.backends.count;
  backend_guests_.resize(backend_count);
  std::vector<VmIndex> guests;
  for (const HostPlan& host : hosts_) {
    std::ranges::copy_if(host.vms, std::back_inserter(guests),
                         [&](VmIndex vm) { return CountBackendInbound(vm) > 0; });
  }
  uint64_t slot_count = 0;
  for (uint64_t position = 0; position < guests.size(); ++position) {
    const VmIndex guest = guests[position];
    const uint32_t fanout = GetBackendFanout(guest);
    uint64_t first = slot_count % backend_count;
    if (scenario_.backends.affinity == BackendAffinity::kRack) {
      const uint64_t block = backend_count % fanout == 0 ? fanout : 1;
      first = position * (backend_count / block) / guests.size() * block;
    }
    slot_count += fanout;
    vms_[guest].first_backend = static_cast<VmIndex>(first);
    for (uint32_t slot = 0; slot < fanout; ++slot) {
      backend_guests_[GetBackend(guest, slot)].push_back(guest);
    }
  }
}

void Topology::RankChannels() {
  std::map<uint64_t, HostRanking> rankings_by_count;
  for (HostIndex host = 0; host < hosts_.size(); ++host) {
    uint64_t count = 0;
    for (const VmIndex vm : hosts_[host].vms) {
      vms_[vm].first_host_channel = static_cast<uint32_t>(count);
      count += CountRegularInbound(vm);
    }
    const auto [entry, is_new] = rankings_by_count.try_emplace(count);
    if (is_new) {
      entry->second = {.channel_count = count,
                       .stride = FindCoprimeStride(count),
                       .total_weight = SumZipfWeights(count, scenario_.traffic.zipf_exponent)};
    }
    rankings_.push_back(entry->second);
    rankings_.back().offset =
        Random(DeriveSeed(scenario_.seed, SeedUse::kRanking, host)).DrawBelow(count);
  }
}

// A VM that has not moved is on its start host, so the steps and start hosts decide this.
void Topology::MarkMigratingVms() {
  for (const ScenarioStep& step : scenario_.steps) {
    if (step.action == StepAction::kMigrate) {
      for (const VmIndex vm : SelectVms(step.group, step.count)) vms_[vm].may_migrate = true;
    }
    if (step.action != StepAction::kDrain) continue;
    for (const std::string& name : GetStepHosts(scenario_.cluster, step)) {
      const std::optional<HostIndex> host = FindHost(name);
      if (!host) continue;
      for (const VmIndex vm : hosts_[*host].vms) vms_[vm].may_migrate = true;
    }
  }
}

absl::Status Topology::SizeOutboundTables() {
  std::vector<uint64_t> channel_counts(vms_.size());
  std::vector<uint64_t> mapping_counts(vms_.size());
  const auto add_channels = [&](VmIndex initiator, uint64_t count, uint64_t pages_per_channel) {
    channel_counts[initiator] += count;
    mapping_counts[initiator] += count * pages_per_channel;
  };
  for (VmIndex vm = 0; vm < GetVmCount(); ++vm) {
    for (uint32_t probe = 0; probe < kMaxProbeCount && HasProbers(vm); ++probe) {
      add_channels(GetProber(vm, probe), 1, kPagesPerProbe);
    }
    if (IsBackend(vm)) continue;
    const uint64_t pages_per_channel = 1 + GetGroup(vm).granted_pages_per_channel;
    add_channels(vm, CountSiblingOutbound(vm), pages_per_channel);
    for (uint32_t slot = 0; slot < GetBackendFanout(vm); ++slot) {
      const VmIndex backend = GetBackend(vm, slot);
      add_channels(backend, CountBackendChannels(backend, vm), pages_per_channel);
    }
  }
  for (VmIndex vm = 0; vm < GetVmCount(); ++vm) {
    const uint64_t port_count = channel_counts[vm] + CountRegularInbound(vm);
    if (port_count + kMaxProbeCount > kMaxTableIndex || mapping_counts[vm] > kMaxGrantIndex) {
      return absl::InvalidArgumentError(fmt::format(
          "VM {} needs {} ports and {} mappings, and the limits are {} and {}: use more backends, "
          "or fewer channels or granted pages",
          GetVmName(vm), port_count + kMaxProbeCount, mapping_counts[vm], kMaxTableIndex,
          kMaxGrantIndex));
    }
    vms_[vm].outbound_capacity = static_cast<uint32_t>(channel_counts[vm]);
  }
  return absl::OkStatus();
}

// Gives the VM as many probe channels as fit. Fewer than two are of no use.
absl::Status Topology::FitVm(VmIndex vm) {
  const uint64_t working_set_pages = !IsBackend(vm) && GetGroup(vm).dirty_rate > 0 ? 1 : 0;
  uint8_t& probe_count = vms_[vm].probe_count;
  probe_count = HasProbers(vm) ? kMaxProbeCount : 0;
  while (true) {
    const VmLayout layout = GetPageLayout(vm);
    const uint64_t grant_count = layout.inbound.GetPageOffset(layout.inbound.GetCount());
    const uint64_t page_count = layout.first_channel_page + grant_count + working_set_pages;
    if (page_count <= layout.page_count && grant_count <= kMaxGrantIndex) return absl::OkStatus();
    if (probe_count > 0) {
      probe_count = probe_count > 2 ? probe_count - 1 : 0;
    } else if (grant_count > kMaxGrantIndex) {
      return absl::InvalidArgumentError(fmt::format(
          "VM {} grants {} pages, and the limit is {}: use fewer channels or granted pages",
          GetVmName(vm), grant_count, kMaxGrantIndex));
    } else {
      return absl::InvalidArgumentError(fmt::format(
          "VM {} has {} KiB of memory, but its {} channels and {} granted pages need {} KiB: "
          "raise its memory, or use fewer channels or granted pages",
          GetVmName(vm), GetMemoryBytes(vm) / 1024, layout.GetEndCount(), grant_count,
          page_count * kPageSize / 1024));
    }
  }
}

absl::Status Topology::CheckHostCapacity() const {
  for (const HostPlan& host : hosts_) {
    uint64_t total_bytes = 0;
    for (const VmIndex vm : host.vms) total_bytes += GetMemoryBytes(vm);
    const uint64_t host_bytes = scenario_.cluster.GetHostSettings(host.name).host_memory_bytes;
    if (total_bytes > host_bytes) {
      return absl::InvalidArgumentError(fmt::format(
          "the {} VMs that start on host {} have {} bytes of memory, but host_memory is {} bytes",
          host.vms.size(), host.name, total_bytes, host_bytes));
    }
  }
  return absl::OkStatus();
}

}  // namespace cutover
