#pragma once

#include <cstddef>

namespace cutover {

// Of an ELF file up to the end of its last segment. Symbols follow that, and are not sent.
inline constexpr size_t kMaxImageBytes = size_t{256} << 20;
// What one API request holds of an image. It leaves room for the arguments.
inline constexpr size_t kMaxImagePartBytes = 4000 << 10;

}  // namespace cutover
