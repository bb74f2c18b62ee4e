#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/ids.h"

namespace cutover {

// Ranges of memory that remain to be sent or filled, in order.
class SegmentList {
 public:
  bool IsEmpty() const { return remaining_bytes_ == 0; }
  size_t GetRemainingBytes() const { return remaining_bytes_; }
  std::span<const iovec> GetVectors() const { return std::span(vectors_).subspan(first_index_); }

  MutableByteSpan GetFront() const {
    const iovec& front = vectors_[first_index_];
    return {static_cast<uint8_t*>(front.iov_base), front.iov_len};
  }

  // Joins adjacent ranges. Only a list that is being filled writes to `bytes`.
  void Append(ByteSpan bytes) {
    if (bytes.empty()) return;
    if (IsEmpty()) {
      vectors_.clear();
      first_index_ = 0;
    }
    remaining_bytes_ += bytes.size();
    if (!vectors_.empty() &&
        static_cast<uint8_t*>(vectors_.back().iov_base) + vectors_.back().iov_len == bytes.data()) {
      vectors_.back().iov_len += bytes.size();
    } else {
      vectors_.push_back({const_cast<uint8_t*>(bytes.data()), bytes.size()});
    }
  }

  void Consume(size_t size) {
    remaining_bytes_ -= size;
    while (size > 0) {
      iovec& front = vectors_[first_index_];
      const size_t step = std::min(size, front.iov_len);
      front = {static_cast<uint8_t*>(front.iov_base) + step, front.iov_len - step};
      size -= step;
      if (front.iov_len == 0) ++first_index_;
    }
  }

 private:
  std::vector<iovec> vectors_;
  size_t first_index_ = 0;
  size_t remaining_bytes_ = 0;
};

}  // namespace cutover
