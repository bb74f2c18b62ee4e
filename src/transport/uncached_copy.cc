#include "transport/uncached_copy.h"

#include <algorithm>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace cutover {

// NOLINTBEGIN(portability-simd-intrinsics): C++ has no non-temporal store.
void CopyUncached(ByteSpan bytes, uint8_t* output) {
  size_t offset = 0;
#ifdef __SSE2__
  if (reinterpret_cast<uintptr_t>(output) % sizeof(__m128i) == 0) {
    for (; offset + sizeof(__m128i) <= bytes.size(); offset += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(output + offset),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes.data() + offset)));
    }
  }
#endif
  std::copy_n(bytes.data() + offset, bytes.size() - offset, output + offset);
}

void FenceUncachedCopies() {
#ifdef __SSE2__
  _mm_sfence();
#endif
}
// NOLINTEND(portability-simd-intrinsics)

}  // namespace cutover
