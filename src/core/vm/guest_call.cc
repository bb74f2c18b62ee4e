#include "vm/guest_call.h"

#include <fmt/core.h>

#include <algorithm>
#include <vector>

#include "base/guest_api_limits.h"

namespace cutover {
namespace {

using Call = v1::GuestCall;
using Progress = GuestCallResult::Progress;

GuestCallResult FinishLocalCall(const Call& call, CallResult result) {
  return {Progress::kDone, MakeGuestReply(call.operation(), result)};
}

GuestCallResult FinishRemoteCall(const Call& call, CallResult result) {
  if (result.IsOk()) return {Progress::kAwaitingCompletion};
  if (result.code == ResultCode::kWouldBlock) return {Progress::kBlocked};
  return FinishLocalCall(call, result);
}

GuestCallResult RejectCall(std::string message) {
  GuestCallResult result;
  result.reply.set_error("invalid_request");
  result.reply.set_message(std::move(message));
  return result;
}

GuestCallResult GetPort(const Domain& domain, const Call& call, const PeerNames& names) {
  if (call.port() == 0 || call.port() > kMaxTableIndex) {
    return FinishLocalCall(call, {ResultCode::kInvalidPort});
  }
  const PortStatus status = domain.GetPorts().GetStatus(call.port());
  constexpr std::array kStateNames = {"free", "unbound", "bound", "listening"};
  GuestCallResult result;
  result.reply.set_state(kStateNames.at(static_cast<size_t>(status.state)));
  if (const auto name = names.find(status.remote); name != names.end()) {
    result.reply.set_remote(name->second);
  }
  result.reply.set_remote_port(status.remote_port);
  result.reply.set_bind_count(status.bind_count);
  return result;
}

GuestCallResult TakePending(Domain& domain, bool may_wait) {
  std::vector<PortNumber> ports;
  domain.GetPorts().TakePending(ports);
  if (ports.empty() && may_wait) return {Progress::kBlocked};
  std::ranges::sort(ports);
  GuestCallResult result;
  result.reply.mutable_ports()->Assign(ports.begin(), ports.end());
  return result;
}

GuestCallResult AccessMemory(Domain& domain, const Call& call) {
  TrackedMemory& memory = domain.GetMemory();
  const bool is_write = call.operation() == Call::WRITE_MEMORY;
  const uint64_t length = is_write ? call.data().size() : call.length();
  if (!memory.Contains(call.address(), length)) {
    return FinishLocalCall(call, {ResultCode::kOutOfBounds});
  }
  if (length > kMaxGuestDataBytes) {
    return RejectCall(
        fmt::format("length {} is above the limit of {} bytes", length, kMaxGuestDataBytes));
  }
  if (is_write) {
    const TimePoint now = domain.GetEndpoint().GetContext().timers.Now();
    return {memory.TryStore(call.address(), AsBytes(call.data()), now) ? Progress::kDone
                                                                       : Progress::kBlocked};
  }
  GuestCallResult result;
  if (length == 0) return result;
  std::string& data = *result.reply.mutable_data();
  data.resize(length);
  memory.Read(call.address(), {reinterpret_cast<uint8_t*>(data.data()), data.size()});
  return result;
}

// The name of a field that `call` sets and its operation does not read, or null.
const char* FindUnusedField(const Call& call) {
  const auto is_unused = [operation =
                              call.operation()](std::initializer_list<Call::Operation> users) {
    return std::ranges::count(users, operation) == 0;
  };
  if (!call.remote().empty() && !HasRemoteField(call.operation())) return "remote";
  if (call.port() != 0 && is_unused({Call::REBIND, Call::CLOSE, Call::NOTIFY, Call::MASK,
                                     Call::UNMASK, Call::GET_PORT}))
    return "port";
  if (call.remote_port() != 0 && is_unused({Call::BIND, Call::REBIND})) return "remote_port";
  if (call.page() != 0 && is_unused({Call::GRANT})) return "page";
  if (call.writable() && is_unused({Call::GRANT})) return "writable";
  if (call.ref() != 0 && is_unused({Call::REVOKE, Call::MAP})) return "ref";
  if (call.handle() != 0 && is_unused({Call::UNMAP, Call::WRITE_GRANT, Call::READ_GRANT}))
    return "handle";
  if (call.offset() != 0 && is_unused({Call::WRITE_GRANT, Call::READ_GRANT})) return "offset";
  if (call.length() != 0 && is_unused({Call::READ_GRANT, Call::READ_MEMORY})) return "length";
  if (call.address() != 0 && is_unused({Call::WRITE_MEMORY, Call::READ_MEMORY})) return "address";
  if (!call.data().empty() && is_unused({Call::WRITE_GRANT, Call::WRITE_MEMORY})) return "data";
  if (call.timeout_ms() != 0 && is_unused({Call::TAKE_PENDING})) return "timeout_ms";
  return nullptr;
}

}  // namespace

bool HasRemoteField(Call::Operation operation) {
  return operation == Call::ALLOCATE_PORT || operation == Call::BIND || operation == Call::REBIND ||
         operation == Call::GRANT || operation == Call::MAP;
}

bool HasReplyData(Call::Operation operation) {
  return operation == Call::READ_GRANT || operation == Call::TAKE_PENDING;
}

GuestCallResult ExecuteGuestCall(Domain& domain, const Call& call, VmId remote,
                                 const Caller& caller, const PeerNames& names, bool may_wait) {
  if (const char* field = FindUnusedField(call);
      field != nullptr && Call::Operation_IsValid(call.operation())) {
    return RejectCall(
        fmt::format("{} does not apply to {}", field, Call::Operation_Name(call.operation())));
  }
  switch (call.operation()) {
    case Call::ALLOCATE_PORT:
      return FinishLocalCall(call, domain.AllocatePort(remote));
    case Call::MASK:
    case Call::UNMASK:
      return FinishLocalCall(call, domain.SetMasked(call.port(), call.operation() == Call::MASK));
    case Call::GRANT:
      return FinishLocalCall(call, domain.Grant(remote, call.page(), call.writable()));
    case Call::REVOKE:
      return FinishLocalCall(call, domain.Revoke(call.ref()));
    case Call::GET_PORT:
      return GetPort(domain, call, names);
    case Call::TAKE_PENDING:
      return TakePending(domain, may_wait);
    case Call::WRITE_MEMORY:
    case Call::READ_MEMORY:
      return AccessMemory(domain, call);
    case Call::BIND:
      return FinishRemoteCall(call, domain.Bind(remote, call.remote_port(), caller));
    case Call::REBIND:
      return FinishRemoteCall(call, domain.Rebind(call.port(), remote, call.remote_port(), caller));
    case Call::CLOSE:
      return FinishRemoteCall(call, domain.Close(call.port(), caller));
    case Call::NOTIFY:
      return FinishRemoteCall(call, domain.Notify(call.port(), caller));
    case Call::MAP:
      return FinishRemoteCall(call, domain.Map(remote, call.ref(), caller));
    case Call::UNMAP:
      return FinishRemoteCall(call, domain.Unmap(call.handle(), caller));
    case Call::WRITE_GRANT:
      return FinishRemoteCall(
          call, domain.WriteGrant(call.handle(), call.offset(), AsBytes(call.data()), caller));
    case Call::READ_GRANT:
      return FinishRemoteCall(
          call, domain.ReadGrant(call.handle(), call.offset(), call.length(), caller));
    default:
      return RejectCall(fmt::format("unknown operation {}", static_cast<int>(call.operation())));
  }
}

v1::GuestReply MakeGuestReply(Call::Operation operation, CallResult result, ByteSpan data) {
  v1::GuestReply reply;
  if (!result.IsOk()) {
    reply.set_error(std::string(GetResultName(result.code)));
    reply.set_message(std::string(GetResultDescription(result.code)));
  } else if (operation == Call::ALLOCATE_PORT || operation == Call::BIND) {
    reply.set_port(result.value);
  } else if (operation == Call::GRANT) {
    reply.set_ref(result.value);
  } else if (operation == Call::MAP) {
    reply.set_handle(result.value);
  } else if (!data.empty()) {
    reply.set_data(std::string(AsText(data)));
  }
  return reply;
}

v1::GuestReply MakeRefusalReply(const absl::Status& cause) {
  v1::GuestReply reply;
  reply.set_error("host_error");
  if (absl::IsNotFound(cause)) reply.set_error("unknown_vm");
  if (absl::IsInvalidArgument(cause)) reply.set_error("invalid_request");
  reply.set_message(std::string(cause.message()));
  return reply;
}

v1::GuestReply MakeUnknownOutcomeReply(std::string message) {
  v1::GuestReply reply = MakeGuestReply(Call::OPERATION_UNSPECIFIED, {ResultCode::kOutcomeUnknown});
  reply.set_message(std::move(message));
  return reply;
}

}  // namespace cutover
