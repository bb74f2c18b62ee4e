#include "migration/mapped_page_hashes.h"

#include <xxhash.h>

#include <array>

namespace cutover {

void MappedPageHashes::RecordCopy(PageIndex page, ByteSpan bytes) {
  hashes_[page] = ComputeHash(bytes);
}

uint32_t MappedPageHashes::UnmapUnchangedPages(TrackedMemory& memory) const {
  uint32_t unchanged_count = 0;
  std::array<uint8_t, kPageSize> bytes{};
  for (PageIndex page = memory.FindMappedPage(0); page < memory.GetPageCount();
       page = memory.FindMappedPage(page + 1)) {
    const auto recorded = hashes_.find(page);
    if (recorded == hashes_.end()) continue;
    memory.Read(uint64_t{page} * kPageSize, bytes);
    if (ComputeHash(bytes) != recorded->second) continue;
    memory.UnmapPage(page);
    ++unchanged_count;
  }
  return unchanged_count;
}

// A peer that constructs a collision loses only its own write, so the hash need not be secure.
MappedPageHashes::Hash MappedPageHashes::ComputeHash(ByteSpan bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

}  // namespace cutover
