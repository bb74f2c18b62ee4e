#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <numeric>
#include <span>

#include "base/clock.h"
#include "base/random.h"

namespace cutover::swarm {

// Uniform in [min, max].
inline uint32_t DrawBetween(Random& random, uint32_t min, uint32_t max) {
  return min + static_cast<uint32_t>(random.DrawBelow(max - min + 1));
}

// Each order of magnitude in [min, max) is equally likely.
inline double DrawLogUniform(Random& random, double min, double max) {
  return min * std::pow(max / min, random.DrawFraction());
}

inline Duration DrawLogDuration(Random& random, Duration min, Duration max) {
  return FromSeconds(DrawLogUniform(random, ToSeconds(min), ToSeconds(max)));
}

template <typename T>
T DrawOneOf(Random& random, std::initializer_list<T> values) {
  return std::data(values)[random.DrawBelow(values.size())];
}

// At least one weight is above 0.
inline size_t DrawWeightedIndex(Random& random, std::span<const uint32_t> weights) {
  uint64_t remainder = random.DrawBelow(std::accumulate(weights.begin(), weights.end(), 0U));
  size_t index = 0;
  while (remainder >= weights[index]) remainder -= weights[index++];
  return index;
}

}  // namespace cutover::swarm
