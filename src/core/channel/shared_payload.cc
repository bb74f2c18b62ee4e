#include "channel/shared_payload.h"

#include <algorithm>
#include <memory>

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
    return count_ == 0 ? std::make_unique_for_overwrite<Block>() : std::move(blocks_[--count_]);
  }

  void Put(std::unique_ptr<Block> block) {
    if (count_ < blocks_.size()) blocks_[count_++] = std::move(block);
  }

 private:
  // What the acknowledgments of a millisecond free, at 2 GB/s.
  std::array<std::unique_ptr<Block>, 512> blocks_;
  size_t count_ = 0;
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
