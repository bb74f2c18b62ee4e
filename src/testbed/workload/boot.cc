#include "workload/boot.h"

#include <fmt/format.h>

namespace cutover {
namespace {

constexpr uint64_t kMaxOutstandingConnectCalls = 2048;

// The tables in the image hold the numbers that the hypervisor must allocate.
void ExpectAllocation(Guest& guest, std::string_view call_name, CallResult result,
                      uint32_t expected) {
  if (result.IsOk() && result.value == expected) return;
  guest.RecordViolation(ViolationKind::kBootError,
                        fmt::format("{} returned {} and number {}; expected number {}", call_name,
                                    GetResultName(result.code), result.value, expected));
}

// Call 0 of a channel binds it, and each later one maps a page. Returns false if it must wait.
bool MakeConnectCall(Guest& guest, uint32_t index, const OutboundChannel& channel,
                     uint32_t call_index) {
  const VmId remote = Topology::GetVmId(channel.target);
  const Cookie cookie = Call{CallKind::kConnect, index, call_index, channel.target}.Encode();
  const CallResult result =
      call_index == 0 ? guest.vcpu.Bind(remote, channel.remote_port, cookie)
                      : guest.vcpu.Map(remote, channel.first_grant + call_index - 1, cookie);
  if (result.code == ResultCode::kWouldBlock) return false;
  if (result.IsOk()) ++guest.registers.outstanding_call_count;
  ExpectAllocation(guest, call_index == 0 ? "bind" : "map", result,
                   call_index == 0 ? channel.port : channel.first_handle + call_index - 1);
  return true;
}

}  // namespace

void AllocateChannels(Guest& guest) {
  const VmLayout& layout = guest.layout;
  for (uint32_t index = 0; index < layout.inbound.GetCount(); ++index) {
    const VmId remote = Topology::GetVmId(guest.LoadInbound(index).initiator);
    ExpectAllocation(guest, "allocate_port", guest.vcpu.AllocatePort(remote), index + 1);
    for (PageIndex page = layout.GetRingPage(index); page < layout.GetRingPage(index + 1); ++page) {
      ExpectAllocation(guest, "grant", guest.vcpu.Grant(remote, page, /*is_writable=*/true),
                       page - layout.first_channel_page + 1);
    }
  }
  guest.registers.stage = WorkloadStage::kAllocated;
}

void ContinueConnecting(Guest& guest) {
  GuestRegisters& registers = guest.registers;
  while (registers.connect_channel < guest.layout.outbound_count) {
    if (registers.outstanding_call_count >= kMaxOutstandingConnectCalls) return;
    const OutboundChannel channel = guest.LoadOutbound(registers.connect_channel);
    if (!MakeConnectCall(guest, registers.connect_channel, channel, registers.connect_call)) return;
    if (++registers.connect_call > 1U + channel.data_page_count) {
      registers.connect_call = 0;
      ++registers.connect_channel;
    }
  }
  if (registers.outstanding_call_count > 0) return;
  // Each bind set its port pending, and no ring can hold a request yet.
  guest.vcpu.TakePending(guest.host.pending_ports, nullptr);
  registers.is_connecting = 0;
  registers.stage = WorkloadStage::kConnected;
}

void CompleteConnectCall(Guest& guest, const Call& call, CallResult result) {
  if (!result.IsOk()) {
    guest.RecordViolation(
        ViolationKind::kBootError,
        fmt::format("a {} to {} failed with {}", call.number == 0 ? "bind" : "map",
                    guest.host.recorder.GetVmName(call.remote), GetResultName(result.code)));
  }
  ContinueConnecting(guest);
}

}  // namespace cutover
