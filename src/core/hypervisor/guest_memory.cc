#include "hypervisor/guest_memory.h"

#include <cstring>

#include "base/random.h"
#include "base/uncached_copy.h"

namespace cutover {
namespace {

// Eight xorshift generators in parallel, which need no multiplication and so vectorize everywhere.
// g++ keeps a vector that is wider than the registers in memory, so they are four unrolled pairs.
template <typename StoreFunction>
void StorePattern(uint64_t seed, MutableByteSpan output, StoreFunction store) {
  constexpr size_t kPairCount = 4;
  constexpr size_t kBlockBytes = kPairCount * sizeof(WordPair);
  Random random(MixBits(seed));
  WordPair pairs[kPairCount];
#pragma GCC unroll 4
  for (WordPair& pair : pairs) pair = WordPair{random.DrawBits() | 1, random.DrawBits() | 1};
  size_t offset = 0;
  for (; offset + kBlockBytes <= output.size(); offset += kBlockBytes) {
#pragma GCC unroll 4
    for (size_t index = 0; index < kPairCount; ++index) {
      store(pairs[index], output.data() + offset + (index * sizeof(WordPair)));
      pairs[index] ^= pairs[index] << 7;
      pairs[index] ^= pairs[index] >> 9;
    }
  }
  if (offset < output.size()) {
    const WordPair tail[kPairCount] = {pairs[0], pairs[1], pairs[2], pairs[3]};
    std::memcpy(output.data() + offset, tail, output.size() - offset);
  }
}

}  // namespace

void GeneratePattern(uint64_t seed, MutableByteSpan output) {
  StorePattern(seed, output,
               [](WordPair pair, uint8_t* address) { std::memcpy(address, &pair, sizeof(pair)); });
}

void GeneratePageUncached(uint64_t seed, uint8_t* page) {
  StorePattern(seed, {page, kPageSize},
               [](WordPair pair, uint8_t* address) { StoreUncached(pair, address); });
  FenceUncachedStores();
}

}  // namespace cutover
