#include "simulator/compact_memory.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

TEST(PageRateTest, SourceListsTheRateThatTheDestinationTakes) {
  constexpr uint64_t kBytesPerSecond = uint64_t{16} << 20;
  WorldOptions options = CreateWorldOptions(2);
  options.hosts[kSource].bandwidth_bytes_per_second = 4 * kBytesPerSecond;
  options.hosts[kDestination].bandwidth_bytes_per_second = kBytesPerSecond;
  Testbed testbed(options);
  v1::VmSpec spec;
  spec.set_memory_bytes(4 * kBytesPerSecond);
  const auto image = std::make_shared<CompactMemory>(spec.memory_bytes());
  for (PageIndex page = 0; page < image->GetPageCount(); ++page) {
    image->Fill(uint64_t{page} * kPageSize, kPageSize, page + 1);
  }
  testbed.StartMigration(testbed.CreateVm(kSource, spec, image), kDestination);
  testbed.GetWorld().RunFor(2s);

  EXPECT_NEAR(testbed.GetHost(kSource).GetCore().ListVms().at(0).page_bytes_per_second,
              kBytesPerSecond, 0.2 * kBytesPerSecond);
}

}  // namespace
}  // namespace cutover::simulator
