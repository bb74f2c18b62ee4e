#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "hypervisor/tracked_memory.h"

namespace cutover {

// Hashes of the destination's copies of directly mapped pages, for DirectMappingPolicy::kHashAtCut
// (journal/direct-mappings.md).
class MappedPageHashes {
 public:
  // `bytes` are the very bytes that are sent. A second read of the page could differ from them.
  void RecordCopy(PageIndex page, ByteSpan bytes);
  // Call when any part of the page is sent in another way.
  void ForgetCopy(PageIndex page) { hashes_.erase(page); }

  // Unmaps each page that still equals its recorded copy, so that a fence does not mark it dirty.
  // No direct store may occur between this call and the fence. Returns their count.
  uint32_t UnmapUnchangedPages(TrackedMemory& memory) const;

 private:
  using Hash = std::pair<uint64_t, uint64_t>;

  static Hash ComputeHash(ByteSpan bytes);

  absl::flat_hash_map<PageIndex, Hash> hashes_;
};

}  // namespace cutover
