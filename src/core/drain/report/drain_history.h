#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cutover/v1/types.pb.h"

// What a time breakdown is computed from. Times are in seconds from the start of the drain.

namespace cutover {

struct TimedAttempt {
  // kUnfinished: it was in flight when the drain ended or timed out.
  enum class Result : uint8_t { kCompleted, kFailed, kUnfinished };

  std::string destination;
  Result result = Result::kCompleted;
  // A phase that was never reached starts at `end`.
  double start = 0;
  double first_page = 0;
  double first_round_end = 0;
  // When the peers had answered PREPARE, which may be before first_round_end.
  double prepared = 0;
  double pause = 0;
  double end = 0;
  // The non-zero guest bytes that the first round copied.
  uint64_t guest_bytes = 0;
  // On the wire: in the first round, even if it did not end, and in all.
  uint64_t first_round_bytes = 0;
  uint64_t wire_bytes = 0;
  v1::Bottleneck bottleneck = v1::BOTTLENECK_UNSPECIFIED;
};

struct SourceHistory {
  std::string name;
  std::vector<TimedAttempt> attempts;
  // The VMs that have yet to leave, and their guest bytes that no attempt above has copied.
  uint32_t remaining_vm_count = 0;
  uint64_t remaining_bytes = 0;

  // The end of its last attempt; infinity while VMs remain.
  double GetFinishSeconds() const;
};

}  // namespace cutover
