#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <optional>

#include "abi.h"
#include "base/bytes.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {

struct QueuedCall {
  // A private copy, which the guest cannot change after it is checked.
  abi_message message;
  // In the queue unless it wraps around, so a reader must copy the bytes before it checks them.
  const uint8_t* payload;
  std::array<uint8_t, ABI_PAGE_SIZE> wrapped_payload;

  ByteSpan GetPayload() const { return {payload, message.payload_bytes}; }
};

// The daemon's end of a guest's call and event queues. It keeps its own indexes, and is safe
// whatever the guest stores to the queues, and whenever.
class GuestQueues {
 public:
  GuestQueues(abi_queue& calls, abi_queue& events) : calls_(calls), events_(events) {}

  bool HasCalls() const;
  // Reads the oldest call. Returns false if there is none or LimitCalls holds it, and an error if
  // a queue is corrupt.
  absl::StatusOr<bool> PeekCall(QueuedCall& call);
  void PopCall(const QueuedCall& call);
  // The size of all calls that were popped. It wraps at 2^32.
  uint32_t GetCallHead() const { return call_head_; }
  // While the backlog is full, PeekCall returns only the calls that were queued when this function
  // first found it so. The guest must have been told of the backlog by then. It is full at
  // `extra_bytes` above a fixed size.
  void LimitCalls(uint64_t extra_bytes = 0);

  void PushEvent(abi_message event, ByteSpan payload = {});
  // Shows the guest the freed space and the events that fit. Returns false if nothing changed.
  bool Publish();
  // True if Publish has left events for which the guest has yet to make room.
  bool HasEventBacklog() const { return !backlog_.IsEmpty(); }
  // See Hypervisor::GetEventMemoryBytes.
  uint64_t GetBacklogMemoryBytes() const { return backlog_.GetCapacity(); }
  uint64_t GetBacklogGrowthBytes(uint64_t size_bytes) const;
  // For a guest that has ended.
  void DiscardBacklog() { ConsumeBacklog(backlog_.GetSize()); }

  // Those of the backlog, and in both queues.
  bool HasMessages() const { return HasEventBacklog() || HasCalls() || GetUnreadEventBytes() > 0; }
  // The calls and events that Export would copy now.
  uint64_t GetQueuedBytes() const;
  // See Hypervisor::ExportEvents. It includes what is in both queues.
  void ExportBacklog(wire::NativeState& state);
  void ForgetExports();
  bool ImportBacklog(const wire::NativeState& state);
  void Export(wire::NativeState& state) const;
  bool Import(const wire::NativeState& state);

 private:
  void ConsumeBacklog(size_t size_bytes);
  uint32_t GetUnreadEventBytes() const;
  // `extra_call_bytes` beyond the tail of the calls are included.
  void ExportQueues(uint32_t extra_call_bytes, wire::NativeState& state) const;

  abi_queue& calls_;
  abi_queue& events_;
  uint32_t call_head_ = 0;
  uint32_t published_call_head_ = 0;
  // The last value read. Reading it for each call would take its cache line from the guest.
  uint32_t call_tail_ = 0;
  uint32_t event_tail_ = 0;
  // The bytes of calls that LimitCalls still allows.
  std::optional<uint32_t> call_allowance_;
  ByteQueue backlog_;
  // The size of the prefix of `backlog_` that the destination has.
  size_t exported_backlog_bytes_ = 0;
  // Likewise for the queued calls.
  uint32_t exported_call_bytes_ = 0;
  // It has the events in the queue, but for those among this many bytes before the tail.
  uint64_t unexported_event_bytes_ = ABI_QUEUE_BYTES;
};

}  // namespace cutover
