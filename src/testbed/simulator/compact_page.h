#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "hypervisor/guest_memory.h"

namespace cutover::simulator {

// The exact bytes of one page. A range that holds a pattern costs 16 bytes, and other bytes cost
// the 64-byte lines that they touch. Ranges must lie within the page.
class CompactPage {
 public:
  CompactPage() = default;
  CompactPage(const CompactPage& other) { *this = other; }
  CompactPage(CompactPage&&) = default;
  CompactPage& operator=(const CompactPage& other);
  CompactPage& operator=(CompactPage&&) = default;
  ~CompactPage() = default;

  void Read(uint32_t offset, MutableByteSpan output) const;
  // Keeps only the seed if `bytes` is the output of GeneratePattern.
  void Write(uint32_t offset, ByteSpan bytes);
  void Fill(uint32_t offset, uint32_t length, uint64_t seed);

  // The seed if the page is stored as one pattern, and otherwise 0.
  uint64_t GetPatternSeed() const { return overlay_ ? 0 : base_seed_; }
  bool IsZero() const;
  bool HasSameBytes(const CompactPage& other) const;

 private:
  static constexpr uint32_t kLineSize = 64;
  using Line = std::array<uint8_t, kLineSize>;

  // The pattern of `seed`, which starts at `origin` and is visible in [begin, end).
  struct Extent {
    uint64_t seed;
    uint16_t origin;
    uint16_t begin;
    uint16_t end;

    bool operator==(const Extent&) const = default;
  };

  // Lines hide extents, and extents hide the base pattern.
  struct Overlay {
    uint64_t line_mask = 0;
    std::vector<Line> lines;
    // Disjoint, in ascending order.
    std::vector<Extent> extents;

    bool operator==(const Overlay&) const = default;
  };

  static uint64_t GetLineMask(uint32_t offset, size_t length);
  Overlay& GetOverlay();
  uint8_t* FindLine(uint32_t line_index) const;
  void ReadPatterns(uint32_t offset, MutableByteSpan output) const;
  void WriteLines(uint32_t offset, ByteSpan bytes);
  void OverwriteExistingLines(uint32_t offset, ByteSpan bytes);
  void InsertExtent(const Extent& extent);

  // The seed of the whole page's pattern; 0 means zeroes.
  uint64_t base_seed_ = 0;
  std::unique_ptr<Overlay> overlay_;
};

}  // namespace cutover::simulator
