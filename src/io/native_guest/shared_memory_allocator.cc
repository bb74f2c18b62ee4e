#include "native_guest/shared_memory_allocator.h"

#include "base/check.h"

namespace cutover {

SharedMemoryAllocator::SharedMemoryAllocator(std::shared_ptr<HostMemoryAccount> account,
                                             MemoryReserve* reserve,
                                             std::shared_ptr<LoopThread> reclaim_thread)
    : account_(std::move(account)), reserve_(reserve), reclaim_thread_(std::move(reclaim_thread)) {
  if (HasSharedReserve()) reserve->Start([total = allocated_bytes_] { return total->load(); });
}

absl::StatusOr<std::shared_ptr<SharedMemory>> SharedMemoryAllocator::Allocate(uint64_t size_bytes) {
  CUTOVER_RETURN_IF_ERROR(account_->CheckNewGuest(size_bytes));
  SharedPages pages = HasSharedReserve() ? reserve_->TakeSharedPages(size_bytes) : SharedPages{};
  const absl::StatusOr<std::shared_ptr<SharedMemory>> created =
      pages.bytes.empty() ? SharedMemory::Create(size_bytes, reclaim_thread_)
                          : std::make_shared<SharedMemory>(std::move(pages), size_bytes,
                                                           /*is_populated=*/true, reclaim_thread_);
  if (!created.ok()) return created.status();
  *allocated_bytes_ += size_bytes;
  const ByteSpan range((*created)->GetData(), size_bytes);
  account_->AddSharedGuest(range, [memory = created->get()] { return memory->MeasureHoleBytes(); });
  return std::shared_ptr<SharedMemory>(
      created->get(), [memory = *created, total = allocated_bytes_, account = account_,
                       range](SharedMemory*) mutable {
        account->RemoveGuest(range);
        *total -= range.size();
        memory = nullptr;
      });
}

}  // namespace cutover
