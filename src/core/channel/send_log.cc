#include "channel/send_log.h"

#include <algorithm>
#include <cstddef>
#include <cstring>

#include "base/prefetch.h"

namespace cutover {
namespace {

// The processor's own prefetcher takes over after this much.
constexpr size_t kMaxPrefetchBytes = 320;

// A read is charged for its result, which bounds the receiver's cache too.
uint32_t GetWindowCost(const Operation& operation) { return sizeof(Operation) + operation.length; }

uint32_t GetResultBytes(const Operation& operation) {
  return operation.kind == OperationKind::kRead ? operation.length : 0;
}

void PrefetchStart(ByteSpan bytes) {
  if (!bytes.empty()) Prefetch(bytes.data(), std::min(bytes.size(), kMaxPrefetchBytes));
}

}  // namespace

void SendLog::Append(const Caller& caller, const Operation& operation, ByteSpan payload) {
  records_.AppendFields<LoggedOperation>(caller.cookie[0], caller.cookie[1], caller.kind,
                                         operation.kind, operation.length, operation.target,
                                         operation.argument, operation.generation);
  // A VM appends to many logs in turn, which the processor's own prefetcher does not follow.
  __builtin_prefetch(GetOperations().data() + GetCount() + 1, /*rw=*/1);
  if (payload.size() < kMinSharedPayloadBytes) {
    payloads_.Append(payload);
  } else {
    AppendSharedPayload(payload);
  }
  read_bytes_ += GetResultBytes(operation);
}

// Out of line, so that Append is small enough to be inlined.
[[gnu::noinline]] void SendLog::AppendSharedPayload(ByteSpan payload) {
  counted_shared_bytes_ =
      std::max<uint32_t>(counted_shared_bytes_, GetSharedGrowthBytes(payload.size()));
  if (shared_payloads_ == nullptr) shared_payloads_ = std::make_unique<std::deque<SharedPayload>>();
  shared_payloads_->emplace_back(payload);
  shared_bytes_ += payload.size();
}

uint16_t SendLog::Transmit(ByteQueue& packet, std::vector<PacketHole>& holes,
                           size_t max_packet_bytes, uint32_t window_bytes) {
  if (!CanTransmit(window_bytes)) return 0;
  const uint32_t first = transmitted_.count;
  window_used_bytes_ += CopyOperations(transmitted_, GetCount(), window_bytes - window_used_bytes_,
                                       packet, &holes, max_packet_bytes);
  return static_cast<uint16_t>(transmitted_.count - first);
}

uint16_t SendLog::Retransmit(Cursor& cursor, SequenceRange range, ByteQueue& packet,
                             size_t max_packet_bytes) const {
  SeekPast(cursor, range.first - 1);
  const uint32_t first = cursor.count;
  CopyOperations(cursor, static_cast<uint32_t>(range.last - acknowledged_), UINT32_MAX, packet,
                 /*holes=*/nullptr, max_packet_bytes);
  return static_cast<uint16_t>(cursor.count - first);
}

Sequence SendLog::FindLastWithin(uint32_t size_bytes) const {
  Cursor cursor;
  for (uint32_t cost = 0; cursor.count < transmitted_.count && cost < size_bytes;) {
    cost += GetWindowCost(GetOperationAt(cursor));
    cursor.Advance(GetOperationAt(cursor));
  }
  return acknowledged_ + cursor.count;
}

void SendLog::RemoveOldest(uint32_t count) {
  Cursor removed;
  uint32_t window_cost = 0;
  for (const LoggedOperation& logged : GetOperations().first(count)) {
    removed.Advance(logged.operation);
    window_cost += GetWindowCost(logged.operation);
    read_bytes_ -= GetResultBytes(logged.operation);
  }
  records_.ConsumeAndShrink(count * sizeof(LoggedOperation));
  payloads_.ConsumeAndShrink(removed.payload_offset - removed.shared_bytes);
  for (uint32_t index = 0; index < removed.shared_count; ++index) shared_payloads_->pop_front();
  shared_bytes_ -= removed.shared_bytes;
  if (shared_bytes_ == 0) counted_shared_bytes_ = 0;
  acknowledged_ += count;
  // After a rewind, an earlier copy can be acknowledged ahead of the cursor.
  if (count >= transmitted_.count) {
    Rewind();
    return;
  }
  transmitted_.count -= count;
  transmitted_.payload_offset -= removed.payload_offset;
  transmitted_.shared_count -= removed.shared_count;
  transmitted_.shared_bytes -= removed.shared_bytes;
  window_used_bytes_ -= window_cost;
}

void SendLog::PrefetchOldest() const { PrefetchStart(records_.GetBytes()); }

void SendLog::PrefetchUntransmitted() const {
  PrefetchStart(records_.GetBytes().subspan(transmitted_.count * sizeof(LoggedOperation)));
  PrefetchStart(
      payloads_.GetBytes().subspan(transmitted_.payload_offset - transmitted_.shared_bytes));
}

uint32_t SendLog::GetExportBytes(Sequence sequence) const {
  Cursor cursor;
  SeekPast(cursor, sequence);
  return GetSizeBytes() - cursor.GetSizeBytes();
}

Sequence SendLog::Export(Sequence sequence, std::string& output, uint64_t max_bytes) const {
  const size_t start = output.size();
  Cursor cursor;
  SeekPast(cursor, sequence);
  while (cursor.count < GetCount() && output.size() - start < max_bytes) {
    const Operation& operation = GetOperationAt(cursor);
    AppendRecord(output, GetOperations()[cursor.count]);
    const size_t payload_bytes = operation.GetPayloadBytes();
    output += AsText({GetPayloadAt(cursor, payload_bytes), payload_bytes});
    cursor.Advance(operation);
  }
  return acknowledged_ + cursor.count;
}

bool SendLog::Import(Sequence acknowledged, ByteSpan records) {
  if (acknowledged < acknowledged_) return false;
  RemoveOldest(static_cast<uint32_t>(std::min<Sequence>(acknowledged - acknowledged_, GetCount())));
  acknowledged_ = acknowledged;
  for (ByteReader reader(records); !reader.IsEmpty();) {
    Caller caller;
    OperationView view;
    if (!reader.Read(caller) || !ReadOperation(reader, view)) return false;
    Append(caller, view.operation, view.payload);
  }
  return true;
}

void SendLog::SeekPast(Cursor& cursor, Sequence sequence) const {
  while (acknowledged_ + cursor.count < sequence) cursor.Advance(GetOperationAt(cursor));
}

// The loop works on local variables, since each byte that it stores could alias any member.
uint32_t SendLog::CopyOperations(Cursor& cursor, uint32_t end_count, uint32_t window_bytes,
                                 ByteQueue& packet, std::vector<PacketHole>* holes,
                                 size_t max_packet_bytes) const {
  const MutableByteSpan space = packet.Prepare(max_packet_bytes - packet.GetSize());
  const LoggedOperation* const operations = GetOperations().data();
  Cursor next = cursor;
  size_t size_bytes = 0;
  uint32_t window_cost = 0;
  while (next.count < end_count && window_cost < window_bytes) {
    const Operation operation = operations[next.count].operation;
    const size_t payload_bytes = operation.GetPayloadBytes();
    if (size_bytes + sizeof(operation) + payload_bytes > space.size()) break;
    std::memcpy(&space[size_bytes], &operations[next.count].operation, sizeof(operation));
    size_bytes += sizeof(operation);
    if (payload_bytes >= kMinSharedPayloadBytes && holes != nullptr) {
      holes->push_back({static_cast<uint32_t>(packet.GetSize() + size_bytes),
                        static_cast<uint32_t>(payload_bytes),
                        (*shared_payloads_)[next.shared_count]});
    } else if (payload_bytes > 0) {
      std::memcpy(&space[size_bytes], GetPayloadAt(next, payload_bytes), payload_bytes);
    }
    size_bytes += payload_bytes;
    window_cost += GetWindowCost(operation);
    next.Advance(operation);
  }
  packet.Commit(size_bytes);
  cursor = next;
  return window_cost;
}

}  // namespace cutover
