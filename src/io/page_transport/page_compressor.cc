#include "page_transport/page_compressor.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/allowed_cores.h"
#include "event_loop/create_thread.h"
#include "memory/memory_limits.h"
#include "system/yield.h"

namespace cutover {
namespace {

constexpr Duration kIdleTimeout = 1s;

}  // namespace

bool PageCompressor::Slot::TryRelease() {
  if (compression.use_count() == 1 && compression->IsDone()) compression = nullptr;
  return compression == nullptr;
}

PageCompressor::PageCompressor(TimerQueue& timers, MemoryAccount& account)
    : account_(account), free_timer_(timers, [this] { FreeUnusedMemory(); }) {
  while (workers_.size() < std::min<size_t>(CountAllowedCores(), kMaxThreadCount)) {
    workers_.push_back(std::make_unique<Worker>(cores_));
  }
}

PageCompressor::~PageCompressor() {
  for (const Slot& slot : slots_) {
    if (slot.compression != nullptr) slot.compression->is_cancelled = true;
  }
  is_stopping_ = true;
  for (const std::unique_ptr<Worker>& worker : workers_) {
    if (!worker->thread.joinable()) continue;
    ++worker->task_count;
    worker->task_count.notify_one();
    worker->thread.join();
    // The thread may have stopped before it ran its last tasks.
    while (--worker->task_count > 0) EndIdleWork();
  }
}

void PageCompressor::Compress(std::shared_ptr<PageCompression> compression,
                              const std::optional<BlockHashKey>& hash_key) {
  Slot* const slot = FindFreeSlot();
  if (slot == nullptr || !PrepareWorker(*workers_.front())) {
    compression->is_done = true;
    return;
  }
  slot->compression = std::move(compression);
  slot->hash_key = hash_key;
  queue_[queued_count_ % kSlotCount] = slot;
  ++queued_count_;
  WakeWorker();
}

PageCompressor::Slot* PageCompressor::FindFreeSlot() {
  free_timer_.StartAfter(kIdleTimeout);
  const auto slot = std::ranges::find_if(slots_, &Slot::TryRelease);
  if (slot == slots_.end()) return nullptr;
  if (slot->output == nullptr) {
    if (!account_.Charge(sizeof(CompressionOutput), MemoryUse::kBuffer).ok()) return nullptr;
    slot->output = std::make_unique_for_overwrite<CompressionOutput>();
  }
  return &*slot;
}

bool PageCompressor::PrepareWorker(Worker& worker) {
  if (worker.encoder.has_value()) return true;
  if (!account_.Charge(PageEncoder::kMemoryBytes, MemoryUse::kBuffer).ok() ||
      !StartThread(worker)) {
    return false;
  }
  worker.encoder.emplace();
  return true;
}

bool PageCompressor::StartThread(Worker& worker) {
  if (worker.thread.joinable()) return true;
  if (!CheckAddressSpaceForThread().ok()) return false;
  try {
    worker.thread = CreateThread("compress", ThreadPriority::kIdle, worker.cores,
                                 [this, &worker] { RunThread(worker); });
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

// Linux takes a core that runs an idle thread for a free one. If every worker could use the host
// thread's core, it would wake several of them there (journal/page-compression.md).
void PageCompressor::AddWorkerOnHostCore() {
  if (has_worker_on_host_core_ || workers_.size() == kMaxThreadCount) return;
  const CoreSet host_cores = CoreSet::GetCurrent();
  // Otherwise the host's thread has no core of its own, and the others may belong to other hosts.
  if (host_cores.ListCores().size() != 1 || (host_cores - cores_).ListCores().empty()) return;
  workers_.push_back(std::make_unique<Worker>(host_cores));
  has_worker_on_host_core_ = true;
}

void PageCompressor::WakeWorker() {
  if (workers_.back()->is_awake) AddWorkerOnHostCore();
  for (const std::unique_ptr<Worker>& worker : workers_) {
    if (worker->is_awake) continue;
    if (!PrepareWorker(*worker)) return;
    if (worker->is_awake.exchange(true)) continue;
    BeginIdleWork();
    ++worker->task_count;
    worker->task_count.notify_one();
    return;
  }
}

void PageCompressor::FreeUnusedMemory() {
  bool is_idle = true;
  for (Slot& slot : slots_) {
    if (slot.TryRelease()) {
      slot.output = nullptr;
    } else {
      is_idle = false;
    }
  }
  for (const std::unique_ptr<Worker>& worker : workers_) {
    if (worker->task_count == 0) {
      worker->encoder.reset();
    } else {
      is_idle = false;
    }
  }
  if (!is_idle) free_timer_.StartAfter(kIdleTimeout);
}

void PageCompressor::RunThread(Worker& worker) {
  for (worker.task_count.wait(0); !is_stopping_; worker.task_count.wait(0)) {
    RunWorker(worker);
    EndIdleWork();
    --worker.task_count;
  }
}

void PageCompressor::RunWorker(Worker& worker) {
  do {
    while (Slot* const slot = TakeQueuedSlot()) {
      PageCompression& compression = *slot->compression;
      if (!compression.is_cancelled) {
        worker.encoder->Compress(compression, *slot->output, slot->hash_key);
      }
      compression.is_done.store(true, std::memory_order_release);
    }
    worker.is_awake = false;
    // A compression that was queued just before woke nobody.
  } while (taken_count_ != queued_count_ && !worker.is_awake.exchange(true));
}

PageCompressor::Slot* PageCompressor::TakeQueuedSlot() {
  for (uint64_t index = taken_count_; index != queued_count_;) {
    Slot* const slot = queue_[index % kSlotCount];
    if (taken_count_.compare_exchange_weak(index, index + 1)) return slot;
  }
  return nullptr;
}

}  // namespace cutover
