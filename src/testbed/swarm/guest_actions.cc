#include "swarm/guest_actions.h"

#include <algorithm>

#include "swarm/memory_oracle.h"
#include "swarm/port_oracle.h"

namespace cutover::swarm {
namespace {

constexpr size_t kMaxOutstandingCalls = 24;

ByteSpan AsConstBytes(std::span<const Stamp> words) {
  return {reinterpret_cast<const uint8_t*>(words.data()), words.size_bytes()};
}

// One action of one guest.
class ActionRunner {
 public:
  ActionRunner(const GuestContext& guest, Stamp now, Random& random)
      : guest_(guest), vcpu_(guest.vcpu), model_(guest.model), now_(now), random_(random) {}

  void AllocatePort() {
    if (DrawPort(IsFree) == 0) return;
    const CallResult result = vcpu_.AllocatePort(GetGuestId(DrawPeer()));
    if (result.IsOk()) RecordAllocation(result.value);
  }

  void Bind() {
    if (DrawPort(IsFree) == 0) return;
    const size_t peer = DrawPeer();
    const PortNumber remote_port = DrawOfferedPort(peer);
    if (remote_port == 0) return;
    const CallResult result = vcpu_.Bind(GetGuestId(peer), remote_port, {now_});
    if (!IsAccepted(result, peer)) return;
    RecordAllocation(result.value);
    RecordBind({now_, CallKind::kBind, peer, peer, result.value, remote_port});
  }

  void Rebind() {
    const PortNumber port = DrawPort(IsBound);
    if (port == 0) return;
    const PortStatus status = model_.ports[port].status;
    const size_t previous_peer = GetGuestIndex(status.remote);
    const bool is_same_remote = random_.DrawBool(0.4);
    const size_t peer = is_same_remote ? previous_peer : DrawPeer();
    const PortNumber remote_port = is_same_remote ? status.remote_port : DrawOfferedPort(peer);
    if (remote_port == 0) return;
    if (!IsAccepted(vcpu_.Rebind(port, GetGuestId(peer), remote_port, {now_}), peer)) return;
    RecordPortClosing(guest_, port, now_);
    RecordBind({now_, CallKind::kRebind, peer, previous_peer, port, remote_port});
  }

  void Close() {
    const PortNumber port = DrawPort(IsAllocated);
    if (port == 0) return;
    PortModel& model = model_.ports[port];
    const size_t peer = GetGuestIndex(model.status.remote);
    if (!IsAccepted(vcpu_.Close(port, {now_}), peer)) return;
    RecordPortClosing(guest_, port, now_);
    model.is_allocated = false;
    model_.calls.push_back({now_, CallKind::kClose, peer, peer, port});
  }

  void Notify() {
    const PortNumber port = DrawPort(random_.DrawBool(0.8) ? IsBound : IsAllocated);
    if (port == 0) return;
    PortStatus status = model_.ports[port].status;
    const size_t peer = GetGuestIndex(status.remote);
    const CallResult result = vcpu_.Notify(port, {now_});
    if (!IsBound(status)) {
      if (result.code == ResultCode::kPortNotBound) return;
      for (const OutstandingCall& call : model_.calls) {
        if (call.IsBind() && call.local_index == port) status.remote_port = call.remote_index;
      }
      if (status.remote_port == 0 && result.IsOk())
        guest_.Report("it notified unbound port {}", port);
    }
    if (!IsAccepted(result, peer)) return;
    model_.calls.push_back({.stamp = now_,
                            .kind = CallKind::kNotify,
                            .peer = peer,
                            .local_index = port,
                            .remote_index = status.remote_port,
                            .floor = std::ranges::max(model_.peers[peer].issued_writes),
                            .is_ambiguous = HasOutstandingBind(model_, port)});
  }

  void ToggleMask() {
    const PortNumber port = DrawPort(IsAllocated);
    if (port == 0) return;
    bool& is_masked = model_.ports[port].is_masked;
    is_masked = !is_masked;
    if (!vcpu_.SetMasked(port, is_masked).IsOk()) guest_.Report("port {} cannot be masked", port);
  }

  void TakePending() {
    std::vector<PortNumber> expected;
    for (PortNumber port = 1; port <= kPortCount; ++port) {
      const PortStatus& status = model_.ports[port].status;
      if (status.is_pending && !status.is_masked) expected.push_back(port);
    }
    std::vector<PortNumber> actual;
    vcpu_.TakePending(actual, nullptr);
    std::ranges::sort(actual);
    if (actual != expected) {
      guest_.Report("P1: it took the ports [{}], but [{}] are pending", fmt::join(actual, " "),
                    fmt::join(expected, " "));
    }
    for (const PortNumber port : expected) RecordPendingSeen(guest_, port, now_);
    model_.is_interrupted = false;
  }

  void Grant() {
    if (DrawIndex(kGrantCount, [&](GrantRef ref) { return !model_.grants[ref]; }) == 0) return;
    const GrantModel grant{DrawPeer(), DrawSharedPage(), random_.DrawBool(0.9)};
    const CallResult result = vcpu_.Grant(GetGuestId(grant.peer), grant.page, grant.is_writable);
    if (!result.IsOk()) return;
    if (result.value > kGrantCount || model_.grants[result.value]) {
      guest_.Report("it was given grant {}, which is not the lowest free one", result.value);
      return;
    }
    model_.grants[result.value] = grant;
  }

  void Revoke() {
    const GrantRef ref =
        DrawIndex(kGrantCount, [&](GrantRef index) { return model_.grants[index].has_value(); });
    if (ref == 0) return;
    const CallResult result = vcpu_.Revoke(ref);
    CheckRevokeResult(guest_, ref, result.code);
    if (result.IsOk()) model_.grants[ref].reset();
  }

  void Map() {
    if (model_.mappings.size() >= kMaxMappings) return;
    const size_t peer = DrawPeer();
    const bool is_guess = random_.DrawBool(0.1);
    const GrantRef ref = DrawIndex(kGrantCount, [&](GrantRef index) {
      const std::optional<GrantModel>& grant = guest_.GetPeer(peer).grants[index];
      return is_guess || (grant && grant->peer == guest_.index);
    });
    if (ref == 0) return;
    const CallResult result = vcpu_.Map(GetGuestId(peer), ref, {now_});
    if (!IsAccepted(result, peer)) return;
    model_.calls.push_back({now_, CallKind::kMap, peer, peer, result.value, ref});
  }

  void Unmap() {
    if (model_.mappings.empty()) return;
    const auto entry = DrawMapping();
    const MappingModel mapping = *entry;
    const size_t peer = mapping.grant.peer;
    const CallResult result = vcpu_.Unmap(mapping.handle, {now_});
    if (result.code != ResultCode::kWouldBlock) model_.mappings.erase(entry);
    if (!IsAccepted(result, peer)) return;
    model_.calls.push_back({now_, CallKind::kUnmap, peer, peer, mapping.handle, mapping.ref});
  }

  void WriteGrant() {
    if (model_.mappings.empty()) return;
    const auto [handle, ref, grant] = *DrawMapping();
    const CallResult result = vcpu_.WriteGrant(handle, guest_.index * kSlotBytes,
                                               AsConstBytes(CreateSlotContent(now_)), {now_});
    if (result.code == ResultCode::kReadOnly && !grant.is_writable) return;
    if (!IsAccepted(result, grant.peer)) return;
    if (grant.is_writable) model_.peers[grant.peer].issued_writes[grant.page] = now_;
    model_.calls.push_back({.stamp = now_,
                            .kind = CallKind::kWrite,
                            .peer = grant.peer,
                            .remote_index = grant.page,
                            .must_fail = !grant.is_writable});
  }

  void ReadGrant() {
    if (model_.mappings.empty()) return;
    const auto [handle, ref, grant] = *DrawMapping();
    const bool is_own_slot = random_.DrawBool(0.5);
    const size_t slot = is_own_slot ? guest_.index : grant.peer;
    const uint32_t offset = slot * kSlotBytes;
    const uint32_t length = random_.DrawBool(0.5) ? sizeof(Stamp) : kPageSize - offset;
    if (!IsAccepted(vcpu_.ReadGrant(handle, offset, length, {now_}), grant.peer)) return;
    const PerSharedPage& floors =
        is_own_slot ? model_.peers[grant.peer].issued_writes : guest_.GetPeer(grant.peer).own_slots;
    model_.calls.push_back({.stamp = now_,
                            .kind = CallKind::kRead,
                            .peer = grant.peer,
                            .remote_index = grant.page,
                            .floor = floors[grant.page],
                            .slot = slot,
                            .length = length});
  }

  void StoreOwnSlot() {
    const PageIndex page = DrawSharedPage();
    vcpu_.Store(GetSlotAddress(page, guest_.index), AsConstBytes({&now_, 1}));
    model_.own_slots[page] = now_;
    ClearPeerSlots(page);
  }

  // This restores bytes that an earlier copy of the page had.
  void ClearPeerSlots(PageIndex page) {
    static constexpr std::array<uint8_t, kSlotBytes - sizeof(Stamp)> kZeroes{};
    for (size_t peer = 0; peer < guest_.GetGuestCount(); ++peer) {
      if (peer == guest_.index) continue;
      vcpu_.Store(GetSlotAddress(page, peer) + sizeof(Stamp), kZeroes);
      model_.peers[peer].cleared_writes[page] = model_.peers[peer].seen_writes[page];
    }
  }

  void FillPage() { SetPrivatePage(now_); }
  void ZeroPage() { SetPrivatePage(0); }

 private:
  static bool IsFree(const PortStatus& status) { return status.state == PortState::kFree; }
  static bool IsAllocated(const PortStatus& status) { return !IsFree(status); }
  static bool IsBound(const PortStatus& status) { return status.state == PortState::kBound; }

  // One of 1 to `count` for which `is_eligible` holds, or 0.
  template <typename Predicate>
  uint32_t DrawIndex(uint32_t count, Predicate is_eligible) {
    const uint64_t start = random_.DrawBelow(count);
    for (uint32_t offset = 0; offset < count; ++offset) {
      const auto index = static_cast<uint32_t>(1 + ((start + offset) % count));
      if (is_eligible(index)) return index;
    }
    return 0;
  }

  PortNumber DrawPort(bool (*is_eligible)(const PortStatus&)) {
    return DrawIndex(kPortCount,
                     [&](PortNumber port) { return is_eligible(model_.ports[port].status); });
  }

  PortNumber DrawOfferedPort(size_t peer) {
    const bool is_guess = random_.DrawBool(0.2);
    return DrawIndex(kPortCount, [&](PortNumber port) {
      const PortStatus& status = guest_.GetPeer(peer).ports[port].status;
      return is_guess || (status.state == PortState::kUnbound && status.remote == vcpu_.GetVmId());
    });
  }

  size_t DrawPeer() {
    const size_t count = guest_.GetGuestCount();
    return (guest_.index + 1 + random_.DrawBelow(count - 1)) % count;
  }

  PageIndex DrawSharedPage() { return static_cast<PageIndex>(random_.DrawBelow(kSharedPageCount)); }

  std::vector<MappingModel>::iterator DrawMapping() {
    return model_.mappings.begin() +
           static_cast<ptrdiff_t>(random_.DrawBelow(model_.mappings.size()));
  }

  bool IsAccepted(CallResult result, size_t peer) {
    if (result.code == ResultCode::kWouldBlock) {
      model_.is_awaiting_writable = true;
    } else if (!result.IsOk() && !guest_.IsEitherGone(peer)) {
      guest_.Report("call {} was refused with {}", now_, GetResultName(result.code));
    }
    return result.IsOk();
  }

  void RecordAllocation(PortNumber number) {
    PortModel& port = model_.ports.at(number);
    if (IsAllocated(port.status)) guest_.Report("P3: port {} was allocated twice", number);
    for (OutstandingCall& call : model_.calls) {
      if (call.IsBind() && call.local_index == number) call.is_ambiguous = true;
    }
    port.is_allocated = true;
    port.is_masked = false;
  }

  void RecordBind(const OutstandingCall& call) {
    ++model_.ports[call.local_index].max_own_bind_count;
    ++model_.peers[call.peer].unrefused_bind_counts[call.remote_index];
    model_.peers[call.peer].binding_changed_at = now_;
    model_.calls.push_back(call);
  }

  void SetPrivatePage(uint64_t seed) {
    static constexpr std::array<uint8_t, kPageSize> kZeroes{};
    if (vcpu_.IsThrottled()) return;
    const size_t index = random_.DrawBelow(model_.page_seeds.size());
    const uint64_t address = (kSharedPageCount + index) * kPageSize;
    if (seed == 0) {
      vcpu_.Store(address, kZeroes);
    } else {
      vcpu_.Fill(address, kPageSize, seed);
    }
    model_.page_seeds[index] = seed;
  }

  const GuestContext& guest_;
  Vcpu& vcpu_;
  GuestModel& model_;
  Stamp now_;
  Random& random_;
};

// In the order of GuestAction.
constexpr std::array<void (ActionRunner::*)(), kGuestActionCount> kActions = {
    &ActionRunner::AllocatePort, &ActionRunner::Bind,         &ActionRunner::Rebind,
    &ActionRunner::Close,        &ActionRunner::Notify,       &ActionRunner::ToggleMask,
    &ActionRunner::TakePending,  &ActionRunner::Grant,        &ActionRunner::Revoke,
    &ActionRunner::Map,          &ActionRunner::Unmap,        &ActionRunner::WriteGrant,
    &ActionRunner::ReadGrant,    &ActionRunner::StoreOwnSlot, &ActionRunner::FillPage,
    &ActionRunner::ZeroPage};

}  // namespace

void PerformAction(const GuestContext& guest, GuestAction action, Stamp now, Random& random) {
  if (guest.model.calls.size() >= kMaxOutstandingCalls && action < GuestAction::kStoreOwnSlot &&
      action != GuestAction::kTakePending) {
    return;
  }
  ActionRunner runner(guest, now, random);
  (runner.*kActions.at(static_cast<size_t>(action)))();
}

}  // namespace cutover::swarm
