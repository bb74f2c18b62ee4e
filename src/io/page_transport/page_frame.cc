#include "page_transport/page_frame.h"

#include <fmt/format.h>

#include <array>
#include <cstring>

namespace cutover {

absl::Status PageFrameLayout::CheckBounds() const {
  if (GetPageCount() > kMaxBatchPages) {
    return absl::InvalidArgumentError(
        fmt::format("a frame has {} pages, more than {}", GetPageCount(), kMaxBatchPages));
  }
  if (extension.compressed_page_count > kMaxCompressedPages ||
      extension.payload_bytes > uint32_t{extension.compressed_page_count} * kPageSize) {
    return absl::InvalidArgumentError(fmt::format(
        "a frame has {} compressed pages in {} bytes; the limits are {} pages and {} bytes for "
        "each",
        extension.compressed_page_count, extension.payload_bytes, kMaxCompressedPages, kPageSize));
  }
  return absl::OkStatus();
}

// The offset varies, because one offset in consecutive pages would use only a few cache sets.
const uint64_t* GetProbedWord(ByteSpan page) {
  constexpr size_t kLineBytes = 64;
  const uintptr_t page_number = reinterpret_cast<uintptr_t>(page.data()) / kPageSize;
  return reinterpret_cast<const uint64_t*>(page.data() + (page_number * kLineBytes % kPageSize));
}

// One word decides nearly every page that has data, for the price of one cache miss.
bool IsZeroPage(ByteSpan page) {
  static constexpr std::array<uint8_t, kPageSize> kZeroPage{};
  uint64_t word = 0;
  std::memcpy(&word, GetProbedWord(page), sizeof(word));
  return word == 0 && std::memcmp(page.data(), kZeroPage.data(), kPageSize) == 0;
}

}  // namespace cutover
