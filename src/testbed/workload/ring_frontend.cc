#include "workload/ring_frontend.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "workload/backlog.h"

namespace cutover {
namespace {

// Set in the time of a request that waited for a slot, which no bound on its latency allows for.
constexpr int64_t kWasQueuedBit = 1;

// The target's view of one ring. It works on a copy of the header. In a native guest, the initiator
// writes to the page meanwhile.
class FrontRing {
 public:
  FrontRing(Guest& guest, uint32_t index)
      : guest_(guest), index_(index), address_(guest.layout.GetRingAddress(index)) {
    // Two equal copies hold the stamps of one moment.
    for (RingHeader next = LoadHeader(); !HaveSameBytes(header_, next); next = LoadHeader())
      header_ = next;
    first_request_index_ = header_.request_producer;
  }

  bool IsFull() const {
    return header_.request_producer - header_.response_consumer >= kRingSlotCount;
  }

  void PushRequest(int64_t time) {
    const uint32_t request_index = header_.request_producer++;
    const uint32_t request = GetRingRequest(GetSeed(), request_index);
    guest_.vcpu.Store(
        GetSlotAddress(offsetof(SharedRing, requests), request_index, sizeof(request)),
        ViewBytes(request));
    guest_.vcpu.Store(GetTimeAddress(request_index), ViewBytes(time));
  }

  // Each returns whether it changed the header.
  bool TakeStamps() {
    int32_t newest_distance = 0;
    int32_t new_count = 0;
    for (const uint64_t stamp : header_.stamps) {
      const int32_t distance = GetStampDistance(stamp, header_.seen_stamp);
      if (distance <= 0) continue;
      ++new_count;
      newest_distance = std::max(newest_distance, distance);
      if (index_ == guest_.layout.inbound.regular_count + kMaskedProbeIndex) continue;
      RecordInterval(LatencyClass::kDelivery, GetStampTime(stamp), /*is_bounded=*/true);
    }
    if (new_count == 0) return false;
    header_.seen_stamp += newest_distance;
    if (new_count < std::min<int32_t>(newest_distance, kStampSlotCount)) {
      RecordError(ViolationKind::kLostWrite,
                  fmt::format("stamp {} arrived without one before it", header_.seen_stamp));
    }
    return true;
  }

  bool TakeResponses() {
    const uint32_t consumer = header_.response_consumer;
    if (header_.response_producer == consumer) return false;
    if (header_.response_producer - consumer > header_.request_producer - consumer) {
      RecordError(ViolationKind::kRingError,
                  fmt::format("response_producer {} is outside the requests {} to {}",
                              header_.response_producer, consumer, header_.request_producer));
      return false;
    }
    for (uint32_t index = consumer; index != header_.response_producer; ++index)
      TakeResponse(index);
    header_.response_consumer = header_.response_producer;
    header_.response_event = header_.response_producer;
    return true;
  }

  // Stores only the target's part of the header. Returns the initiator's part as it is afterwards.
  RingHeader StoreHeader() {
    constexpr size_t kOffset = offsetof(RingHeader, request_producer);
    guest_.vcpu.Store(address_ + offsetof(SharedRing, header) + kOffset,
                      ViewBytes(header_).subspan(kOffset));
    guest_.vcpu.OrderStoresBeforeLoads();
    return LoadHeader();
  }

  // Each takes the result of StoreHeader.
  bool NeedsKick(const RingHeader& stored) const {
    return HasPassedEvent(stored.request_event, first_request_index_, header_.request_producer);
  }

  bool HasMissedResponses(const RingHeader& stored) const {
    return stored.response_producer != header_.response_producer;
  }

 private:
  RingHeader LoadHeader() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return guest_.Load<RingHeader>(address_ + offsetof(SharedRing, header));
  }

  uint64_t GetSeed() const {
    return GetChannelSeed(guest_.host.scenario.seed, guest_.layout.vm, index_ + 1);
  }

  uint64_t GetSlotAddress(size_t array_offset, uint32_t index, size_t slot_bytes) const {
    return address_ + array_offset + (index % kRingSlotCount * slot_bytes);
  }

  uint64_t GetTimeAddress(uint32_t index) const {
    return GetSlotAddress(offsetof(RingArea, request_times), index, sizeof(int64_t));
  }

  void TakeResponse(uint32_t index) {
    const auto response = guest_.Load<uint32_t>(
        GetSlotAddress(offsetof(SharedRing, responses), index, sizeof(uint32_t)));
    if (response != GetRingResponse(GetRingRequest(GetSeed(), index))) {
      RecordError(ViolationKind::kRingError, fmt::format("response {} has wrong bytes", index));
    }
    ++guest_.registers.answered_request_count;
    const auto time = guest_.Load<int64_t>(GetTimeAddress(index));
    RecordInterval(LatencyClass::kRing, time, /*is_bounded=*/(time & kWasQueuedBit) == 0);
    guest_.vcpu.Store(GetTimeAddress(index), ViewBytes(int64_t{0}));
  }

  void RecordInterval(LatencyClass latency_class, int64_t start_time, bool is_bounded) {
    // The initiator of a native guest may have read the clock later than this callback did.
    guest_.host.recorder.RecordInterval({latency_class, is_bounded,
                                         guest_.LoadInbound(index_).initiator, guest_.layout.vm,
                                         start_time, std::max(start_time, guest_.GetTime())});
  }

  void RecordError(ViolationKind kind, std::string_view detail) {
    guest_.RecordViolation(kind, fmt::format("port {}: {}", index_ + 1, detail));
  }

  Guest& guest_;
  const uint32_t index_;
  const uint64_t address_;
  RingHeader header_;
  uint32_t first_request_index_ = 0;
};

// A kick that finds the port unbound is not lost: the bind that follows sets the binder pending.
void SendKick(Guest& guest, uint32_t index, int64_t time) {
  const VmIndex remote = guest.LoadInbound(index).initiator;
  const CallResult result =
      guest.vcpu.Notify(index + 1, Call{CallKind::kKick, index, 0, remote, time}.Encode());
  if (result.code == ResultCode::kPortNotBound) return;
  if (guest.CountCall(remote, result) != ResultCode::kWouldBlock) return;
  AddToBacklog(guest, index, time, /*should_retry=*/true,
               [](Backlog& backlog) { backlog.notify_count = 1; });
}

}  // namespace

void SendRingRequest(Guest& guest, uint32_t inbound_index, int64_t time) {
  guest.CountScheduled(time);
  FrontRing ring(guest, inbound_index);
  if (ring.IsFull()) {
    AddToBacklog(guest, inbound_index, time, /*should_retry=*/false,
                 [](Backlog& backlog) { ++backlog.request_count; });
    return;
  }
  ring.PushRequest(time & ~kWasQueuedBit);
  if (ring.NeedsKick(ring.StoreHeader())) SendKick(guest, inbound_index, time);
}

void ReadInboundChannel(Guest& guest, uint32_t inbound_index) {
  for (bool is_unread = true; is_unread;) {
    FrontRing ring(guest, inbound_index);
    const bool was_full = ring.IsFull();
    const bool has_stamps = ring.TakeStamps();
    const bool has_responses = ring.TakeResponses();
    if (!has_stamps && !has_responses) return;
    if (was_full) {
      guest.ModifyBacklog(inbound_index, [&](Backlog& backlog) {
        for (; backlog.request_count > 0 && !ring.IsFull(); --backlog.request_count) {
          ring.PushRequest(backlog.oldest_time | kWasQueuedBit);
        }
      });
    }
    const RingHeader stored = ring.StoreHeader();
    if (ring.NeedsKick(stored)) SendKick(guest, inbound_index, guest.GetTime());
    is_unread = ring.HasMissedResponses(stored);
  }
}

void RetryKick(Guest& guest, uint32_t inbound_index) {
  const Backlog backlog = guest.LoadBacklog(inbound_index);
  if (backlog.notify_count == 0) return;
  guest.ModifyBacklog(inbound_index, [](Backlog& state) { state.notify_count = 0; });
  SendKick(guest, inbound_index, backlog.oldest_time);
}

}  // namespace cutover
