#include "workload/topology.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "workload/content.h"

namespace cutover {

std::optional<HostIndex> Topology::FindHost(std::string_view name) const {
  const auto entry = host_indexes_.find(absl::string_view(name.data(), name.size()));
  if (entry == host_indexes_.end()) return std::nullopt;
  return entry->second;
}

std::optional<VmIndex> Topology::FindVm(VmId id) const {
  const uint64_t index = static_cast<uint64_t>(id) - 1;
  if (index >= vms_.size()) return std::nullopt;
  return static_cast<VmIndex>(index);
}

std::string Topology::GetVmName(VmIndex vm) const {
  if (IsBackend(vm)) return fmt::format("{}-{}", kBackendGroupName, vm);
  return fmt::format("{}-{}", GetGroup(vm).name, vm - group_starts_[vms_[vm].group]);
}

v1::VmSpec Topology::GetVmSpec(VmIndex vm) const {
  v1::VmSpec spec;
  spec.set_id(static_cast<uint64_t>(GetVmId(vm)));
  spec.set_name(GetVmName(vm));
  spec.set_memory_bytes(GetMemoryBytes(vm));
  spec.set_has_program(true);
  if (IsBackend(vm)) {
    spec.set_pool(std::string(kBackendPool));
    return spec;
  }
  const GuestGroup& group = GetGroup(vm);
  spec.set_priority(group.priority);
  if (group.anti_affinity_size > 1) {
    const uint32_t set_index = GetStripedPosition(vm) / group.anti_affinity_size;
    spec.set_anti_affinity_group(fmt::format("{}-{}", group.name, set_index));
  }
  return spec;
}

uint32_t Topology::GetStripedPosition(VmIndex guest) const {
  const uint32_t group = vms_[guest].group;
  const uint32_t per_host = GetGroup(guest).per_host;
  const uint32_t host_count = (group_starts_[group + 1] - group_starts_[group]) / per_host;
  const uint32_t position = guest - group_starts_[group];
  return (position % per_host * host_count) + (position / per_host);
}

uint64_t Topology::GetMemoryBytes(VmIndex vm) const {
  return IsBackend(vm) ? scenario_.backends.memory_bytes : GetGroup(vm).memory_bytes;
}

bool Topology::IsNative(VmIndex vm) const {
  return (IsBackend(vm) ? scenario_.backends.execution : GetGroup(vm).execution) ==
         ExecutionMode::kNative;
}

uint64_t Topology::GetResidentBytes(VmIndex vm) const {
  if (IsBackend(vm)) return GetMemoryBytes(vm);
  const uint64_t page_count = GetMemoryBytes(vm) / kPageSize;
  return std::llround(static_cast<double>(page_count) * GetGroup(vm).resident_fraction) * kPageSize;
}

std::vector<VmIndex> Topology::SelectVms(std::string_view group, uint32_t count) const {
  std::vector<VmIndex> selected;
  if (group == kBackendGroupName) {
    selected.resize(scenario_.backends.count);
    std::iota(selected.begin(), selected.end(), 0);
  }
  for (size_t index = 0; index < scenario_.guests.size(); ++index) {
    if (scenario_.guests[index].name != group) continue;
    selected.resize(group_starts_[index + 1] - group_starts_[index]);
    for (VmIndex vm = group_starts_[index]; vm < group_starts_[index + 1]; ++vm) {
      selected[GetStripedPosition(vm)] = vm;
    }
  }
  selected.resize(std::min<size_t>(selected.size(), count));
  return selected;
}

InboundLayout Topology::GetInboundLayout(VmIndex vm) const {
  return {.regular_count = CountRegularInbound(vm),
          .probe_count = GetProbeCount(vm),
          .data_page_count = IsBackend(vm) ? 0 : GetGroup(vm).granted_pages_per_channel};
}

VmLayout Topology::GetPageLayout(VmIndex vm) const {
  VmLayout layout;
  layout.vm = vm;
  layout.inbound = GetInboundLayout(vm);
  layout.page_count = static_cast<PageIndex>(GetMemoryBytes(vm) / kPageSize);
  layout.outbound_count = vms_[vm].outbound_capacity;
  layout.first_channel_page =
      static_cast<PageIndex>((layout.GetTableBytes() + kPageSize - 1) / kPageSize);
  return layout;
}

VmLayout Topology::GetLayout(VmIndex vm) const {
  VmLayout layout = GetPageLayout(vm);
  const std::vector<ChannelPlan> outbound = ListOutboundChannels(vm);
  layout.outbound_count = static_cast<uint32_t>(outbound.size());
  for (const ChannelPlan& channel : outbound) {
    layout.outbound_share += channel.traffic_share;
    if (channel.inbound_index < CountRegularInbound(channel.target)) {
      ++layout.regular_outbound_count;
    }
  }
  for (uint32_t index = 0; index < layout.inbound.regular_count; ++index) {
    layout.inbound_share += GetTrafficShare(vm, index);
  }

  const auto resident_page_count = static_cast<uint32_t>(GetResidentBytes(vm) / kPageSize);
  layout.first_resident_page = layout.page_count - resident_page_count;
  if (IsBackend(vm) || GetGroup(vm).dirty_rate == 0) return layout;

  const GuestGroup& group = GetGroup(vm);
  layout.working_set_page_count = static_cast<uint32_t>(
      std::clamp<int64_t>(std::llround(resident_page_count * group.working_set_fraction), 1,
                          layout.page_count - layout.GetFirstBulkPage()));
  layout.store_stride = static_cast<uint32_t>(FindCoprimeStride(layout.working_set_page_count));
  layout.store_bytes = group.dirty_bytes_per_page;
  layout.stores_per_second = static_cast<double>(group.dirty_rate) / kPageSize;
  return layout;
}

}  // namespace cutover
