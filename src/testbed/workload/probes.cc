#include "workload/probes.h"

#include <fmt/format.h>

#include <optional>
#include <tuple>
#include <utility>

#include "workload/initiator.h"
#include "workload/ring_backend.h"
#include "workload/ring_frontend.h"

namespace cutover {
namespace {

// A VM with room for fewer channels has the first ones.
std::optional<uint32_t> GetProbeIndex(MigrationPhase phase) {
  switch (phase) {
    case MigrationPhase::kCut:
      return 1;
    case MigrationPhase::kPrecopy:
      return kMaskedProbeIndex;
    case MigrationPhase::kPaused:
      return 3;
    case MigrationPhase::kPrepared:
      return 4;
    case MigrationPhase::kReady:
      return 5;
    case MigrationPhase::kCommitted:
    case MigrationPhase::kReleased:
      return 6;
    case MigrationPhase::kResumed:
      return 7;
    default:
      return std::nullopt;
  }
}

PortNumber GetMaskedPort(const Guest& guest) {
  return guest.layout.inbound.regular_count + kMaskedProbeIndex + 1;
}

void MaskProbe(Guest& guest) {
  if (guest.layout.inbound.probe_count <= kMaskedProbeIndex) return;
  guest.registers.is_probe_masked = guest.vcpu.SetMasked(GetMaskedPort(guest), true).IsOk();
}

// Outbound probe channels are in ascending order of target and probe index.
std::optional<Outbound> FindProbeChannel(const Guest& guest, VmIndex target, uint32_t probe_index) {
  uint32_t begin = guest.layout.regular_outbound_count;
  uint32_t end = guest.layout.outbound_count;
  while (begin < end) {
    const Outbound middle = Outbound::Load(guest, begin + ((end - begin) / 2));
    const auto order =
        std::tuple<VmIndex, uint32_t>(middle.channel.target, middle.channel.probe_index) <=>
        std::tuple(target, probe_index);
    if (order == 0) return middle;
    if (order < 0) {
      begin = middle.index + 1;
    } else {
      end = middle.index;
    }
  }
  return std::nullopt;
}

void RunPeerProbe(Guest& guest, const Signal& signal) {
  const int64_t now = guest.GetTime();
  const std::optional<Outbound> outbound =
      FindProbeChannel(guest, static_cast<VmIndex>(signal.argument), signal.index);
  if (!outbound) return;
  const auto progress =
      guest.Load<ChannelProgress>(guest.layout.GetProgressAddress(outbound->index));
  if (progress.has_unseen_probe != 0) {
    if (signal.kind == SignalKind::kRearmProbe) ServeRing(guest, outbound->index);
  } else if (signal.kind == SignalKind::kFireProbe) {
    SendWrite(guest, *outbound, now);
    SendStampedNotification(guest, *outbound, now);
    SendRebind(guest, *outbound, now);
  }
}

}  // namespace

void SignalProbes(const Topology& topology, VmIndex vm, const MigrationEvent& event,
                  const std::function<void(VmId, Cookie)>& signal_vm) {
  const uint32_t probe_count = topology.GetProbeCount(vm);
  if (probe_count == 0) return;
  const auto signal_prober = [&](SignalKind kind, uint32_t probe_index) {
    signal_vm(Topology::GetVmId(topology.GetProber(vm, probe_index)),
              Signal{kind, probe_index, vm}.Encode());
  };
  const bool is_first_attempt = event.attempt.epoch <= 2;
  if (event.phase == MigrationPhase::kStarted && !is_first_attempt) {
    for (uint32_t index = 1; index < probe_count; ++index) {
      signal_prober(SignalKind::kRearmProbe, index);
    }
  }
  if (const uint32_t index = GetProbeIndex(event.phase).value_or(probe_count);
      index < probe_count) {
    signal_prober(SignalKind::kFireProbe, index);
  }
  if (event.phase == MigrationPhase::kStarted) {
    signal_vm(event.attempt.vm, Signal{SignalKind::kMaskProbe}.Encode());
  } else if (event.phase == MigrationPhase::kResumed) {
    signal_vm(event.attempt.vm, Signal{SignalKind::kUnmaskProbe}.Encode());
  }
  if (event.phase == MigrationPhase::kPrecopy || event.phase == MigrationPhase::kPrepared ||
      event.phase == MigrationPhase::kResumed) {
    signal_vm(event.attempt.vm, Signal{SignalKind::kRingProbe}.Encode());
  }
}

void RunProbe(Guest& guest, const Signal& signal) {
  if (signal.kind == SignalKind::kMaskProbe) {
    MaskProbe(guest);
  } else if (signal.kind == SignalKind::kUnmaskProbe) {
    UnmaskProbe(guest);
  } else if (signal.kind != SignalKind::kRingProbe) {
    RunPeerProbe(guest, signal);
  } else if (guest.layout.inbound.probe_count > 0) {
    SendRingRequest(guest, guest.layout.inbound.regular_count, guest.GetTime());
  }
}

void UnmaskProbe(Guest& guest) {
  if (std::exchange(guest.registers.is_probe_masked, 0) == 0) return;
  const PortNumber port = GetMaskedPort(guest);
  if (!guest.vcpu.GetPort(port).is_masked) {
    guest.RecordViolation(ViolationKind::kChannelState, fmt::format("port {} lost its mask", port));
  }
  guest.vcpu.SetMasked(port, false);
}

}  // namespace cutover
