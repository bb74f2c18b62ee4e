#pragma once

#include <vector>

#include "hypervisor/guest_memory.h"
#include "simulator/compact_page.h"

namespace cutover::simulator {

// Guest memory that costs 16 bytes for each page that is zero or holds one pattern.
class CompactMemory final : public GuestMemory {
 public:
  explicit CompactMemory(uint64_t size_bytes) : pages_(size_bytes / kPageSize) {}

  // `memory` must have come from a CompactAllocator.
  static CompactMemory& Cast(GuestMemory& memory) { return dynamic_cast<CompactMemory&>(memory); }
  static const CompactMemory& Cast(const GuestMemory& memory) {
    return dynamic_cast<const CompactMemory&>(memory);
  }

  uint64_t GetSizeBytes() const override { return pages_.size() * kPageSize; }
  void Read(uint64_t address, MutableByteSpan output) const override;
  void Write(uint64_t address, ByteSpan bytes) override;
  void Fill(uint64_t address, uint32_t length, uint64_t seed) override;
  uint8_t* GetData() const override { return nullptr; }

  const CompactPage& GetPage(PageIndex page) const { return pages_.at(page); }
  void SetPage(PageIndex page, CompactPage content) { pages_.at(page) = std::move(content); }

 private:
  std::vector<CompactPage> pages_;
};

// Has no state, so any thread may use it.
class CompactAllocator final : public MemoryAllocator {
 public:
  absl::StatusOr<std::shared_ptr<GuestMemory>> Allocate(uint64_t size_bytes) override {
    return std::make_shared<CompactMemory>(size_bytes);
  }
};

}  // namespace cutover::simulator
