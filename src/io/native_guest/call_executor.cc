#include "native_guest/call_executor.h"

#include <fmt/core.h>

#include "directory/records/names.h"

namespace cutover {
namespace {

constexpr uint32_t kMaxCallsPerSlice = 128;
// Each stream costs the daemon memory, and the directory a look-up.
constexpr size_t kMaxStreamCount = 8192;
// These bound a guest's load on the directory.
constexpr Duration kLookupInterval = 1ms;
constexpr Duration kFailedLookupInterval = 20ms;

Cookie GetCookie(const QueuedCall& call) {
  return {call.message.cookie[0], call.message.cookie[1]};
}

bool NamesRemoteVm(uint16_t kind) {
  return kind == ABI_ALLOCATE_PORT || kind == ABI_GRANT || kind == ABI_BIND || kind == ABI_REBIND ||
         kind == ABI_MAP;
}

abi_port_state GetPortState(Domain& domain, PortNumber number) {
  const Port* port = domain.GetPorts().Find(number);
  if (port == nullptr) return ABI_PORT_FREE;
  if (port->state == Port::State::kListening) return ABI_PORT_LISTENING;
  if (domain.GetEndpoint().GetStream(port->remote).GetRoute().is_gone) return ABI_PORT_REMOTE_GONE;
  if (port->state == Port::State::kBinding) return ABI_PORT_UNBOUND;
  if (port->HasBinding()) return ABI_PORT_BOUND;
  return port->bind_count == 0 ? ABI_PORT_UNBOUND : ABI_PORT_CLOSED;
}

}  // namespace

absl::StatusOr<TimePoint> CallExecutor::ExecuteCalls(TimePoint now) {
  QueuedCall call;
  for (uint32_t count = 0; count < kMaxCallsPerSlice; ++count) {
    const absl::StatusOr<bool> has_call = queues_.PeekCall(call);
    if (!has_call.ok()) return has_call.status();
    if (!*has_call) return kNever;
    if (call.message.kind == ABI_UNMAP && !window_.Withdraw(call.message.target)) {
      return absl::FailedPreconditionError(fmt::format(
          "it unmapped handle {} and kept the page in its address space", call.message.target));
    }
    const bool is_lookup = call.message.kind == ABI_FIND_VM;
    if (is_lookup && now < next_lookup_time_) return next_lookup_time_;
    if (!(is_lookup ? FindVm(call) : ExecuteCall(call))) {
      return now < next_lookup_time_ ? next_lookup_time_ : kNever;
    }
    if (abi_is_synchronous(&call.message) != 0) ++synchronous_call_count_;
    if (call.message.kind == ABI_NOTIFY) ++notify_count_;
    queues_.PopCall(call);
  }
  return now;
}

void CallExecutor::PushCompletion(const Completion& completion) {
  queues_.PushEvent({.cookie = {completion.cookie[0], completion.cookie[1]},
                     .remote = completion.remote_epoch,
                     .target = completion.result.value,
                     .argument = static_cast<uint32_t>(completion.result.code),
                     .kind = ABI_COMPLETION},
                    completion.data);
}

void CallExecutor::PushPendingPorts() {
  if (!domain_.GetPorts().HasInterrupt()) return;
  const std::vector<PortNumber> changed_ports = domain_.GetPorts().TakeChanged();
  notify_counts_.clear();
  domain_.GetPorts().TakePending(pending_ports_, &notify_counts_);
  for (size_t index = 0; index < pending_ports_.size(); ++index) {
    queues_.PushEvent(
        {.target = pending_ports_[index], .argument = notify_counts_[index], .kind = ABI_PENDING});
  }
  // A guest that sees a close has seen the notifications before it.
  for (const PortNumber port : changed_ports) {
    queues_.PushEvent({.target = port, .kind = ABI_PORT_CHANGED});
  }
}

bool CallExecutor::ExecuteCall(const QueuedCall& call) {
  if (call.message.kind == ABI_TRACE) {
    if (context_.trace_observer) context_.trace_observer(domain_, call.GetPayload());
    return true;
  }
  if (call.message.kind == ABI_ACCEPT) {
    Accept(call);
    return true;
  }
  // A close discards the port's pending bit, and a benchmark counts every notification. A state
  // must not overtake the notifications before it.
  if (call.message.kind == ABI_CLOSE || call.message.kind == ABI_REBIND ||
      call.message.kind == ABI_GET_PORT_STATE) {
    PushPendingPorts();
  }
  const CallResult result = CallDomain(call);
  if (result.code == ResultCode::kWouldBlock) return false;
  // An unmasked port is pending by the time the call has ended.
  if (call.message.kind == ABI_MASK) PushPendingPorts();
  if (call.message.reports_start != 0) {
    queues_.PushEvent({.target = result.value,
                       .argument = static_cast<uint32_t>(result.code),
                       .kind = ABI_STARTED});
  }
  if (!result.IsOk() || abi_is_local(call.message.kind) != 0)
    PushCompletion({GetCookie(call), result});
  return true;
}

void CallExecutor::Accept(const QueuedCall& call) {
  abi_connection connection{};
  const CallResult port = acceptor_.Accept(call.message.target, connection);
  std::string payload;
  if (port.IsOk()) AppendRecord(payload, connection);
  PushCompletion({GetCookie(call), port, AsBytes(payload)});
}

CallResult CallExecutor::CallDomain(const QueuedCall& call) {
  const abi_message& message = call.message;
  const VmId remote{message.remote};
  if (NamesRemoteVm(message.kind) && domain_.GetEndpoint().FindStream(remote) == nullptr) {
    if (remote == VmId{}) return {ResultCode::kRemoteGone};
    if (domain_.GetEndpoint().GetStreams().size() >= kMaxStreamCount)
      return {ResultCode::kTableFull};
  }
  const Caller caller{GetCookie(call)};
  switch (message.kind) {
    case ABI_ALLOCATE_PORT:
      return domain_.AllocatePort(remote);
    case ABI_GRANT:
      return domain_.Grant(remote, message.target, message.argument != 0);
    case ABI_REVOKE:
      return domain_.Revoke(message.target);
    case ABI_MASK: {
      const bool was_masked = domain_.GetPorts().GetStatus(message.target).is_masked;
      return {domain_.SetMasked(message.target, message.argument != 0).code, was_masked ? 1U : 0U};
    }
    case ABI_LISTEN:
      uses_connections_ = true;
      return domain_.Listen(kMaxBacklogPerVm);
    case ABI_GET_PORT_STATE:
      return {ResultCode::kOk, GetPortState(domain_, message.target)};
    case ABI_BIND:
      uses_connections_ |= message.target != 0;
      return domain_.Bind(remote, message.argument, caller);
    case ABI_REBIND:
      return domain_.Rebind(message.target, remote, message.argument, caller);
    case ABI_CLOSE:
      return domain_.Close(message.target, caller);
    case ABI_NOTIFY:
      return domain_.Notify(message.target, caller);
    case ABI_MAP:
      return domain_.Map(remote, message.target, caller);
    case ABI_UNMAP:
      return domain_.Unmap(message.target, caller);
    case ABI_WRITE:
      window_.Offer(message.target);
      return domain_.WriteGrant(message.target, message.argument, call.GetPayload(), caller);
    default:
      window_.Offer(message.target);
      return domain_.ReadGrant(message.target, message.argument, message.read_bytes, caller);
  }
}

bool CallExecutor::FindVm(const QueuedCall& call) {
  const std::string name(AsText(call.GetPayload()));
  if (!ValidateName("VM", name).ok()) lookup_result_ = absl::NotFoundError("");
  if (!lookup_result_) {
    if (lookup_ != nullptr) return false;
    lookup_ = context_.resolve_name(name, [this](const absl::StatusOr<VmId>& vm) {
      lookup_result_ = vm;
      owner_.Wake();
    });
    return false;
  }
  const absl::StatusOr<VmId> vm = *std::exchange(lookup_result_, std::nullopt);
  lookup_ = nullptr;
  next_lookup_time_ = context_.loop.Now() + (vm.ok() ? kLookupInterval : kFailedLookupInterval);
  // While the directory does not answer, the guest waits.
  if (!vm.ok() && !absl::IsNotFound(vm.status())) return false;
  queues_.PushEvent(
      {.cookie = {call.message.cookie[0], call.message.cookie[1]},
       .remote = static_cast<uint64_t>(vm.value_or(VmId{})),
       .argument = static_cast<uint32_t>(vm.ok() ? ResultCode::kOk : ResultCode::kRemoteGone),
       .kind = ABI_COMPLETION});
  return true;
}

}  // namespace cutover
