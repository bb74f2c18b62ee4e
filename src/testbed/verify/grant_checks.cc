#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "verify/final_state.h"

namespace cutover {
namespace {

std::string DescribeEntry(const GrantEntry& grant) {
  if (grant.IsFree()) return "free";
  return fmt::format("page {} {} for VM id {} with map count {}", grant.page,
                     grant.access == GrantEntry::Access::kWritable ? "writable" : "read-only",
                     static_cast<uint64_t>(grant.remote), grant.map_count);
}

std::string DescribeEntry(const Mapping& mapping) {
  if (mapping.IsFree()) return "free";
  return fmt::format("{} grant {} of VM id {}",
                     mapping.state == Mapping::State::kMapped ? "mapped to" : "waiting for",
                     mapping.ref, static_cast<uint64_t>(mapping.remote));
}

template <typename Entry>
void CompareTables(const FinalState& state, std::string_view entry_name, std::vector<Entry> actual,
                   std::vector<Entry> expected) {
  actual.resize(std::max(actual.size(), expected.size()));
  expected.resize(actual.size());
  for (size_t index = 1; index < actual.size(); ++index) {
    if (HaveSameBytes(actual[index], expected[index])) continue;
    state.AddViolation(ViolationKind::kChannelState,
                       fmt::format("{} {} is {}; expected {}", entry_name, index,
                                   DescribeEntry(actual[index]), DescribeEntry(expected[index])));
  }
}

std::vector<GrantEntry> ListExpectedGrants(const FinalState& state) {
  const std::vector<GrantEntry>& actual = state.inspection.grants;
  std::vector<GrantEntry> grants(1);
  for (uint32_t index = 0; index < state.inbound.size(); ++index) {
    const ClaimedChannel& channel = state.inbound[index];
    for (PageIndex page = state.layout.GetRingPage(index);
         page < state.layout.GetRingPage(index + 1); ++page) {
      // A lost peer's mappings are released once the VM has learned of the loss.
      const bool is_released = channel.exemption.is_lost != 0 && grants.size() < actual.size() &&
                               actual[grants.size()].map_count == 0;
      grants.push_back({Topology::GetVmId(channel.initiator), is_released ? 0U : 1U, page,
                        GrantEntry::Access::kWritable});
    }
  }
  return grants;
}

std::vector<Mapping> ListExpectedMappings(const FinalState& state) {
  std::vector<Mapping> mappings(1);
  for (uint32_t index = 0; index < state.layout.outbound_count; ++index) {
    const auto channel = state.Load<OutboundChannel>(state.layout.GetOutboundAddress(index));
    for (uint32_t offset = 0;
         offset <= channel.data_page_count && mappings.size() <= kMaxGrantIndex; ++offset) {
      mappings.push_back({Topology::GetVmId(channel.target), channel.first_grant + offset,
                          Mapping::State::kMapped});
    }
  }
  return mappings;
}

}  // namespace

void CheckGrants(const FinalState& state) {
  CompareTables(state, "grant", state.inspection.grants, ListExpectedGrants(state));
  CompareTables(state, "handle", state.inspection.mappings, ListExpectedMappings(state));
}

}  // namespace cutover
