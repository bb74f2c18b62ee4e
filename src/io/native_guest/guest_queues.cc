#include "native_guest/guest_queues.h"

#include <fmt/core.h>

#include "native_guest/byte_ring.h"
#include "native_guest/shared_memory.h"

namespace cutover {
namespace {

constexpr uint32_t kMaxMessageBytes = sizeof(abi_message) + ABI_PAGE_SIZE;
// The SDK reads its events before it returns from a call that a full backlog could hold.
constexpr size_t kFullBacklogBytes = 4 << 20;
// Bounds the time for which one round of a migration holds the host's loop.
constexpr size_t kMaxExportedBacklogBytes = 1 << 20;

// The size of the longest prefix of `bytes` that consists of whole messages.
size_t MeasureWholeMessages(ByteSpan bytes) {
  ByteReader reader(bytes);
  size_t size = 0;
  abi_message message{};
  ByteSpan payload;
  while (reader.Read(message) && message.payload_bytes <= ABI_PAGE_SIZE &&
         reader.ReadBytes(message.payload_bytes, payload)) {
    size += sizeof(message) + payload.size();
  }
  return size;
}

void ExportQueue(const abi_queue& queue, uint32_t head, uint32_t tail, uint32_t extra_bytes,
                 wire::NativeState::Queue& output) {
  output.set_head(head);
  output.set_tail(tail);
  const uint64_t size = std::min<uint64_t>(uint64_t{tail - head} + extra_bytes, ABI_QUEUE_BYTES);
  output.set_data(ReadRing(queue.bytes, head, size));
}

bool ImportQueue(const wire::NativeState::Queue& input, abi_queue& queue) {
  if (input.data().size() > ABI_QUEUE_BYTES) return false;
  queue.head = input.head();
  queue.tail = input.tail();
  WriteRing(queue.bytes, input.head(), AsBytes(input.data()));
  return true;
}

}  // namespace

bool GuestQueues::HasCalls() const { return LoadShared(calls_.tail) != call_head_; }

absl::StatusOr<bool> GuestQueues::PeekCall(QueuedCall& call) {
  if (call_head_ == call_tail_) {
    call_tail_ = LoadShared(calls_.tail);
    if (const uint32_t size = event_tail_ - LoadShared(events_.head); size > ABI_QUEUE_BYTES) {
      return absl::InvalidArgumentError(
          fmt::format("its event queue of {} bytes is corrupt", size));
    }
  }
  const uint32_t size = call_tail_ - call_head_;
  if (size == 0 || call_allowance_ == 0) return false;
  abi_message& message = call.message;
  CopyFromRing(calls_.bytes, call_head_, &message, sizeof(message));
  if (size > ABI_QUEUE_BYTES || message.kind > ABI_TRACE || message.payload_bytes > ABI_PAGE_SIZE ||
      sizeof(message) + message.payload_bytes > size) {
    return absl::InvalidArgumentError(
        fmt::format("its call queue of {} bytes is corrupt: kind is {} and payload_bytes is {}",
                    size, message.kind, message.payload_bytes));
  }
  CopyFromRing(calls_.bytes, call_head_ + sizeof(message), call.buffer.data(),
               message.payload_bytes);
  return true;
}

void GuestQueues::PopCall(const QueuedCall& call) {
  const uint32_t size = sizeof(call.message) + call.message.payload_bytes;
  call_head_ += size;
  if (call_allowance_) *call_allowance_ -= std::min(*call_allowance_, size);
}

void GuestQueues::LimitCalls(uint64_t extra_bytes) {
  if (backlog_.GetSize() < kFullBacklogBytes + extra_bytes) {
    call_allowance_.reset();
  } else if (!call_allowance_) {
    call_allowance_ = std::min(LoadShared(calls_.tail) - call_head_, ABI_QUEUE_BYTES);
  }
}

void GuestQueues::PushEvent(abi_message event, ByteSpan payload) {
  event.payload_bytes = payload.size();
  backlog_.Append(event);
  backlog_.Append(payload);
}

bool GuestQueues::Publish() {
  const bool has_freed_space = std::exchange(published_call_head_, call_head_) != call_head_;
  if (has_freed_space) StoreShared(calls_.head, call_head_);
  if (backlog_.IsEmpty()) return has_freed_space;
  const uint32_t free_bytes =
      ABI_QUEUE_BYTES - std::min(event_tail_ - LoadShared(events_.head), ABI_QUEUE_BYTES);
  ByteSpan bytes = backlog_.GetBytes();
  if (bytes.size() > free_bytes) bytes = bytes.first(MeasureWholeMessages(bytes.first(free_bytes)));
  if (bytes.empty()) return has_freed_space;
  WriteRing(events_.bytes, event_tail_, bytes);
  event_tail_ += bytes.size();
  StoreShared(events_.tail, event_tail_);
  ConsumeBacklog(bytes.size());
  return true;
}

void GuestQueues::ConsumeBacklog(size_t size_bytes) {
  backlog_.Consume(size_bytes);
  backlog_.Shrink(2 * ABI_QUEUE_BYTES);
  exported_backlog_bytes_ -= std::min(exported_backlog_bytes_, size_bytes);
}

uint64_t GuestQueues::GetBacklogGrowthBytes(uint64_t size_bytes) const {
  const uint64_t total_bytes = backlog_.GetSize() + size_bytes;
  if (total_bytes <= ABI_QUEUE_BYTES) return 0;
  return std::max<uint64_t>(size_bytes, backlog_.GetGrowthBytes(size_bytes));
}

uint64_t GuestQueues::GetQueuedBytes() const {
  return backlog_.GetSize() - exported_backlog_bytes_ +
         std::min(LoadShared(calls_.tail) - call_head_, ABI_QUEUE_BYTES) +
         std::min(event_tail_ - LoadShared(events_.head), ABI_QUEUE_BYTES);
}

void GuestQueues::ExportBacklog(wire::NativeState& state) {
  ByteSpan bytes = backlog_.GetBytes().subspan(exported_backlog_bytes_);
  bytes = bytes.first(
      MeasureWholeMessages(bytes.first(std::min(bytes.size(), kMaxExportedBacklogBytes))));
  state.set_retained_backlog_bytes(exported_backlog_bytes_);
  state.set_event_backlog(std::string(AsText(bytes)));
  exported_backlog_bytes_ += bytes.size();
}

bool GuestQueues::ImportBacklog(const wire::NativeState& state) {
  const ByteSpan bytes = AsBytes(state.event_backlog());
  if (state.retained_backlog_bytes() > backlog_.GetSize() ||
      MeasureWholeMessages(bytes) != bytes.size()) {
    return false;
  }
  ConsumeBacklog(backlog_.GetSize() - state.retained_backlog_bytes());
  backlog_.Append(bytes);
  return true;
}

void GuestQueues::Export(wire::NativeState& state) const {
  // The pause may have interrupted the guest while it wrote a call beyond the tail.
  ExportQueue(calls_, call_head_, LoadShared(calls_.tail), kMaxMessageBytes,
              *state.mutable_calls());
  ExportQueue(events_, LoadShared(events_.head), event_tail_, 0, *state.mutable_events());
  state.set_retained_backlog_bytes(exported_backlog_bytes_);
  state.set_event_backlog(
      std::string(AsText(backlog_.GetBytes().subspan(exported_backlog_bytes_))));
}

bool GuestQueues::Import(const wire::NativeState& state) {
  if (!ImportQueue(state.calls(), calls_) || !ImportQueue(state.events(), events_) ||
      !ImportBacklog(state)) {
    return false;
  }
  call_head_ = published_call_head_ = call_tail_ = state.calls().head();
  event_tail_ = state.events().tail();
  return true;
}

}  // namespace cutover
