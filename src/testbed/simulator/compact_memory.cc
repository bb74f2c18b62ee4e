#include "simulator/compact_memory.h"

#include <algorithm>

#include "base/check.h"
#include "workload/content.h"

namespace cutover::simulator {

CompactPage CompactMemory::Chunk::GetImagePage(uint32_t index) const {
  CompactPage page;
  if (index >= begin && index < end) {
    page.Fill(0, kPageSize, first_seed + ((index - begin) * kImageSeedStride));
  }
  return page;
}

bool CompactMemory::Chunk::AppendImagePage(uint32_t index, uint64_t seed) {
  if (pages != nullptr || seed == 0) return false;
  if (begin == end) {
    first_seed = seed;
    begin = end = index;
  }
  if (index != end || seed != first_seed + ((index - begin) * kImageSeedStride)) return false;
  ++end;
  return true;
}

uint64_t CompactMemory::EstimateCost(uint64_t size_bytes, uint64_t changed_bytes) {
  // The tables and the channels' pages expand a chunk too.
  const uint64_t expanded_bytes =
      std::min(size_bytes, changed_bytes + (uint64_t{kChunkPageCount} * kPageSize));
  return (size_bytes / kPageSize / kChunkPageCount * sizeof(Chunk)) +
         (expanded_bytes / kPageSize * sizeof(CompactPage));
}

size_t CompactMemory::GetChunkPageCount(size_t chunk_index) const {
  return std::min<size_t>(kChunkPageCount, page_count_ - (chunk_index * kChunkPageCount));
}

size_t CompactMemory::CountExpandedPages() const {
  size_t count = 0;
  for (size_t index = 0; index < chunks_.size(); ++index) {
    if (chunks_[index].pages != nullptr) count += GetChunkPageCount(index);
  }
  return count;
}

PageIndex CompactMemory::SkipUntouchedPages(PageIndex start) const {
  uint64_t index = start / kChunkPageCount;
  while (index < chunks_.size() && chunks_[index].pages == nullptr &&
         chunks_[index].begin == chunks_[index].end) {
    ++index;
  }
  return std::clamp<uint64_t>(index * kChunkPageCount, start, page_count_);
}

CompactPage& CompactMemory::ExpandPage(PageIndex page) {
  Chunk& chunk = chunks_[page / kChunkPageCount];
  if (chunk.pages == nullptr) {
    // NOLINTNEXTLINE(modernize-avoid-c-arrays)
    chunk.pages = std::make_unique<CompactPage[]>(GetChunkPageCount(page / kChunkPageCount));
    for (uint32_t index = chunk.begin; index < chunk.end; ++index) {
      chunk.pages[index] = chunk.GetImagePage(index);
    }
  }
  return chunk.pages[page % kChunkPageCount];
}

CompactPage CompactMemory::GetPage(PageIndex page) const {
  CUTOVER_CHECK(page < page_count_);
  const Chunk& chunk = chunks_[page / kChunkPageCount];
  const uint32_t index = page % kChunkPageCount;
  return chunk.pages != nullptr ? chunk.pages[index] : chunk.GetImagePage(index);
}

void CompactMemory::SetPage(PageIndex page, CompactPage content) {
  CUTOVER_CHECK(page < page_count_);
  Chunk& chunk = chunks_[page / kChunkPageCount];
  if (!chunk.AppendImagePage(page % kChunkPageCount, content.GetPatternSeed())) {
    ExpandPage(page) = std::move(content);
  }
}

void CompactMemory::Read(uint64_t address, MutableByteSpan output) const {
  CUTOVER_CHECK(address + output.size() <= GetSizeBytes());
  while (!output.empty()) {
    const uint32_t offset = address % kPageSize;
    const size_t length = std::min<size_t>(output.size(), kPageSize - offset);
    const Chunk& chunk = chunks_[address / kPageSize / kChunkPageCount];
    const uint32_t index = address / kPageSize % kChunkPageCount;
    if (chunk.pages != nullptr) {
      chunk.pages[index].Read(offset, output.first(length));
    } else {
      chunk.GetImagePage(index).Read(offset, output.first(length));
    }
    address += length;
    output = output.subspan(length);
  }
}

void CompactMemory::Write(uint64_t address, ByteSpan bytes) {
  CUTOVER_CHECK(address + bytes.size() <= GetSizeBytes());
  while (!bytes.empty()) {
    const uint32_t offset = address % kPageSize;
    const size_t length = std::min<size_t>(bytes.size(), kPageSize - offset);
    ExpandPage(address / kPageSize).Write(offset, bytes.first(length));
    address += length;
    bytes = bytes.subspan(length);
  }
}

void CompactMemory::Fill(uint64_t address, uint32_t length, uint64_t seed) {
  CUTOVER_CHECK(address < GetSizeBytes() && (address % kPageSize) + length <= kPageSize);
  const auto page = static_cast<PageIndex>(address / kPageSize);
  Chunk& chunk = chunks_[page / kChunkPageCount];
  if (length == kPageSize && chunk.AppendImagePage(page % kChunkPageCount, seed)) return;
  ExpandPage(page).Fill(address % kPageSize, length, seed);
}

}  // namespace cutover::simulator
