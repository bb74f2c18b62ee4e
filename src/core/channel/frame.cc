#include "channel/frame.h"

#include "hypervisor/guest_memory.h"

namespace cutover {

bool ReadFrame(ByteReader& reader, FrameView& view) {
  FramePrefix prefix;
  if (!reader.Read(prefix) || !reader.ReadBytes(prefix.body_bytes, view.body)) return false;
  view.kind = prefix.kind;
  return view.kind == FrameKind::kStream || view.kind == FrameKind::kControl;
}

bool ReadOperation(ByteReader& reader, OperationView& view) {
  return reader.Read(view.operation) && view.operation.kind <= OperationKind::kRead &&
         view.operation.length <= kPageSize &&
         reader.ReadBytes(view.operation.GetPayloadBytes(), view.payload);
}

bool ReadResult(ByteReader& reader, ResultView& view) {
  return reader.Read(view.header) && view.header.length <= kPageSize &&
         view.header.code < static_cast<uint32_t>(ResultCode::kCount) &&
         reader.ReadBytes(view.header.length, view.data);
}

bool AreResultsValid(ByteSpan bytes, Sequence last_sequence) {
  Sequence previous = 0;
  ResultView result;
  for (ByteReader reader(bytes); !reader.IsEmpty(); previous = result.header.sequence) {
    if (!ReadResult(reader, result) || result.header.sequence <= previous) return false;
  }
  return previous <= last_sequence;
}

std::optional<StreamFrame> ParseStreamFrame(ByteSpan body) {
  ByteReader reader(body);
  StreamFrame frame;
  const StreamHeader& header = frame.header;
  if (!reader.Read(frame.header) || header.sender_epoch == 0 || header.sender_epoch > kMaxCounter ||
      header.first_sequence > kMaxCounter || header.confirmed >= header.first_sequence ||
      !reader.ReadBytes(header.result_bytes, frame.results) ||
      !AreResultsValid(frame.results, header.acknowledged)) {
    return std::nullopt;
  }
  frame.operations = reader.GetRemaining();
  OperationView operation;
  for (uint32_t index = 0; index < header.operation_count; ++index) {
    if (!ReadOperation(reader, operation)) return std::nullopt;
  }
  if (!reader.IsEmpty()) return std::nullopt;
  return frame;
}

}  // namespace cutover
