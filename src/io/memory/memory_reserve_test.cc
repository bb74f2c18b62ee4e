#include "memory/memory_reserve.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "base/units.h"
#include "memory/mapped_memory.h"

namespace cutover {
namespace {

class MemoryReserveTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!CheckMemoryLimits({GetPhysicalMemoryBytes() / 4}).ok()) {
      GTEST_SKIP() << "less than a quarter of the machine's memory is available";
    }
    ASSERT_TRUE(WaitForSize(16 * kMiB));
  }

  bool WaitForSize(uint64_t size_bytes) const {
    for (int count = 0; count < 30'000 && reserve_.GetPopulatedBytes() != size_bytes; ++count) {
      std::this_thread::sleep_for(1ms);
    }
    return reserve_.GetPopulatedBytes() == size_bytes;
  }

  static size_t CountResidentPages(const GuestMemory& memory) {
    std::vector<uint8_t> flags(memory.GetPageCount());
    EXPECT_EQ(mincore(memory.GetData(), memory.GetSizeBytes(), flags.data()), 0);
    return std::ranges::count(flags, 1);
  }

  MemoryReserve reserve_{16 * kMiB, /*capacity_bytes=*/64 * kMiB};
  std::unique_ptr<MemoryAllocator> allocator_ =
      CreateMappedMemoryAllocator(std::make_shared<HostMemoryAccount>(), &reserve_);
};

TEST_F(MemoryReserveTest, EachGuestGetsResidentZeroesAfterADirtyGuestIsFreed) {
  for (int round = 0; round < 3; ++round) {
    const auto memory = allocator_->Allocate(14 * kMiB + kPageSize).value();
    EXPECT_EQ(CountResidentPages(*memory), memory->GetPageCount());
    const MutableByteSpan bytes(memory->GetData(), memory->GetSizeBytes());
    EXPECT_EQ(std::ranges::count(bytes, 0), bytes.size());
    std::ranges::fill(bytes, 0xAB);
    ASSERT_TRUE(WaitForSize(16 * kMiB));
  }
}

TEST_F(MemoryReserveTest, ShrinksWithinTheCapacityAndLeavesGuestsIntact) {
  const auto small = allocator_->Allocate(4 * kMiB).value();
  const MutableByteSpan bytes(small->GetData(), small->GetSizeBytes());
  std::ranges::fill(bytes, 0xAB);
  auto large = allocator_->Allocate(58 * kMiB).value();
  EXPECT_EQ(CountResidentPages(*large), 0);
  EXPECT_TRUE(WaitForSize(2 * kMiB));
  large = nullptr;
  EXPECT_TRUE(WaitForSize(16 * kMiB));
  EXPECT_EQ(std::ranges::count(bytes, 0xAB), bytes.size());
}

TEST_F(MemoryReserveTest, IsFreedWhenGuestsNeedTheMachine) {
  std::atomic<uint64_t> guest_bytes = 0;
  MemoryReserve reserve(4 * kMiB, UINT64_MAX);
  reserve.Start([&] { return guest_bytes.load(); });
  while (!reserve.HasFirstFillEnded()) std::this_thread::sleep_for(1ms);
  ASSERT_EQ(reserve.GetPopulatedBytes(), 4 * kMiB);
  guest_bytes = 2 * GetPhysicalMemoryBytes();
  for (int count = 0; count < 30'000 && reserve.GetPopulatedBytes() > 0; ++count) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(reserve.GetPopulatedBytes(), 0);
}

}  // namespace
}  // namespace cutover
