#include "migration/hash_at_cut.h"

#include <xxhash.h>

#include <array>

namespace cutover {

void HashAtCut::OnPagesSent(std::span<const PageIndex> pages) {
  for (const PageIndex page : pages) hashes_.erase(page);
}

// As late as possible, so that peers have the least time to change the hashed pages.
bool HashAtCut::RequestRound(bool is_pause_due) {
  has_started_ |= is_pause_due;
  return has_started_ && memory_.FindMappedPage(cursor_) < memory_.GetPageCount();
}

// They travel in the state, because a page thread would read them while a peer stores to them.
void HashAtCut::ExportPages(uint64_t max_bytes, PageExporter export_page) {
  cursor_ = memory_.FindMappedPage(cursor_);
  for (uint64_t size_bytes = 0; cursor_ < memory_.GetPageCount() && size_bytes < max_bytes;
       size_bytes += sizeof(Extent) + kPageSize) {
    const Hash hash = ComputeHash(export_page(cursor_));
    hashes_[cursor_] = hash;
    cursor_ = memory_.FindMappedPage(cursor_ + 1);
  }
}

// Unmaps each page that still equals its copy, so that the fence does not mark it dirty.
void HashAtCut::OnPaused() {
  std::array<uint8_t, kPageSize> bytes{};
  for (PageIndex page = memory_.FindMappedPage(0); page < memory_.GetPageCount();
       page = memory_.FindMappedPage(page + 1)) {
    const auto recorded = hashes_.find(page);
    if (recorded == hashes_.end()) continue;
    memory_.Read(uint64_t{page} * kPageSize, bytes);
    if (ComputeHash(bytes) != recorded->second) continue;
    memory_.UnmapPage(page);
    counters_.Add(Counter::kUnchangedMappedPages);
  }
  ResendAtCut::OnPaused();
}

// A peer that constructs a collision loses only its own write, so the hash need not be secure.
HashAtCut::Hash HashAtCut::ComputeHash(ByteSpan bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

}  // namespace cutover
