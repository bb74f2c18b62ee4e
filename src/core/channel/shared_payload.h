#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/ids.h"
#include "hypervisor/guest_memory.h"

namespace cutover {

// A counted reference to an immutable copy of at most a page. Any thread may read the bytes, but
// all references belong to one thread. An atomic count would wait for the copy's cache misses, and
// with malloc took a quarter of a sender's loop (journal/io-threads.md).
class SharedPayload {
 public:
  explicit SharedPayload(ByteSpan bytes);
  SharedPayload(const SharedPayload& other) : block_(other.block_) { ++block_->reference_count; }
  SharedPayload(SharedPayload&& other) noexcept : block_(std::exchange(other.block_, nullptr)) {}
  SharedPayload& operator=(SharedPayload other) noexcept {
    std::swap(block_, other.block_);
    return *this;
  }
  ~SharedPayload() {
    if (block_ != nullptr && --block_->reference_count == 0) Recycle(block_);
  }

  const uint8_t* GetData() const { return block_->bytes.data(); }

 private:
  // Processors load cache lines in pairs, and a reader must not take the count's from its owner.
  static constexpr size_t kAlignmentBytes = 128;

  struct Block {
    uint32_t reference_count;
    alignas(kAlignmentBytes) std::array<uint8_t, kPageSize> bytes;
  };
  class BlockPool;

  static void Recycle(Block* block);

  Block* block_;
};

}  // namespace cutover
