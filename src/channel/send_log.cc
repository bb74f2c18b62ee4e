#include "channel/send_log.h"

#include <algorithm>
#include <cstddef>
#include <cstring>

namespace cutover {
namespace {

uint32_t GetRecordSize(const Operation& operation) {
  return static_cast<uint32_t>(sizeof(LoggedOperation) + operation.GetPayloadBytes());
}

// A read is charged for its result, which bounds the receiver's cache too.
uint32_t GetWindowCost(const Operation& operation) { return sizeof(Operation) + operation.length; }

}  // namespace

void SendLog::Append(const LoggedOperation& logged, ByteSpan payload) {
  uint8_t* record = records_.Extend(sizeof(logged) + payload.size()).data();
  std::memcpy(record, &logged, sizeof(logged));
  if (!payload.empty()) std::memcpy(record + sizeof(logged), payload.data(), payload.size());
  ++count_;
  if (logged.operation.AccessesGrant()) ++grant_access_count_;
}

uint16_t SendLog::Transmit(ByteQueue& packet, size_t max_packet_bytes, uint32_t window_bytes) {
  uint16_t operation_count = 0;
  for (; CanTransmit(window_bytes); ++operation_count) {
    const Operation operation = ReadRecordAt(transmitted_.offset).operation;
    if (!CopyOperation(transmitted_, operation, packet, max_packet_bytes)) break;
    window_used_bytes_ += GetWindowCost(operation);
  }
  return operation_count;
}

uint16_t SendLog::Retransmit(Cursor& cursor, SequenceRange range, ByteQueue& packet,
                             size_t max_packet_bytes) const {
  for (; acknowledged_ + cursor.count + 1 < range.first; ++cursor.count) {
    cursor.offset += GetRecordSize(ReadRecordAt(cursor.offset).operation);
  }
  uint16_t operation_count = 0;
  while (acknowledged_ + cursor.count < range.last &&
         CopyOperation(cursor, ReadRecordAt(cursor.offset).operation, packet, max_packet_bytes)) {
    ++operation_count;
  }
  return operation_count;
}

Sequence SendLog::FindLastWithin(uint32_t size_bytes) const {
  Sequence last = acknowledged_;
  for (uint32_t offset = 0; offset < std::min(size_bytes, transmitted_.offset); ++last) {
    offset += GetRecordSize(ReadRecordAt(offset).operation);
  }
  return last;
}

bool SendLog::CopyOperation(Cursor& cursor, const Operation& operation, ByteQueue& packet,
                            size_t max_packet_bytes) const {
  // The payload follows the operation in the log as it does in a frame.
  static_assert(offsetof(LoggedOperation, operation) + sizeof(Operation) ==
                sizeof(LoggedOperation));
  const size_t size_bytes = sizeof(operation) + operation.GetPayloadBytes();
  if (packet.GetSize() + size_bytes > max_packet_bytes) return false;
  packet.Append(records_.GetBytes().subspan(cursor.offset + offsetof(LoggedOperation, operation),
                                            size_bytes));
  ++cursor.count;
  cursor.offset += GetRecordSize(operation);
  return true;
}

LoggedOperation SendLog::PopAcknowledged() {
  const LoggedOperation logged = ReadRecordAt(0);
  const uint32_t record_bytes = GetRecordSize(logged.operation);
  records_.ConsumeAndShrink(record_bytes);
  ++acknowledged_;
  --count_;
  if (logged.operation.AccessesGrant()) --grant_access_count_;
  // After a rewind, an earlier copy can be acknowledged ahead of the cursor.
  if (transmitted_.count > 0) {
    --transmitted_.count;
    transmitted_.offset -= record_bytes;
    window_used_bytes_ -= GetWindowCost(logged.operation);
  }
  return logged;
}

ByteSpan SendLog::GetRecordsAfter(Sequence sequence) const {
  size_t offset = 0;
  for (Sequence skipped = acknowledged_; skipped < sequence; ++skipped) {
    offset += GetRecordSize(ReadRecordAt(offset).operation);
  }
  return records_.GetBytes().subspan(offset);
}

bool SendLog::Import(Sequence acknowledged, ByteSpan records) {
  if (acknowledged < acknowledged_) return false;
  while (acknowledged_ < acknowledged && !IsEmpty()) PopAcknowledged();
  acknowledged_ = acknowledged;
  for (ByteReader reader(records); !reader.IsEmpty();) {
    Caller caller;
    OperationView view;
    if (!reader.Read(caller) || !ReadOperation(reader, view)) return false;
    Append({caller, view.operation}, view.payload);
  }
  return true;
}

LoggedOperation SendLog::ReadRecordAt(size_t offset) const {
  LoggedOperation logged;
  std::memcpy(&logged, records_.GetBytes().data() + offset, sizeof(logged));
  return logged;
}

}  // namespace cutover
