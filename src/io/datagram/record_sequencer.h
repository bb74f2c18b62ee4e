#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <string>

#include "base/bytes.h"
#include "base/clock.h"

namespace cutover {

// How many packets of a session may overtake one that still gets through.
inline constexpr uint32_t kMaxReorderDistance = 1024;

// Orders one session's records for OpenSSL, whose replay check drops a record that 64 others have
// overtaken. Once that has happened, it holds each record that would push a missing one out of the
// replay window, for a time that follows the link's reordering (journal/congestion.md).
//
// It has no timer, and releases records as others arrive: a sender repeats whatever is unanswered.
// Sequences are not authenticated, so a wrong one can delay a record but never drops it.
class RecordSequencer {
 public:
  // Calls `decrypt` with `record`, unless it is held, and with the held ones that may follow.
  void Add(uint32_t sequence, ByteSpan record, TimePoint now,
           absl::FunctionRef<void(ByteSpan)> decrypt);

 private:
  struct HeldRecord {
    std::string bytes;
    TimePoint arrival_time;
  };

  bool WouldExpelMissingRecord(int64_t sequence) const;
  void MarkDecrypted(int64_t sequence);
  void AdaptHoldTime(bool is_too_late, TimePoint now);

  // The replay window, with a bit for each sequence from its start. Sequences here do not wrap.
  int64_t window_start_ = 1;
  uint64_t decrypted_bits_ = 0;
  Duration hold_time_{};
  TimePoint last_adaptation_{};
  std::multimap<int64_t, HeldRecord> held_records_;
};

}  // namespace cutover
