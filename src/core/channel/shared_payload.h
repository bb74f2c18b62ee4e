#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "base/ids.h"

namespace cutover {

// A counted reference to an immutable copy of at most a page. Any thread may read the bytes, but
// all references belong to one thread. An atomic count would wait for the copy's cache misses, and
// with malloc took a quarter of a sender's loop (journal/io-threads.md).
class SharedPayload {
 public:
  // A page that the calling thread may fill. The next payload that it constructs from the start of
  // that page takes it over, and makes no copy.
  static MutableByteSpan GetStagingBuffer();

  explicit SharedPayload(ByteSpan bytes);
  SharedPayload(const SharedPayload& other) : block_(other.block_), data_(other.data_) {
    ++block_->reference_count;
  }
  SharedPayload(SharedPayload&& other) noexcept
      : block_(std::exchange(other.block_, nullptr)), data_(other.data_) {}
  SharedPayload& operator=(SharedPayload other) noexcept {
    std::swap(block_, other.block_);
    data_ = other.data_;
    return *this;
  }
  ~SharedPayload() {
    if (block_ != nullptr && --block_->reference_count == 0) Recycle(block_);
  }

  const uint8_t* GetData() const { return data_; }

 private:
  // Apart from its bytes, where each count would cost a cache miss and a TLB miss.
  struct Block {
    uint32_t reference_count = 0;
    std::unique_ptr<uint8_t[]> storage;  // NOLINT(*-c-arrays)
  };
  class BlockPool;

  static void Recycle(Block* block);

  Block* block_;
  // A reader that took this from `block_` would take the counts' cache line from their owner.
  uint8_t* data_;
};

}  // namespace cutover
