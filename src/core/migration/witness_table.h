#pragma once

#include <cstddef>
#include <deque>
#include <map>

#include "base/ids.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {

// The votes that this host has given as a witness of other hosts' handoffs. It votes for the side
// of an attempt that asks first, and never for the other.
class WitnessTable {
 public:
  // Only an interrupted handoff takes an entry, of about 80 bytes.
  static constexpr size_t kDefaultCapacity = 16384;

  explicit WitnessTable(size_t capacity = kDefaultCapacity) : capacity_(capacity) {}

  wire::Vote::Result CastVote(const wire::Vote& request);

 private:
  struct Entry {
    Epoch epoch = 0;
    bool is_for_source = false;
  };

  size_t capacity_;
  // The vote in each VM's latest attempt.
  std::map<VmId, Entry> votes_;
  // The keys of votes_, oldest first.
  std::deque<VmId> order_;
  Epoch highest_forgotten_epoch_ = 0;
};

}  // namespace cutover
