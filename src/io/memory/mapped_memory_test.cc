#include "memory/mapped_memory.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace cutover {
namespace {

TEST(MappedMemoryTest, StartsAlignedAndZeroAfterAnotherTenant) {
  const std::unique_ptr<MemoryAllocator> allocator = CreateMappedMemoryAllocator();
  constexpr uint64_t kSizeBytes = kHugePageSize + kPageSize;
  for (int tenant = 0; tenant < 8; ++tenant) {
    const std::shared_ptr<GuestMemory> memory = allocator->Allocate(kSizeBytes).value();
    EXPECT_EQ(reinterpret_cast<uintptr_t>(memory->GetData()) % kHugePageSize, 0);
    EXPECT_EQ(std::count(memory->GetData(), memory->GetData() + kSizeBytes, 0), kSizeBytes);
    std::fill_n(memory->GetData(), kSizeBytes, 0xff);
  }
}

TEST(MappedMemoryTest, ReadsWhatWasWrittenAndFilled) {
  const std::shared_ptr<GuestMemory> memory = *CreateMappedMemoryAllocator()->Allocate(kPageSize);
  memory->Write(10, AsBytes("abc"));
  memory->Fill(13, 5, 42);
  std::array<uint8_t, 8> expected = {'a', 'b', 'c'};
  GeneratePattern(42, std::span(expected).subspan(3));
  std::array<uint8_t, 8> actual{};
  memory->Read(10, actual);
  EXPECT_EQ(actual, expected);
}

TEST(MappedMemoryTest, FillsAWholePageWithTheSamePatternAndLeavesItsNeighbours) {
  constexpr size_t kSizeBytes = 3 * size_t{kPageSize};
  const std::shared_ptr<GuestMemory> memory = *CreateMappedMemoryAllocator()->Allocate(kSizeBytes);
  memory->Fill(kPageSize, kPageSize, 42);
  std::array<uint8_t, kSizeBytes> expected{};
  GeneratePattern(42, std::span(expected).subspan(kPageSize, kPageSize));
  std::array<uint8_t, kSizeBytes> actual{};
  memory->Read(0, actual);
  EXPECT_EQ(actual, expected);
}

TEST(MappedMemoryTest, RefusesInvalidSizes) {
  for (const uint64_t size_bytes : {uint64_t{0}, uint64_t{1}, kMaxVmMemoryBytes + kPageSize}) {
    EXPECT_FALSE(CreateMappedMemoryAllocator()->Allocate(size_bytes).ok()) << size_bytes;
  }
}

}  // namespace
}  // namespace cutover
