// What reaches a Domain from its streams, and its export for a migration.

#include "vm/domain.h"

#include <algorithm>

#include "channel/router.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {
namespace {

// For Mutation::kDropNotifications. It starts with a host's first, so that a short run loses one
// too.
constexpr uint64_t kNotificationsPerDrop = 10000;

}  // namespace

Domain::Domain(Router& router, VmId id, std::shared_ptr<GuestMemory> memory, DomainOwner& owner)
    : owner_(owner),
      mutation_(router.GetContext().mutation),
      ports_(id, mutation_),
      endpoint_(router, id, *this),
      memory_(std::move(memory)) {}

void Domain::QueueEvent(const Caller& caller, CallResult result, Epoch remote_epoch,
                        ByteSpan data) {
  AppendEvent(caller, result, remote_epoch, data);
  owner_.Wake();
}

void Domain::AppendEvent(const Caller& caller, CallResult result, Epoch remote_epoch,
                         ByteSpan data) {
  events_.AppendFields<GuestEvent>(caller.cookie[0], caller.cookie[1], caller.kind, remote_epoch,
                                   result.value, static_cast<uint16_t>(result.code),
                                   static_cast<uint16_t>(data.size()));
  events_.Append(data);
}

void Domain::PrefetchTarget(const Operation& operation) const {
  if (operation.AccessesGrant()) {
    grants_.PrefetchEntry(operation.target);
  } else {
    ports_.PrefetchEntry(operation.target);
  }
}

OperationResult Domain::ApplyOperation(VmId sender, const OperationView& view) {
  const Operation& operation = view.operation;
  if (operation.kind == OperationKind::kWrite || operation.kind == OperationKind::kRead) {
    return peer_throttle_ == nullptr ? ApplyAccess(sender, view, /*is_direct=*/false)
                                     : ApplyThrottledAccess(sender, view);
  }
  return {peer_throttle_ == nullptr ? ApplyTableChange(sender, operation)
                                    : ApplyThrottledTableChange(sender, operation)};
}

ResultCode Domain::ApplyTableChange(VmId sender, const Operation& operation) {
  const Binding binding{operation.target, sender, operation.generation};
  ResultCode code = ResultCode::kOk;
  switch (operation.kind) {
    case OperationKind::kNotify:
      if (IsMutated(mutation_, Mutation::kDropNotifications) && memory_.HasDirtyLog() &&
          endpoint_.GetContext().mutated_notify_count++ % kNotificationsPerDrop == 0) {
        break;
      }
      code = ports_.AcceptNotify(binding);
      break;
    case OperationKind::kBind:
      code = ports_.AcceptBind(binding, operation.argument);
      break;
    case OperationKind::kClose:
      ports_.AcceptClose(binding);
      break;
    case OperationKind::kMap:
      return grants_.AcceptMap(operation.target, sender);
    case OperationKind::kUnmap:
      return grants_.AcceptUnmap(operation.target, sender);
    case OperationKind::kWrite:
    case OperationKind::kRead:
      break;
  }
  if (ports_.HasInterrupt()) owner_.Wake();
  return code;
}

ResultCode Domain::ApplyThrottledTableChange(VmId sender, const Operation& operation) {
  if (!peer_throttle_->TryStartTableChange(sender)) return ResultCode::kWouldBlock;
  const auto get_changed_bytes = [this] {
    return ports_.GetChangedBytes() + grants_.GetChangedBytes();
  };
  const uint64_t previous_bytes = get_changed_bytes();
  const ResultCode code = ApplyTableChange(sender, operation);
  peer_throttle_->AddTableBytes(sender, get_changed_bytes() - previous_bytes);
  return code;
}

OperationResult Domain::ApplyAccess(VmId sender, const OperationView& view, bool is_direct) {
  const Operation& operation = view.operation;
  if (!IsWithinPage(operation.argument, operation.length)) return {ResultCode::kOutOfBounds};
  const bool is_write = operation.kind == OperationKind::kWrite;
  const CallResult page = grants_.CheckAccess(operation.target, sender, is_write);
  if (!page.IsOk() || operation.length == 0) return {page.code};

  const Extent extent{page.value, static_cast<uint16_t>(operation.argument), operation.length};
  if (!is_write) {
    read_buffer_.resize(operation.length);
    memory_.Read(extent.GetAddress(), read_buffer_);
    return {ResultCode::kOk, read_buffer_};
  }
  if (is_direct) {
    memory_.MapDirectly(extent.page).Write(extent.GetAddress(), view.payload);
  } else if (logs_peer_writes_) {
    memory_.WriteForPeer(extent, view.payload);
  } else {
    memory_.GetMemory()->Write(extent.GetAddress(), view.payload);
  }
  return {};
}

// A write to bytes that are dirty already adds nothing to the remainder, and so costs nothing.
OperationResult Domain::ApplyThrottledAccess(VmId sender, const OperationView& view) {
  if (!peer_throttle_->TryStartAccess(sender)) return {ResultCode::kWouldBlock};
  const DirtyLog& log = memory_.GetDirtyLog();
  const uint64_t previous_bytes = log.GetPeerBytes();
  const OperationResult result = ApplyAccess(sender, view, /*is_direct=*/false);
  peer_throttle_->AddBytes(sender, log.GetPeerBytes() - previous_bytes + result.data.size());
  read_bytes_since_export_ += result.data.size();
  return result;
}

void Domain::OnOperationsEnded(const Route& receiver, std::span<const LoggedOperation> operations,
                               ResultCode code, ByteSpan data) {
  const Epoch epoch = receiver.epoch;
  for (const auto& [caller, operation] : operations) {
    CallResult result{code};
    if (operation.kind == OperationKind::kBind || operation.kind == OperationKind::kMap) {
      result = FinishBindOrMap(receiver.vm, operation, code);
    }
    if (caller.kind == Caller::Kind::kRebind) {
      // A binding to a VM that is gone is closed in any case.
      FinishRebindHalf(caller.cookie[0],
                       operation.kind == OperationKind::kClose ? ResultCode::kOk : code, epoch);
    } else {
      AppendEvent(caller, result, epoch, data);
    }
  }
  owner_.Wake();
}

CallResult Domain::FinishBindOrMap(VmId remote, const Operation& operation, ResultCode code) {
  const CallResult result{code, operation.argument};
  if (operation.kind == OperationKind::kBind) {
    ports_.FinishBind({operation.argument, remote, operation.generation}, result.IsOk());
    return result;
  }
  if (mappings_.Find(operation.argument) == nullptr) return {code};
  mappings_.Modify(operation.argument).state = Mapping::State::kMapped;
  if (!result.IsOk()) mappings_.Erase(operation.argument);
  return result;
}

void Domain::FinishRebindHalf(uint64_t index, ResultCode code, Epoch remote_epoch) {
  const auto table_index = static_cast<uint32_t>(index);
  if (rebinds_.Find(table_index) == nullptr) return;
  PendingRebind& rebind = rebinds_.Modify(table_index);
  if (code == ResultCode::kOutcomeUnknown) {
    rebind.failure = static_cast<uint32_t>(code);
  } else if (code != ResultCode::kOk) {
    rebind.failure = static_cast<uint32_t>(ResultCode::kClosedButBindRefused);
  }
  if (--rebind.unfinished_count > 0) return;
  QueueEvent(rebind.caller, {static_cast<ResultCode>(rebind.failure)}, remote_epoch);
  rebinds_.Erase(table_index);
}

void Domain::OnWritable() {
  is_writable_ = true;
  owner_.Wake();
}

void Domain::OnRemoteGone(VmId remote) {
  ports_.UnbindAll(remote);
  grants_.UnmapAll(remote);
  if (ports_.HasInterrupt()) owner_.Wake();
}

uint64_t Domain::CountUnfinishedCalls() const {
  uint64_t count = 0;
  for (const auto& stream : endpoint_.GetStreams()) {
    count += stream->GetLog().GetLastAppended() - stream->GetLog().GetAcknowledged();
  }
  GuestEvent event;
  ByteSpan data;
  for (ByteReader reader(events_.GetBytes()); ReadGuestEvent(reader, event, data);) {
    if (event.caller.kind != Caller::Kind::kSignal) ++count;
  }
  return count;
}

void Domain::FenceDirectMappings() {
  if (!IsMutated(mutation_, Mutation::kNoDirectMappingResend) && logs_peer_writes_) {
    memory_.MarkDirectMappingsDirty();
  }
  memory_.UnmapDirectMappings();
  are_direct_mappings_fenced_ = !IsMutated(mutation_, Mutation::kNoDirectMappingFence);
}

void Domain::StartTracking(bool logs_peer_writes) {
  logs_peer_writes_ = logs_peer_writes;
  // Earlier mappings need no second copy: the attempt sends every page, and a peer maps again.
  memory_.UnmapDirectMappings();
  memory_.StartDirtyLog();
  ports_.StartTracking();
  grants_.StartTracking();
  mappings_.StartTracking();
  rebinds_.StartTracking();
  endpoint_.ForgetExports();
  peer_throttle_ = std::make_unique<PeerThrottle>(endpoint_);
  peer_writable_pages_ = Bitmap(memory_.GetPageCount());
  for (GrantRef ref = 1; ref < grants_.GetSize(); ++ref) {
    const GrantEntry* const grant = grants_.Find(ref);
    if (grant != nullptr && grant->access == GrantEntry::Access::kWritable) {
      peer_writable_pages_.Insert(grant->page);
    }
  }
}

void Domain::StopTracking() {
  logs_peer_writes_ = true;
  are_direct_mappings_fenced_ = false;
  memory_.StopDirtyLog();
  ports_.StopTracking();
  grants_.StopTracking();
  mappings_.StopTracking();
  rebinds_.StopTracking();
  peer_throttle_ = nullptr;
  peer_writable_pages_ = Bitmap();
}

uint64_t Domain::GetUnexportedBytes() const {
  return ports_.GetChangedBytes() + grants_.GetChangedBytes() + mappings_.GetChangedBytes() +
         rebinds_.GetChangedBytes() + endpoint_.GetUnexportedLogBytes();
}

uint64_t Domain::GetUnexportedAccessBytes() const {
  const uint64_t table_bytes = peer_throttle_->GetUnexportedTableBytes();
  if (read_bytes_since_export_ == 0) return table_bytes;
  return table_bytes + std::min(read_bytes_since_export_, endpoint_.GetUnexportedLogBytes());
}

void Domain::ExportChanges(wire::VmState& state) {
  read_bytes_since_export_ = 0;
  if (peer_throttle_ != nullptr) peer_throttle_->OnTablesExported();
  ports_.ExportChanges(*state.mutable_ports());
  grants_.ExportChanges(*state.mutable_grants());
  mappings_.ExportChanges(*state.mutable_mappings());
  rebinds_.ExportChanges(*state.mutable_rebinds());
  endpoint_.ExportChanges(state);
}

uint64_t Domain::GetMemoryBytes() const {
  return ports_.GetMemoryBytes() + grants_.GetMemoryBytes() + mappings_.GetMemoryBytes() +
         rebinds_.GetMemoryBytes() + endpoint_.GetMemoryBytes() + events_.GetCapacity();
}

uint64_t Domain::GetTableGrowthBytes(const wire::VmState& state) const {
  return ports_.GetImportGrowthBytes(AsBytes(state.ports())) +
         grants_.GetImportGrowthBytes(AsBytes(state.grants())) +
         mappings_.GetImportGrowthBytes(AsBytes(state.mappings())) +
         rebinds_.GetImportGrowthBytes(AsBytes(state.rebinds()));
}

bool Domain::ImportChanges(const wire::VmState& state) {
  const auto accept_grant = [&](GrantRef ref, GrantEntry& grant) {
    if (IsMutated(mutation_, Mutation::kWrongMapCount) && ref == 1) ++grant.map_count;
    return grant.page < memory_.GetPageCount() && grant.access <= GrantEntry::Access::kWritable;
  };
  const auto accept_mapping = [](MappingHandle /*handle*/, const Mapping& mapping) {
    return mapping.state <= Mapping::State::kMapped;
  };
  const auto accept_rebind = [](uint32_t /*index*/, const PendingRebind& rebind) {
    return rebind.failure < static_cast<uint32_t>(ResultCode::kCount);
  };
  return ports_.ImportChanges(AsBytes(state.ports())) &&
         grants_.ImportChanges(AsBytes(state.grants()), accept_grant) &&
         mappings_.ImportChanges(AsBytes(state.mappings()), accept_mapping) &&
         rebinds_.ImportChanges(AsBytes(state.rebinds()), accept_rebind) &&
         endpoint_.ImportChanges(state);
}

}  // namespace cutover
