#include "native_guest/shared_memory_allocator.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/check.h"
#include "native_guest/guest_limits.h"

namespace cutover {
namespace {

absl::Status CheckDescriptors(uint64_t guest_count) {
  if (guest_count < GetMaxNativeGuestCount()) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("the host has {} native guests, which is the limit for an RLIMIT_NOFILE of {}",
                  guest_count, getdtablesize()));
}

}  // namespace

SharedMemoryAllocator::SharedMemoryAllocator(std::shared_ptr<HostMemoryAccount> account,
                                             MemoryReserve* reserve,
                                             std::shared_ptr<LoopThread> reclaim_thread)
    : account_(std::move(account)), reserve_(reserve), reclaim_thread_(std::move(reclaim_thread)) {
  if (HasSharedReserve()) reserve->Start([totals = totals_] { return totals->size_bytes.load(); });
}

absl::StatusOr<std::shared_ptr<SharedMemory>> SharedMemoryAllocator::Allocate(uint64_t size_bytes) {
  CUTOVER_RETURN_IF_ERROR(CheckDescriptors(totals_->guest_count));
  CUTOVER_RETURN_IF_ERROR(account_->CheckNewGuest(size_bytes));
  SharedPages pages = HasSharedReserve() ? reserve_->TakeSharedPages(size_bytes) : SharedPages{};
  const absl::StatusOr<std::shared_ptr<SharedMemory>> created =
      pages.bytes.empty() ? SharedMemory::Create(size_bytes, reclaim_thread_)
                          : std::make_shared<SharedMemory>(std::move(pages), size_bytes,
                                                           /*is_populated=*/true, reclaim_thread_);
  if (!created.ok()) return created.status();
  ++totals_->guest_count;
  totals_->size_bytes += size_bytes;
  const ByteSpan range((*created)->GetData(), size_bytes);
  account_->AddSharedGuest(range, [memory = created->get()] { return memory->MeasureHoleBytes(); });
  return std::shared_ptr<SharedMemory>(
      created->get(),
      [memory = *created, totals = totals_, account = account_, range](SharedMemory*) mutable {
        account->RemoveGuest(range);
        --totals->guest_count;
        totals->size_bytes -= range.size();
        memory = nullptr;
      });
}

}  // namespace cutover
