#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/timer.h"
#include "directory/store/continuity_stream.h"
#include "directory/store/key_value_store.h"
#include "directory/store/memory_database.h"

namespace cutover {

// One client's connection to a MemoryDatabase, for tests. A transaction applies within Commit, and
// callbacks run from `timers` after `latency`. Handles must not outlive the database or the queue.
class MemoryStore final : public KeyValueStore {
 public:
  enum class Fault : uint8_t {
    kNone,
    kLoseRequests,  // Nothing applies, and Commit ends with Unavailable.
    kLoseReplies,   // Transactions apply, and Commit ends with Unavailable.
  };

  MemoryStore(MemoryDatabase& database, TimerQueue& timers, Duration latency = 1ms)
      : database_(database), timers_(timers), latency_(latency) {}

  RequestHandle Commit(Transaction transaction, CommitCallback done) override;
  RequestHandle Watch(std::string key, WatchCallback on_change) override;
  // A stream that each MemoryDatabase::Restore ends. It ignores the fault.
  std::unique_ptr<ContinuityStream> CreateContinuityStream();

  // Both affect later calls only. Watches ignore the fault.
  void SetFault(Fault fault) { fault_ = fault; }
  void SetLatency(Duration latency) { latency_ = latency; }

  uint64_t GetCommitCount() const { return commit_count_; }

 private:
  MemoryDatabase& database_;
  TimerQueue& timers_;
  Duration latency_;
  Fault fault_ = Fault::kNone;
  uint64_t commit_count_ = 0;
};

}  // namespace cutover
