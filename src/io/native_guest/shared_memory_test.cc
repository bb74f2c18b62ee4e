#include "native_guest/shared_memory.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <thread>

#include "base/bytes.h"
#include "base/units.h"
#include "native_guest/shared_memory_allocator.h"

namespace cutover {
namespace {

std::shared_ptr<LoopThread> CreateReclaimThread() {
  return std::make_shared<LoopThread>("reclaim", ThreadPriority::kNormal);
}

TEST(SharedMemoryTest, RemovesHolesWithoutAllocatingThem) {
  const auto memory = SharedMemory::Create(64 * kMiB, CreateReclaimThread()).value();
  // They are in different huge pages, in case the kernel uses those.
  std::vector<PageIndex> pages = {0, 1024, 2048, 4096, 16383};
  for (const PageIndex page : {1024, 4096}) memory->Write(uint64_t{page} * kPageSize, AsBytes("x"));
  const uint64_t hole_bytes = memory->MeasureHoleBytes();
  EXPECT_GE(hole_bytes, 60 * kMiB);
  memory->RemoveHoles(pages);
  EXPECT_THAT(pages, testing::ElementsAre(1024, 4096));
  EXPECT_EQ(memory->MeasureHoleBytes(), hole_bytes);
}

TEST(SharedMemoryAllocatorTest, RefusesMoreThanTheMachineHas) {
  SharedMemoryAllocator allocator(std::make_shared<HostMemoryAccount>(MemoryPolicy::kReserve),
                                  nullptr, CreateReclaimThread());
  EXPECT_TRUE(absl::IsResourceExhausted(allocator.Allocate(GetPhysicalMemoryBytes()).status()));
}

TEST(SharedMemoryAllocatorTest, GivesEachGuestItsOwnZeroedRangeOfTheReserve) {
  if (!CheckMemoryLimits({GetPhysicalMemoryBytes() / 4}).ok()) {
    GTEST_SKIP() << "less than a quarter of the machine's memory is available";
  }
  MemoryReserve reserve(8 * kMiB, /*capacity_bytes=*/64 * kMiB, /*is_shared=*/true);
  SharedMemoryAllocator allocator(std::make_shared<HostMemoryAccount>(), &reserve,
                                  CreateReclaimThread());
  uint64_t min_offset = 0;
  for (int count = 0; count < 4; ++count) {
    while (reserve.GetPopulatedBytes() < 8 * kMiB) std::this_thread::sleep_for(1ms);
    const auto memory = allocator.Allocate(3 * kMiB).value();
    if (memory->MeasureHoleBytes() > 0) continue;  // The reserve's thread held its lock.
    EXPECT_GE(memory->GetFileOffset(), min_offset);
    min_offset = memory->GetFileOffset() + memory->GetSizeBytes();
    const MutableByteSpan bytes(memory->GetData(), memory->GetSizeBytes());
    EXPECT_EQ(std::ranges::count(bytes, 0), bytes.size());
    std::ranges::fill(bytes, 7);
    uint8_t last_byte = 0;
    ASSERT_EQ(pread(memory->GetDescriptor(), &last_byte, 1, static_cast<off_t>(min_offset - 1)), 1);
    EXPECT_EQ(last_byte, 7);
  }
  EXPECT_GT(min_offset, 0);
}

}  // namespace
}  // namespace cutover
