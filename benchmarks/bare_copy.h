#pragma once

#include <cstddef>
#include <memory>

#include "hypervisor/guest_memory.h"

namespace cutover {

// For benchmarks: two guests' worth of touched memory, and copies from one to the other over
// loopback TCP, by blocking threads with no framing and no TLS library.
class BareCopy {
 public:
  static constexpr size_t kMemoryBytes = size_t{1} << 30;
  static constexpr size_t kChunkBytes = size_t{256} << 10;

  struct Options {
    bool encrypts = false;
    size_t connection_count = 8;
    size_t size_bytes = kMemoryBytes;
    // 0 means unlimited.
    double bytes_per_second = 0;

    size_t GetBytesPerConnection() const {
      return size_bytes / connection_count / kChunkBytes * kChunkBytes;
    }
  };

  BareCopy();

  void CopyMemory(const Options& options) const;

 private:
  std::unique_ptr<MemoryAllocator> allocator_;
  std::shared_ptr<GuestMemory> original_;
  std::shared_ptr<GuestMemory> copy_;
};

}  // namespace cutover
