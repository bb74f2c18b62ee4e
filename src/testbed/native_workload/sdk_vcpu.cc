#include "native_workload/sdk_vcpu.h"

#include <algorithm>

namespace cutover {
namespace {

ResultCode ToResultCode(cutover_result result) { return static_cast<ResultCode>(result); }

CallResult RunCall(const abi_message& message) {
  uint32_t value = 0;
  const cutover_result result = cutover_run_call(message, nullptr, &value);
  return {ToResultCode(result), value};
}

}  // namespace

SdkVcpu::SdkVcpu(NativeProgramState& state)
    : state_(state), memory_(GetGuestAddress(uint64_t{state.first_page} * kPageSize)) {
  static SdkVcpu* instance = this;
  cutover_event_observer = [](const abi_message* event, cutover_request* request) {
    instance->OnEvent(*event, request);
  };
}

void SdkVcpu::OnEvent(const abi_message& event, cutover_request* request) {
  if (event.kind == ABI_PENDING) {
    has_interrupt_ = true;
    notify_count_ += event.argument;
    if (state_.may_lose_vms != 0) {
      if (event.target >= port_notify_counts_.size()) port_notify_counts_.resize(event.target + 1);
      port_notify_counts_[event.target] += event.argument;
    }
  } else if (event.kind == ABI_SIGNAL) {
    signals_.push_back({event.cookie[0], event.cookie[1]});
  } else if (event.kind == ABI_STARTED) {
    allocation_ = {static_cast<ResultCode>(event.argument), event.target};
    if (is_binding_ && allocation_->IsOk()) closed_notify_count_ = TakeNotifyCount(event.target);
  } else if (request != nullptr) {
    auto& call = *static_cast<PendingCall*>(request);
    Peer& peer = GetPeer(call.cookie);
    peer.epoch = std::max<Epoch>(peer.epoch, event.remote);
    AppendEndedCall(call);
  }
}

void SdkVcpu::AppendEndedCall(PendingCall& call) {
  if (std::exchange(call.is_in_list, true)) return;
  (first_ended_call_ == nullptr ? first_ended_call_ : last_ended_call_->next) = &call;
  last_ended_call_ = &call;
}

void SdkVcpu::WaitForWork() {
  int64_t deadline = CUTOVER_NO_DEADLINE;
  if (has_interrupt_ || is_writable_ || !signals_.empty() || first_ended_call_ != nullptr ||
      deadline_ <= now_) {
    deadline = 0;
  } else if (deadline_ != kNever) {
    deadline = deadline_.time_since_epoch().count() + GetControl().clock_offset_ns -
               GetControl().host_clock_offset_ns;
  }
  cutover_wait_until(deadline);
}

std::span<const Completion> SdkVcpu::TakeCompletions() {
  delivered_calls_.clear();
  completions_.clear();
  while (first_ended_call_ != nullptr && completions_.size() < kMaxCompletionsPerCall) {
    const PendingCall& call = *delivered_calls_.emplace_back(first_ended_call_);
    first_ended_call_ = call.next;
    Peer& peer = GetPeer(call.cookie);
    --peer.call_count;
    is_writable_ |= peer.was_refused != 0;
    peer.was_refused = 0;
    if (call.is_silent) continue;
    completions_.push_back({call.cookie,
                            {ToResultCode(call.result)},
                            call.data == nullptr ? ByteSpan() : ViewBytes(*call.data),
                            peer.epoch});
  }
  return completions_;
}

bool SdkVcpu::TakeTimer() {
  if (deadline_ > now_) return false;
  deadline_ = kNever;
  return true;
}

void SdkVcpu::Load(uint64_t address, MutableByteSpan output) const {
  std::copy_n(memory_ + address, output.size(), output.data());
}

void SdkVcpu::Store(uint64_t address, ByteSpan bytes) {
  std::ranges::copy(bytes, memory_ + address);
}

void SdkVcpu::Fill(uint64_t address, uint32_t length, uint64_t seed) {
  GeneratePattern(seed, {memory_ + address, length});
}

bool SdkVcpu::IsThrottled() {
  return GetControl().is_throttled != 0 && GetControl().fault_quota == 0;
}

CallResult SdkVcpu::AllocatePort(VmId remote) {
  return RunCall({.remote = static_cast<cutover_vm>(remote), .kind = ABI_ALLOCATE_PORT});
}

CallResult SdkVcpu::SetMasked(PortNumber port, bool is_masked) {
  masked_port_ = is_masked ? port : 0;
  return {ToResultCode(cutover_set_port_mask(port, is_masked))};
}

// The program masks one port at most.
PortStatus SdkVcpu::GetPort(PortNumber port) const {
  return {.is_masked = port == masked_port_ &&
                       RunCall({.target = port, .argument = 1, .kind = ABI_MASK}).value != 0};
}

uint32_t SdkVcpu::TakeNotifyCount(PortNumber port) {
  return port < port_notify_counts_.size() ? std::exchange(port_notify_counts_[port], 0) : 0;
}

uint64_t SdkVcpu::TakePending(std::vector<PortNumber>& ports,
                              std::vector<uint32_t>* notify_counts) {
  ports.clear();
  // The limit ends the loop if notifications arrive as fast as they are taken.
  constexpr size_t kMaxPortCount = 1024;
  for (PortNumber port = 0; ports.size() < kMaxPortCount && (port = cutover_take_pending()) != 0;)
    ports.push_back(port);
  if (notify_counts != nullptr) {
    for (const PortNumber port : ports) notify_counts->push_back(TakeNotifyCount(port));
  }
  has_interrupt_ = ports.size() == kMaxPortCount;
  return std::exchange(notify_count_, 0);
}

CallResult SdkVcpu::Grant(VmId remote, PageIndex page, bool is_writable) {
  return RunCall({.remote = static_cast<cutover_vm>(remote),
                  .target = state_.first_page + page,
                  .argument = is_writable ? 1U : 0U,
                  .kind = ABI_GRANT});
}

CallResult SdkVcpu::Revoke(GrantRef ref) { return {ToResultCode(cutover_revoke_grant(ref))}; }

template <typename Function>
CallResult SdkVcpu::StartCall(Cookie cookie, const Function& start) {
  Peer& peer = GetPeer(cookie);
  const auto remote = static_cast<cutover_vm>(Topology::GetVmId(Call::Decode(cookie).remote));
  if (peer.call_count >= state_.max_calls_per_peer || cutover_is_blocked(remote)) {
    peer.was_refused = 1;
    return {ResultCode::kWouldBlock};
  }
  ++peer.call_count;
  // The SDK owns it until it ends.
  auto* call = new PendingCall{{}, cookie};
  start(remote, *call);
  // An access through a direct mapping has no event.
  if (call->is_done) AppendEndedCall(*call);
  return {};
}

CallResult SdkVcpu::StartAllocation(abi_message message, Cookie cookie) {
  message.reports_start = 1;
  allocation_.reset();
  is_binding_ = message.kind == ABI_BIND;
  const CallResult result = StartCall(cookie, [&](cutover_vm remote, PendingCall& call) {
    message.remote = remote;
    cutover_submit_call(message, nullptr, nullptr, &call);
    while (!allocation_) cutover_wait_for_event();
    // The program expects no completion of a call that was refused at once.
    call.is_silent = !allocation_->IsOk();
  });
  return allocation_.value_or(result);
}

CallResult SdkVcpu::Bind(VmId /*remote*/, PortNumber remote_port, Cookie cookie) {
  return StartAllocation({.argument = remote_port, .kind = ABI_BIND}, cookie);
}

CallResult SdkVcpu::Map(VmId /*remote*/, GrantRef ref, Cookie cookie) {
  return StartAllocation({.target = ref, .kind = ABI_MAP}, cookie);
}

CallResult SdkVcpu::Rebind(PortNumber port, VmId /*remote*/, PortNumber remote_port,
                           Cookie cookie) {
  return StartCall(cookie, [&](cutover_vm remote, PendingCall& call) {
    cutover_port rebound_port{remote, port};
    cutover_rebind_port(&rebound_port, remote, remote_port, &call);
  });
}

CallResult SdkVcpu::Close(PortNumber port, Cookie cookie) {
  return StartCall(cookie, [&](cutover_vm remote, PendingCall& call) {
    cutover_close_port({remote, port}, &call);
  });
}

CallResult SdkVcpu::Notify(PortNumber port, Cookie cookie) {
  return StartCall(cookie, [&](cutover_vm remote, PendingCall& call) {
    cutover_notify_port({remote, port}, &call);
  });
}

CallResult SdkVcpu::Unmap(MappingHandle handle, Cookie cookie) {
  return StartCall(cookie, [&](cutover_vm remote, PendingCall& call) {
    cutover_unmap_grant({remote, handle}, &call);
  });
}

CallResult SdkVcpu::WriteGrant(MappingHandle handle, uint32_t offset, ByteSpan bytes,
                               Cookie cookie) {
  return StartCall(cookie, [&](cutover_vm remote, PendingCall& call) {
    cutover_write_grant({remote, handle}, offset, bytes.data(), bytes.size(), &call);
  });
}

CallResult SdkVcpu::ReadGrant(MappingHandle handle, uint32_t offset, uint32_t length,
                              Cookie cookie) {
  CUTOVER_CHECK(length == sizeof(SharedRing));
  return StartCall(cookie, [&](cutover_vm remote, PendingCall& call) {
    call.data = std::make_unique<SharedRing>();
    cutover_read_grant({remote, handle}, offset, call.data.get(), length, &call);
  });
}

}  // namespace cutover
