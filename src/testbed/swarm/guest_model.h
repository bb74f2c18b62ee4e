#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "hypervisor/vcpu.h"
#include "simulator/violations.h"

namespace cutover::swarm {

// Orders every action of every guest in one run. 0 means never.
using Stamp = uint64_t;

// The guests have the VM ids 1 to their count.
inline constexpr size_t kMaxGuests = 4;
// Few numbers, so that they are reused while operations on them are in flight.
inline constexpr PortNumber kPortCount = 4;
inline constexpr GrantRef kGrantCount = 4;
inline constexpr size_t kMaxMappings = 4;

// A guest grants only its first pages. In each of them, each guest writes only its own slot,
// but the owner also clears what it has read of the others.
inline constexpr PageIndex kSharedPageCount = 3;
inline constexpr PageIndex kMaxPrivatePages = 12;
inline constexpr uint32_t kSlotBytes = kPageSize / kMaxGuests;

inline size_t GetGuestIndex(VmId vm) { return static_cast<size_t>(vm) - 1; }
inline VmId GetGuestId(size_t index) { return VmId{index + 1}; }

template <typename T>
using PerGuest = std::array<T, kMaxGuests>;
// Indexed by port number.
template <typename T>
using PerPort = std::array<T, kPortCount + 1>;
using PerSharedPage = std::array<Stamp, kSharedPageCount>;

enum class CallKind : uint8_t { kBind, kRebind, kClose, kNotify, kMap, kUnmap, kWrite, kRead };

// A call whose completion has not been delivered. Its stamp is its cookie.
struct OutstandingCall {
  Stamp stamp = 0;
  CallKind kind{};
  size_t peer = 0;
  // The peer whose binding a rebind closes.
  size_t previous_peer = 0;
  // A port number or a mapping handle.
  uint32_t local_index = 0;
  // A port number, a grant reference or a page.
  uint32_t remote_index = 0;
  // kNotify: the latest earlier write to the peer. kRead: the least value that it may return.
  Stamp floor = 0;
  // kRead: at whose slot it starts, and how far it goes.
  size_t slot = 0;
  uint32_t length = 0;
  // kNotify: a bind of its port was outstanding. kBind, kRebind: its port has since been closed.
  bool is_ambiguous = false;
  // kWrite through a read-only mapping.
  bool must_fail = false;

  bool IsBind() const { return kind == CallKind::kBind || kind == CallKind::kRebind; }
};

struct PortModel {
  // As last read from the hypervisor.
  PortStatus status;
  bool is_allocated = false;
  bool is_masked = false;
  Stamp closed_at = 0;
  // The latest time at which the guest saw the port pending, and the writes that it saw by then.
  Stamp seen_pending_at = 0;
  PerGuest<Stamp> writes_seen_with_pending{};
  // These three are summed over every allocation of the number.
  uint32_t total_bind_count = 0;
  uint32_t min_own_bind_count = 0;
  uint32_t max_own_bind_count = 0;
};

struct GrantModel {
  size_t peer = 0;
  PageIndex page = 0;
  bool is_writable = false;
};

struct MappingModel {
  MappingHandle handle = 0;
  GrantRef ref = 0;
  // Of the granter.
  GrantModel grant;
};

struct AcknowledgedNotify {
  Stamp sent_at = 0;
  Stamp preceding_write = 0;
};

// The bindings with one peer, at a moment when neither had a call outstanding that changes them.
struct BindingSnapshot {
  Stamp own_change = 0;
  Stamp peer_change = 0;
  PerPort<PortNumber> remote_ports{};
};

// What one guest has done to a peer, has been told about it, and has seen of it.
struct PeerModel {
  PerSharedPage issued_writes{};
  PerSharedPage acknowledged_writes{};
  // The peer's slots in this guest's pages.
  PerSharedPage seen_writes{};
  // The latest of them when the guest last cleared all but the first word of the slot.
  PerSharedPage cleared_writes{};
  // These three are indexed by the peer's port.
  PerPort<AcknowledgedNotify> notifies{};
  PerPort<uint32_t> acknowledged_bind_counts{};
  PerPort<uint32_t> unrefused_bind_counts{};
  Epoch route_epoch = 0;
  Stamp binding_changed_at = 0;
  std::optional<BindingSnapshot> bindings;
};

// Everything that one guest knows. It changes only in that guest's callbacks.
struct GuestModel {
  // Also in the guest's first register.
  Stamp last_callback = 0;
  Epoch epoch = 0;
  std::vector<OutstandingCall> calls;
  PerPort<PortModel> ports{};
  std::array<std::optional<GrantModel>, kGrantCount + 1> grants{};
  // Those that have been acknowledged, and that the guest has not begun to unmap.
  std::vector<MappingModel> mappings;
  PerGuest<PeerModel> peers{};
  PerSharedPage own_slots{};
  // The pattern of each private page; 0 means zeroes.
  std::vector<uint64_t> page_seeds;
  bool is_interrupted = false;
  bool is_awaiting_writable = false;
  // The guest's clock at its last callback.
  TimePoint time;
  TimePoint timer_deadline = kNever;
};

// One callback of one guest, as actions and checks see it.
struct GuestContext {
  Vcpu& vcpu;
  size_t index;
  GuestModel& model;
  // Each guest's model, less what it did behind a gate that has not opened.
  const std::vector<const GuestModel*>& committed_models;
  // Whether a VM is lost or is being destroyed. Slow: call it last.
  const std::function<bool(VmId)>& is_gone;
  simulator::Violations& violations;

  const GuestModel& GetPeer(size_t peer) const { return *committed_models[peer]; }
  size_t GetGuestCount() const { return committed_models.size(); }
  // A guest runs on until its host hears that its destruction is recorded, which a peer may first.
  bool IsEitherGone(size_t peer) const {
    return is_gone(GetGuestId(peer)) || is_gone(GetGuestId(index));
  }

  template <typename... Arguments>
  void Report(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    violations.Add("vm {} at epoch {}: {}", GetGuestId(index), vcpu.GetEpoch(),
                   fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

}  // namespace cutover::swarm
