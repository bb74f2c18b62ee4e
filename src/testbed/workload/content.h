#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <type_traits>

#include "base/random.h"
#include "scenario/scenario.h"
#include "workload/vm_layout.h"

// The bytes that the programs write, as functions of the seed and a counter. A checker needs only
// the counters to compute what a VM's memory must hold.

namespace cutover {

enum class SeedUse : uint8_t {
  kSiblingOrder,
  kSiblingDistance,
  kRanking,
  kProber,
  kImage,
  kStores,
  kArrivals,
  kChannel,
};

constexpr uint64_t DeriveSeed(uint64_t scenario_seed, SeedUse use, uint64_t index) {
  return CombineSeeds(scenario_seed, (index << 4) | static_cast<uint64_t>(use));
}

constexpr uint64_t GetChannelSeed(uint64_t scenario_seed, VmIndex target, PortNumber target_port) {
  return DeriveSeed(scenario_seed, SeedUse::kChannel, (uint64_t{target} << 20) | target_port);
}

// A stride whose multiples visit each of `count` positions once, and spread evenly on the way.
inline uint64_t FindCoprimeStride(uint64_t count) {
  if (count == 0) return 1;
  uint64_t stride = (count * 618 / 1000) + 1;
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

// GeneratePattern(seed) in a range of one page.
struct PatternWrite {
  // Of the VM for a store, and among the channel's data pages for a grant write.
  PageIndex page = 0;
  uint32_t offset = 0;
  uint32_t length = 0;
  uint64_t seed = 0;
};

// Probe writes are adjacent, so that one overwrites another only after a page of them.
inline PatternWrite GetProbeWrite(uint64_t channel_seed, uint32_t write_index) {
  constexpr uint32_t kLength = 16;
  return {0, write_index * kLength % kPageSize, kLength,
          MixBits(channel_seed + (write_index * kGoldenRatio))};
}

inline PatternWrite GetGrantWrite(const ScenarioTraffic& traffic, uint64_t channel_seed,
                                  uint32_t data_page_count, uint32_t write_index) {
  const uint64_t bits = MixBits(channel_seed + (write_index * kGoldenRatio));
  const uint64_t length_range = traffic.max_grant_write_bytes - traffic.min_grant_write_bytes + 1;
  const uint64_t length = traffic.min_grant_write_bytes + (((bits & 0xfffff) * length_range) >> 20);
  const uint64_t offset = (((bits >> 20) & 0xfffff) * (kPageSize - length + 1)) >> 20;
  return {static_cast<PageIndex>(((bits >> 40) * data_page_count) >> 24),
          static_cast<uint32_t>(offset), static_cast<uint32_t>(length), bits};
}

// The guest's stores visit its working set in a fixed scattered order, and the same range of a page
// each time. So store n overwrites exactly store n - working_set_page_count.
inline PatternWrite GetStore(const VmLayout& layout, uint64_t store_seed, uint64_t store_index) {
  const uint64_t count = layout.working_set_page_count;
  const auto page = static_cast<PageIndex>(layout.page_count - 1 -
                                           (store_index % count * layout.store_stride % count));
  const uint64_t offset = ((MixBits(page) >> 32) * (kPageSize - layout.store_bytes + 1)) >> 32;
  return {page, static_cast<uint32_t>(offset), layout.store_bytes, store_seed + store_index};
}

// The difference between the seeds of two adjacent pages of an image.
inline constexpr uint64_t kImageSeedStride = 2;

// Calls fill(offset, length, seed) for each range of a page that is not zero in the image. `page`
// is past the tables, and `ring_port` is the port whose ring it holds, or 0.
template <typename FillFunction>
void FillImagePage(const VmLayout& layout, uint64_t image_seed, PageIndex page,
                   PortNumber ring_port, const FillFunction& fill) {
  if (page < layout.first_resident_page) return;
  const uint64_t seed = image_seed + (page * kImageSeedStride);
  if (ring_port == 0) {
    fill(0, kPageSize, seed);
    return;
  }
  const uint32_t ring_begin = GetRingOffset(ring_port);
  const uint32_t ring_end = ring_begin + sizeof(RingArea);
  if (ring_begin > 0) fill(0, ring_begin, seed);
  fill(ring_end, kPageSize - ring_end, seed + 1);
}

inline uint32_t GetRingRequest(uint64_t channel_seed, uint32_t request_index) {
  return static_cast<uint32_t>(MixBits(~channel_seed + request_index));
}

inline uint32_t GetRingResponse(uint32_t request) { return (~request * 0x9e3779b1) + 1; }

// A stamp has 24 bits of its number, which starts at 1, and 40 bits of time in microseconds.
inline uint64_t EncodeStamp(uint32_t number, int64_t time) {
  return (static_cast<uint64_t>(time / 1000) << 24) | (number & 0xffffff);
}

inline int64_t GetStampTime(uint64_t stamp) { return static_cast<int64_t>(stamp >> 24) * 1000; }

// By how much a stamp's number exceeds `number`; negative if it is older.
inline int32_t GetStampDistance(uint64_t stamp, uint32_t number) {
  return static_cast<int32_t>((static_cast<uint32_t>(stamp) - number) << 8) >> 8;
}

// A sum over the 4-byte words of a range, so a store updates it from the old and new bytes alone.
inline uint64_t GetChecksum(uint64_t address, ByteSpan bytes) {
  uint64_t sum = 0;
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint32_t)) {
    uint32_t word = 0;
    std::memcpy(&word, bytes.data() + offset, sizeof(word));
    const uint64_t weight = (address + offset + 1) * kGoldenRatio;
    sum += word * ((weight ^ (weight >> 29)) | 1);
  }
  return sum;
}

template <typename Record>
ByteSpan ViewBytes(const Record& record) {
  return {reinterpret_cast<const uint8_t*>(&record), sizeof(Record)};
}

template <typename Record>
MutableByteSpan ViewMutableBytes(Record& record) {
  return {reinterpret_cast<uint8_t*>(&record), sizeof(Record)};
}

template <typename Record>
bool HaveSameBytes(const Record& left, const Record& right) {
  static_assert(std::has_unique_object_representations_v<Record>);
  return std::memcmp(&left, &right, sizeof(Record)) == 0;
}

}  // namespace cutover
