#include "native_guest/linux_platform.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include <thread>

#include "native_guest/image_loader.h"
#include "native_guest/processor_features.h"
#include "native_guest/test_image.h"

namespace cutover {
namespace {

v1::VmSpec CreateTestSpec() {
  const auto memory = CreateTestMemory();
  v1::VmSpec spec;
  spec.set_memory_bytes(memory->GetSizeBytes());
  *spec.mutable_native() = LoadImage(TestImage().GetBytes(), {}, *memory).value();
  return spec;
}

size_t ExchangeDefaultStackSize(size_t size_bytes) {
  pthread_attr_t attributes;
  size_t old_bytes = 0;
  pthread_getattr_default_np(&attributes);
  pthread_attr_getstacksize(&attributes, &old_bytes);
  pthread_attr_setstacksize(&attributes, size_bytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  return old_bytes;
}

TEST(LinuxPlatformTest, AdmitsOnlyGuestsWhoseProcessorFeaturesItHas) {
  const SteadyClock clock;
  EventLoop loop(clock);
  LinuxPlatform platform(loop, nullptr);
  v1::VmSpec spec = CreateTestSpec();
  const uint64_t features = ReadProcessorFeatures();
  for (const uint64_t subset : {features, features & (features - 1)}) {
    spec.mutable_native()->set_processor_features(subset);
    EXPECT_EQ(platform.AllocateMemory(spec).status(), absl::OkStatus());
  }
  spec.mutable_native()->set_processor_features(features | uint64_t{1} << 63);
  EXPECT_THAT(platform.AllocateMemory(spec).status().ToString(),
              testing::EndsWith("lacks: feature 63"));
}

TEST(LinuxPlatformTest, RefusesGuestsWhileItCannotCreateThreads) {
  const SteadyClock clock;
  EventLoop loop(clock);
  LinuxPlatform platform(loop, nullptr);
  const v1::VmSpec spec = CreateTestSpec();
  const size_t stack_bytes = ExchangeDefaultStackSize(size_t{1} << 60);
  EXPECT_THAT(platform.AllocateMemory(spec).status().ToString(), testing::HasSubstr("threads"));
  ExchangeDefaultStackSize(stack_bytes);
  EXPECT_EQ(platform.AllocateMemory(spec).status(), absl::OkStatus());
}

// After Arm, its next reading is preceded and followed by a loss of the core.
class PreemptedClock final : public Clock {
 public:
  void Arm() { delay_ = 20ms; }

  TimePoint Now() const override {
    std::this_thread::sleep_for(delay_);
    const TimePoint now = std::chrono::steady_clock::now();
    std::this_thread::sleep_for(std::exchange(delay_, {}));
    return now;
  }

 private:
  mutable Duration delay_{};
};

TEST(LinuxPlatformTest, PreemptionDoesNotShiftTheClocksOfGuests) {
  PreemptedClock clock;
  EventLoop loop(clock);
  clock.Arm();
  const NativeContext context{loop};
  EXPECT_LE(context.clock_offset, Duration::zero());
  EXPECT_GT(context.clock_offset, -1ms);
}

#ifdef __x86_64__
TEST(LinuxPlatformTest, RunnerStartsOnThisMachine) {
  EXPECT_EQ(CheckNativeGuestSupport(), absl::OkStatus());
}
#endif

}  // namespace
}  // namespace cutover
