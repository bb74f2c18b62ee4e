#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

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

  // Returns the record once `fragment` completes it.
  std::optional<std::string> AddFragment(const DatagramHeader& header, ByteSpan fragment);

 private:
  struct Record {
    uint32_t sequence = 0;
    size_t size = 0;
    // Empty strings are the missing ones.
    std::vector<std::string> fragments;
  };

  std::vector<Record> records_;
};

}  // namespace cutover
