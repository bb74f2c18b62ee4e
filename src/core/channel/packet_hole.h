#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/ids.h"
#include "channel/shared_payload.h"

namespace cutover {

// A range of a packet that is not yet written, and its contents. It lets the thread that encrypts
// the packet make the copy (journal/io-threads.md). A packet's holes are in ascending order.
struct PacketHole {
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
  SharedPayload contents;
};

inline void FillHoles(MutableByteSpan packet, std::span<const PacketHole> holes) {
  for (const PacketHole& hole : holes) {
    std::copy_n(hole.contents.GetData(), hole.size_bytes, packet.data() + hole.offset);
  }
}

}  // namespace cutover
