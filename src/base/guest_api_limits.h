#pragma once

#include <cstddef>

namespace cutover {

// The most bytes that one guest call reads or writes.
inline constexpr size_t kMaxGuestDataBytes = size_t{1} << 20;
// What a stream's client may have sent and not yet confirmed: calls, and the bytes of their `data`
// and `remote`.
inline constexpr size_t kMaxStreamCalls = 4096;
inline constexpr size_t kMaxStreamDataBytes = size_t{2} << 20;

}  // namespace cutover
