#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "hypervisor/dirty_log.h"

namespace cutover {

// SHA-256. A guest chooses the bytes, so it must not be able to find a collision.
using WriteDigest = std::array<uint8_t, 32>;

WriteDigest ComputeWriteDigest(ByteSpan bytes);

// Says that `extent` held bytes with `digest` when the source read it. It stands for those bytes
// if a peer has staged them at the destination (docs/protocol.md).
struct WriteReference {
  Extent extent;
  WriteDigest digest{};
};

// An acknowledgment has one byte for each, and must fit a packet.
inline constexpr size_t kMaxUnansweredReferences = 8192;

}  // namespace cutover
