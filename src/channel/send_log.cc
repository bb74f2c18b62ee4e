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

void PrefetchStart(ByteSpan bytes) {
  if (!bytes.empty()) Prefetch(bytes.data(), std::min(bytes.size(), kMaxPrefetchBytes));
}

}  // namespace

void SendLog::Append(const Caller& caller, const Operation& operation, ByteSpan payload) {
  records_.AppendFields<LoggedOperation>(caller.cookie[0], caller.cookie[1], caller.kind,
                                         operation.kind, operation.length, operation.target,
                                         operation.argument, operation.generation);
  payloads_.Append(payload);
  ++count_;
  if (operation.AccessesGrant()) ++grant_access_count_;
}

uint16_t SendLog::Transmit(ByteQueue& packet, size_t max_packet_bytes, uint32_t window_bytes) {
  uint16_t operation_count = 0;
  for (; CanTransmit(window_bytes); ++operation_count) {
    const Operation operation = ReadOperationAt(transmitted_.count);
    if (!CopyOperation(transmitted_, operation, packet, max_packet_bytes)) break;
    window_used_bytes_ += GetWindowCost(operation);
  }
  return operation_count;
}

uint16_t SendLog::Retransmit(Cursor& cursor, SequenceRange range, ByteQueue& packet,
                             size_t max_packet_bytes) const {
  SeekPast(cursor, range.first - 1);
  uint16_t operation_count = 0;
  while (acknowledged_ + cursor.count < range.last &&
         CopyOperation(cursor, ReadOperationAt(cursor.count), packet, max_packet_bytes)) {
    ++operation_count;
  }
  return operation_count;
}

Sequence SendLog::FindLastWithin(uint32_t size_bytes) const {
  Cursor cursor;
  while (cursor.count < transmitted_.count && cursor.GetSizeBytes() < size_bytes) {
    cursor.Advance(ReadOperationAt(cursor.count));
  }
  return acknowledged_ + cursor.count;
}

LoggedOperation SendLog::PopAcknowledged() {
  LoggedOperation logged;
  std::memcpy(&logged, records_.GetBytes().data(), sizeof(logged));
  const auto payload_bytes = static_cast<uint32_t>(logged.operation.GetPayloadBytes());
  records_.ConsumeAndShrink(sizeof(logged));
  if (payload_bytes > 0) payloads_.ConsumeAndShrink(payload_bytes);
  ++acknowledged_;
  --count_;
  if (logged.operation.AccessesGrant()) --grant_access_count_;
  // After a rewind, an earlier copy can be acknowledged ahead of the cursor.
  if (transmitted_.count > 0) {
    --transmitted_.count;
    transmitted_.payload_offset -= payload_bytes;
    window_used_bytes_ -= GetWindowCost(logged.operation);
  }
  return logged;
}

void SendLog::PrefetchOldest() const { PrefetchStart(records_.GetBytes()); }

void SendLog::PrefetchUntransmitted() const {
  PrefetchStart(records_.GetBytes().subspan(transmitted_.count * sizeof(LoggedOperation)));
  PrefetchStart(payloads_.GetBytes().subspan(transmitted_.payload_offset));
}

uint32_t SendLog::GetExportBytes(Sequence sequence) const {
  Cursor cursor;
  SeekPast(cursor, sequence);
  return GetSizeBytes() - cursor.GetSizeBytes();
}

void SendLog::Export(Sequence sequence, std::string& output) const {
  Cursor cursor;
  for (SeekPast(cursor, sequence); cursor.count < count_;) {
    const Operation operation = ReadOperationAt(cursor.count);
    output += AsText(records_.GetBytes().subspan(cursor.count * sizeof(LoggedOperation),
                                                 sizeof(LoggedOperation)));
    output += AsText(GetPayload(cursor, operation));
    cursor.Advance(operation);
  }
}

bool SendLog::Import(Sequence acknowledged, ByteSpan records) {
  if (acknowledged < acknowledged_) return false;
  while (acknowledged_ < acknowledged && !IsEmpty()) PopAcknowledged();
  acknowledged_ = acknowledged;
  for (ByteReader reader(records); !reader.IsEmpty();) {
    Caller caller;
    OperationView view;
    if (!reader.Read(caller) || !ReadOperation(reader, view)) return false;
    Append(caller, view.operation, view.payload);
  }
  return true;
}

Operation SendLog::ReadOperationAt(uint32_t index) const {
  const uint8_t* record = records_.GetBytes().data() + (index * sizeof(LoggedOperation));
  Operation operation;
  std::memcpy(&operation, record + offsetof(LoggedOperation, operation), sizeof(operation));
  return operation;
}

ByteSpan SendLog::GetPayload(const Cursor& cursor, const Operation& operation) const {
  return payloads_.GetBytes().subspan(cursor.payload_offset, operation.GetPayloadBytes());
}

void SendLog::SeekPast(Cursor& cursor, Sequence sequence) const {
  while (acknowledged_ + cursor.count < sequence) cursor.Advance(ReadOperationAt(cursor.count));
}

bool SendLog::CopyOperation(Cursor& cursor, const Operation& operation, ByteQueue& packet,
                            size_t max_packet_bytes) const {
  const ByteSpan payload = GetPayload(cursor, operation);
  if (packet.GetSize() + sizeof(operation) + payload.size() > max_packet_bytes) return false;
  packet.Append(operation);
  packet.Append(payload);
  cursor.Advance(operation);
  return true;
}

}  // namespace cutover
