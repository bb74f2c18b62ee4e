#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "base/random.h"

namespace cutover {

// A Bloom filter of client ids, which takes no memory while it is empty. With 1,000 ids, it also
// matches 1 in 5,000 others. Its bits are part of a VM's state, so the hash must not change.
class ClientFilter {
 public:
  explicit ClientFilter(std::string bits = "") : bits_(std::move(bits)) {}

  void Add(uint64_t client_id) {
    if (bits_.empty()) bits_.resize(kSizeBytes);
    for (int index = 0; index < kHashCount; ++index) {
      const size_t bit = GetBitIndex(client_id, index);
      bits_[bit / 8] = static_cast<char>(bits_[bit / 8] | (1 << (bit % 8)));
    }
  }

  bool MayContain(uint64_t client_id) const {
    if (bits_.empty()) return false;
    for (int index = 0; index < kHashCount; ++index) {
      const size_t bit = GetBitIndex(client_id, index);
      if ((bits_[bit / 8] & (1 << (bit % 8))) == 0) return false;
    }
    return true;
  }

  const std::string& GetBits() const { return bits_; }

 private:
  static constexpr size_t kSizeBytes = 4096;
  static constexpr int kHashCount = 4;

  size_t GetBitIndex(uint64_t client_id, int index) const {
    return (MixBits(client_id) >> (16 * index)) % (8 * bits_.size());
  }

  std::string bits_;
};

}  // namespace cutover
