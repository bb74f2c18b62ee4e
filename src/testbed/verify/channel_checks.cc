#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "verify/final_state.h"

namespace cutover {
namespace {

PortStatus GetPort(const FinalState& state, PortNumber port) {
  return port < state.inspection.ports.size() ? state.inspection.ports[port] : PortStatus{};
}

bool IsBoundTo(const PortStatus& status, VmIndex remote) {
  return status.state == PortState::kBound && status.remote == Topology::GetVmId(remote);
}

std::string DescribePort(const PortStatus& status) {
  if (status.state == PortState::kFree) return "free";
  if (status.state == PortState::kUnbound) return "unbound";
  return fmt::format("bound to port {} of VM id {}", status.remote_port,
                     static_cast<uint64_t>(status.remote));
}

void CheckInboundPort(const FinalState& state, PortNumber port, const ClaimedChannel& channel) {
  const PortStatus status = GetPort(state, port);
  const ChannelClaim& claim = channel.claim;
  const bool is_claim_complete = channel.exemption.has_missing_claims == 0;
  const auto add_violation = [&](std::string_view detail) {
    state.AddViolation(ViolationKind::kChannelState,
                       fmt::format("port {}, whose peer is {}, {}", port,
                                   state.topology.GetVmName(channel.initiator), detail));
  };
  if (status.bind_count < 1 + claim.acknowledged_rebind_count ||
      (is_claim_complete && status.bind_count > 1 + claim.issued_rebind_count)) {
    add_violation(fmt::format("was bound {} times after 1 bind and {} acknowledged rebinds",
                              status.bind_count, claim.acknowledged_rebind_count));
  } else if (channel.exemption.is_lost != 0) {
    if (status.state == PortState::kFree) add_violation("is free");
  } else if (!IsBoundTo(status, channel.initiator) ||
             (is_claim_complete && claim.port != 0 && status.remote_port != claim.port)) {
    add_violation(fmt::format("is {}", DescribePort(status)));
  }
}

void CheckOutboundPort(const FinalState& state, const OutboundChannel& channel) {
  // A corrupt table is the memory check's finding.
  if (channel.target >= state.topology.GetVmCount()) return;
  if (state.GetExemption(channel.target).is_lost != 0) return;
  const PortStatus status = GetPort(state, channel.port);
  if (IsBoundTo(status, channel.target) && status.remote_port == channel.remote_port) return;
  state.AddViolation(ViolationKind::kChannelState,
                     fmt::format("its end of the channel to {} port {} is {}",
                                 state.topology.GetVmName(channel.target), channel.remote_port,
                                 DescribePort(status)));
}

}  // namespace

void CheckNotifications(const FinalState& state) {
  for (uint32_t index = 0; index < state.inbound.size(); ++index) {
    const ClaimedChannel& channel = state.inbound[index];
    const auto header =
        state.Load<RingHeader>(state.layout.GetRingAddress(index) + offsetof(SharedRing, header));
    if (header.seen_stamp < channel.claim.acknowledged_stamp) {
      state.AddViolation(
          ViolationKind::kLostNotification,
          fmt::format("port {} saw stamp {}, but {} was told that the notification after stamp {} "
                      "arrived",
                      index + 1, header.seen_stamp, state.topology.GetVmName(channel.initiator),
                      channel.claim.acknowledged_stamp),
          channel.claim.acknowledged_stamp - header.seen_stamp);
    }
    if (header.request_producer != header.response_consumer && channel.exemption.is_lost == 0) {
      state.AddViolation(
          ViolationKind::kLostNotification,
          fmt::format("the ring of port {} hangs with {} requests, {} responses and {} consumed",
                      index + 1, header.request_producer, header.response_producer,
                      header.response_consumer));
    }
  }
  for (PortNumber port = 1; port < state.inspection.ports.size(); ++port) {
    if (!state.inspection.ports[port].is_pending) continue;
    state.AddViolation(ViolationKind::kLostNotification,
                       fmt::format("port {} is pending, but no interrupt was raised", port));
  }
}

void CheckPorts(const FinalState& state) {
  const VmLayout& layout = state.layout;
  for (uint32_t index = 0; index < state.inbound.size(); ++index) {
    CheckInboundPort(state, index + 1, state.inbound[index]);
  }
  std::vector<bool> is_used(state.inspection.ports.size());
  for (uint32_t index = 0; index < layout.outbound_count; ++index) {
    const auto channel = state.Load<OutboundChannel>(layout.GetOutboundAddress(index));
    CheckOutboundPort(state, channel);
    if (channel.port < is_used.size()) is_used[channel.port] = true;
  }
  for (PortNumber port = layout.inbound.GetCount() + 1; port < is_used.size(); ++port) {
    const PortStatus& status = state.inspection.ports[port];
    if (is_used[port] || status.state != PortState::kBound) continue;
    const std::optional<VmIndex> remote = state.topology.FindVm(status.remote);
    if (remote && state.GetExemption(*remote).is_lost != 0) continue;
    state.AddViolation(ViolationKind::kChannelState,
                       fmt::format("port {} was closed, but is {}", port, DescribePort(status)));
  }
}

void CheckOperationsEnded(const FinalState& state) {
  // The program's own count is negative if a completion was delivered twice.
  const auto outstanding_count = static_cast<int64_t>(state.registers.outstanding_call_count);
  const uint64_t unfinished_count =
      std::max<uint64_t>(state.inspection.unfinished_call_count, std::abs(outstanding_count));
  if (unfinished_count > 0) {
    state.AddViolation(ViolationKind::kUnresolvedOperation,
                       fmt::format("its program awaits {} completions, and its host holds {} calls",
                                   outstanding_count, state.inspection.unfinished_call_count),
                       unfinished_count);
  }
  for (uint32_t end = 0; end < state.layout.GetEndCount(); ++end) {
    const uint64_t count = state.Load<Backlog>(state.layout.GetBacklogAddress(end)).CountWaiting();
    if (count == 0 || (end < state.inbound.size() && state.inbound[end].exemption.is_lost != 0)) {
      continue;
    }
    state.AddViolation(ViolationKind::kUnresolvedOperation,
                       fmt::format("{} operations of channel end {} wait for room", count, end),
                       count);
  }
  if (state.registers.stage != WorkloadStage::kStopped) {
    state.AddViolation(ViolationKind::kUnresolvedOperation,
                       "its program has not reached the end of its schedule");
  }
}

}  // namespace cutover
