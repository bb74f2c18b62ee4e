#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "hypervisor/guest_memory.h"
#include "hypervisor/result.h"

namespace cutover {

// Each starts at 1, and an allocation takes the lowest free number.
using PortNumber = uint32_t;
using GrantRef = uint32_t;
using MappingHandle = uint32_t;

inline constexpr uint32_t kMaxTableIndex = 131071;
// For grants and mappings, of which one channel has several.
inline constexpr uint32_t kMaxGrantIndex = (1U << 20) - 1;

using VcpuRegisters = std::array<uint64_t, 16>;

// The caller's own data, returned with the completion of a call.
using Cookie = std::array<uint64_t, 2>;

enum class PortState : uint8_t { kFree, kUnbound, kBound, kListening };

struct PortStatus {
  PortState state = PortState::kFree;
  VmId remote{};
  PortNumber remote_port = 0;
  uint32_t bind_count = 0;
  bool is_pending = false;
  bool is_masked = false;
  // The notifications that have coalesced into the pending bit.
  uint32_t notify_count = 0;
};

// Bounds one VM's connections that a listening VM has not accepted.
inline constexpr uint32_t kMaxBacklogPerVm = 64;

struct Completion {
  Cookie cookie{};
  CallResult result;
  // The bytes of a ReadGrant, valid during the callback.
  ByteSpan data;
  // The epoch of the caller's route to the remote VM when the call ended, or later.
  Epoch remote_epoch = 0;
};

inline constexpr size_t kMaxCompletionsPerCall = 128;

// How long an in-loop vCPU runs on after each pause, and direct mappings stay in use after each
// fence, as they would with a guest on another core. The simulator sets them.
struct HypervisorDelays {
  Duration pause{};
  Duration fence{};
  // How long a new copy of a VM is starting.
  Duration start{};
};

// What a guest program can do. Valid only during a GuestProgram callback.
class Vcpu {
 public:
  virtual ~Vcpu() = default;

  virtual VmId GetVmId() const = 0;
  virtual Epoch GetEpoch() const = 0;
  // The guest's clock when the vCPU was entered. It continues across a migration.
  virtual TimePoint GetTime() const = 0;
  // The same moment on the host's clock, for measurements.
  virtual TimePoint GetHostTime() const { return GetTime(); }
  virtual bool IsMigrating() const = 0;

  // While true, nothing leaves the VM and no completion is delivered. If the host dies then, the
  // VM may resume on its source from the state at the cut, as if this run had not happened.
  virtual bool IsGated() const = 0;

  virtual VcpuRegisters& GetRegisters() = 0;

  // Requests one OnTimer call once GetTime reaches `deadline`, and cancels any earlier request.
  virtual void SetTimer(TimePoint deadline) = 0;

  // The VM's own memory. Store and Fill set the guest dirty log. Ranges must be in bounds.
  virtual void Load(uint64_t address, MutableByteSpan output) const = 0;
  // The same bytes for loads and prefetches without a call, or null if memory is stored compactly.
  virtual const uint8_t* GetMemoryData() const = 0;
  virtual void Store(uint64_t address, ByteSpan bytes) = 0;
  virtual void Fill(uint64_t address, uint32_t length, uint64_t seed) = 0;
  // A memory barrier, for a vCPU whose peers run on other cores.
  virtual void OrderStoresBeforeLoads() {}

  // True while a migration holds the guest to a dirty page rate that it has used up. The program
  // must drop the bulk stores that are due, as if its CPU time had been taken.
  virtual bool IsThrottled() = 0;

  // Calls that end at once.
  virtual CallResult AllocatePort(VmId remote) = 0;
  virtual CallResult SetMasked(PortNumber port, bool is_masked) = 0;
  virtual PortStatus GetPort(PortNumber port) const = 0;
  // Replaces `ports` with those that are pending and unmasked, and clears their pending bits.
  // Returns the sum of their PortStatus::notify_count, and appends each to `notify_counts` unless
  // that is null.
  virtual uint64_t TakePending(std::vector<PortNumber>& ports,
                               std::vector<uint32_t>* notify_counts) = 0;
  // For a vCPU that queues interrupts: the notifications that the port of the last Bind received
  // before it was closed, and that TakePending has not appended.
  virtual uint32_t TakeClosedNotifyCount() { return 0; }
  virtual CallResult Grant(VmId remote, PageIndex page, bool is_writable) = 0;
  virtual CallResult Revoke(GrantRef ref) = 0;

  // Allocates a port to which any VM can bind, any number of times. Each such connection makes it
  // pending, and waits for Accept. A VM that has `max_backlog_per_vm` waiting gets kTableFull.
  virtual CallResult Listen(uint32_t /*max_backlog_per_vm*/) { return {ResultCode::kTableFull}; }
  // Allocates a port for a waiting connection, or returns kWouldBlock. The port is pending if the
  // connection was notified, and unbound if it was closed.
  virtual CallResult Accept(PortNumber /*listener*/) { return {ResultCode::kInvalidPort}; }
  // The ports that a peer has bound or closed, or whose peer is gone, since the last call. It needs
  // GuestProgram::WatchesPorts.
  virtual std::vector<PortNumber> TakeChangedPorts() { return {}; }

  // Hints that a call on the port or handle will follow, so that the cache misses of a batch of
  // calls overlap. Any value is allowed.
  virtual void PrefetchPort(PortNumber /*port*/) const {}
  virtual void PrefetchMapping(MappingHandle /*handle*/) const {}
  // Where to build the bytes of the next WriteGrant, so that it need not copy them: `buffer`, or a
  // span of the same size. `buffer` is at most a page.
  virtual MutableByteSpan ChooseWriteBuffer(MutableByteSpan buffer) { return buffer; }

  // Calls that reach another VM, in order for each remote VM. One that returns kOk has exactly one
  // completion later, perhaps on another host; any other result means that nothing happened. After
  // kWouldBlock, OnWritable is called when the stream has room again.
  virtual CallResult Bind(VmId remote, PortNumber remote_port, Cookie cookie) = 0;
  virtual CallResult Rebind(PortNumber port, VmId remote, PortNumber remote_port,
                            Cookie cookie) = 0;
  virtual CallResult Close(PortNumber port, Cookie cookie) = 0;
  virtual CallResult Notify(PortNumber port, Cookie cookie) = 0;
  // The handle is usable once the call has completed.
  virtual CallResult Map(VmId remote, GrantRef ref, Cookie cookie) = 0;
  virtual CallResult Unmap(MappingHandle handle, Cookie cookie) = 0;
  virtual CallResult WriteGrant(MappingHandle handle, uint32_t offset, ByteSpan bytes,
                                Cookie cookie) = 0;
  virtual CallResult ReadGrant(MappingHandle handle, uint32_t offset, uint32_t length,
                               Cookie cookie) = 0;
};

// The code of every VM that has a program. It keeps a VM's state only in that VM's memory and
// registers. Callbacks run on the host's thread, never nested, and delay every channel of the host,
// so each should return within about 100 us and set its timer to continue.
class GuestProgram {
 public:
  virtual ~GuestProgram() = default;

  virtual bool WatchesPorts() const { return false; }

  virtual void OnTimer(Vcpu& vcpu) = 0;
  // A port has become pending and unmasked since the last TakePending, or has changed.
  virtual void OnInterrupt(Vcpu& vcpu) = 0;
  // At most kMaxCompletionsPerCall, in the order in which the calls ended.
  virtual void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) = 0;
  virtual void OnWritable(Vcpu& vcpu) = 0;
  // See Host::SignalVm.
  virtual void OnSignal(Vcpu& vcpu, Cookie value) = 0;
};

}  // namespace cutover
