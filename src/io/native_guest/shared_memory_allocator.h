#pragma once

#include <memory>

#include "memory/host_memory_account.h"
#include "native_guest/shared_memory.h"

namespace cutover {

// Allocates the memory of native guests, within its host's account. It belongs to one thread.
class SharedMemoryAllocator {
 public:
  // If `reserve` is shared, the allocator starts it and takes from it first.
  SharedMemoryAllocator(std::shared_ptr<HostMemoryAccount> account, MemoryReserve* reserve,
                        std::shared_ptr<LoopThread> reclaim_thread);

  absl::StatusOr<std::shared_ptr<SharedMemory>> Allocate(uint64_t size_bytes);
  void PostponeRefill() {
    if (reserve_ != nullptr) reserve_->PostponeRefill();
  }

 private:
  // Of the guests whose memory is still in use.
  struct Totals {
    std::atomic<uint64_t> guest_count = 0;
    std::atomic<uint64_t> size_bytes = 0;
  };

  bool HasSharedReserve() const { return reserve_ != nullptr && reserve_->IsShared(); }

  std::shared_ptr<HostMemoryAccount> account_;
  MemoryReserve* reserve_;
  std::shared_ptr<LoopThread> reclaim_thread_;
  std::shared_ptr<Totals> totals_ = std::make_shared<Totals>();
};

}  // namespace cutover
