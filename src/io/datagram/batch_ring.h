#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "datagram/packet_batch.h"

namespace cutover {

// Passes batches from one thread to one other, in order and without a lock. The producer always
// has one slot, the open batch.
template <uint32_t SlotCount>
class BatchRing {
 public:
  static_assert(std::has_single_bit(SlotCount), "the counts wrap at 2^32");

  // Published, and not yet popped.
  uint32_t GetSize() const { return published_count_ - popped_count_; }
  bool IsFull() const { return GetSize() == SlotCount - 1; }

  // For the producer. Publish needs a ring that is not full.
  PacketBatch& GetOpenBatch() { return slots_[published_count_ % SlotCount].batch; }
  void WaitWhileFull() const { popped_count_.wait(published_count_ - (SlotCount - 1)); }
  void Publish() { ++published_count_; }
  // Unless the consumer clears each batch, the producer calls this before each Publish.
  void ClearPoppedBatches() {
    for (const uint32_t end_count = popped_count_; cleared_count_ != end_count; ++cleared_count_) {
      slots_[cleared_count_ % SlotCount].batch.Clear();
    }
  }

  // For the consumer. Both need a ring that is not empty.
  PacketBatch& GetOldestBatch() { return slots_[popped_count_ % SlotCount].batch; }
  void Pop() {
    ++popped_count_;
    popped_count_.notify_one();
  }

 private:
  static constexpr size_t kCacheLineBytes = 64;

  struct alignas(kCacheLineBytes) Slot {
    PacketBatch batch;
  };

  std::array<Slot, SlotCount> slots_;
  alignas(kCacheLineBytes) std::atomic<uint32_t> published_count_ = 0;
  uint32_t cleared_count_ = 0;
  alignas(kCacheLineBytes) std::atomic<uint32_t> popped_count_ = 0;
};

}  // namespace cutover
