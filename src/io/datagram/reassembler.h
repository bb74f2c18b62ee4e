#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "datagram/datagram.h"

namespace cutover {

// Joins the fragments of one session's records, in any order. It discards an incomplete record
// once its sequence is kMaxReorderDistance from that of a fragment.
//
// IP fragmentation would do the same, but its incomplete packets fill a system-wide buffer for 30 s
// each, after which a lossy link passes no fragmented packet at all.
class Reassembler {
 public:
  // A further incomplete record replaces the oldest.
  static constexpr size_t kMaxRecordCount = 256;

  // Returns the record once `fragment` completes it. The result is stored in `buffer`, whose
  // storage the next record reuses, so fragments that arrive in order cause no allocation.
  std::optional<ByteSpan> AddFragment(const DatagramHeader& header, ByteSpan fragment,
                                      ByteQueue& buffer);

 private:
  struct Record {
    uint32_t sequence = 0;
    uint8_t fragment_count = 0;
    // The index of the first missing fragment. `prefix` joins those before it.
    uint8_t next_index = 0;
    size_t size_bytes = 0;
    ByteQueue prefix;
    std::map<uint8_t, std::string> early_fragments;

    void Add(uint8_t index, ByteSpan fragment);
  };

  std::vector<Record> records_;
};

}  // namespace cutover
