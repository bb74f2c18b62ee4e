#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "base/clock.h"

namespace cutover {

// A log-linear histogram of about 9 KiB. Quantiles of values below 2^41 (36 minutes in nanoseconds)
// are within 1.6%; the count, sum and maximum are exact. It can live in a mapped file: it holds no
// pointer, and all-zero bytes are an empty histogram. One thread writes it.
class Histogram {
 public:
  static constexpr int kSubBucketBits = 5;
  static constexpr int kValueBits = 41;
  static constexpr size_t kBucketCount = size_t{kValueBits - kSubBucketBits + 1} << kSubBucketBits;

  void Record(uint64_t value, uint64_t count = 1) {
    max_ = std::max(max_, value);
    sum_ += value * count;
    buckets_[GetBucketIndex(value)] += count;
  }

  // Records nanoseconds. A negative duration counts as 0.
  void Record(Duration duration, uint64_t count = 1) {
    Record(static_cast<uint64_t>(std::max<int64_t>(duration.count(), 0)), count);
  }

  void Merge(const Histogram& other);

  // Sums the buckets, so that a writer killed inside Record leaves no inconsistent total.
  uint64_t GetCount() const;
  uint64_t GetSum() const { return sum_; }
  uint64_t GetMax() const { return max_; }

  // The nearest-rank quantile for `fraction` in [0, 1], or 0 if the histogram is empty.
  uint64_t GetQuantile(double fraction) const;

  // The number of values in the buckets up to and including that of `value`.
  uint64_t CountAtMost(uint64_t value) const;

  static constexpr size_t GetBucketIndex(uint64_t value) {
    value = std::min(value, (uint64_t{1} << kValueBits) - 1);
    const int shift = 63 - kSubBucketBits - std::countl_zero(value | (1U << kSubBucketBits));
    return (static_cast<size_t>(shift) << kSubBucketBits) + (value >> shift);
  }

  static uint64_t GetBucketMidpoint(size_t index);

 private:
  uint64_t sum_ = 0;
  uint64_t max_ = 0;
  std::array<uint64_t, kBucketCount> buckets_{};
};

static_assert(std::is_trivially_copyable_v<Histogram>);

}  // namespace cutover
