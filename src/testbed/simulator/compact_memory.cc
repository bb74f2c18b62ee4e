#include "simulator/compact_memory.h"

#include <algorithm>

#include "base/check.h"

namespace cutover::simulator {

void CompactMemory::Read(uint64_t address, MutableByteSpan output) const {
  CUTOVER_CHECK(address + output.size() <= GetSizeBytes());
  while (!output.empty()) {
    const uint32_t offset = address % kPageSize;
    const size_t length = std::min<size_t>(output.size(), kPageSize - offset);
    pages_[address / kPageSize].Read(offset, output.first(length));
    address += length;
    output = output.subspan(length);
  }
}

void CompactMemory::Write(uint64_t address, ByteSpan bytes) {
  CUTOVER_CHECK(address + bytes.size() <= GetSizeBytes());
  while (!bytes.empty()) {
    const uint32_t offset = address % kPageSize;
    const size_t length = std::min<size_t>(bytes.size(), kPageSize - offset);
    pages_[address / kPageSize].Write(offset, bytes.first(length));
    address += length;
    bytes = bytes.subspan(length);
  }
}

void CompactMemory::Fill(uint64_t address, uint32_t length, uint64_t seed) {
  CUTOVER_CHECK(address < GetSizeBytes() && (address % kPageSize) + length <= kPageSize);
  pages_[address / kPageSize].Fill(address % kPageSize, length, seed);
}

}  // namespace cutover::simulator
