#include "hypervisor/guest_memory.h"

#include <cstring>

#ifdef __x86_64__
#include <cpuid.h>
#include <immintrin.h>
#endif

#include "base/random.h"
#include "base/uncached_copy.h"

namespace cutover {
namespace {

constexpr size_t kLaneCount = 8;

// Eight xorshift generators in parallel, which need no multiplication and so vectorize everywhere.
// g++ keeps a vector that is wider than the registers in memory, so `Vector` must fit one.
template <typename Vector, typename StoreFunction>
[[gnu::always_inline]] inline void StorePattern(uint64_t seed, MutableByteSpan output,
                                                StoreFunction store) {
  constexpr size_t kVectorLaneCount = sizeof(Vector) / sizeof(uint64_t);
  constexpr size_t kVectorCount = kLaneCount / kVectorLaneCount;
  constexpr size_t kBlockBytes = kLaneCount * sizeof(uint64_t);
  Random random(MixBits(seed));
  Vector vectors[kVectorCount] = {};
#pragma GCC unroll 8
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    vectors[lane / kVectorLaneCount][lane % kVectorLaneCount] = random.DrawBits() | 1;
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
// __builtin_cpu_supports does not link with gold and link-time optimization.
[[gnu::target("xsave")]] bool HasAvx2() {
  constexpr uint64_t kVectorStateBits = 6;
  uint32_t eax = 0;
  uint32_t ebx = 0;
  uint32_t ecx = 0;
  uint32_t edx = 0;
  return __get_cpuid(1, &eax, &ebx, &ecx, &edx) != 0 && (ecx & bit_OSXSAVE) != 0 &&
         (_xgetbv(0) & kVectorStateBits) == kVectorStateBits &&
         __get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (ebx & bit_AVX2) != 0;
}

[[gnu::target("avx2")]] void GeneratePatternWithAvx2(uint64_t seed, MutableByteSpan output) {
  using WordQuad = uint64_t __attribute__((vector_size(32)));
  StorePattern<WordQuad>(seed, output, kStoreCached);
}
#endif

}  // namespace

void GeneratePattern(uint64_t seed, MutableByteSpan output) {
#ifdef __x86_64__
  static const bool kHasAvx2 = HasAvx2();
  if (kHasAvx2) return GeneratePatternWithAvx2(seed, output);
#endif
  StorePattern<WordPair>(seed, output, kStoreCached);
}

void GeneratePageUncached(uint64_t seed, uint8_t* page) {
  StorePattern<WordPair>(seed, {page, kPageSize},
                         [](WordPair pair, uint8_t* address) { StoreUncached(pair, address); });
  FenceUncachedStores();
}

}  // namespace cutover
