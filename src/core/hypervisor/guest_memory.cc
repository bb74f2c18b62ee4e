#include "hypervisor/guest_memory.h"

#include <cstring>

#include "base/random.h"
#include "base/uncached_copy.h"

namespace cutover {
namespace {

constexpr size_t kGeneratorCount = 8;
constexpr size_t kBlockBytes = kGeneratorCount * sizeof(uint64_t);

// Eight xorshift generators in parallel, which need no multiplication and so vectorize everywhere.
// g++ keeps a vector that is wider than the registers in memory, so they are unrolled `Vector`s.
template <typename Vector, typename StoreFunction>
[[gnu::always_inline]] inline void StorePattern(uint64_t seed, MutableByteSpan output,
                                                StoreFunction store) {
  constexpr size_t kVectorCount = kBlockBytes / sizeof(Vector);
  constexpr size_t kLaneCount = kGeneratorCount / kVectorCount;
  Random random(MixBits(seed));
  Vector vectors[kVectorCount] = {};
#pragma GCC unroll 8
  for (size_t index = 0; index < kGeneratorCount; ++index) {
    vectors[index / kLaneCount][index % kLaneCount] = random.DrawBits() | 1;
  }
  size_t offset = 0;
  for (; offset + kBlockBytes <= output.size(); offset += kBlockBytes) {
#pragma GCC unroll 4
    for (size_t index = 0; index < kVectorCount; ++index) {
      store(vectors[index], output.data() + offset + (index * sizeof(Vector)));
      vectors[index] ^= vectors[index] << 7;
      vectors[index] ^= vectors[index] >> 9;
    }
  }
  if (offset < output.size()) {
    Vector tail[kVectorCount];
#pragma GCC unroll 4
    for (size_t index = 0; index < kVectorCount; ++index) tail[index] = vectors[index];
    std::memcpy(output.data() + offset, tail, output.size() - offset);
  }
}

constexpr auto kStoreCached = [](const auto& vector, uint8_t* address) {
  std::memcpy(address, &vector, sizeof(vector));
};

#ifdef __x86_64__
[[gnu::target("avx2")]] void GeneratePatternWithAvx2(uint64_t seed, MutableByteSpan output) {
  using WordQuad = uint64_t __attribute__((vector_size(32)));
  StorePattern<WordQuad>(seed, output, kStoreCached);
}
#endif

}  // namespace

void GeneratePattern(uint64_t seed, MutableByteSpan output) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return GeneratePatternWithAvx2(seed, output);
#endif
  StorePattern<WordPair>(seed, output, kStoreCached);
}

void GeneratePageUncached(uint64_t seed, uint8_t* page) {
  StorePattern<WordPair>(seed, {page, kPageSize},
                         [](WordPair pair, uint8_t* address) { StoreUncached(pair, address); });
  FenceUncachedStores();
}

}  // namespace cutover
