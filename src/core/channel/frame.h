#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "hypervisor/result.h"

// A packet is a sequence of frames, each a FramePrefix and a body. A control frame's body is a
// wire::Control. A stream frame's is a StreamHeader, its results, and then its operations.
namespace cutover {

// Numbers the operations of one stream, from 1.
using Sequence = uint64_t;

// Leaves room for arithmetic on the sequences and epochs that a peer sends.
inline constexpr uint64_t kMaxCounter = uint64_t{1} << 62;

// Includes both ends.
struct SequenceRange {
  Sequence first = 0;
  Sequence last = 0;

  bool operator==(const SequenceRange&) const = default;
};

enum class FrameKind : uint16_t { kStream = 1, kControl = 2 };

struct FramePrefix {
  FrameKind kind{};
  uint16_t body_bytes = 0;
};

// Carries operations from `sender` to `receiver`, and acknowledges those of the opposite stream.
struct StreamHeader {
  VmId sender{};
  VmId receiver{};
  Epoch sender_epoch = 0;

  Sequence first_sequence = 0;
  // The sender has received every result up to here.
  Sequence confirmed = 0;

  // The sender has applied the receiver's operations up to `acknowledged`. Above `result_base`,
  // each has its result in this frame or was a plain success.
  Sequence acknowledged = 0;
  Sequence result_base = 0;

  uint16_t operation_count = 0;
  uint16_t result_bytes = 0;
  // The sender has dropped operations that arrived out of order, as it does during a handoff.
  uint32_t has_gap = 0;
};

enum class OperationKind : uint16_t { kNotify, kBind, kClose, kMap, kUnmap, kWrite, kRead };

// A write is followed by its `length` bytes.
struct Operation {
  OperationKind kind{};
  uint16_t length = 0;
  // The receiver's port or grant reference.
  uint32_t target = 0;
  // The sender's port (kBind) or handle (kMap), or the offset in the page (kWrite, kRead).
  uint32_t argument = 0;
  uint32_t generation = 0;

  size_t GetPayloadBytes() const { return kind == OperationKind::kWrite ? length : 0; }
  bool AccessesGrant() const { return kind >= OperationKind::kMap; }
};

// A result other than a plain success, followed by its `length` bytes.
struct ResultHeader {
  Sequence sequence = 0;
  uint32_t length = 0;
  uint32_t code = 0;
};

struct FrameView {
  FrameKind kind{};
  ByteSpan body;
};

struct OperationView {
  Operation operation;
  ByteSpan payload;
};

struct ResultView {
  ResultHeader header;
  ByteSpan data;
};

// Each returns false if the next record is truncated or out of range.
bool ReadFrame(ByteReader& reader, FrameView& view);
bool ReadOperation(ByteReader& reader, OperationView& view);
bool ReadResult(ByteReader& reader, ResultView& view);

// True if `bytes` holds whole results, in ascending order and at most `last_sequence`.
bool AreResultsValid(ByteSpan bytes, Sequence last_sequence);

struct StreamFrame {
  StreamHeader header;
  ByteSpan results;
  ByteSpan operations;
};

// Checks the whole body, so a malformed frame has no effect at all.
std::optional<StreamFrame> ParseStreamFrame(ByteSpan body);

}  // namespace cutover
