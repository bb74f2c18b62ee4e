#include "workload/image.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "workload/content.h"
#include "workload/memory_corpus.h"

namespace cutover {
namespace {

// Vose's algorithm.
std::vector<AliasEntry> BuildAliasTable(std::span<const ChannelPlan> channels, double total_share) {
  std::vector<AliasEntry> table(channels.size());
  std::vector<double> weights(channels.size());
  std::vector<uint32_t> light;
  std::vector<uint32_t> heavy;
  for (uint32_t index = 0; index < channels.size(); ++index) {
    table[index] = {.threshold = UINT32_MAX, .alias = index};
    if (total_share == 0) continue;
    weights[index] =
        channels[index].traffic_share / total_share * static_cast<double>(channels.size());
    (weights[index] < 1 ? light : heavy).push_back(index);
  }
  while (!light.empty() && !heavy.empty()) {
    const uint32_t index = light.back();
    const uint32_t alias = heavy.back();
    light.pop_back();
    table[index] = {static_cast<uint32_t>(std::max(weights[index], 0.0) * UINT32_MAX), alias};
    weights[alias] -= 1 - weights[index];
    if (weights[alias] < 1) {
      heavy.pop_back();
      light.push_back(alias);
    }
  }
  return table;
}

template <typename Record>
void PutRecord(std::vector<uint8_t>& tables, uint64_t address, const Record& record) {
  std::memcpy(tables.data() + address, &record, sizeof(Record));
}

void PutInboundChannels(const Topology& topology, const VmLayout& layout,
                        std::vector<uint8_t>& tables) {
  const std::vector<ChannelPlan> channels = topology.ListInboundChannels(layout.vm);
  std::vector<AliasEntry> draws = BuildAliasTable(
      std::span(channels).first(layout.inbound.regular_count), layout.inbound_share);
  draws.resize(channels.size());
  for (uint32_t index = 0; index < channels.size(); ++index) {
    PutRecord(tables, VmLayout::GetInboundAddress(index),
              InboundChannel{.draw = draws[index], .initiator = channels[index].initiator});
  }
}

// Ports and handles are those that the hypervisor will allocate, lowest first.
void PutOutboundChannels(const Topology& topology, const VmLayout& layout,
                         std::vector<uint8_t>& tables) {
  const std::vector<ChannelPlan> channels = topology.ListOutboundChannels(layout.vm);
  std::vector<AliasEntry> draws = BuildAliasTable(
      std::span(channels).first(layout.regular_outbound_count), layout.outbound_share);
  draws.resize(channels.size());
  MappingHandle next_handle = 1;
  for (uint32_t index = 0; index < channels.size(); ++index) {
    const uint32_t inbound_index = channels[index].inbound_index;
    const InboundLayout remote = topology.GetInboundLayout(channels[index].target);
    const bool is_probe = remote.IsProbe(inbound_index);
    const OutboundChannel channel{
        .draw = draws[index],
        .target = channels[index].target,
        .port = layout.inbound.GetCount() + index + 1,
        .remote_port = inbound_index + 1,
        .first_handle = next_handle,
        .first_grant = static_cast<GrantRef>(remote.GetPageOffset(inbound_index) + 1),
        .data_page_count = static_cast<uint16_t>(remote.GetDataPageCount(inbound_index)),
        .is_probe = is_probe,
        .probe_index = static_cast<uint8_t>(is_probe ? inbound_index - remote.regular_count : 0)};
    PutRecord(tables, layout.GetOutboundAddress(index), channel);
    PutRecord(tables, layout.GetPortMapAddress(channel.port), index);
    next_handle += 1 + channel.data_page_count;
  }
}

}  // namespace

std::vector<uint8_t> BuildTables(const Topology& topology, const VmLayout& layout) {
  std::vector<uint8_t> tables(layout.GetProgressAddress(0));
  PutRecord(tables, 0, layout);
  PutInboundChannels(topology, layout, tables);
  PutOutboundChannels(topology, layout, tables);
  return tables;
}

void BuildImage(const Topology& topology, VmIndex vm, GuestMemory& memory) {
  const VmLayout layout = topology.GetLayout(vm);
  memory.Write(0, BuildTables(topology, layout));
  const uint64_t image_seed = DeriveSeed(topology.GetScenario().seed, SeedUse::kImage, vm);
  uint32_t next_ring = 0;
  for (PageIndex page = layout.first_channel_page; page < layout.page_count; ++page) {
    const bool is_ring =
        next_ring < layout.inbound.GetCount() && page == layout.GetRingPage(next_ring);
    if (is_ring) ++next_ring;
    const PortNumber ring_port = is_ring ? next_ring : 0;
    if (std::array<uint8_t, kPageSize> bytes;
        ReadCorpusPage(topology, layout, memory, page, ring_port, bytes)) {
      memory.Write(uint64_t{page} * kPageSize, bytes);
      continue;
    }
    FillImagePage(layout, image_seed, page, ring_port,
                  [&](uint32_t offset, uint32_t length, uint64_t seed) {
                    memory.Fill((uint64_t{page} * kPageSize) + offset, length, seed);
                  });
  }
}

bool ReadCorpusPage(const Topology& topology, const VmLayout& layout, const GuestMemory& memory,
                    PageIndex page, PortNumber ring_port, std::span<uint8_t, kPageSize> output) {
  const MemoryCorpus* const corpus = topology.GetCorpus(layout.vm);
  if (corpus == nullptr || ring_port != 0 || page < layout.first_resident_page ||
      memory.GetData() == nullptr) {
    return false;
  }
  corpus->ReadPage(DeriveSeed(topology.GetScenario().seed, SeedUse::kImage, layout.vm), page,
                   output);
  return true;
}

}  // namespace cutover
