#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "base/random.h"
#include "hypervisor/vcpu.h"
#include "swarm/convergence.h"

namespace cutover::swarm {

// What one such guest knows, from its completions, interrupts and changed ports alone. It is in the
// guest's memory, so it migrates, and a run behind a gate is undone with it.
struct ConnectionState {
  static constexpr size_t kGuestCount = 3;
  static constexpr PortNumber kMaxPort = 12;

  struct Port {
    // The cookie of its bind, or 0 if it was accepted.
    uint32_t bind_serial = 0;
    uint32_t peer = 0;
    PortNumber remote_port = 0;
    bool is_allocated = false;
    bool is_closed_by_peer = false;
    // A connection has one notification, which its sender has sent or its receiver has seen.
    bool is_notified = false;

    bool IsOpen() const { return is_allocated && !is_closed_by_peer; }
  };

  struct Peer {
    uint32_t acknowledged_connect_count = 0;
    uint32_t acknowledged_notify_count = 0;
    uint32_t accepted_count = 0;
    uint32_t seen_notify_count = 0;
  };

  std::array<Port, kMaxPort + 1> ports{};
  std::array<Peer, kGuestCount> peers{};
  uint32_t bind_serial = 0;
  uint32_t unfinished_call_count = 0;
  // That discards the waiting connections, whose number the guest does not learn.
  bool has_closed_listener = false;
  bool has_interrupt = false;
  bool may_accept = false;
};

// Guests that listen, connect to each other, notify and close. Once they are idle, P1 and P3 need
// both ends to agree. It passes the callbacks of other VMs to `other_program`.
class ConnectingGuests final : public GuestProgram {
 public:
  ConnectingGuests(GuestProgram& other_program, uint64_t seed)
      : other_program_(other_program), random_(seed) {}

  static std::shared_ptr<GuestMemory> CreateImage();
  // Call it kGuestCount times. The guest starts with its first signal.
  void AddVm(VmId vm) { vms_.push_back(vm); }
  const std::vector<VmId>& GetVms() const { return vms_; }
  // A stopped guest only handles its events, and does so on each signal too.
  void SetStopped(bool is_stopped) { is_stopped_ = is_stopped; }
  // From each guest's latest callback.
  Blocker FindDisagreement(const std::function<bool(VmId)>& is_gone) const;

  bool WatchesPorts() const override { return true; }
  void OnTimer(Vcpu& vcpu) override;
  void OnInterrupt(Vcpu& vcpu) override;
  void OnCompletions(Vcpu& vcpu, std::span<const Completion> completions) override;
  void OnWritable(Vcpu& vcpu) override;
  void OnSignal(Vcpu& vcpu, Cookie value) override;

 private:
  class Callback;

  bool IsOwnVm(const Vcpu& vcpu) const;

  GuestProgram& other_program_;
  Random random_;
  bool closes_listeners_ = random_.DrawBool(0.3);
  uint32_t max_backlog_per_vm_ = 1 + random_.DrawBelow(4);
  bool is_stopped_ = false;
  std::vector<VmId> vms_;
  std::array<ConnectionState, ConnectionState::kGuestCount> latest_states_{};
};

}  // namespace cutover::swarm
