#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/clock.h"
#include "event_loop/deferring_mutex.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

// The attempts whose pages a host accepts. Thread-safe; Add and Remove, which are the host
// thread's, never wait. A page thread calls Find again after it has stored a batch, which orders
// its stores before the host thread's call of Remove.
class ReceiveTable {
 public:
  // How long an attempt stays the leader after its last frame.
  static constexpr Duration kLeaderTimeout = 50ms;

  void Add(AttemptId attempt, HostId source, std::shared_ptr<GuestMemory> memory) {
    mutex_.RunOrDefer([this, attempt, source, memory = std::move(memory)] {
      entries_[attempt] = {source, memory->GetPageCount(), memory};
    });
  }

  void Remove(AttemptId attempt) {
    mutex_.RunOrDefer([this, attempt] {
      entries_.erase(attempt);
      if (leader_.attempt == attempt) leader_ = {};
    });
    access_count_.fetch_add(1, std::memory_order_acq_rel);
  }

  // Null unless `source` may store the attempt's pages.
  std::shared_ptr<GuestMemory> Find(AttemptId attempt, HostId source) {
    access_count_.fetch_add(1, std::memory_order_acq_rel);
    const std::lock_guard lock(mutex_);
    const auto found = entries_.find(attempt);
    if (found == entries_.end() || found->second.source != source) return nullptr;
    return found->second.memory;
  }

  // Counts a frame. Returns true if it should yield the link to the leader: the active attempt that
  // has received the largest share of its memory, if that is another host's (journal/pre-copy.md).
  bool RecordFrame(AttemptId attempt, HostId source, uint64_t page_count, TimePoint now) {
    const std::lock_guard lock(mutex_);
    const auto found = entries_.find(attempt);
    if (found == entries_.end() || found->second.source != source) return false;
    Entry& entry = found->second;
    entry.progress += static_cast<double>(page_count) / entry.page_count;
    if (entry.progress >= leader_.progress || now >= leader_.expiry) {
      leader_ = {attempt, source, entry.progress, now + kLeaderTimeout};
    }
    return leader_.source != source;
  }

 private:
  struct Entry {
    HostId source{};
    PageIndex page_count = 0;
    std::shared_ptr<GuestMemory> memory;
    // Received pages, in multiples of `page_count`.
    double progress = 0;
  };

  struct Leader {
    AttemptId attempt;
    HostId source{};
    double progress = 0;
    TimePoint expiry;
  };

  // Orders Find and Remove even if Remove does not get the lock. Its value is unused.
  std::atomic<uint64_t> access_count_ = 0;
  DeferringMutex mutex_;
  std::map<AttemptId, Entry> entries_;
  Leader leader_;
};

}  // namespace cutover
