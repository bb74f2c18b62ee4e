// The hypercalls of a Domain: what its own guest asks for.

#include "vm/domain.h"

namespace cutover {
namespace {

constexpr size_t kEssentialPeerCount = 256;

// A guest's program can name any id, and a stream lasts until the directory shows its VM as gone.
bool AdmitPeer(const Endpoint& endpoint, VmId remote) {
  const bool is_essential = endpoint.GetStreams().size() < kEssentialPeerCount;
  return endpoint.AdmitPeer(remote, is_essential ? MemoryUse::kEssential : MemoryUse::kState);
}

CallResult ToAllocationResult(uint32_t index) {
  return {index == 0 ? ResultCode::kTableFull : ResultCode::kOk, index};
}

}  // namespace

CallResult Domain::AllocatePort(VmId remote) {
  if (!AdmitPeer(endpoint_, remote)) return {ResultCode::kTableFull};
  // The stream makes `remote` a peer, which is told of migrations and watched for loss.
  if (endpoint_.GetStream(remote).GetRoute().is_gone) return {ResultCode::kRemoteGone};
  return ToAllocationResult(ports_.Allocate(remote, GetAccount()));
}

CallResult Domain::Listen(uint32_t max_backlog_per_vm) {
  return ToAllocationResult(ports_.Listen(max_backlog_per_vm, GetAccount()));
}

CallResult Domain::Accept(PortNumber listener) {
  const CallResult port = ports_.Accept(listener, GetAccount());
  if (ports_.HasInterrupt()) owner_.Wake();
  return port;
}

CallResult Domain::SetMasked(PortNumber port, bool is_masked) {
  if (ports_.Find(port) == nullptr) return {ResultCode::kInvalidPort};
  ports_.SetMasked(port, is_masked);
  if (ports_.HasInterrupt()) owner_.Wake();
  return {};
}

CallResult Domain::Grant(VmId remote, PageIndex page, bool is_writable) {
  if (page >= memory_.GetPageCount()) return {ResultCode::kOutOfBounds};
  if (!AdmitPeer(endpoint_, remote)) return {ResultCode::kTableFull};
  if (endpoint_.GetStream(remote).GetRoute().is_gone) return {ResultCode::kRemoteGone};
  if (is_writable && page < peer_writable_pages_.GetSize()) peer_writable_pages_.Insert(page);
  using Access = GrantEntry::Access;
  return ToAllocationResult(
      grants_.Insert({.remote = remote,
                      .page = page,
                      .access = is_writable ? Access::kWritable : Access::kReadOnly},
                     GetAccount()));
}

CallResult Domain::Bind(VmId remote, PortNumber remote_port, const Caller& caller) {
  if (!AdmitPeer(endpoint_, remote)) return {ResultCode::kTableFull};
  Stream& stream = endpoint_.GetStream(remote);
  if (const ResultCode code = stream.CheckWritable(); code != ResultCode::kOk) return {code};
  const CallResult port = ToAllocationResult(ports_.Allocate(remote, GetAccount()));
  if (port.IsOk()) SendBind(port.value, stream, remote_port, caller);
  return port;
}

CallResult Domain::Rebind(PortNumber port, VmId remote, PortNumber remote_port,
                          const Caller& caller) {
  const Port* entry = ports_.Find(port);
  if (entry == nullptr || ports_.IsListening(port)) return {ResultCode::kInvalidPort};
  if (!AdmitPeer(endpoint_, remote)) return {ResultCode::kTableFull};
  Stream& stream = endpoint_.GetStream(remote);
  ResultCode code = stream.CheckWritable();
  if (code == ResultCode::kOk && entry->HasBinding()) {
    code = endpoint_.GetStream(entry->remote).CheckWritable();
  }
  if (code != ResultCode::kOk) return {code};

  const uint32_t index = rebinds_.Insert(
      {.caller = caller, .unfinished_count = entry->HasBinding() ? 2U : 1U}, GetAccount());
  if (index == 0) return {ResultCode::kTableFull};
  const Caller half{.cookie = {index, 0}, .kind = Caller::Kind::kRebind};
  if (entry->HasBinding()) SendToOtherEnd(*entry, OperationKind::kClose, half);
  SendBind(port, stream, remote_port, half);
  return {};
}

CallResult Domain::Close(PortNumber port, const Caller& caller) {
  const Port* entry = ports_.Find(port);
  if (entry == nullptr) return {ResultCode::kInvalidPort};
  if (ports_.IsListening(port)) return CloseListener(port, caller);
  if (entry->HasBinding()) {
    const CallResult result = SendToOtherEnd(*entry, OperationKind::kClose, caller);
    if (!result.IsOk()) return result;
  } else {
    QueueEvent(caller, {}, endpoint_.GetStream(entry->remote).GetRoute().epoch);
  }
  ports_.Free(port);
  return {};
}

// Its closes may exceed the limits of the send logs, by at most the backlog's size.
CallResult Domain::CloseListener(PortNumber listener, const Caller& caller) {
  const uint32_t index = rebinds_.Insert({.caller = caller, .unfinished_count = 1}, GetAccount());
  if (index == 0) return {ResultCode::kTableFull};
  for (const Connection& connection : ports_.TakeOpenConnections(listener)) {
    Stream& stream = endpoint_.GetStream(connection.remote);
    if (stream.GetRoute().is_gone) continue;
    ++rebinds_.Modify(index).unfinished_count;
    stream.Send({.cookie = {index, 0}, .kind = Caller::Kind::kRebind},
                {.kind = OperationKind::kClose,
                 .target = connection.remote_port,
                 .generation = connection.generation});
  }
  ports_.Free(listener);
  FinishRebindHalf(index, ResultCode::kOk, /*remote_epoch=*/0);
  return {};
}

// The most frequent call. Its five levels of functions would each save and restore registers.
[[gnu::flatten]] CallResult Domain::Notify(PortNumber port, const Caller& caller) {
  const Port* entry = ports_.Find(port);
  if (entry == nullptr) return {ResultCode::kInvalidPort};
  if (!entry->HasBinding()) return {ResultCode::kPortNotBound};
  return SendToOtherEnd(*entry, OperationKind::kNotify, caller);
}

CallResult Domain::Map(VmId remote, GrantRef ref, const Caller& caller) {
  if (!AdmitPeer(endpoint_, remote)) return {ResultCode::kTableFull};
  Stream& stream = endpoint_.GetStream(remote);
  if (const ResultCode code = stream.CheckWritable(); code != ResultCode::kOk) return {code};
  const CallResult handle = ToAllocationResult(mappings_.Insert(
      {.remote = remote, .ref = ref, .state = Mapping::State::kMapping}, GetAccount()));
  if (handle.IsOk()) {
    stream.Send(caller, {.kind = OperationKind::kMap, .target = ref, .argument = handle.value});
  }
  return handle;
}

CallResult Domain::Unmap(MappingHandle handle, const Caller& caller) {
  const Mapping* mapping = mappings_.Find(handle);
  if (mapping == nullptr || mapping->state != Mapping::State::kMapped) {
    return {ResultCode::kInvalidHandle};
  }
  Stream& stream = endpoint_.GetStream(mapping->remote);
  const ResultCode code = stream.CheckWritable();
  if (code == ResultCode::kWouldBlock) return {code};
  if (code == ResultCode::kRemoteGone) {
    QueueEvent(caller, {}, stream.GetRoute().epoch);
  } else {
    stream.Send(caller, {.kind = OperationKind::kUnmap, .target = mapping->ref});
  }
  mappings_.Erase(handle);
  return {};
}

CallResult Domain::WriteGrant(MappingHandle handle, uint32_t offset, ByteSpan bytes,
                              const Caller& caller) {
  if (!IsWithinPage(offset, bytes.size())) return {ResultCode::kOutOfBounds};
  const auto length = static_cast<uint16_t>(bytes.size());
  return AccessGrant(handle, {.kind = OperationKind::kWrite, .length = length, .argument = offset},
                     bytes, caller);
}

CallResult Domain::ReadGrant(MappingHandle handle, uint32_t offset, uint32_t length,
                             const Caller& caller) {
  if (!IsWithinPage(offset, length)) return {ResultCode::kOutOfBounds};
  return AccessGrant(
      handle,
      {.kind = OperationKind::kRead, .length = static_cast<uint16_t>(length), .argument = offset},
      {}, caller);
}

void Domain::SendBind(PortNumber port, Stream& stream, PortNumber remote_port,
                      const Caller& caller) {
  const PortGeneration generation = ports_.StartBind(port, stream.GetRemote(), remote_port);
  stream.Send(caller, {.kind = OperationKind::kBind,
                       .target = remote_port,
                       .argument = port,
                       .generation = generation});
}

CallResult Domain::SendToOtherEnd(const Port& port, OperationKind kind, const Caller& caller) {
  Stream& stream = endpoint_.GetStream(port.remote);
  if (const ResultCode code = stream.CheckWritable(); code != ResultCode::kOk) return {code};
  stream.Send(caller, {.kind = kind, .target = port.remote_port, .generation = port.generation});
  return {};
}

CallResult Domain::AccessGrant(MappingHandle handle, Operation operation, ByteSpan payload,
                               const Caller& caller) {
  const Mapping* mapping = mappings_.Find(handle);
  if (mapping == nullptr || mapping->state != Mapping::State::kMapped) {
    return {ResultCode::kInvalidHandle};
  }
  operation.target = mapping->ref;
  Stream& stream = endpoint_.GetStream(mapping->remote);
  if (Domain* target = FindDirectTarget(stream)) {
    endpoint_.GetContext().counters.Add(Counter::kDirectAccesses);
    const OperationResult result =
        target->ApplyAccess(endpoint_.GetVmId(), {operation, payload}, /*is_direct=*/true);
    QueueEvent(caller, {result.code}, stream.GetRoute().epoch, result.data);
    return {};
  }
  if (const ResultCode code = stream.CheckWritable(payload.size()); code != ResultCode::kOk)
    return {code};
  if (const Route& route = stream.GetRoute(); route.write_tap != nullptr)
    (*route.write_tap)(route, payload);
  stream.Send(caller, operation, payload);
  return {};
}

std::optional<DirectPage> Domain::FindDirectPage(MappingHandle handle) {
  const Mapping* mapping = mappings_.Find(handle);
  if (mapping == nullptr || mapping->state != Mapping::State::kMapped) return std::nullopt;
  Domain* granter = FindDirectTarget(endpoint_.GetStream(mapping->remote));
  if (granter == nullptr) return std::nullopt;
  const auto check_access = [&](bool is_write) {
    return granter->grants_.CheckAccess(mapping->ref, endpoint_.GetVmId(), is_write);
  };
  const CallResult page = check_access(/*is_write=*/false);
  if (!page.IsOk()) return std::nullopt;
  return DirectPage{granter, page.value, check_access(/*is_write=*/true).IsOk()};
}

// A direct store would overtake the operations that are still in the stream, so those go first.
Domain* Domain::FindDirectTarget(const Stream& stream) {
  const Link* link = stream.GetRoute().link;
  if (link == nullptr || !link->IsLocal() || are_direct_mappings_fenced_ || !endpoint_.IsOpen()) {
    return nullptr;
  }
  if (!stream.GetLog().IsEmpty() &&
      !IsMutated(mutation_, Mutation::kDirectMappingOvertakesStream)) {
    return nullptr;
  }
  Domain* target = owner_.FindLocalDomain(stream.GetRemote());
  return target != nullptr && target->endpoint_.IsOpen() && !target->are_direct_mappings_fenced_
             ? target
             : nullptr;
}

}  // namespace cutover
