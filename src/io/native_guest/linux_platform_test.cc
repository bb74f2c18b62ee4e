#include "native_guest/linux_platform.h"

#include <gmock/gmock.h>

#include "native_guest/image_loader.h"
#include "native_guest/processor_features.h"
#include "native_guest/test_image.h"

namespace cutover {
namespace {

TEST(LinuxPlatformTest, AdmitsOnlyGuestsWhoseProcessorFeaturesItHas) {
  const SteadyClock clock;
  EventLoop loop(clock);
  LinuxPlatform platform(loop, nullptr);
  const auto memory = CreateTestMemory();
  v1::VmSpec spec;
  spec.set_memory_bytes(memory->GetSizeBytes());
  *spec.mutable_native() = LoadImage(TestImage().GetBytes(), {}, *memory).value();
  const uint64_t features = ReadProcessorFeatures();
  for (const uint64_t subset : {features, features & (features - 1)}) {
    spec.mutable_native()->set_processor_features(subset);
    EXPECT_EQ(platform.AllocateMemory(spec).status(), absl::OkStatus());
  }
  spec.mutable_native()->set_processor_features(features | uint64_t{1} << 63);
  EXPECT_THAT(platform.AllocateMemory(spec).status().ToString(),
              testing::EndsWith("lacks: feature 63"));
}

#ifdef __x86_64__
TEST(LinuxPlatformTest, RunnerStartsOnThisMachine) {
  EXPECT_EQ(CheckNativeGuestSupport(), absl::OkStatus());
}
#endif

}  // namespace
}  // namespace cutover
