#include "workload/initiator.h"

#include <algorithm>
#include <array>
#include <cstddef>

#include "workload/backlog.h"

namespace cutover {
namespace {

// Each Try function returns false if the operation must wait, and true if it was made or failed.

ChannelClaim& OpenClaim(Guest& guest, const Outbound& outbound) {
  ChannelClaim& claim = guest.GetClaim(outbound.index);
  claim.target = outbound.channel.target;
  claim.target_port = outbound.channel.remote_port;
  return claim;
}

Cookie MakeCookie(CallKind kind, const Outbound& outbound, uint32_t number, int64_t time) {
  return Call{kind, outbound.index, number, outbound.channel.target, time}.Encode();
}

// An operation on a channel without a port waits for its bind, or fails if the channel is broken.
bool TryOnClosedChannel(Guest& guest, const Outbound& outbound) {
  if (!guest.LoadBacklog(guest.GetOutboundEnd(outbound.index)).Has(Backlog::kIsBroken)) {
    return false;
  }
  guest.RecordFailure(outbound.channel.target, ResultCode::kInvalidPort);
  return true;
}

bool TryNotify(Guest& guest, const Outbound& outbound, int64_t time, uint32_t stamp = 0) {
  const OutboundChannel& channel = outbound.channel;
  if (channel.port == 0) return TryOnClosedChannel(guest, outbound);
  const CallKind kind = stamp == 0 ? CallKind::kNotify : CallKind::kStampedNotify;
  const CallResult result =
      guest.vcpu.Notify(channel.port, MakeCookie(kind, outbound, stamp, time));
  return guest.CountCall(channel.target, result) != ResultCode::kWouldBlock;
}

bool TryWrite(Guest& guest, const Outbound& outbound, int64_t time) {
  const OutboundChannel& channel = outbound.channel;
  // Only this field is read and stored. A load of the whole record after a store to the field would
  // wait for the cache misses of the payload's copy.
  const uint64_t count_address =
      guest.layout.GetProgressAddress(outbound.index) + offsetof(ChannelProgress, write_count);
  const auto write_count = guest.Load<uint32_t>(count_address);
  const uint64_t seed = guest.GetChannelSeed(channel);
  const PatternWrite write =
      channel.is_probe != 0
          ? GetProbeWrite(seed, write_count)
          : GetGrantWrite(guest.host.scenario.traffic, seed, channel.data_page_count, write_count);
  alignas(64) std::array<uint8_t, kPageSize> buffer;
  const MutableByteSpan bytes = guest.vcpu.ChooseWriteBuffer(std::span(buffer).first(write.length));
  GeneratePattern(write.seed, bytes);
  const uint32_t number = write_count + 1;
  // Claimed first: a direct write lands within the call, and the host may be killed just after.
  OpenClaim(guest, outbound).issued_write_count = number;
  const Cookie cookie = MakeCookie(CallKind::kWrite, outbound, number, time);
  const ResultCode code = guest.CountCall(
      channel.target,
      guest.vcpu.WriteGrant(channel.first_handle + 1 + write.page, write.offset, bytes, cookie));
  if (code == ResultCode::kOk) guest.UpdateTable(count_address, write_count, number);
  return code != ResultCode::kWouldBlock;
}

void SetPort(Guest& guest, uint32_t index, PortNumber port) {
  guest.ModifyTable<OutboundChannel>(guest.layout.GetOutboundAddress(index),
                                     [&](OutboundChannel& channel) { channel.port = port; });
}

void UpdateFlags(Guest& guest, uint32_t index, uint32_t set_flags, uint32_t cleared_flags) {
  guest.ModifyBacklog(guest.GetOutboundEnd(index), [&](Backlog& backlog) {
    backlog.flags = (backlog.flags | set_flags) & ~cleared_flags;
  });
}

// Every later notification or rebind on the channel fails.
void BreakChannel(Guest& guest, uint32_t index) {
  SetPort(guest, index, 0);
  UpdateFlags(guest, index, Backlog::kIsBroken, Backlog::kNeedsBind);
}

void AdoptPort(Guest& guest, uint32_t index, PortNumber port) {
  guest.ModifyTable<uint32_t>(guest.layout.GetPortMapAddress(port), [&](uint32_t& owner) {
    guest.CountTakenNotifications(guest.GetOutboundEnd(owner), guest.vcpu.TakeClosedNotifyCount());
    // A refused bind frees its port before its completion is delivered.
    if (owner != index && guest.LoadOutbound(owner).port == port) BreakChannel(guest, owner);
    owner = index;
  });
  SetPort(guest, index, port);
}

// The second half of a close and bind.
bool TryBind(Guest& guest, const Outbound& outbound, uint32_t number, int64_t time) {
  const OutboundChannel& channel = outbound.channel;
  const CallResult result = guest.vcpu.Bind(Topology::GetVmId(channel.target), channel.remote_port,
                                            MakeCookie(CallKind::kRebind, outbound, number, time));
  if (guest.CountCall(channel.target, result) == ResultCode::kWouldBlock) return false;
  UpdateFlags(guest, outbound.index, 0, Backlog::kNeedsBind);
  if (result.IsOk()) {
    AdoptPort(guest, outbound.index, result.value);
  } else {
    BreakChannel(guest, outbound.index);
  }
  return true;
}

// It does not wait for an earlier rebind to complete, since the stream keeps them in order.
bool TryRebind(Guest& guest, const Outbound& outbound, int64_t time) {
  const OutboundChannel& channel = outbound.channel;
  if (channel.port == 0) return TryOnClosedChannel(guest, outbound);
  const uint32_t end = guest.GetOutboundEnd(outbound.index);
  const uint32_t number = guest.LoadBacklog(end).issued_rebind_count + 1;
  OpenClaim(guest, outbound).issued_rebind_count = number;
  const uint32_t kick_count = guest.vcpu.GetPort(channel.port).notify_count;
  const bool is_one_call = (guest.GetChannelSeed(channel) + number) % 2 == 0;
  const CallResult result =
      is_one_call
          ? guest.vcpu.Rebind(channel.port, Topology::GetVmId(channel.target), channel.remote_port,
                              MakeCookie(CallKind::kRebind, outbound, number, time))
          : guest.vcpu.Close(channel.port, MakeCookie(CallKind::kClose, outbound, number, time));
  if (guest.CountCall(channel.target, result) != ResultCode::kOk) {
    return result.code != ResultCode::kWouldBlock;
  }
  // A close discards pending kicks, and the bind sets the port pending in their stead.
  const uint32_t discarded_count = kick_count - guest.vcpu.GetPort(channel.port).notify_count;
  guest.registers.taken_notify_count += discarded_count;
  guest.CountTakenNotifications(end, discarded_count);
  guest.ModifyBacklog(end, [&](Backlog& state) { state.issued_rebind_count = number; });
  if (is_one_call) return true;
  SetPort(guest, outbound.index, 0);
  if (!TryBind(guest, outbound, number, time)) {
    AddToBacklog(guest, end, time, /*should_retry=*/true,
                 [](Backlog& state) { state.flags |= Backlog::kNeedsBind; });
  }
  return true;
}

void Defer(Guest& guest, const Outbound& outbound, int64_t time, uint32_t Backlog::* count) {
  AddToBacklog(guest, guest.GetOutboundEnd(outbound.index), time, /*should_retry=*/true,
               [&](Backlog& backlog) { ++(backlog.*count); });
}

// Returns false if nothing more can be done for now.
bool RetryOneCall(Guest& guest, uint32_t index) {
  const uint32_t end = guest.GetOutboundEnd(index);
  const Backlog backlog = guest.LoadBacklog(end);
  const Outbound outbound = Outbound::Load(guest, index);
  const int64_t time = backlog.oldest_time;
  if (backlog.Has(Backlog::kNeedsBind)) {
    return TryBind(guest, outbound, backlog.issued_rebind_count, time);
  }
  uint32_t Backlog::* count = nullptr;
  if (backlog.rebind_count > 0 && TryRebind(guest, outbound, time)) {
    count = &Backlog::rebind_count;
  } else if (backlog.request_count > 0 && TryWrite(guest, outbound, time)) {
    count = &Backlog::request_count;
  } else if (backlog.notify_count > 0 && TryNotify(guest, outbound, time)) {
    count = &Backlog::notify_count;
  } else {
    return false;
  }
  guest.ModifyBacklog(end, [&](Backlog& state) { --(state.*count); });
  return true;
}

void CompleteRebind(Guest& guest, const Call& call, CallResult result) {
  if (!result.IsOk()) {
    BreakChannel(guest, call.channel);
    return;
  }
  ++guest.host.totals.rebind_count;
  const Outbound outbound = Outbound::Load(guest, call.channel);
  ChannelClaim& claim = OpenClaim(guest, outbound);
  claim.port = outbound.channel.port;
  claim.acknowledged_rebind_count = std::max(claim.acknowledged_rebind_count, call.number);
}

// A call may complete on another host than the one that made it, whose claim is then unopened.
ChannelClaim& GetCompletedClaim(Guest& guest, const Call& call) {
  ChannelClaim& claim = guest.GetClaim(call.channel);
  return claim.target_port != 0 ? claim : OpenClaim(guest, Outbound::Load(guest, call.channel));
}

}  // namespace

void SendNotification(Guest& guest, const Outbound& outbound, int64_t time) {
  guest.CountScheduled(time);
  if (!TryNotify(guest, outbound, time)) Defer(guest, outbound, time, &Backlog::notify_count);
}

void SendStampedNotification(Guest& guest, const Outbound& outbound, int64_t time) {
  const OutboundChannel& channel = outbound.channel;
  uint32_t stamp_number = 0;
  guest.ModifyProgress(outbound.index, [&](ChannelProgress& progress) {
    const uint32_t number = progress.stamp_count + 1;
    const uint64_t stamp = EncodeStamp(number, time);
    const uint32_t offset = GetRingOffset(channel.remote_port) + offsetof(SharedRing, header) +
                            offsetof(RingHeader, stamps) +
                            (number % kStampSlotCount * sizeof(stamp));
    const Cookie cookie = MakeCookie(CallKind::kStampWrite, outbound, number, time);
    // If the stamp cannot be written, the notification goes unsampled.
    if (!guest.vcpu.WriteGrant(channel.first_handle, offset, ViewBytes(stamp), cookie).IsOk())
      return;
    ++guest.registers.outstanding_call_count;
    stamp_number = progress.stamp_count = number;
    progress.has_unseen_probe = channel.is_probe;
  });
  guest.CountScheduled(time);
  if (!TryNotify(guest, outbound, time, stamp_number)) {
    Defer(guest, outbound, time, &Backlog::notify_count);
  }
}

void SendWrite(Guest& guest, const Outbound& outbound, int64_t time) {
  if (outbound.channel.data_page_count == 0) return;
  guest.CountScheduled(time);
  if (!TryWrite(guest, outbound, time)) Defer(guest, outbound, time, &Backlog::request_count);
}

void SendRebind(Guest& guest, const Outbound& outbound, int64_t time) {
  guest.CountScheduled(time);
  if (!TryRebind(guest, outbound, time)) Defer(guest, outbound, time, &Backlog::rebind_count);
}

uint32_t RetryOutbound(Guest& guest, uint32_t index, uint32_t budget) {
  uint32_t call_count = 0;
  while (call_count < budget && RetryOneCall(guest, index)) ++call_count;
  const uint32_t end = guest.GetOutboundEnd(index);
  if (guest.LoadBacklog(end).CountWaiting() > 0) {
    EnqueueEnd(guest, end);
    // No stream is full, so no OnWritable will follow.
    if (call_count == budget) RequestRetries(guest);
  }
  return call_count;
}

void CompleteOperation(Guest& guest, const Call& call, CallResult result) {
  if (call.kind == CallKind::kRebind) {
    CompleteRebind(guest, call, result);
    return;
  }
  if (!result.IsOk()) return;
  if (call.kind == CallKind::kWrite) {
    ++guest.host.totals.write_count;
    uint32_t& acknowledged = GetCompletedClaim(guest, call).acknowledged_write_count;
    acknowledged = std::max(acknowledged, call.number);
    return;
  }
  ++guest.host.totals.notification_count;
  if (call.kind == CallKind::kStampedNotify) {
    uint32_t& acknowledged = GetCompletedClaim(guest, call).acknowledged_stamp;
    acknowledged = std::max(acknowledged, call.number);
  }
}

}  // namespace cutover
