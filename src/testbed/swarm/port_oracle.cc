#include "swarm/port_oracle.h"

#include <algorithm>
#include <utility>

namespace cutover::swarm {
namespace {

bool IsChangingBindings(const GuestModel& model, size_t peer) {
  return std::ranges::any_of(model.calls, [peer](const OutstandingCall& call) {
    return (call.IsBind() || call.kind == CallKind::kClose) &&
           (call.peer == peer || (call.kind == CallKind::kRebind && call.previous_peer == peer));
  });
}

void ReadPort(const GuestContext& guest, PortNumber number) {
  PortModel& port = guest.model.ports[number];
  const PortStatus previous = std::exchange(port.status, guest.vcpu.GetPort(number));
  if (port.status.state == PortState::kFree) return;
  port.total_bind_count += port.status.bind_count - previous.bind_count;
}

// A refused bind frees its port before the completion is delivered.
void CheckAllocation(const GuestContext& guest, PortNumber number) {
  const PortModel& port = guest.model.ports[number];
  if (HasOutstandingBind(guest.model, number)) return;
  if ((port.status.state != PortState::kFree) != port.is_allocated) {
    guest.Report("P3: port {} should have is_allocated {}", number, port.is_allocated);
  } else if (port.is_allocated && port.status.is_masked != port.is_masked) {
    guest.Report("P3: port {} should have is_masked {}", number, port.is_masked);
  }
}

void CheckNotifies(const GuestContext& guest, PortNumber number) {
  const PortModel& port = guest.model.ports[number];
  if (port.status.is_pending) return;
  for (size_t peer = 0; peer < guest.GetGuestCount(); ++peer) {
    const AcknowledgedNotify& notify = guest.GetPeer(peer).peers[guest.index].notifies[number];
    if (notify.sent_at <= port.closed_at) continue;
    if (port.seen_pending_at < notify.sent_at) {
      guest.Report("P1: port {} is not pending after vm {}'s acknowledged notify {}", number,
                   GetGuestId(peer), notify.sent_at);
    } else if (port.writes_seen_with_pending[peer] < notify.preceding_write) {
      guest.Report("P1: vm {}'s notify {} reached port {} before its write {}", GetGuestId(peer),
                   notify.sent_at, number, notify.preceding_write);
    }
  }
}

void CheckBindCount(const GuestContext& guest, PortNumber number) {
  const PortModel& port = guest.model.ports[number];
  uint32_t min_count = port.min_own_bind_count;
  uint32_t max_count = port.max_own_bind_count;
  for (size_t peer = 0; peer < guest.GetGuestCount(); ++peer) {
    const PeerModel& binder = guest.GetPeer(peer).peers[guest.index];
    min_count += binder.acknowledged_bind_counts[number];
    max_count += binder.unrefused_bind_counts[number];
  }
  const uint32_t count = port.total_bind_count;
  if (count < min_count || count > max_count) {
    guest.Report("P3: port {} was bound {} times, expected {} to {}", number, count, min_count,
                 max_count);
  }
}

bool AreMirrored(const BindingSnapshot& first, const BindingSnapshot& second) {
  for (PortNumber port = 1; port <= kPortCount; ++port) {
    const PortNumber remote_port = first.remote_ports[port];
    if (remote_port != 0 && second.remote_ports.at(remote_port) != port) return false;
  }
  return true;
}

// While neither guest has a call outstanding that changes their bindings, both see the same ones.
void CheckBindings(const GuestContext& guest, size_t peer) {
  const GuestModel& peer_model = guest.GetPeer(peer);
  if (IsChangingBindings(guest.model, peer) || IsChangingBindings(peer_model, guest.index)) return;
  BindingSnapshot own{guest.model.peers[peer].binding_changed_at,
                      peer_model.peers[guest.index].binding_changed_at};
  for (PortNumber port = 1; port <= kPortCount; ++port) {
    const PortStatus& status = guest.model.ports[port].status;
    if (status.state == PortState::kBound && status.remote == GetGuestId(peer)) {
      own.remote_ports[port] = status.remote_port;
    }
  }
  guest.model.peers[peer].bindings = own;
  const std::optional<BindingSnapshot>& other = peer_model.peers[guest.index].bindings;
  if (!other || other->own_change != own.peer_change || other->peer_change != own.own_change)
    return;
  if (AreMirrored(own, *other) && AreMirrored(*other, own)) return;
  if (guest.IsEitherGone(peer)) return;
  guest.Report("P3: its ports are bound to [{}] of vm {}, whose ports are bound to [{}]",
               fmt::join(own.remote_ports.begin() + 1, own.remote_ports.end(), " "),
               GetGuestId(peer),
               fmt::join(other->remote_ports.begin() + 1, other->remote_ports.end(), " "));
}

}  // namespace

bool HasOutstandingBind(const GuestModel& model, PortNumber port) {
  return std::ranges::any_of(model.calls, [port](const OutstandingCall& call) {
    return call.IsBind() && call.local_index == port;
  });
}

void CheckPorts(const GuestContext& guest) {
  for (PortNumber port = 1; port <= kPortCount; ++port) {
    ReadPort(guest, port);
    CheckAllocation(guest, port);
    CheckNotifies(guest, port);
    CheckBindCount(guest, port);
  }
  for (size_t peer = 0; peer < guest.GetGuestCount(); ++peer) {
    if (peer != guest.index) CheckBindings(guest, peer);
  }
}

void RecordPendingSeen(const GuestContext& guest, PortNumber port, Stamp now) {
  PortModel& model = guest.model.ports.at(port);
  model.seen_pending_at = now;
  for (size_t peer = 0; peer < guest.GetGuestCount(); ++peer) {
    model.writes_seen_with_pending[peer] = std::ranges::max(guest.model.peers[peer].seen_writes);
  }
}

void RecordPortClosing(const GuestContext& guest, PortNumber port, Stamp now) {
  PortModel& model = guest.model.ports[port];
  if (model.status.is_pending) RecordPendingSeen(guest, port, now);
  model.closed_at = now;
  guest.model.peers[GetGuestIndex(model.status.remote)].binding_changed_at = now;
  for (OutstandingCall& call : guest.model.calls) {
    if (call.IsBind() && call.local_index == port) call.is_ambiguous = true;
  }
}

void RecordBindResult(const GuestContext& guest, const OutstandingCall& call, ResultCode code) {
  PortModel& port = guest.model.ports[call.local_index];
  PeerModel& peer = guest.model.peers[call.peer];
  if (code == ResultCode::kOk) {
    ++peer.acknowledged_bind_counts[call.remote_index];
    if (!call.is_ambiguous) ++port.min_own_bind_count;
    return;
  }
  if (code == ResultCode::kPortNotOffered || code == ResultCode::kClosedButBindRefused) {
    if (!guest.IsEitherGone(call.peer)) --peer.unrefused_bind_counts[call.remote_index];
    --port.max_own_bind_count;
  } else if (!guest.IsEitherGone(call.peer) &&
             (call.kind == CallKind::kBind || !guest.IsEitherGone(call.previous_peer))) {
    guest.Report("bind {} ended with {}", call.stamp, GetResultName(code));
  }
  if (!call.is_ambiguous) {
    port.is_allocated = guest.vcpu.GetPort(call.local_index).state != PortState::kFree;
  }
}

void RecordNotifyResult(const GuestContext& guest, const OutstandingCall& call, ResultCode code) {
  const PortModel& remote_port = guest.GetPeer(call.peer).ports[call.remote_index];
  if (code != ResultCode::kOk) {
    const bool may_be_unbound =
        code == ResultCode::kPortNotBound && (call.is_ambiguous || remote_port.closed_at != 0);
    if (!may_be_unbound && !guest.IsEitherGone(call.peer)) {
      guest.Report("notify {} ended with {}", call.stamp, GetResultName(code));
    }
    return;
  }
  if (!call.is_ambiguous && remote_port.closed_at > call.stamp &&
      remote_port.seen_pending_at < call.stamp) {
    guest.Report("P1: notify {} was acknowledged, but vm {} closed port {} without it", call.stamp,
                 GetGuestId(call.peer), call.remote_index);
  }
  AcknowledgedNotify& notify = guest.model.peers[call.peer].notifies[call.remote_index];
  if (call.stamp > notify.sent_at) notify = {call.stamp, call.floor};
}

}  // namespace cutover::swarm
