#include "simulator/compact_page.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>

#include "base/random.h"

namespace cutover::simulator {
namespace {

using PageBytes = std::array<uint8_t, kPageSize>;

// A shorter pattern is stored as lines, which bounds the extents that small stores create.
constexpr size_t kMinExtentBytes = 32;

constexpr uint64_t UnmixBits(uint64_t value) {
  value = (value ^ (value >> 31) ^ (value >> 62)) * 0x319642b2d24d8ec3;
  value = (value ^ (value >> 27) ^ (value >> 54)) * 0x96de1b173f119089;
  return value ^ (value >> 30) ^ (value >> 60);
}
static_assert(UnmixBits(MixBits(kGoldenRatio)) == kGoldenRatio);

// A pattern's first word is a bijection of its seed, with the lowest bit set.
std::optional<uint64_t> RecoverSeed(ByteSpan bytes) {
  std::array<uint64_t, 2> words{};
  if (bytes.size() < kMinExtentBytes) return std::nullopt;
  std::memcpy(words.data(), bytes.data(), sizeof(words));
  for (const uint64_t first_word : {words[0], words[0] ^ 1}) {
    const uint64_t state = UnmixBits(first_word);
    if ((MixBits(state + kGoldenRatio) | 1) != words[1]) continue;
    const uint64_t seed = UnmixBits(state - kGoldenRatio);
    PageBytes expected;
    GeneratePattern(seed, {expected.data(), bytes.size()});
    if (std::memcmp(expected.data(), bytes.data(), bytes.size()) == 0) return seed;
  }
  return std::nullopt;
}

void ReadPattern(uint64_t seed, uint32_t skipped_bytes, MutableByteSpan output) {
  if (skipped_bytes == 0) {
    GeneratePattern(seed, output);
    return;
  }
  PageBytes pattern;
  GeneratePattern(seed, {pattern.data(), skipped_bytes + output.size()});
  std::memcpy(output.data(), pattern.data() + skipped_bytes, output.size());
}

bool ContainsOnlyZeroes(ByteSpan bytes) {
  static constexpr PageBytes kZeroes{};
  return std::memcmp(bytes.data(), kZeroes.data(), bytes.size()) == 0;
}

}  // namespace

CompactPage& CompactPage::operator=(const CompactPage& other) {
  if (this == &other) return *this;
  base_seed_ = other.base_seed_;
  overlay_ = other.overlay_ ? std::make_unique<Overlay>(*other.overlay_) : nullptr;
  return *this;
}

uint64_t CompactPage::GetLineMask(uint32_t offset, size_t length) {
  const size_t last_line_index = (offset + length - 1) / kLineSize;
  return (~uint64_t{0} << (offset / kLineSize)) & (~uint64_t{0} >> (63 - last_line_index));
}

CompactPage::Overlay& CompactPage::GetOverlay() {
  if (!overlay_) overlay_ = std::make_unique<Overlay>();
  return *overlay_;
}

uint8_t* CompactPage::FindLine(uint32_t line_index) const {
  const uint64_t preceding_mask = overlay_->line_mask & ((uint64_t{1} << line_index) - 1);
  return reinterpret_cast<uint8_t*>(overlay_->lines.data() + std::popcount(preceding_mask));
}

void CompactPage::Read(uint32_t offset, MutableByteSpan output) const {
  if (output.empty()) return;
  const uint64_t range_mask = GetLineMask(offset, output.size());
  uint64_t mask = overlay_ ? overlay_->line_mask & range_mask : 0;
  if (mask == range_mask) {
    std::memcpy(output.data(), FindLine(offset / kLineSize) + (offset % kLineSize), output.size());
    return;
  }
  ReadPatterns(offset, output);
  for (; mask != 0; mask &= mask - 1) {
    const uint32_t line_index = std::countr_zero(mask);
    const uint32_t begin = std::max(offset, line_index * kLineSize);
    const size_t end = std::min<size_t>(offset + output.size(), size_t{line_index + 1} * kLineSize);
    std::memcpy(&output[begin - offset], FindLine(line_index) + (begin % kLineSize), end - begin);
  }
}

void CompactPage::ReadPatterns(uint32_t offset, MutableByteSpan output) const {
  if (base_seed_ == 0) {
    std::memset(output.data(), 0, output.size());
  } else {
    ReadPattern(base_seed_, offset, output);
  }
  if (!overlay_) return;
  for (const Extent& extent : overlay_->extents) {
    const uint32_t begin = std::max<uint32_t>(offset, extent.begin);
    const size_t end = std::min<size_t>(offset + output.size(), extent.end);
    if (begin >= end) continue;
    ReadPattern(extent.seed, begin - extent.origin, output.subspan(begin - offset, end - begin));
  }
}

void CompactPage::Write(uint32_t offset, ByteSpan bytes) {
  if (bytes.empty()) return;
  if (bytes.size() == kPageSize && ContainsOnlyZeroes(bytes)) {
    *this = CompactPage();
  } else if (const std::optional<uint64_t> seed = RecoverSeed(bytes)) {
    Fill(offset, static_cast<uint32_t>(bytes.size()), *seed);
  } else {
    WriteLines(offset, bytes);
  }
}

void CompactPage::WriteLines(uint32_t offset, ByteSpan bytes) {
  Overlay& overlay = GetOverlay();
  uint64_t missing_mask = GetLineMask(offset, bytes.size()) & ~overlay.line_mask;
  if (missing_mask != 0) overlay.lines.reserve(std::popcount(overlay.line_mask | missing_mask));
  for (; missing_mask != 0; missing_mask &= missing_mask - 1) {
    const uint32_t line_index = std::countr_zero(missing_mask);
    const uint32_t begin = line_index * kLineSize;
    Line line{};
    if (begin < offset || begin + kLineSize > offset + bytes.size()) ReadPatterns(begin, line);
    const uint64_t bit = uint64_t{1} << line_index;
    overlay.lines.insert(overlay.lines.begin() + std::popcount(overlay.line_mask & (bit - 1)),
                         line);
    overlay.line_mask |= bit;
  }
  std::memcpy(FindLine(offset / kLineSize) + (offset % kLineSize), bytes.data(), bytes.size());
}

void CompactPage::Fill(uint32_t offset, uint32_t length, uint64_t seed) {
  if (length == 0) return;
  if (length == kPageSize && seed != 0) {
    base_seed_ = seed;
    overlay_.reset();
    return;
  }
  if (length < kMinExtentBytes || (GetOverlay().line_mask & GetLineMask(offset, length)) != 0) {
    PageBytes pattern;
    GeneratePattern(seed, {pattern.data(), length});
    if (length < kMinExtentBytes) {
      WriteLines(offset, {pattern.data(), length});
      return;
    }
    OverwriteExistingLines(offset, {pattern.data(), length});
  }
  const auto begin = static_cast<uint16_t>(offset);
  InsertExtent({seed, begin, begin, static_cast<uint16_t>(offset + length)});
}

void CompactPage::OverwriteExistingLines(uint32_t offset, ByteSpan bytes) {
  for (uint64_t mask = overlay_->line_mask & GetLineMask(offset, bytes.size()); mask != 0;
       mask &= mask - 1) {
    const uint32_t line_index = std::countr_zero(mask);
    const uint32_t begin = std::max(offset, line_index * kLineSize);
    const size_t end = std::min<size_t>(offset + bytes.size(), size_t{line_index + 1} * kLineSize);
    std::memcpy(FindLine(line_index) + (begin % kLineSize), &bytes[begin - offset], end - begin);
  }
}

void CompactPage::InsertExtent(const Extent& extent) {
  std::vector<Extent>& extents = overlay_->extents;
  const auto first = std::ranges::upper_bound(extents, extent.begin, {}, &Extent::end);
  const auto last = std::ranges::lower_bound(extents, extent.end, {}, &Extent::begin);
  std::array<Extent, 3> replacements{};
  size_t count = 0;
  if (first != last && first->begin < extent.begin) {
    replacements[count] = *first;
    replacements[count++].end = extent.begin;
  }
  replacements[count++] = extent;
  if (first != last && std::prev(last)->end > extent.end) {
    replacements[count] = *std::prev(last);
    replacements[count++].begin = extent.end;
  }
  extents.insert(extents.erase(first, last), replacements.begin(), replacements.begin() + count);
}

bool CompactPage::IsZero() const {
  if (!overlay_) return base_seed_ == 0;
  std::array<uint8_t, sizeof(uint64_t)> first_word{};
  Read(0, first_word);
  return ContainsOnlyZeroes(first_word) && HasSameBytes(CompactPage());
}

bool CompactPage::HasSameBytes(const CompactPage& other) const {
  if (base_seed_ == other.base_seed_ &&
      (overlay_ && other.overlay_ ? *overlay_ == *other.overlay_ : overlay_ == other.overlay_)) {
    return true;
  }
  PageBytes bytes;
  PageBytes other_bytes;
  Read(0, bytes);
  other.Read(0, other_bytes);
  return bytes == other_bytes;
}

}  // namespace cutover::simulator
