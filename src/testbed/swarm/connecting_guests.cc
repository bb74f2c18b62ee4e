#include "swarm/connecting_guests.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.h"
#include "simulator/compact_memory.h"

namespace cutover::swarm {
namespace {

constexpr PortNumber kListener = 1;
constexpr size_t kGuestCount = ConnectionState::kGuestCount;
constexpr PortNumber kMaxPort = ConnectionState::kMaxPort;
constexpr Duration kMaxTimerDelay = 20ms;

// The first word of a cookie. The second is the peer, which a bind's serial follows.
enum CallKind : uint8_t { kConnect, kNotify, kClose };

uint32_t CountOpenPorts(const ConnectionState& state, size_t peer, bool is_accepted) {
  return std::ranges::count_if(state.ports, [&](const ConnectionState::Port& port) {
    return port.IsOpen() && port.peer == peer && (port.bind_serial == 0) == is_accepted;
  });
}

// For the connections from `client` to `server`.
Blocker CompareEnds(std::span<const ConnectionState> states, size_t client, size_t server) {
  const ConnectionState::Peer& sent = states[client].peers.at(server);
  const ConnectionState::Peer& received = states[server].peers.at(client);
  const auto is_consistent = [&](uint32_t sent_count, uint32_t received_count) {
    return states[server].has_closed_listener ? received_count <= sent_count
                                              : received_count == sent_count;
  };
  if (!is_consistent(sent.acknowledged_connect_count, received.accepted_count)) {
    return fmt::format("P3: {} connects were acknowledged, and {} accepted",
                       sent.acknowledged_connect_count, received.accepted_count);
  }
  if (!is_consistent(sent.acknowledged_notify_count, received.seen_notify_count)) {
    return fmt::format("P1: {} notifications were acknowledged, and {} seen",
                       sent.acknowledged_notify_count, received.seen_notify_count);
  }
  const uint32_t client_count = CountOpenPorts(states[client], server, /*is_accepted=*/false);
  const uint32_t server_count = CountOpenPorts(states[server], client, /*is_accepted=*/true);
  if (client_count != server_count) {
    return fmt::format("P3: the ends have {} and {} open ports", client_count, server_count);
  }
  for (const ConnectionState::Port& port : states[server].ports) {
    if (!port.IsOpen() || port.peer != client || port.bind_serial != 0) continue;
    const ConnectionState::Port& other = states[client].ports.at(port.remote_port);
    if (!other.IsOpen() || other.peer != server) {
      return fmt::format("P3: an open port's other end, {}, is closed", port.remote_port);
    }
  }
  return std::nullopt;
}

}  // namespace

// Loads a guest's state, and stores it at its end.
class ConnectingGuests::Callback {
 public:
  Callback(ConnectingGuests& guests, Vcpu& vcpu)
      : guests_(guests),
        vcpu_(vcpu),
        index_(GetIndex(vcpu.GetVmId())),
        state_(guests.latest_states_.at(index_)) {
    vcpu_.Load(0, GetStateBytes());
    if (vcpu_.GetPort(kListener).state == PortState::kFree) Listen();
  }
  Callback(const Callback&) = delete;
  Callback& operator=(const Callback&) = delete;
  ~Callback() { vcpu_.Store(0, GetStateBytes()); }

  // Events wait for a later timer, so that migrations find some.
  void OnInterrupt() {
    state_.has_interrupt = true;
    if (guests_.is_stopped_) Run();
  }

  void Run() {
    if (guests_.is_stopped_ || Draw(3) == 0) TakeEvents();
    if (guests_.is_stopped_) {
      for (PortNumber port = 1; port <= kMaxPort; ++port) {
        if (state_.ports[port].is_allocated) Close(port);
      }
    }
    while (state_.may_accept && (guests_.is_stopped_ || Draw(2) == 0) && TryAccept()) {
    }
    if (guests_.is_stopped_) return;
    for (uint32_t count = Draw(4); count > 0; --count) Act();
    vcpu_.SetTimer(vcpu_.GetTime() + Duration(Draw(kMaxTimerDelay.count())));
  }

  void OnCompletion(const Completion& completion) {
    --state_.unfinished_call_count;
    const bool is_ok = completion.result.IsOk();
    if (completion.cookie[0] == kNotify && is_ok) {
      ++state_.peers.at(completion.cookie[1]).acknowledged_notify_count;
    }
    if (completion.cookie[0] != kConnect) return;
    const auto serial = static_cast<uint32_t>(completion.cookie[1]);
    if (is_ok) ++state_.peers.at(completion.cookie[1] >> 32).acknowledged_connect_count;
    for (ConnectionState::Port& port : state_.ports) {
      if (port.bind_serial == serial && !is_ok) port.is_closed_by_peer = true;
    }
  }

 private:
  uint32_t Draw(uint64_t bound) { return guests_.random_.DrawBelow(bound); }
  uint32_t GetIndex(VmId vm) const {
    return std::ranges::find(guests_.vms_, vm) - guests_.vms_.begin();
  }
  MutableByteSpan GetStateBytes() { return {reinterpret_cast<uint8_t*>(&state_), sizeof(state_)}; }
  void Listen() { CUTOVER_CHECK(vcpu_.Listen(guests_.max_backlog_per_vm_).value == kListener); }

  uint32_t CountFreePorts() const {
    uint32_t count = 0;
    for (PortNumber port = 1; port <= kMaxPort; ++port) {
      count += vcpu_.GetPort(port).state == PortState::kFree ? 1 : 0;
    }
    return count;
  }

  bool CountCall(CallResult result) {
    state_.unfinished_call_count += result.IsOk() ? 1 : 0;
    return result.IsOk();
  }

  void TakeEvents() {
    if (!std::exchange(state_.has_interrupt, false)) return;
    for (const PortNumber port : vcpu_.TakeChangedPorts()) {
      state_.ports.at(port).is_closed_by_peer = vcpu_.GetPort(port).state != PortState::kBound;
    }
    std::vector<PortNumber> pending;
    vcpu_.TakePending(pending, nullptr);
    for (const PortNumber number : pending) {
      ConnectionState::Port& port = state_.ports.at(number);
      if (number == kListener) {
        state_.may_accept = true;
      } else if (port.bind_serial == 0) {
        port.is_notified = true;
        ++state_.peers.at(port.peer).seen_notify_count;
      }
    }
  }

  bool TryAccept() {
    if (CountFreePorts() == 0) return false;
    const CallResult port = vcpu_.Accept(kListener);
    state_.may_accept = port.IsOk();
    if (!port.IsOk()) return false;
    const PortStatus status = vcpu_.GetPort(port.value);
    const uint32_t peer = GetIndex(status.remote);
    state_.ports.at(port.value) = {
        .peer = peer, .remote_port = status.remote_port, .is_allocated = true};
    ++state_.peers.at(peer).accepted_count;
    return true;
  }

  // With these limits, a guest always has room for the open connections of both its peers.
  void Connect() {
    const auto is_client = [](const auto& port) {
      return port.is_allocated && port.bind_serial != 0;
    };
    if (std::ranges::count_if(state_.ports, is_client) >= 3 || CountFreePorts() == 0) return;
    const uint32_t peer = (index_ + 1 + Draw(kGuestCount - 1)) % kGuestCount;
    const uint32_t serial = ++state_.bind_serial;
    const CallResult port =
        vcpu_.Bind(guests_.vms_[peer], kListener, {kConnect, (uint64_t{peer} << 32) | serial});
    if (!CountCall(port)) return;
    state_.ports.at(port.value) = {.bind_serial = serial, .peer = peer, .is_allocated = true};
  }

  // A close discards the pending bit, so an accepted port stays until no notification can follow.
  // A stopped guest closes only what its peer has.
  void Close(PortNumber number) {
    ConnectionState::Port& port = state_.ports[number];
    const bool may_close_first =
        !guests_.is_stopped_ && (port.bind_serial != 0 || port.is_notified);
    if (!port.is_closed_by_peer && !may_close_first) return;
    const CallResult result = vcpu_.Close(number, {kClose});
    // A refused bind has freed its port.
    if (CountCall(result) || result.code == ResultCode::kInvalidPort) port = {};
  }

  void Act() {
    const PortNumber number = 1 + Draw(kMaxPort);
    ConnectionState::Port& port = state_.ports[number];
    if (number == kListener) {
      if (!guests_.closes_listeners_ || !CountCall(vcpu_.Close(kListener, {kClose}))) return;
      state_.has_closed_listener = true;
      Listen();
    } else if (!port.is_allocated) {
      Connect();
    } else if (port.bind_serial != 0 && !port.is_notified && Draw(4) != 0) {
      port.is_notified = CountCall(vcpu_.Notify(number, {kNotify, port.peer}));
    } else {
      Close(number);
    }
  }

  ConnectingGuests& guests_;
  Vcpu& vcpu_;
  uint32_t index_;
  ConnectionState& state_;
};

std::shared_ptr<GuestMemory> ConnectingGuests::CreateImage() {
  return std::make_shared<simulator::CompactMemory>(kPageSize);
}

Blocker ConnectingGuests::FindDisagreement(const std::function<bool(VmId)>& is_gone) const {
  for (size_t index = 0; index < vms_.size(); ++index) {
    const ConnectionState& state = latest_states_.at(index);
    if (is_gone(vms_[index])) continue;
    if (state.unfinished_call_count > 0 || state.has_interrupt || state.may_accept) {
      return fmt::format("vm {} has unfinished calls or events", vms_[index]);
    }
    for (size_t peer = 0; peer < vms_.size(); ++peer) {
      Blocker blocker;
      if (!is_gone(vms_[peer])) {
        blocker = CompareEnds(latest_states_, index, peer);
      } else if (CountOpenPorts(state, peer, true) + CountOpenPorts(state, peer, false) > 0) {
        blocker = "it was not told that the peer is gone";
      }
      if (blocker) return fmt::format("from vm {} to vm {}: {}", vms_[index], vms_[peer], *blocker);
    }
  }
  return std::nullopt;
}

bool ConnectingGuests::IsOwnVm(const Vcpu& vcpu) const {
  return std::ranges::count(vms_, vcpu.GetVmId()) != 0;
}

void ConnectingGuests::OnTimer(Vcpu& vcpu) {
  IsOwnVm(vcpu) ? Callback(*this, vcpu).Run() : other_program_.OnTimer(vcpu);
}

void ConnectingGuests::OnInterrupt(Vcpu& vcpu) {
  IsOwnVm(vcpu) ? Callback(*this, vcpu).OnInterrupt() : other_program_.OnInterrupt(vcpu);
}

void ConnectingGuests::OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) {
  if (!IsOwnVm(vcpu)) return other_program_.OnCompletions(vcpu, completions);
  Callback callback(*this, vcpu);
  for (const Completion& completion : completions) callback.OnCompletion(completion);
}

void ConnectingGuests::OnWritable(Vcpu& vcpu) {
  if (!IsOwnVm(vcpu)) other_program_.OnWritable(vcpu);
}

void ConnectingGuests::OnSignal(Vcpu& vcpu, Cookie value) {
  IsOwnVm(vcpu) ? Callback(*this, vcpu).Run() : other_program_.OnSignal(vcpu, value);
}

}  // namespace cutover::swarm
