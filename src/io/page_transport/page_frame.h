#pragma once

#include <cstdint>
#include <span>

#include "base/clock.h"
#include "migration/page_transport.h"

namespace cutover {

// A batch on a page connection: this header, the 32-bit indexes of the pages that have data, those
// of the pages that are zero, and the data.
struct PageFrameHeader {
  AttemptId attempt;
  uint32_t data_page_count = 0;
  uint16_t zero_page_count = 0;
  uint16_t is_urgent = 0;

  uint64_t GetPageCount() const { return uint64_t{data_page_count} + zero_page_count; }
  uint64_t GetFrameBytes() const {
    return sizeof(*this) + (GetPageCount() * sizeof(PageIndex)) +
           (uint64_t{data_page_count} * kPageSize);
  }
};

// The receiver answers each frame with kStored or kRefused, in order.
enum class PageReply : uint8_t {
  kStored = 1,
  kRefused,
  // The receiver is reading a frame, or waiting for bandwidth.
  kAlive,
};

// The longest time for which a page connection sleeps while it has work.
inline constexpr Duration kPagePollInterval = 100ms;

inline MutableByteSpan GetPage(const GuestMemory& memory, PageIndex page) {
  return {memory.GetData() + (uint64_t{page} * kPageSize), kPageSize};
}

inline ByteSpan GetIndexBytes(std::span<const PageIndex> pages) {
  return {reinterpret_cast<const uint8_t*>(pages.data()), pages.size_bytes()};
}

// The word that IsZeroPage reads first.
const uint64_t* GetProbedWord(ByteSpan page);

bool IsZeroPage(ByteSpan page);

}  // namespace cutover
