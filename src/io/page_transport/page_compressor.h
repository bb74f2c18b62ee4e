#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "base/memory_account.h"
#include "base/timer.h"
#include "page_transport/page_codec.h"
#include "system/core_set.h"

namespace cutover {

// Runs compressions in order, on threads that get only idle cores. Such a thread may lose its core
// for a long time, so it shares no lock with the host's thread, which makes every call and owns all
// memory. That memory is charged to the account, and freed soon after the last compression.
//
// If the host's thread is pinned to a core of its own, one more thread uses that core's idle time.
class PageCompressor {
 public:
  static constexpr size_t kSlotCount = 96;
  static constexpr size_t kMaxThreadCount = 12;

  PageCompressor(TimerQueue& timers, MemoryAccount& account);
  PageCompressor(const PageCompressor&) = delete;
  PageCompressor& operator=(const PageCompressor&) = delete;
  ~PageCompressor();

  bool HasFreeSlot() { return FindFreeSlot() != nullptr; }
  // Without memory or a thread, `compression` is done at once and has no payload.
  void Compress(std::shared_ptr<PageCompression> compression,
                const std::optional<BlockHashKey>& hash_key);

 private:
  struct Slot {
    // Frees the slot if its compression is done and has no other owner.
    bool TryRelease();

    std::shared_ptr<PageCompression> compression;
    std::optional<BlockHashKey> hash_key;
    std::unique_ptr<CompressionOutput> output;
  };

  // Its thread waits on `task_count`. An event loop would hold two descriptors even if never used.
  struct Worker {
    explicit Worker(const CoreSet& allowed_cores) : cores(allowed_cores) {}

    CoreSet cores;
    // It is the thread's while `task_count` is above 0.
    std::optional<PageEncoder> encoder;
    std::atomic<uint32_t> task_count = 0;
    std::atomic<bool> is_awake = false;
    std::thread thread;
  };

  Slot* FindFreeSlot();
  // Returns false if the account or the system refuses it what it needs.
  bool PrepareWorker(Worker& worker);
  bool StartThread(Worker& worker);
  void AddWorkerOnHostCore();
  void WakeWorker();
  void FreeUnusedMemory();

  // On the workers' threads.
  void RunThread(Worker& worker);
  void RunWorker(Worker& worker);
  Slot* TakeQueuedSlot();

  MemoryAccount& account_;
  CoreSet cores_ = CoreSet::GetCurrent();
  bool has_worker_on_host_core_ = false;
  std::atomic<bool> is_stopping_ = false;
  Timer free_timer_;
  std::array<Slot, kSlotCount> slots_;
  // A ring. It cannot overflow, since a slot is in it at most once.
  std::array<std::atomic<Slot*>, kSlotCount> queue_{};
  std::atomic<uint64_t> queued_count_ = 0;
  std::atomic<uint64_t> taken_count_ = 0;
  // Added as the earlier ones are all awake.
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace cutover
