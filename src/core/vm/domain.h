#pragma once

#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "channel/endpoint.h"
#include "hypervisor/grant_table.h"
#include "hypervisor/port_table.h"
#include "hypervisor/tracked_memory.h"
#include "vm/peer_throttle.h"

namespace cutover {

class Domain;

class DomainOwner {
 public:
  virtual ~DomainOwner() = default;

  // The vCPU has something to do.
  virtual void Wake() = 0;
  // See Hypervisor::GetEventGrowthBytes.
  virtual uint64_t GetEventGrowthBytes(uint64_t size_bytes) const = 0;
  // Another VM that this host owns, or null.
  virtual Domain* FindLocalDomain(VmId vm) = 0;
};

// A page of a VM on the same host that a mapper may access with plain loads and stores.
struct DirectPage {
  Domain* granter = nullptr;
  PageIndex page = 0;
  bool is_writable = false;
};

// A completion or a signal that the vCPU has yet to see, followed by its `length` bytes.
struct GuestEvent {
  Caller caller;
  Epoch remote_epoch = 0;
  uint32_t value = 0;
  uint16_t code = 0;
  uint16_t length = 0;
};

// Returns false if the next record is truncated or out of range.
inline bool ReadGuestEvent(ByteReader& reader, GuestEvent& event, ByteSpan& data) {
  return reader.Read(event) && event.code < static_cast<uint16_t>(ResultCode::kCount) &&
         reader.ReadBytes(event.length, data);
}

// What a VM shares with its peers (memory, ports, grants and streams), the hypercalls on it, and
// the effect of the peers' operations. Vcpu documents the calls.
class Domain final : private StreamHandler {
 public:
  Domain(Router& router, VmId id, std::shared_ptr<GuestMemory> memory, DomainOwner& owner);

  TrackedMemory& GetMemory() { return memory_; }
  const TrackedMemory& GetMemory() const { return memory_; }
  PortTable& GetPorts() { return ports_; }
  const PortTable& GetPorts() const { return ports_; }
  const GrantTable& GetGrants() const { return grants_; }
  const TrackedTable<Mapping, kMaxGrantIndex>& GetMappings() const { return mappings_; }
  Endpoint& GetEndpoint() { return endpoint_; }
  const Endpoint& GetEndpoint() const { return endpoint_; }

  void PrefetchPort(PortNumber port) const {
    ports_.PrefetchEntry(port);
    if (!endpoint_.HasColdStreams()) return;
    if (const Port* entry = ports_.Find(port)) endpoint_.PrefetchStream(entry->remote);
  }
  void PrefetchMapping(MappingHandle handle) const { mappings_.PrefetchEntry(handle); }

  CallResult AllocatePort(VmId remote);
  CallResult Listen(uint32_t max_backlog_per_vm);
  CallResult Accept(PortNumber listener);
  CallResult SetMasked(PortNumber port, bool is_masked);
  CallResult Grant(VmId remote, PageIndex page, bool is_writable);
  CallResult Revoke(GrantRef ref) { return {grants_.Revoke(ref)}; }
  CallResult Bind(VmId remote, PortNumber remote_port, const Caller& caller);
  CallResult Rebind(PortNumber port, VmId remote, PortNumber remote_port, const Caller& caller);
  CallResult Close(PortNumber port, const Caller& caller);
  CallResult Notify(PortNumber port, const Caller& caller);
  CallResult Map(VmId remote, GrantRef ref, const Caller& caller);
  CallResult Unmap(MappingHandle handle, const Caller& caller);
  CallResult WriteGrant(MappingHandle handle, uint32_t offset, ByteSpan bytes,
                        const Caller& caller);
  CallResult ReadGrant(MappingHandle handle, uint32_t offset, uint32_t length,
                       const Caller& caller);

  void QueueEvent(const Caller& caller, CallResult result, Epoch remote_epoch, ByteSpan data = {});
  ByteQueue& GetEvents() { return events_; }
  const ByteQueue& GetEvents() const { return events_; }
  // True once after a full stream has gained room.
  bool TakeWritable() { return std::exchange(is_writable_, false); }
  void SetWritable() { is_writable_ = true; }

  // Calls that were accepted and whose completion has not been delivered.
  uint64_t CountUnfinishedCalls() const;

  // Nullopt unless the handle's page can be mapped directly now.
  std::optional<DirectPage> FindDirectPage(MappingHandle handle);

  // Makes mappings of this VM's pages, and by this VM, fall back to streams until StopTracking.
  // Each page that a peer may have stored to becomes dirty.
  void FenceDirectMappings();

  // Between these calls, exports hold what changed since the one before.
  void StartTracking(bool logs_peer_writes);
  void StopTracking();
  // While tracking: true if the page has had a writable grant since StartTracking.
  bool IsWritableByPeer(PageIndex page) const { return peer_writable_pages_.Contains(page); }
  uint64_t GetUnexportedBytes() const;
  // The part of that which peers have added since the last export, and that the PeerThrottle can
  // reduce: the cached results of their reads, and their changes to tables.
  uint64_t GetUnexportedAccessBytes() const;
  PeerThrottle& GetPeerThrottle() { return *peer_throttle_; }
  void ExportChanges(wire::VmState& state);
  bool ImportChanges(const wire::VmState& state);
  // What ImportChanges(state) would allocate for the tables.
  uint64_t GetTableGrowthBytes(const wire::VmState& state) const;
  // What the tables, streams and events take in the heap.
  uint64_t GetMemoryBytes() const;

 private:
  // Joins the operations of one call, which may travel on different streams: the close and the bind
  // of a rebind, or the closes of a listener's waiting connections.
  struct PendingRebind {
    Caller caller;
    uint32_t unfinished_count = 0;
    // A ResultCode.
    uint32_t failure = 0;

    bool IsFree() const { return unfinished_count == 0; }
  };

  void PrefetchTarget(const Operation& operation) const override;
  OperationResult ApplyOperation(VmId sender, const OperationView& view) override;
  void OnOperationsEnded(const Route& receiver, std::span<const LoggedOperation> operations,
                         ResultCode code, ByteSpan data) override;
  uint64_t GetResultGrowthBytes(uint64_t size_bytes) const override {
    return owner_.GetEventGrowthBytes(events_.GetSize() + size_bytes);
  }
  void OnWritable() override;
  void OnRemoteGone(VmId remote) override;

  MemoryAccount& GetAccount() const { return endpoint_.GetContext().memory; }
  void SendBind(PortNumber port, Stream& stream, PortNumber remote_port, const Caller& caller);
  CallResult CloseListener(PortNumber listener, const Caller& caller);
  CallResult SendToOtherEnd(const Port& port, OperationKind kind, const Caller& caller);
  CallResult AccessGrant(MappingHandle handle, Operation operation, ByteSpan payload,
                         const Caller& caller);
  Domain* FindDirectTarget(const Stream& stream);
  OperationResult ApplyAccess(VmId sender, const OperationView& view, bool is_direct);
  // For the operations that are no accesses.
  ResultCode ApplyTableChange(VmId sender, const Operation& operation);
  ResultCode ApplyThrottledTableChange(VmId sender, const Operation& operation);
  OperationResult ApplyThrottledAccess(VmId sender, const OperationView& view);
  void AppendEvent(const Caller& caller, CallResult result, Epoch remote_epoch, ByteSpan data);
  CallResult FinishBindOrMap(VmId remote, const Operation& operation, ResultCode code);
  void FinishRebindHalf(uint64_t index, ResultCode code, Epoch remote_epoch);

  DomainOwner& owner_;
  Mutation mutation_;
  bool is_writable_ = false;
  bool are_direct_mappings_fenced_ = false;
  bool logs_peer_writes_ = true;
  PortTable ports_;
  ByteQueue events_;
  Endpoint endpoint_;
  TrackedMemory memory_;
  GrantTable grants_;
  TrackedTable<Mapping, kMaxGrantIndex> mappings_;
  TrackedTable<PendingRebind> rebinds_;
  std::vector<uint8_t> read_buffer_;
  // Null unless changes are tracked.
  std::unique_ptr<PeerThrottle> peer_throttle_;
  // Of size 0 unless changes are tracked.
  Bitmap peer_writable_pages_;
  uint64_t read_bytes_since_export_ = 0;
};

}  // namespace cutover
