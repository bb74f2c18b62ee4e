#include "delta_cache.h"

#include <algorithm>
#include <cstring>

namespace cutover {
namespace {

struct RunHeader {
  uint16_t offset = 0;
  uint16_t length = 0;
};

// An equal word saves more than the header of another run costs.
constexpr size_t kWordBytes = 8;

void AppendRun(ByteSpan page, size_t start, size_t end, ByteQueue& output) {
  output.Append(RunHeader{static_cast<uint16_t>(start), static_cast<uint16_t>(end - start)});
  output.Append(page.subspan(start, end - start));
}

void AppendDifferences(const uint8_t* old_bytes, ByteSpan page, ByteQueue& output) {
  const auto is_equal = [&](size_t offset) {
    return std::memcmp(old_bytes + offset, page.data() + offset, kWordBytes) == 0;
  };
  for (size_t offset = 0; offset < kPageSize; offset += kWordBytes) {
    const size_t start = offset;
    while (offset < kPageSize && !is_equal(offset)) offset += kWordBytes;
    if (offset > start) AppendRun(page, start, offset, output);
  }
}

}  // namespace

void DeltaCache::EncodePage(PageIndex page, uint32_t round, ByteSpan bytes, ByteQueue& output) {
  const size_t index = page % slots_.size();
  Slot& slot = slots_[index];
  uint8_t* const cached = pages_.data() + (index * kPageSize);
  if (slot.round != 0 && slot.page == page) {
    AppendDifferences(cached, bytes, output);
  } else {
    AppendRun(bytes, 0, kPageSize, output);
    if (slot.round == round) return;
  }
  slot = {page, round};
  std::copy_n(bytes.data(), kPageSize, cached);
}

void DeltaCache::ApplyRuns(ByteSpan runs, MutableByteSpan page) {
  for (RunHeader header; ConsumeRecord(runs, header); runs = runs.subspan(header.length)) {
    std::copy_n(runs.data(), header.length, page.data() + header.offset);
  }
}

}  // namespace cutover
