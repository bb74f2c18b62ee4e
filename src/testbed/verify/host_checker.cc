#include "verify/host_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>

#include "verify/final_state.h"

namespace cutover {
namespace {

void AppendTakenNotifications(const FinalState& state, Ledger& findings) {
  const VmLayout& layout = state.layout;
  if (!state.topology.GetScenario().MayLoseVms()) {
    findings.Append(NotifyCount{.target = layout.vm, .count = state.registers.taken_notify_count});
    return;
  }
  std::map<VmIndex, uint64_t> counts_by_peer;
  const uint32_t inbound_count = layout.inbound.GetCount();
  for (uint32_t end = 0; end < layout.GetEndCount(); ++end) {
    const VmIndex peer =
        end < inbound_count
            ? state.inbound.at(end).initiator
            : state.Load<OutboundChannel>(layout.GetOutboundAddress(end - inbound_count)).target;
    // A corrupt table is the memory check's finding.
    if (peer >= state.topology.GetVmCount()) continue;
    counts_by_peer[peer] += state.Load<Backlog>(layout.GetBacklogAddress(end)).taken_notify_count;
  }
  for (const auto& [peer, count] : counts_by_peer)
    findings.Append(NotifyCount{peer, layout.vm, count});
}

}  // namespace

ExemptPeer FinalState::GetExemption(VmIndex peer) const {
  const auto entry = std::ranges::lower_bound(exempt_peers, peer, {}, &ExemptPeer::vm);
  return entry != exempt_peers.end() && entry->vm == peer ? *entry : ExemptPeer{.vm = peer};
}

void FinalState::AddViolation(ViolationKind kind, std::string_view detail, uint64_t count) const {
  violations.Add(kind, fmt::format("{}: {}", topology.GetVmName(layout.vm), detail), count);
}

absl::StatusOr<HostChecker> HostChecker::Create(const Topology& topology, std::string_view claims) {
  const absl::StatusOr<LedgerReader> reader = LedgerReader::Parse(claims);
  if (!reader.ok()) return reader.status();
  HostChecker checker(topology);
  reader->VisitRecords<SurvivingVm>([&](const SurvivingVm& running) {
    checker.host_ = running.host;
    if (running.vm < topology.GetVmCount()) checker.vms_.push_back(running.vm);
  });
  reader->CopyRecords(checker.claims_);
  reader->CopyRecords(checker.exempt_peers_);
  return checker;
}

std::string HostChecker::CheckVm(VmIndex vm, const VmInspection& inspection,
                                 PageModel& model) const {
  Ledger findings;
  ViolationLog violations(findings);
  FinalState state{.topology = *topology_,
                   .inspection = inspection,
                   .layout = topology_->GetLayout(vm),
                   .registers = std::bit_cast<GuestRegisters>(inspection.registers),
                   .exempt_peers = exempt_peers_,
                   .violations = violations};
  findings.Append(CheckedVm{vm, host_});
  for (const ChannelPlan& channel : topology_->ListInboundChannels(vm)) {
    state.inbound.push_back({channel.initiator, {}, state.GetExemption(channel.initiator)});
  }
  for (const ChannelClaim& claim :
       std::ranges::equal_range(claims_, vm, {}, &ChannelClaim::target)) {
    if (claim.target_port - 1 < state.inbound.size()) {
      state.inbound[claim.target_port - 1].claim = claim;
    }
  }

  if (inspection.memory->GetPageCount() != state.layout.page_count) {
    state.AddViolation(ViolationKind::kMemoryMismatch,
                       fmt::format("it has {} pages; expected {}",
                                   inspection.memory->GetPageCount(), state.layout.page_count));
    return findings.Export();
  }
  CheckMemory(state, model);
  // A run that failed while VMs connected has no channels to check.
  if (state.registers.origin != 0) {
    AppendTakenNotifications(state, findings);
    CheckNotifications(state);
    CheckPorts(state);
    CheckGrants(state);
    CheckOperationsEnded(state);
  }
  return findings.Export();
}

}  // namespace cutover
