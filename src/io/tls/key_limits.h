#pragma once

#include <cstdint>

namespace cutover {

// How many records one AES-GCM key may protect. RFC 8446 section 5.5 and RFC 9325 section 4.4 allow
// 2^24.5, and 2^28 forged ones (journal/key-and-certificate-lifetimes.md).
struct KeyLimits {
  // A session replaces its keys after this many records in either direction.
  uint64_t rekey_record_count = uint64_t{1} << 23;
  // A session that has not replaced them after this many is closed.
  uint64_t max_record_count = uint64_t{1} << 24;
};

}  // namespace cutover
