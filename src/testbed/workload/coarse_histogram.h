#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/histogram.h"

namespace cutover {

// A histogram of microseconds that is small enough to keep for each slice of time. It has
// 2^kSubBucketBits buckets for each power of two up to 4 s, and zero bytes are an empty one.
template <int kSubBucketBits>
class CoarseHistogram {
 public:
  void Record(uint32_t microseconds) {
    max_us_ = std::max(max_us_, microseconds);
    const uint32_t value = std::min(microseconds, (1U << kValueBits) - 1);
    const int shift = 31 - kSubBucketBits - std::countl_zero(value | (1U << kSubBucketBits));
    ++buckets_[(static_cast<size_t>(shift) << kSubBucketBits) + (value >> shift)];
  }

  // Adds each value as the upper bound of its bucket, or as the maximum if that is less.
  void AddTo(Histogram& nanoseconds) const {
    for (size_t index = 0; index < buckets_.size(); ++index) {
      if (buckets_[index] == 0) continue;
      const size_t shift = std::max<size_t>(index >> kSubBucketBits, 1) - 1;
      const uint64_t bound = ((index - (shift << kSubBucketBits) + 1) << shift) - 1;
      const bool is_last = index + 1 == buckets_.size();
      nanoseconds.Record((is_last ? max_us_ : std::min<uint64_t>(bound, max_us_)) * 1000,
                         buckets_[index]);
    }
  }

 private:
  static constexpr int kValueBits = 22;

  uint32_t max_us_ = 0;
  std::array<uint32_t, size_t{kValueBits - kSubBucketBits + 1} << kSubBucketBits> buckets_{};
};

}  // namespace cutover
