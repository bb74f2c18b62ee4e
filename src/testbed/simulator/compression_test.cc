#include "simulator/compact_memory.h"
#include "simulator/transcript_test.h"

namespace cutover::simulator {
namespace {

constexpr uint64_t kMemoryBytes = uint64_t{1} << 30;
constexpr CompressionRatios kRatios = {.low = 1.8, .medium = 2.5, .high = 2.7};

// How many times faster than the raw link a guest moves.
double MeasureSpeedup(uint64_t bytes_per_second) {
  WorldOptions options = CreateWorldOptions(2);
  options.hosts[kSource].bandwidth_bytes_per_second = bytes_per_second;
  options.hosts[kSource].compression_model = [](VmId /*vm*/) { return kRatios; };
  Testbed testbed(options);
  v1::VmSpec spec;
  spec.set_memory_bytes(kMemoryBytes);
  const auto image = std::make_shared<CompactMemory>(kMemoryBytes);
  for (PageIndex page = 0; page < image->GetPageCount(); ++page) {
    image->Fill(uint64_t{page} * kPageSize, kPageSize, (2 * page) + 1);
  }
  const VmId vm = testbed.CreateVm(kSource, spec, image);
  const TimePoint start = testbed.GetWorld().Now();
  testbed.StartMigration(vm, kDestination);
  EXPECT_TRUE(testbed.GetWorld().RunUntil(
      [&] { return testbed.GetHost(kSource).GetCore().ListVms().empty(); }, 60s));
  EXPECT_GT(testbed.GetWorld().SumCounters().Get(Counter::kPagesCompressed), 0);
  return static_cast<double>(kMemoryBytes) / static_cast<double>(bytes_per_second) /
         ToSeconds(testbed.GetWorld().Now() - start);
}

TEST(CompressionTest, SlowLinkGainsTheHighestRatio) {
  const double speedup = MeasureSpeedup(125'000'000);
  EXPECT_GT(speedup, 0.95 * kRatios.high);
  EXPECT_LT(speedup, kRatios.high);
}

TEST(CompressionTest, FastLinkGainsWhatTheCoresSaveWithLz4) {
  constexpr double kBytesPerSecond = 1.25e9;
  const double compressed_bytes_per_second =
      kCompressionCoreCount * kPageSize / ToSeconds(GetCompressionTime(CompressionLevel::kLow, 1));
  const double limit = 1 + (compressed_bytes_per_second * (1 - 1 / kRatios.low) / kBytesPerSecond);
  const double speedup = MeasureSpeedup(kBytesPerSecond);
  EXPECT_GT(speedup, 0.9 * limit);
  EXPECT_LT(speedup, limit);
}

}  // namespace
}  // namespace cutover::simulator
