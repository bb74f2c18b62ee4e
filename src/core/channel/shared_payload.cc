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

  std::unique_ptr<Block> Take() {
    ++used_count_;
    if (blocks_.empty()) AddBlocks();
    std::unique_ptr<Block> block = std::move(blocks_.back());
    blocks_.pop_back();
    return block;
  }

  void Put(std::unique_ptr<Block> block) {
    // Another thread may have taken the block.
    used_count_ -= std::min<size_t>(used_count_, 1);
    blocks_.push_back(std::move(block));
    blocks_.resize(std::min(blocks_.size(), kIdleBlockCount + used_count_));
  }

 private:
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
  size_t used_count_ = 0;
};

SharedPayload::SharedPayload(ByteSpan bytes)
    : block_(BlockPool::GetForThread().Take().release()),
      data_(AlignStorage(block_->storage.get())) {
  CUTOVER_CHECK(bytes.size() <= kPageSize);
  block_->reference_count = 1;
  std::copy_n(bytes.data(), bytes.size(), data_);
}

void SharedPayload::Recycle(Block* block) {
  BlockPool::GetForThread().Put(std::unique_ptr<Block>(block));
}

}  // namespace cutover
