#include "channel/shared_payload.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/check.h"
#include "hypervisor/guest_memory.h"

namespace cutover {
namespace {

// An aligned allocation would leave a gap beside each buffer. malloc would fill those with the
// loop's small objects, each on a page of its own.
constexpr size_t kAlignmentBytes = 64;
constexpr size_t kStorageBytes = kPageSize + kAlignmentBytes;

uint8_t* AlignStorage(uint8_t* storage) {
  return storage + (-reinterpret_cast<uintptr_t>(storage) % kAlignmentBytes);
}

}  // namespace

// A thread's free blocks. The last one freed is the likeliest to be in the cache.
class SharedPayload::BlockPool {
 public:
  static BlockPool& GetForThread() {
    thread_local BlockPool pool;
    return pool;
  }

  uint8_t* GetStagingBuffer() {
    if (staging_block_ == nullptr) staging_block_ = Take();
    return AlignStorage(staging_block_->storage.get());
  }

  std::unique_ptr<Block> TakeFilled(ByteSpan bytes) {
    if (staging_block_ != nullptr && bytes.data() == GetStagingBuffer())
      return std::move(staging_block_);
    std::unique_ptr<Block> block = Take();
    std::copy_n(bytes.data(), bytes.size(), AlignStorage(block->storage.get()));
    return block;
  }

  void Put(std::unique_ptr<Block> block) {
    // Another thread may have taken the block.
    used_count_ -= std::min<size_t>(used_count_, 1);
    blocks_.push_back(std::move(block));
    blocks_.resize(std::min(blocks_.size(), kIdleBlockCount + used_count_));
  }

 private:
  std::unique_ptr<Block> Take() {
    ++used_count_;
    if (blocks_.empty()) AddBlocks();
    std::unique_ptr<Block> block = std::move(blocks_.back());
    blocks_.pop_back();
    return block;
  }

  // Blocks that are allocated one after another share cache lines.
  void AddBlocks() {
    blocks_.resize(std::min(used_count_, kMaxAddedBlockCount));
    for (auto& block : blocks_) block = std::make_unique<Block>();
    for (const auto& block : blocks_) {
      block->storage =
          std::make_unique_for_overwrite<uint8_t[]>(kStorageBytes);  // NOLINT(*-c-arrays)
    }
  }

  static constexpr size_t kMaxAddedBlockCount = 64;
  // What the acknowledgments of a millisecond free, at 2 GB/s. Behind a backlog they free more at a
  // time, so the pool also keeps as many blocks as are in use.
  static constexpr size_t kIdleBlockCount = 512;

  std::vector<std::unique_ptr<Block>> blocks_;
  std::unique_ptr<Block> staging_block_;
  size_t used_count_ = 0;
};

MutableByteSpan SharedPayload::GetStagingBuffer() {
  return {BlockPool::GetForThread().GetStagingBuffer(), kPageSize};
}

SharedPayload::SharedPayload(ByteSpan bytes) {
  CUTOVER_CHECK(bytes.size() <= kPageSize);
  block_ = BlockPool::GetForThread().TakeFilled(bytes).release();
  block_->reference_count = 1;
  data_ = AlignStorage(block_->storage.get());
}

void SharedPayload::Recycle(Block* block) {
  BlockPool::GetForThread().Put(std::unique_ptr<Block>(block));
}

}  // namespace cutover
