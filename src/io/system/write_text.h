#pragma once

#include <cstddef>
#include <string_view>

namespace cutover {

// Returns the number of bytes written. If that is not all, errno has the cause. It also waits for a
// descriptor with O_NONBLOCK, which any process that shares an inherited one can set.
size_t WriteText(int descriptor, std::string_view text);

}  // namespace cutover
