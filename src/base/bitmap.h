#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace cutover {

// A set of indexes below a fixed size, which knows its own count. Each block is allocated with its
// first member and skipped while it has none, so a large and sparse set is cheap to create and
// scan.
class Bitmap {
 public:
  explicit Bitmap(uint32_t size = 0)
      : blocks_((uint64_t{size} + kBlockSize - 1) / kBlockSize), size_(size) {}

  uint32_t GetSize() const { return size_; }
  uint32_t GetCount() const { return count_; }
  bool Contains(uint32_t index) const {
    return (blocks_[index / kBlockSize].GetWord(GetWordIndex(index)) & GetMask(index)) != 0;
  }

  // Each returns true if it changed the set.
  bool Insert(uint32_t index) {
    if (Contains(index)) return false;
    Block& block = blocks_[index / kBlockSize];
    if (block.words.empty()) block.words.resize(GetWordsPerBlock());
    block.words[GetWordIndex(index)] |= GetMask(index);
    ++block.count;
    ++count_;
    return true;
  }

  bool Erase(uint32_t index) {
    if (!Contains(index)) return false;
    Block& block = blocks_[index / kBlockSize];
    block.words[GetWordIndex(index)] &= ~GetMask(index);
    --block.count;
    --count_;
    return true;
  }

  // The lowest member at or above `start`, or GetSize() if there is none.
  uint32_t FindNext(uint32_t start) const { return FindNextInUnion(*this, start); }

  // The same for the members of either set. `other` has the same size.
  uint32_t FindNextInUnion(const Bitmap& other, uint32_t start) const {
    if (start >= size_ || count_ + other.count_ == 0) return size_;
    size_t word_index = GetWordIndex(start);
    uint64_t mask = ~(GetMask(start) - 1);
    for (size_t block_index = start / kBlockSize; block_index < blocks_.size(); ++block_index) {
      const Block& block = blocks_[block_index];
      const Block& other_block = other.blocks_[block_index];
      const size_t word_count = block.count + other_block.count == 0 ? 0 : GetWordsPerBlock();
      for (; word_index < word_count; ++word_index) {
        const uint64_t word = (block.GetWord(word_index) | other_block.GetWord(word_index)) & mask;
        if (word != 0) {
          return static_cast<uint32_t>((block_index * kBlockSize) + (word_index * 64) +
                                       std::countr_zero(word));
        }
        mask = UINT64_MAX;
      }
      word_index = 0;
      mask = UINT64_MAX;
    }
    return size_;
  }

 private:
  // In indexes. The words of a block fill 4 KiB.
  static constexpr uint32_t kBlockSize = 1 << 15;

  struct Block {
    std::vector<uint64_t> words;
    uint32_t count = 0;

    uint64_t GetWord(size_t word_index) const { return count == 0 ? 0 : words[word_index]; }
  };

  static size_t GetWordIndex(uint32_t index) { return index % kBlockSize / 64; }
  static uint64_t GetMask(uint32_t index) { return uint64_t{1} << (index % 64); }
  size_t GetWordsPerBlock() const { return (std::min(size_, kBlockSize) + 63) / 64; }

  std::vector<Block> blocks_;
  uint32_t size_;
  uint32_t count_ = 0;
};

}  // namespace cutover
