#include "memory/host_memory_account.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <thread>

#include "memory/mapped_memory.h"
#include "memory/test_system_files.h"
#include "system/test_system_calls.h"

namespace cutover {
namespace {

using testing::HasSubstr;

class HostMemoryAccountTest : public testing::Test, protected TestSystemFiles {
 protected:
  std::string GetRefusal(uint64_t size_mib, MemoryUse use) {
    return std::string(account_->Charge(size_mib * kMiB, use).message());
  }

  std::shared_ptr<HostMemoryAccount> account_ =
      std::make_shared<HostMemoryAccount>(MemoryPolicy::kReserve, nullptr, GetRoot());
  std::unique_ptr<MemoryAllocator> allocator_ = CreateMappedMemoryAllocator(account_);
};

TEST_F(HostMemoryAccountTest, RefusesBuffersBeforeStateAndStateBeforeEssentials) {
  WriteAvailableMemory(64);
  EXPECT_THAT(GetRefusal(20, MemoryUse::kBuffer), HasSubstr("the machine"));
  EXPECT_THAT(GetRefusal(40, MemoryUse::kState), HasSubstr("the machine"));
  EXPECT_THAT(GetRefusal(60, MemoryUse::kEssential), HasSubstr("the machine"));
  EXPECT_EQ(GetRefusal(20, MemoryUse::kState), "");
  EXPECT_EQ(GetRefusal(20, MemoryUse::kEssential), "");
}

TEST_F(HostMemoryAccountTest, LastMarginAllowsOnlyWhatIsFreeNow) {
  WriteAvailableMemory(5);
  EXPECT_TRUE(account_->CanAllocate(2 * kMiB));
  EXPECT_FALSE(account_->CanAllocate(3 * kMiB));
  WriteAvailableMemory(2);
  EXPECT_FALSE(account_->CanAllocate(kKiB));
}

TEST_F(HostMemoryAccountTest, LargeAllocationSeesALimitThatWasLoweredSinceTheMeasurement) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer's shadow memory exceeds RLIMIT_DATA";
#endif
  rlimit old_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_DATA, &old_limit), 0);
  ASSERT_TRUE(account_->CanAllocate(512 * kMiB));
  const rlimit new_limit{.rlim_cur = 512 * kMiB, .rlim_max = old_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &new_limit), 0);
  const bool can_allocate = account_->CanAllocate(512 * kMiB);
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &old_limit), 0);
  EXPECT_FALSE(can_allocate);
}

TEST_F(HostMemoryAccountTest, LargeChargeSeesMemoryThatWasTakenSinceTheMeasurement) {
  ASSERT_EQ(GetRefusal(1, MemoryUse::kBuffer), "");
  WriteAvailableMemory(64);
  EXPECT_THAT(GetRefusal(100, MemoryUse::kBuffer), HasSubstr("the machine"));
}

TEST_F(HostMemoryAccountTest, SmallChargesSeeMemoryThatWasTakenSinceTheMeasurement) {
  ASSERT_EQ(GetRefusal(1, MemoryUse::kBuffer), "");
  WriteAvailableMemory(16);
  uint64_t granted_mib = 0;
  while (granted_mib < 100 && GetRefusal(1, MemoryUse::kBuffer).empty()) ++granted_mib;
  EXPECT_LE(granted_mib, 16);
}

TEST_F(HostMemoryAccountTest, CountsTheUnwrittenPagesOfBothKindsOfGuest) {
  const auto private_guest = allocator_->Allocate(400 * kMiB).value();
  const std::array<uint8_t, 1> shared_guest{};
  account_->AddSharedGuest(shared_guest, [] { return 400 * kMiB; });
  EXPECT_THAT(account_->CheckNewGuest(400 * kMiB).ToString(), HasSubstr("the machine"));
  EXPECT_THAT(GetRefusal(400, MemoryUse::kBuffer), HasSubstr("the machine"));
  account_->RemoveGuest(shared_guest);
  EXPECT_EQ(account_->CheckNewGuest(400 * kMiB), absl::OkStatus());
}

TEST_F(HostMemoryAccountTest, ResidentVmsKeepTheHeadroomWhenAnotherProcessTakesMemory) {
  const auto guest = allocator_->Allocate(800 * kMiB).value();
  WriteAvailableMemory(500);
  EXPECT_THAT(GetRefusal(0, MemoryUse::kArrival), HasSubstr("the machine"));
  EXPECT_THAT(GetRefusal(40, MemoryUse::kState), HasSubstr("the machine"));
  EXPECT_EQ(GetRefusal(20, MemoryUse::kState), "");
}

TEST_F(HostMemoryAccountTest, MeasuresTheLargestGuestThatItAdmits) {
  WriteAvailableMemory(500);
  EXPECT_EQ(account_->MeasureAdmissibleBytes(100 * kMiB).value(), 100 * kMiB);
  const uint64_t size_bytes = account_->MeasureAdmissibleBytes(kGiB).value();
  EXPECT_EQ(account_->CheckNewGuest(size_bytes), absl::OkStatus());
  EXPECT_THAT(account_->CheckNewGuest(size_bytes + kMiB).ToString(), HasSubstr("the machine"));
}

TEST_F(HostMemoryAccountTest, RecoversWhenMemoryIsFreed) {
  WriteAvailableMemory(1);
  EXPECT_THAT(GetRefusal(1, MemoryUse::kEssential), HasSubstr("the machine"));
  WriteAvailableMemory(1024);
  for (int count = 0; count < 30'000 && !GetRefusal(1, MemoryUse::kBuffer).empty(); ++count) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(GetRefusal(1, MemoryUse::kBuffer), "");
}

TEST_F(HostMemoryAccountTest, LeavesMemoryMapsForTheHeap) {
  WriteFile("proc/sys/vm/max_map_count", "8\n");
  const std::array guests = {allocator_->Allocate(kPageSize).value(),
                             allocator_->Allocate(kPageSize).value()};
  EXPECT_THAT(allocator_->Allocate(kPageSize).status().ToString(), HasSubstr("vm.max_map_count"));
}

TEST(HeapUsageTest, HeapCountsAsResidentIfMincoreIsRefused) {
  const auto memory = CreateMappedMemoryAllocator()->Allocate(64 * kMiB).value();
  std::thread([] {
    if (!FailSystemCall(SYS_mincore, EPERM)) GTEST_SKIP() << "this kernel has no seccomp filters";
    EXPECT_GE(MeasureResidentHeapBytes({}).value(), 64 * kMiB);
  }).join();
}

TEST(HeapUsageTest, ResidentHeapExcludesGuests) {
  const auto guest = CreateMappedMemoryAllocator()->Allocate(64 * kMiB).value();
  std::fill_n(guest->GetData(), guest->GetSizeBytes(), 1);
  const auto start = reinterpret_cast<uintptr_t>(guest->GetData());
  const uint64_t heap_bytes = MeasureResidentHeapBytes({{start, start + (48 * kMiB)}}).value();
  EXPECT_NEAR(static_cast<double>(MeasureResidentHeapBytes({}).value() - heap_bytes), 48.0 * kMiB,
              8.0 * kMiB);
}

}  // namespace
}  // namespace cutover
