#pragma once

#include <algorithm>
#include <string>

#include "base/ids.h"

// Copies to and from a ring in which byte `index` is at `index % ring.size()`. No range may be
// longer than the ring.

namespace cutover {

inline void CopyFromRing(ByteSpan ring, uint64_t index, void* output, size_t size) {
  const ByteSpan tail = ring.subspan(index % ring.size());
  const size_t count = std::min(size, tail.size());
  std::copy_n(ring.data(), size - count,
              std::copy_n(tail.data(), count, static_cast<uint8_t*>(output)));
}

inline std::string ReadRing(ByteSpan ring, uint64_t index, size_t size) {
  std::string bytes(size, '\0');
  CopyFromRing(ring, index, bytes.data(), size);
  return bytes;
}

inline void WriteRing(MutableByteSpan ring, uint64_t index, ByteSpan bytes) {
  const MutableByteSpan tail = ring.subspan(index % ring.size());
  const size_t count = std::min(bytes.size(), tail.size());
  std::copy_n(bytes.data(), count, tail.data());
  std::copy_n(bytes.data() + count, bytes.size() - count, ring.data());
}

}  // namespace cutover
