#pragma once

#include <memory>
#include <vector>

#include "hypervisor/guest_memory.h"
#include "simulator/compact_page.h"

namespace cutover::simulator {

// Guest memory that costs 16 bytes for each page that is zero or holds one pattern, and 24 bytes
// for each 2 MiB that are zero or still hold the workload's image.
class CompactMemory final : public GuestMemory {
 public:
  explicit CompactMemory(uint64_t size_bytes)
      : page_count_(size_bytes / kPageSize),
        chunks_((page_count_ + kChunkPageCount - 1) / kChunkPageCount) {}

  // The simulator's own memory for a VM that has changed `changed_bytes` of adjacent pages.
  static uint64_t EstimateCost(uint64_t size_bytes, uint64_t changed_bytes);

  // `memory` must have come from a CompactAllocator.
  static CompactMemory& Cast(GuestMemory& memory) { return dynamic_cast<CompactMemory&>(memory); }
  static const CompactMemory& Cast(const GuestMemory& memory) {
    return dynamic_cast<const CompactMemory&>(memory);
  }

  uint64_t GetSizeBytes() const override { return page_count_ * kPageSize; }
  void Read(uint64_t address, MutableByteSpan output) const override;
  void Write(uint64_t address, ByteSpan bytes) override;
  void Fill(uint64_t address, uint32_t length, uint64_t seed) override;
  uint8_t* GetData() const override { return nullptr; }
  PageIndex SkipUntouchedPages(PageIndex start) const override;

  CompactPage GetPage(PageIndex page) const;
  void SetPage(PageIndex page, CompactPage content);
  // How many pages are stored one by one.
  size_t CountExpandedPages() const;

 private:
  static constexpr uint32_t kChunkPageCount = 512;

  // While `pages` is null, the pages in [begin, end) hold the patterns of an image, whose seeds
  // ascend from `first_seed`, and the others are zero.
  struct Chunk {
    uint64_t first_seed = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
    std::unique_ptr<CompactPage[]> pages;  // NOLINT(modernize-avoid-c-arrays)

    CompactPage GetImagePage(uint32_t index) const;
    // Returns false if the page does not continue the range.
    bool AppendImagePage(uint32_t index, uint64_t seed);
  };

  size_t GetChunkPageCount(size_t chunk_index) const;
  CompactPage& ExpandPage(PageIndex page);

  uint64_t page_count_;
  std::vector<Chunk> chunks_;
};

// Has no state, so any thread may use it.
class CompactAllocator final : public MemoryAllocator {
 public:
  absl::StatusOr<std::shared_ptr<GuestMemory>> Allocate(uint64_t size_bytes) override {
    return std::make_shared<CompactMemory>(size_bytes);
  }
};

}  // namespace cutover::simulator
