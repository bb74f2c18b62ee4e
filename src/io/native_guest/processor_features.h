#pragma once

#include <cstdint>
#include <string>

namespace cutover {

// A bit for each instruction set extension of this processor that a program may select when it
// starts. The bits are part of the host protocol.
uint64_t ReadProcessorFeatures();

// Such as "avx2, avx512f".
std::string FormatProcessorFeatures(uint64_t features);

}  // namespace cutover
