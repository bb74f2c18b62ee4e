#include "native_guest/shared_memory_allocator.h"

#include "base/check.h"

namespace cutover {

SharedMemoryAllocator::SharedMemoryAllocator(MemoryPolicy policy, MemoryReserve* reserve,
                                             std::shared_ptr<LoopThread> reclaim_thread)
    : policy_(policy), reserve_(reserve), reclaim_thread_(std::move(reclaim_thread)) {
  if (HasSharedReserve()) reserve->Start([total = allocated_bytes_] { return total->load(); });
}

absl::StatusOr<std::shared_ptr<SharedMemory>> SharedMemoryAllocator::Allocate(uint64_t size_bytes) {
  std::erase_if(allocations_, [](const auto& allocation) { return allocation.expired(); });
  // The other guests may still write every page.
  uint64_t hole_bytes = 0;
  for (const std::weak_ptr<SharedMemory>& allocation : allocations_) {
    if (const auto memory = allocation.lock()) hole_bytes += memory->MeasureHoleBytes();
  }
  const uint64_t reserve_bytes = reserve_ != nullptr ? reserve_->GetPopulatedBytes() : 0;
  CUTOVER_RETURN_IF_ERROR(CheckMemoryLimits({size_bytes, 0, policy_, reserve_bytes, hole_bytes}));

  SharedPages pages = HasSharedReserve() ? reserve_->TakeSharedPages(size_bytes) : SharedPages{};
  const absl::StatusOr<std::shared_ptr<SharedMemory>> created =
      pages.bytes.empty() ? SharedMemory::Create(size_bytes, reclaim_thread_)
                          : std::make_shared<SharedMemory>(std::move(pages), size_bytes,
                                                           /*is_populated=*/true, reclaim_thread_);
  if (!created.ok()) return created.status();
  *allocated_bytes_ += size_bytes;
  std::shared_ptr<SharedMemory> counted(
      created->get(), [memory = *created, total = allocated_bytes_](SharedMemory*) mutable {
        *total -= std::exchange(memory, nullptr)->GetSizeBytes();
      });
  allocations_.push_back(counted);
  return counted;
}

}  // namespace cutover
