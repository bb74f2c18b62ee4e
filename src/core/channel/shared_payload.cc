#include "channel/shared_payload.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/check.h"

namespace cutover {

// A thread's free blocks. The last one freed is the likeliest to be in the cache.
class SharedPayload::BlockPool {
 public:
  static BlockPool& GetForThread() {
    thread_local BlockPool pool;
    return pool;
  }

  std::unique_ptr<Block> Take() {
    ++used_count_;
    if (blocks_.empty()) return std::make_unique_for_overwrite<Block>();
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
  // What the acknowledgments of a millisecond free, at 2 GB/s. Behind a backlog they free more at a
  // time, so the pool also keeps as many blocks as are in use.
  static constexpr size_t kIdleBlockCount = 512;

  std::vector<std::unique_ptr<Block>> blocks_;
  size_t used_count_ = 0;
};

SharedPayload::SharedPayload(ByteSpan bytes) : block_(BlockPool::GetForThread().Take().release()) {
  CUTOVER_CHECK(bytes.size() <= kPageSize);
  block_->reference_count = 1;
  std::copy_n(bytes.data(), bytes.size(), block_->bytes.data());
}

void SharedPayload::Recycle(Block* block) {
  BlockPool::GetForThread().Put(std::unique_ptr<Block>(block));
}

}  // namespace cutover
