#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <string>

#include "base/bytes.h"

namespace cutover {

// The last sequence of each ended session that has run a CallGuest. Each stays for the life of the
// VM, because a late copy of such a call cannot be told from a new client's call
// (journal/bugs/bug-delayed-unary-call-repeats.md).
class EndedUnarySessions {
 public:
  // An upper bound for one session, in both containers.
  static constexpr size_t kSessionMemoryBytes = 56;

  void Add(uint64_t client_id, uint64_t last_sequence);
  // 0 for an unknown client.
  uint64_t GetLastSequence(uint64_t client_id) const;
  size_t GetMemoryBytes() const { return records_.size() * kSessionMemoryBytes; }

  // The encoded size of the records from `first_index` on.
  size_t GetEncodedBytes(size_t first_index) const {
    return (records_.size() - first_index) * sizeof(Record);
  }
  // Appends those records while `output` is below `max_bytes`, and returns the next index.
  size_t Export(size_t first_index, size_t max_bytes, std::string& output) const;
  void Import(ByteSpan input);

 private:
  struct Record {
    uint64_t client_id = 0;
    uint64_t last_sequence = 0;
  };

  // In the order of Add. Neither container ever copies all of its entries to grow.
  std::deque<Record> records_;
  absl::btree_map<uint64_t, uint64_t> last_sequences_by_client_;
};

}  // namespace cutover
