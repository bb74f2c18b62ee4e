#pragma once

#include <cstdint>
#include <cstring>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "base/ids.h"

namespace cutover {

// Stores to memory that will not be read soon. Where the CPU can, they bypass its caches, which
// saves reading the old contents from DRAM.

using WordPair = uint64_t __attribute__((vector_size(16)));

// NOLINTBEGIN(portability-simd-intrinsics): C++ has no non-temporal store.

// `output` must be aligned to sizeof(WordPair).
inline void StoreUncached(WordPair pair, uint8_t* output) {
#ifdef __SSE2__
  _mm_stream_si128(reinterpret_cast<__m128i*>(output), reinterpret_cast<__m128i>(pair));
#else
  std::memcpy(output, &pair, sizeof(pair));
#endif
}

// Orders this thread's uncached stores before its later stores, such as the release of a lock.
inline void FenceUncachedStores() {
#ifdef __SSE2__
  _mm_sfence();
#endif
}

// NOLINTEND(portability-simd-intrinsics)

// `output` may have any alignment.
void CopyUncached(ByteSpan bytes, uint8_t* output);

}  // namespace cutover
