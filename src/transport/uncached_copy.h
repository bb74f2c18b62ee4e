#pragma once

#include "base/ids.h"

namespace cutover {

// Copies `bytes` to memory that will not be read soon. Where the CPU can, the stores bypass its
// caches, which saves reading the old contents from DRAM.
void CopyUncached(ByteSpan bytes, uint8_t* output);

// Orders this thread's uncached copies before its later stores, such as the release of a lock.
void FenceUncachedCopies();

}  // namespace cutover
