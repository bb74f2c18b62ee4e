#include "workload/ring_backend.h"

#include <fmt/format.h>

#include <cstring>

#include "workload/backlog.h"
#include "workload/initiator.h"

namespace cutover {
namespace {

void DeferRead(Guest& guest, uint32_t index, int64_t time) {
  AddToBacklog(guest, guest.GetOutboundEnd(index), time, /*should_retry=*/true,
               [](Backlog& backlog) { backlog.flags |= Backlog::kNeedsRead; });
}

void StartRead(Guest& guest, const Outbound& outbound, ChannelProgress& progress, int64_t time) {
  const OutboundChannel& channel = outbound.channel;
  const Cookie cookie = Call{CallKind::kRingRead, outbound.index, 0, channel.target, time}.Encode();
  const ResultCode code = guest.CountCall(
      channel.target, guest.vcpu.ReadGrant(channel.first_handle, GetRingOffset(channel.remote_port),
                                           sizeof(SharedRing), cookie));
  if (code == ResultCode::kWouldBlock) DeferRead(guest, outbound.index, time);
  progress.is_reading = code == ResultCode::kOk || code == ResultCode::kWouldBlock;
  progress.was_kicked_while_reading = 0;
}

void RecordRingError(Guest& guest, ViolationKind kind, const OutboundChannel& channel,
                     std::string_view detail) {
  guest.RecordViolation(
      kind, fmt::format("the ring of {} port {} {}", guest.host.recorder.GetVmName(channel.target),
                        channel.remote_port, detail));
}

// Returns false if the ring cannot be served.
bool CheckIndexes(Guest& guest, const OutboundChannel& channel, const RingHeader& header,
                  ChannelProgress& progress) {
  if (header.response_producer != progress.request_consumer) {
    RecordRingError(guest, ViolationKind::kLostWrite, channel,
                    fmt::format("has response_producer {} after a write of {}",
                                header.response_producer, progress.request_consumer));
    progress.request_consumer = header.response_producer;
    progress.unannounced_count = 0;
  }
  if (header.request_producer - progress.request_consumer <= kRingSlotCount) return true;
  RecordRingError(guest, ViolationKind::kRingError, channel,
                  fmt::format("has request_producer {} with {} requests consumed",
                              header.request_producer, progress.request_consumer));
  return false;
}

// Writes only the initiator's part of the page.
ResultCode WriteResponses(Guest& guest, const Outbound& outbound, SharedRing& ring) {
  const OutboundChannel& channel = outbound.channel;
  RingHeader& header = ring.header;
  const uint64_t seed = guest.GetChannelSeed(channel);
  for (uint32_t index = header.response_producer; index != header.request_producer; ++index) {
    const uint32_t request = ring.requests[index % kRingSlotCount];
    if (request != GetRingRequest(seed, index)) {
      RecordRingError(guest, ViolationKind::kRingError, channel,
                      fmt::format("has wrong bytes in request {}", index));
    }
    ring.responses[index % kRingSlotCount] = GetRingResponse(request);
  }
  header.response_producer = header.request_producer;
  header.request_event = header.request_producer;
  const ByteSpan bytes =
      ViewBytes(ring).first(offsetof(SharedRing, header) + offsetof(RingHeader, stamps));
  const Call call{CallKind::kRingWrite, outbound.index, 0, channel.target, guest.GetTime()};
  return guest.CountCall(channel.target, guest.vcpu.WriteGrant(channel.first_handle,
                                                               GetRingOffset(channel.remote_port),
                                                               bytes, call.Encode()));
}

void ProcessRing(Guest& guest, const Outbound& outbound, SharedRing& ring,
                 ChannelProgress& progress) {
  const RingHeader& header = ring.header;
  if (header.seen_stamp == progress.stamp_count) progress.has_unseen_probe = 0;
  if (!CheckIndexes(guest, outbound.channel, header, progress)) return;

  const uint32_t consumer = progress.request_consumer;
  if (HasPassedEvent(header.response_event, consumer - progress.unannounced_count, consumer)) {
    SendNotification(guest, outbound, guest.GetTime());
  }
  progress.unannounced_count = 0;

  if (header.request_producer != consumer) {
    const ResultCode code = WriteResponses(guest, outbound, ring);
    if (code == ResultCode::kWouldBlock) {
      DeferRead(guest, outbound.index, guest.GetTime());
      progress.is_reading = 1;
    }
    if (code != ResultCode::kOk) return;
    progress.unannounced_count = static_cast<uint8_t>(header.request_producer - consumer);
    progress.request_consumer = header.request_producer;
  } else if (progress.was_kicked_while_reading == 0) {
    return;
  }
  StartRead(guest, outbound, progress, guest.GetTime());
}

}  // namespace

void PrefetchRings(const Guest& guest, std::span<const uint32_t> outbound_indexes) {
  for (const uint32_t index : outbound_indexes) {
    guest.Prefetch(guest.layout.GetOutboundAddress(index));
    guest.Prefetch(guest.layout.GetProgressAddress(index));
  }
  for (const uint32_t index : outbound_indexes) {
    const OutboundChannel channel = guest.LoadOutbound(index);
    guest.vcpu.PrefetchPort(channel.port);
    guest.vcpu.PrefetchMapping(channel.first_handle);
  }
}

void ServeRing(Guest& guest, uint32_t outbound_index) {
  guest.ModifyProgress(outbound_index, [&](ChannelProgress& progress) {
    if (progress.is_reading != 0) {
      progress.was_kicked_while_reading = 1;
    } else {
      StartRead(guest, Outbound::Load(guest, outbound_index), progress, guest.GetTime());
    }
  });
}

void ServeRingAfterRebind(Guest& guest, const Call& call) {
  if (call.number < guest.LoadBacklog(guest.GetOutboundEnd(call.channel)).issued_rebind_count)
    ServeRing(guest, call.channel);
}

void RetryRingRead(Guest& guest, uint32_t outbound_index) {
  const uint32_t end = guest.GetOutboundEnd(outbound_index);
  const Backlog backlog = guest.LoadBacklog(end);
  if (!backlog.Has(Backlog::kNeedsRead)) return;
  guest.ModifyBacklog(end, [](Backlog& state) { state.flags &= ~Backlog::kNeedsRead; });
  guest.ModifyProgress(outbound_index, [&](ChannelProgress& progress) {
    StartRead(guest, Outbound::Load(guest, outbound_index), progress, backlog.oldest_time);
  });
}

void CompleteRingRead(Guest& guest, const Call& call, const Completion& completion) {
  guest.ModifyProgress(call.channel, [&](ChannelProgress& progress) {
    progress.is_reading = 0;
    if (!completion.result.IsOk()) return;
    const Outbound outbound = Outbound::Load(guest, call.channel);
    SharedRing ring;
    if (completion.data.size() != sizeof(ring)) {
      RecordRingError(
          guest, ViolationKind::kRingError, outbound.channel,
          fmt::format("gave {} bytes to a read of {}", completion.data.size(), sizeof(ring)));
      return;
    }
    std::memcpy(&ring, completion.data.data(), sizeof(ring));
    ProcessRing(guest, outbound, ring, progress);
  });
}

}  // namespace cutover
