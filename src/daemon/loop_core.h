#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "event_loop/event_loop.h"
#include "system/core_set.h"
#include "system/file_descriptor.h"

namespace cutover {

// Where `loop_cores` is not configured: one of `allowed`, unless they are too few to spare it.
std::vector<uint32_t> ChooseDefaultLoopCores(const CoreSet& allowed);

// InvalidArgument if this process cannot use one of `candidates`, or has no other core.
absl::Status ValidateLoopCores(std::span<const uint32_t> candidates);

// A core that the host loop has to itself. Linux often wakes a loop behind a page thread, a
// handshake or etcd, which then runs on for milliseconds (journal/loop-cores.md).
//
// The hosts of one machine claim different cores, and a claim ends with its process. A loop that
// finds every core claimed runs anywhere. It belongs to the loop's thread.
class LoopCore {
 public:
  static constexpr Duration kRetryInterval = 10s;
  static constexpr Duration kMaxUnpinnedDuration = 4ms;

  // Moves this process's threads off `candidates`, and claims one of those. Construct it before the
  // objects that start threads. Only claims with the same `scope` exclude each other.
  explicit LoopCore(std::span<const uint32_t> candidates = {}, std::string_view scope = "cutover");

  // Pins the calling thread to the claimed core. But a pinned thread cannot avoid a kernel thread
  // or another program there. So for kRetryInterval after that core was contended, the
  // loop may also use its process's other cores, for kMaxUnpinnedDuration at a time. It does so
  // only while it batches: a timer wakes it where it slept, and a packet often on the sender's
  // core.
  void Update(bool is_contended, WakeMode wake_mode, TimePoint now);

 private:
  CoreSet pinned_cores_;
  CoreSet unpinned_cores_;
  FileDescriptor claim_;
  uint32_t claimed_core_ = 0;
  const CoreSet* applied_cores_ = nullptr;
  TimePoint retry_time_;
  TimePoint return_time_;
};

}  // namespace cutover
