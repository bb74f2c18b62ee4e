// The channels of a topology, computed from a VM's index.
//
// A guest's inbound channels are those from its backends, dealt out in turn, then those from its
// siblings, then the probes. Sibling channel n of every guest in a circle leads the same distance
// around it, so each end can compute the other.
#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/random.h"
#include "workload/content.h"
#include "workload/topology.h"

namespace cutover {
namespace {

void SortAndDeduplicate(std::vector<VmIndex>& vms) {
  std::ranges::sort(vms);
  vms.erase(std::unique(vms.begin(), vms.end()), vms.end());
}

}  // namespace

uint32_t Topology::GetBackendFanout(VmIndex guest) const {
  return std::min(
      {scenario_.backends.per_guest, scenario_.backends.count, GetGroup(guest).backend_channels});
}

VmIndex Topology::GetBackend(VmIndex guest, uint32_t slot) const {
  return (vms_[guest].first_backend + slot) % scenario_.backends.count;
}

uint32_t Topology::CountBackendInbound(VmIndex vm) const {
  return IsBackend(vm) || GetBackendFanout(vm) == 0 ? 0 : GetGroup(vm).backend_channels;
}

const std::vector<VmIndex>& Topology::GetBackendGuests(VmIndex backend) const {
  return backend_guests_[backend];
}

uint32_t Topology::CountBackendChannels(VmIndex backend, VmIndex guest) const {
  const uint32_t channel_count = CountBackendInbound(guest);
  if (channel_count == 0) return 0;
  const uint32_t backend_count = scenario_.backends.count;
  const uint32_t slot = (backend + backend_count - vms_[guest].first_backend) % backend_count;
  const uint32_t fanout = GetBackendFanout(guest);
  return slot < fanout ? (channel_count - slot + fanout - 1) / fanout : 0;
}

// With an odd sibling_channels, each guest at an even position opens one more to its successor.
uint32_t Topology::CountSiblingOutbound(VmIndex guest) const {
  const VmPlan& plan = vms_[guest];
  if (plan.circle.size < 2) return 0;
  const uint32_t total = GetGroup(guest).sibling_channels;
  const bool has_extra =
      plan.circle_position % 2 == 0 && plan.circle_position + 1 < plan.circle.size;
  return (total / 2) + (has_extra ? total % 2 : 0);
}

uint32_t Topology::CountRegularInbound(VmIndex vm) const {
  const VmPlan& plan = vms_[vm];
  if (plan.circle.size < 2) return CountBackendInbound(vm);
  const uint32_t total = GetGroup(vm).sibling_channels;
  return CountBackendInbound(vm) + (total / 2) + (plan.circle_position % 2 * (total % 2));
}

VmIndex Topology::GetSibling(VmIndex guest, uint32_t sibling_index, bool is_outbound) const {
  const VmPlan& plan = vms_[guest];
  const uint32_t size = plan.circle.size;
  uint64_t distance = 1;
  if (sibling_index < GetGroup(guest).sibling_channels / 2) {
    const uint64_t seed = DeriveSeed(scenario_.seed, SeedUse::kSiblingDistance, plan.circle.first);
    distance += Random(CombineSeeds(seed, sibling_index)).DrawBelow(size - 1);
  }
  const uint64_t position = plan.circle_position + (is_outbound ? distance : size - distance);
  return sibling_order_[plan.circle.first + (position % size)];
}

VmIndex Topology::GetInitiator(VmIndex target, uint32_t inbound_index) const {
  const uint32_t backend_count = CountBackendInbound(target);
  if (inbound_index < backend_count) {
    return GetBackend(target, inbound_index % GetBackendFanout(target));
  }
  return GetSibling(target, inbound_index - backend_count, /*is_outbound=*/false);
}

double Topology::GetTrafficShare(VmIndex target, uint32_t inbound_index) const {
  const HostRanking& ranking = rankings_[GetStartHost(target)];
  const uint64_t position = vms_[target].first_host_channel + inbound_index;
  const uint64_t rank =
      1 + (((position * ranking.stride) + ranking.offset) % ranking.channel_count);
  return GetGroup(target).traffic_factor *
         std::pow(static_cast<double>(rank), -scenario_.traffic.zipf_exponent) /
         ranking.total_weight;
}

bool Topology::HasProbers(VmIndex vm) const {
  return MayMigrate(vm) &&
         (IsBackend(vm) ? !backend_guests_[vm].empty() : CountRegularInbound(vm) > 0);
}

VmIndex Topology::GetProber(VmIndex vm, uint32_t probe_index) const {
  Random random(CombineSeeds(DeriveSeed(scenario_.seed, SeedUse::kProber, vm), probe_index));
  if (IsBackend(vm)) return backend_guests_[vm][random.DrawBelow(backend_guests_[vm].size())];
  return GetInitiator(vm, static_cast<uint32_t>(random.DrawBelow(CountRegularInbound(vm))));
}

std::vector<VmIndex> Topology::ListPeers(VmIndex vm) const {
  std::vector<VmIndex> peers;
  if (IsBackend(vm)) {
    peers = backend_guests_[vm];
  } else {
    for (uint32_t slot = 0; slot < GetBackendFanout(vm); ++slot) {
      peers.push_back(GetBackend(vm, slot));
    }
    for (uint32_t index = CountBackendInbound(vm); index < CountRegularInbound(vm); ++index) {
      peers.push_back(GetInitiator(vm, index));
    }
    for (uint32_t index = 0; index < CountSiblingOutbound(vm); ++index) {
      peers.push_back(GetSibling(vm, index, /*is_outbound=*/true));
    }
  }
  SortAndDeduplicate(peers);
  return peers;
}

std::vector<VmIndex> Topology::ListHostPeers(HostIndex host) const {
  std::vector<VmIndex> peers;
  for (const VmIndex vm : hosts_[host].vms) {
    std::ranges::copy(ListPeers(vm), std::back_inserter(peers));
  }
  SortAndDeduplicate(peers);
  return peers;
}

std::vector<ChannelPlan> Topology::ListInboundChannels(VmIndex vm) const {
  std::vector<ChannelPlan> channels;
  const uint32_t regular_count = CountRegularInbound(vm);
  for (uint32_t index = 0; index < regular_count; ++index) {
    channels.push_back({GetInitiator(vm, index), vm, index, GetTrafficShare(vm, index)});
  }
  for (uint32_t probe = 0; probe < GetProbeCount(vm); ++probe) {
    channels.push_back({GetProber(vm, probe), vm, regular_count + probe, 0});
  }
  return channels;
}

std::vector<ChannelPlan> Topology::ListRegularOutbound(VmIndex vm) const {
  std::vector<ChannelPlan> channels;
  const auto add_channel = [&](VmIndex target, uint32_t index) {
    channels.push_back({vm, target, index, GetTrafficShare(target, index)});
  };
  if (!IsBackend(vm)) {
    for (uint32_t index = 0; index < CountSiblingOutbound(vm); ++index) {
      const VmIndex target = GetSibling(vm, index, /*is_outbound=*/true);
      add_channel(target, CountBackendInbound(target) + index);
    }
    return channels;
  }
  const uint32_t backend_count = scenario_.backends.count;
  for (const VmIndex guest : backend_guests_[vm]) {
    const uint32_t slot = (vm + backend_count - vms_[guest].first_backend) % backend_count;
    const uint32_t fanout = GetBackendFanout(guest);
    for (uint32_t index = slot; index < CountBackendInbound(guest); index += fanout) {
      add_channel(guest, index);
    }
  }
  return channels;
}

std::vector<ChannelPlan> Topology::ListOutboundChannels(VmIndex vm) const {
  std::vector<ChannelPlan> channels = ListRegularOutbound(vm);
  std::ranges::sort(channels, [](const ChannelPlan& left, const ChannelPlan& right) {
    return std::tie(right.traffic_share, left.target, left.inbound_index) <
           std::tie(left.traffic_share, right.target, right.inbound_index);
  });
  for (const VmIndex peer : ListPeers(vm)) {
    for (uint32_t probe = 0; probe < GetProbeCount(peer); ++probe) {
      if (GetProber(peer, probe) != vm) continue;
      channels.push_back({vm, peer, CountRegularInbound(peer) + probe, 0});
    }
  }
  return channels;
}

}  // namespace cutover
