#pragma once

#include <absl/status/status.h>

#include <bit>
#include <cstdint>
#include <span>

#include "base/clock.h"
#include "migration/page_transport.h"

namespace cutover {

// A batch on a page connection is, in this order:
//
// 1. A PageFrameHeader.
// 2. A PageFrameExtension, if the header announces it. That needs Feature::kEncodedPages.
// 3. The 32-bit indexes of the pages that have raw data, and of those that are zero, compressed and
//    partial.
// 4. A BlockMask for each partial page. The receiver keeps that page's other blocks.
// 5. The compressed pages as one payload, padded with zeroes to kPayloadPaddingBytes.
// 6. The blocks of the partial pages.
// 7. The raw data.
struct PageFrameHeader {
  AttemptId attempt;
  uint32_t data_page_count = 0;
  uint16_t zero_page_count = 0;
  uint8_t is_urgent = 0;
  uint8_t has_extension = 0;
};

enum class PageCodec : uint8_t { kLz4 = 1, kZstd = 2 };

constexpr PageCodec GetCodec(CompressionLevel level) {
  return level == CompressionLevel::kLow ? PageCodec::kLz4 : PageCodec::kZstd;
}

struct PageFrameExtension {
  uint32_t payload_bytes = 0;
  uint16_t compressed_page_count = 0;
  // A PageCodec.
  uint16_t codec = 0;
  uint16_t partial_page_count = 0;
  uint16_t block_count = 0;
};

// Bit n stands for a page's block n.
using BlockMask = uint16_t;
inline constexpr BlockMask kAllBlocks = UINT16_MAX;

// Calls `visit` with each block of `page` that `mask` has.
template <typename Span, typename Function>
void ForEachBlock(BlockMask mask, Span page, const Function& visit) {
  for (; mask != 0; mask &= mask - 1) {
    visit(page.subspan(std::countr_zero(mask) * kBlockBytes, kBlockBytes));
  }
}

// Hides small changes of a payload's size.
inline constexpr uint64_t kPayloadPaddingBytes = 1024;

constexpr uint64_t GetPaddedBytes(uint64_t payload_bytes) {
  return (payload_bytes + kPayloadPaddingBytes - 1) / kPayloadPaddingBytes * kPayloadPaddingBytes;
}

// The sizes of a frame's parts. `extension` is all zeroes if the frame has none.
struct PageFrameLayout {
  uint64_t GetPageCount() const {
    return uint64_t{header.data_page_count} + header.zero_page_count +
           extension.compressed_page_count + extension.partial_page_count;
  }
  uint64_t GetFrameBytes() const {
    return sizeof(header) + (header.has_extension != 0 ? sizeof(extension) : 0) +
           (GetPageCount() * sizeof(PageIndex)) +
           (extension.partial_page_count * sizeof(BlockMask)) +
           GetPaddedBytes(extension.payload_bytes) + (extension.block_count * kBlockBytes) +
           (uint64_t{header.data_page_count} * kPageSize);
  }
  // Fails if a part exceeds its bound.
  absl::Status CheckBounds() const;

  PageFrameHeader header;
  PageFrameExtension extension;
};

// The receiver answers each frame with one of these but kAlive, in order.
enum class PageReply : uint8_t {
  kStored = 1,
  kRefused,
  // The receiver is reading a frame, or waiting for bandwidth.
  kAlive,
  // Both only for a frame with an extension. The receiver has no memory to decode it, or it does
  // not decode to its pages.
  kResendRaw,
  kMalformed,
};

// The longest time for which a page connection sleeps while it has work.
inline constexpr Duration kPagePollInterval = 100ms;

inline ByteSpan GetPage(const GuestMemory& memory, PageIndex page) {
  return {memory.GetData() + (uint64_t{page} * kPageSize), kPageSize};
}

inline MutableByteSpan GetWritablePage(GuestMemory& memory, PageIndex page) {
  memory.MarkTouched(page);
  return {memory.GetData() + (uint64_t{page} * kPageSize), kPageSize};
}

inline ByteSpan GetIndexBytes(std::span<const PageIndex> pages) {
  return {reinterpret_cast<const uint8_t*>(pages.data()), pages.size_bytes()};
}

// The word that IsZeroPage reads first.
const uint64_t* GetProbedWord(ByteSpan page);

bool IsZeroPage(ByteSpan page);

}  // namespace cutover
