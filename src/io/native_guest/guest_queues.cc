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

// The guest can store any index.
uint32_t GetQueueBytes(uint32_t head, uint32_t tail) {
  return std::min(tail - head, ABI_QUEUE_BYTES);
}

// The destination has the first `exported_bytes` of the `size_bytes` at the head.
void ExportQueue(const abi_queue& queue, uint32_t size_bytes, uint32_t exported_bytes,
                 wire::NativeState::Queue& output) {
  const uint32_t omitted_bytes = std::min(exported_bytes, size_bytes);
  output.set_omitted_bytes(omitted_bytes);
  output.set_data(ReadRing(queue.bytes, output.head() + omitted_bytes, size_bytes - omitted_bytes));
}

bool ImportQueueData(const wire::NativeState::Queue& input, abi_queue& queue) {
  if (input.data().size() + input.omitted_bytes() > ABI_QUEUE_BYTES) return false;
  WriteRing(queue.bytes, input.head() + input.omitted_bytes(), AsBytes(input.data()));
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
  if (size > ABI_QUEUE_BYTES || abi_is_call(message.kind) == 0 ||
      message.payload_bytes > ABI_PAGE_SIZE || sizeof(message) + message.payload_bytes > size) {
    return absl::InvalidArgumentError(
        fmt::format("its call queue of {} bytes is corrupt: kind is {} and payload_bytes is {}",
                    size, message.kind, message.payload_bytes));
  }
  const uint32_t offset = (call_head_ + sizeof(message)) % ABI_QUEUE_BYTES;
  if (offset + message.payload_bytes <= ABI_QUEUE_BYTES) {
    call.payload = &calls_.bytes[offset];
  } else {
    CopyFromRing(calls_.bytes, offset, call.wrapped_payload.data(), message.payload_bytes);
    call.payload = call.wrapped_payload.data();
  }
  return true;
}

void GuestQueues::PopCall(const QueuedCall& call) {
  const uint32_t size = sizeof(call.message) + call.message.payload_bytes;
  call_head_ += size;
  exported_call_bytes_ -= std::min(exported_call_bytes_, size);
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
  const uint32_t free_bytes = ABI_QUEUE_BYTES - GetUnreadEventBytes();
  ByteSpan bytes = backlog_.GetBytes();
  if (bytes.size() > free_bytes) bytes = bytes.first(MeasureWholeMessages(bytes.first(free_bytes)));
  if (bytes.empty()) return has_freed_space;
  WriteRing(events_.bytes, event_tail_, bytes);
  event_tail_ += bytes.size();
  unexported_event_bytes_ += bytes.size();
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

uint32_t GuestQueues::GetUnreadEventBytes() const {
  return GetQueueBytes(LoadShared(events_.head), event_tail_);
}

uint64_t GuestQueues::GetQueuedBytes() const {
  const uint32_t call_bytes = GetQueueBytes(call_head_, LoadShared(calls_.tail));
  return backlog_.GetSize() - exported_backlog_bytes_ + call_bytes -
         std::min(call_bytes, exported_call_bytes_) +
         std::min<uint64_t>(GetUnreadEventBytes(), unexported_event_bytes_);
}

void GuestQueues::ForgetExports() {
  exported_backlog_bytes_ = 0;
  exported_call_bytes_ = 0;
  unexported_event_bytes_ = ABI_QUEUE_BYTES;
}

// A queued message never changes, so a copy of it stays valid until it is consumed.
void GuestQueues::ExportQueues(uint32_t extra_call_bytes, wire::NativeState& state) const {
  wire::NativeState::Queue& calls = *state.mutable_calls();
  calls.set_head(call_head_);
  calls.set_tail(LoadShared(calls_.tail));
  const uint32_t call_bytes = GetQueueBytes(calls.head(), calls.tail());
  ExportQueue(calls_, std::min(call_bytes + extra_call_bytes, ABI_QUEUE_BYTES),
              exported_call_bytes_, calls);

  wire::NativeState::Queue& events = *state.mutable_events();
  events.set_head(LoadShared(events_.head));
  events.set_tail(event_tail_);
  const uint32_t event_bytes = GetQueueBytes(events.head(), events.tail());
  ExportQueue(events_, event_bytes,
              event_bytes - std::min<uint64_t>(event_bytes, unexported_event_bytes_), events);
}

void GuestQueues::ExportBacklog(wire::NativeState& state) {
  ExportQueues(/*extra_call_bytes=*/0, state);
  exported_call_bytes_ = GetQueueBytes(state.calls().head(), state.calls().tail());
  unexported_event_bytes_ = 0;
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
      MeasureWholeMessages(bytes) != bytes.size() || !ImportQueueData(state.calls(), calls_) ||
      !ImportQueueData(state.events(), events_)) {
    return false;
  }
  ConsumeBacklog(backlog_.GetSize() - state.retained_backlog_bytes());
  backlog_.Append(bytes);
  return true;
}

void GuestQueues::Export(wire::NativeState& state) const {
  // The pause may have interrupted the guest while it wrote a call beyond the tail.
  ExportQueues(kMaxMessageBytes, state);
  state.set_retained_backlog_bytes(exported_backlog_bytes_);
  state.set_event_backlog(
      std::string(AsText(backlog_.GetBytes().subspan(exported_backlog_bytes_))));
}

bool GuestQueues::Import(const wire::NativeState& state) {
  if (!ImportBacklog(state)) return false;
  calls_.head = state.calls().head();
  calls_.tail = state.calls().tail();
  events_.head = state.events().head();
  events_.tail = state.events().tail();
  call_head_ = published_call_head_ = call_tail_ = state.calls().head();
  event_tail_ = state.events().tail();
  return true;
}

}  // namespace cutover
