#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

// Encodes a page as its differences from a cached copy of what was last sent. It is not in the
// daemon: with the memory of block hashes it sends more bytes than they do. It wins only with a
// cache that holds the working set (journal/changed-blocks.md).
//
// An encoded page is a sequence of runs, each a 16-bit offset, a 16-bit length and the bytes.
class DeltaCache {
 public:
  // A page has one possible slot, from which it evicts only a page of an earlier round. So a sweep
  // that exceeds the cache keeps a part of its pages, where LRU would keep none.
  explicit DeltaCache(size_t slot_count) : slots_(slot_count), pages_(slot_count * kPageSize) {}

  // Appends `bytes`, which must not change meanwhile, to `output`. Rounds count from 1.
  void EncodePage(PageIndex page, uint32_t round, ByteSpan bytes, ByteQueue& output);

  // `runs` must be the output of one EncodePage.
  static void ApplyRuns(ByteSpan runs, MutableByteSpan page);

 private:
  struct Slot {
    PageIndex page = 0;
    // 0 if the slot is empty.
    uint32_t round = 0;
  };

  std::vector<Slot> slots_;
  std::vector<uint8_t> pages_;
};

}  // namespace cutover
