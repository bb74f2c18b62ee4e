#include "verify/page_model.h"

#include <cstring>

namespace cutover {

void BytePageModel::Clear() { bytes_.fill(0); }

void BytePageModel::Write(uint32_t offset, ByteSpan bytes) {
  std::memcpy(bytes_.data() + offset, bytes.data(), bytes.size());
}

void BytePageModel::Fill(uint32_t offset, uint32_t length, uint64_t seed) {
  GeneratePattern(seed, std::span(bytes_).subspan(offset, length));
}

bool BytePageModel::Matches(const GuestMemory& memory, PageIndex page) const {
  const uint64_t address = uint64_t{page} * kPageSize;
  if (const uint8_t* data = memory.GetData()) {
    return std::memcmp(data + address, bytes_.data(), kPageSize) == 0;
  }
  std::array<uint8_t, kPageSize> actual;
  memory.Read(address, actual);
  return actual == bytes_;
}

}  // namespace cutover
