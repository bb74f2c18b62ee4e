#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

constexpr PageIndex kPageCount = 16 << 20;

class UntouchedMemoryTest : public testing::Test, protected Testbed {
 protected:
  UntouchedMemoryTest() : Testbed(CreateWorldOptions(2)) {}

  void Store(PageIndex page) {
    EXPECT_THAT(Call(guest_, calls::WriteMemory(uint64_t{page} * kPageSize, "data")), Succeeded());
  }
  std::string Load(PageIndex page) {
    return Call(guest_, calls::ReadMemory(uint64_t{page} * kPageSize, 4)).data();
  }

  const VmId guest_ = CreateVm(kSource, kPageCount);
};

TEST_F(UntouchedMemoryTest, GuestOf64GibSendsOnlyItsTouchedRegions) {
  const std::array<PageIndex, 4> pages = {0, 65'536, 7'654'321, kPageCount - 1};
  for (const PageIndex page : pages) Store(page);
  size_t sent_page_count = 0;
  GetFabric().SetFilter([&](const Transmission& transmission) {
    sent_page_count += transmission.pages.size();
    return FilterAction::kDeliver;
  });
  EXPECT_THAT(Migrate(guest_, kDestination), IsCompleted());
  EXPECT_LT(sent_page_count, kPageCount / 4096);
  for (const PageIndex page : pages) EXPECT_EQ(Load(page), "data");
}

TEST_F(UntouchedMemoryTest, StoreToASkippedPageArrives) {
  GetFabric().SetFilter([](const Transmission& transmission) {
    return transmission.pages.empty() ? FilterAction::kDeliver : FilterAction::kHold;
  });
  const auto migration = StartMigration(guest_, kDestination);
  GetWorld().RunFor(20ms);
  ASSERT_GT(GetFabric().GetHeldCount(), 0);
  for (const PageIndex page : {0U, 1000U, kPageCount - 1}) Store(page);
  GetFabric().SetFilter(nullptr);
  GetFabric().ReleaseHeld();
  EXPECT_THAT(Await(migration), IsCompleted());
  for (const PageIndex page : {0U, 1000U, kPageCount - 1}) EXPECT_EQ(Load(page), "data");
}

}  // namespace
}  // namespace cutover::simulator
