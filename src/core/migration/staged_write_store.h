#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/counters.h"
#include "base/memory_account.h"
#include "base/mutation.h"
#include "cutover/internal/wire.pb.h"
#include "hypervisor/tracked_memory.h"
#include "migration/write_reference.h"

namespace cutover {

// The destination's copies of the peers' latest writes to one arriving VM, by their digests. Only a
// reference from the source puts one into the VM's memory, so any may be lost or evicted. Each
// serves one reference: equal writes of different peers must not show in the move's traffic.
class StagedWriteStore {
 public:
  // A copy must last until the source has applied the write, and its reference has arrived.
  static constexpr uint64_t kMaxBytes = uint64_t{32} << 20;

  StagedWriteStore(MemoryAccount& account, Counters& counters, Mutation mutation)
      : account_(account), counters_(counters), mutation_(mutation) {}

  // Evicts the oldest copies if it is full, or the host has no memory for more.
  void Add(ByteSpan bytes);
  uint64_t GetSizeBytes() const { return size_bytes_; }

  // Stores the bytes of each of the state's references that has a copy. Returns false if the
  // references are malformed.
  bool ApplyReferences(const wire::VmState& state, TrackedMemory& memory);
  // Adds the answer to each reference that the source may not have an answer to yet.
  void WriteAnswers(wire::AttemptMessage& acknowledgment) const;

 private:
  struct Copy {
    WriteDigest digest;
    std::string bytes;
  };

  std::optional<std::string> TakeCopy(const WriteDigest& digest);

  MemoryAccount& account_;
  Counters& counters_;
  Mutation mutation_;
  // By the order of their arrival.
  std::map<uint64_t, Copy> copies_;
  std::set<std::pair<WriteDigest, uint64_t>> keys_by_digest_;
  uint64_t next_key_ = 0;
  uint64_t size_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
  bool was_charge_refused_ = false;
  // References are numbered from 0 in each attempt.
  uint64_t first_answer_index_ = 0;
  // As AttemptMessage.applied_references.
  std::string answers_;
};

}  // namespace cutover
