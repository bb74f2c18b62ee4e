#include "base/uncached_copy.h"

#include <algorithm>

namespace cutover {

void CopyUncached(ByteSpan bytes, uint8_t* output) {
  size_t offset = 0;
  if (reinterpret_cast<uintptr_t>(output) % sizeof(WordPair) == 0) {
    for (WordPair pair; offset + sizeof(pair) <= bytes.size(); offset += sizeof(pair)) {
      std::memcpy(&pair, bytes.data() + offset, sizeof(pair));
      StoreUncached(pair, output + offset);
    }
  }
  std::copy_n(bytes.data() + offset, bytes.size() - offset, output + offset);
}

}  // namespace cutover
