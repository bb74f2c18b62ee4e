#include "page_transport/page_compressor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <condition_variable>
#include <mutex>

#include "system/yield.h"

namespace cutover {
namespace {

using CoreList = std::vector<uint32_t>;
using testing::UnorderedElementsAre;

// An idle thread gets almost no time on a busy machine.
constexpr Duration kTimeout = 120s;

// Blocks each compression's thread until Unblock, and records that thread's allowed cores.
class BlockingMemory final : public GuestMemory {
 public:
  uint64_t GetSizeBytes() const override { return 0; }
  void Read(uint64_t /*address*/, MutableByteSpan /*output*/) const override {}
  void Write(uint64_t /*address*/, ByteSpan /*bytes*/) override {}
  void Fill(uint64_t /*address*/, uint32_t /*length*/, uint64_t /*seed*/) override {}
  uint8_t* GetData() const override { return nullptr; }
  void RemoveHoles(std::vector<PageIndex>& /*pages*/) const override {
    std::unique_lock lock(mutex_);
    ++call_count_;
    changed_.notify_all();
    changed_.wait(lock, [this] { return is_unblocked_; });
    // CreateThread applies the mask after the thread has started.
    core_lists_.push_back(CoreSet::GetCurrent().ListCores());
    changed_.notify_all();
  }

  bool WaitForCalls(size_t count) const {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, kTimeout, [&] { return call_count_ >= count; });
  }

  void Unblock() {
    const std::scoped_lock lock(mutex_);
    is_unblocked_ = true;
    changed_.notify_all();
  }

  std::vector<CoreList> WaitForCoreLists(size_t count) const {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kTimeout, [&] { return core_lists_.size() >= count; });
    return core_lists_;
  }

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  bool is_unblocked_ = false;
  mutable size_t call_count_ = 0;
  mutable std::vector<CoreList> core_lists_;
};

class PageCompressorTest : public testing::Test {
 protected:
  void SetUp() override {
    if (cores_.size() < 3) GTEST_SKIP() << "it needs three cores";
    CoreSet(std::array{cores_[0]}).ApplyToThread();
    compressor_.emplace(timers_, MemoryAccount::GetUnlimited());
  }

  void TearDown() override {
    memory_->Unblock();
    CoreSet(cores_).ApplyToThread();
  }

  void StartCompressions(size_t count) {
    for (; count > 0; --count) {
      auto compression = std::make_shared<PageCompression>();
      compression->memory = memory_;
      compressor_->Compress(std::move(compression), std::nullopt);
    }
  }

  const CoreList cores_ = CoreSet::GetCurrent().ListCores();
  const std::shared_ptr<BlockingMemory> memory_ = std::make_shared<BlockingMemory>();
  ManualClock clock_;
  TimerQueue timers_{clock_};
  std::optional<PageCompressor> compressor_;
};

TEST_F(PageCompressorTest, OneThreadUsesTheCoreOfAPinnedHost) {
  CoreSet(std::array{cores_[1]}).ApplyToThread();
  StartCompressions(2);
  ASSERT_TRUE(memory_->WaitForCalls(2));
  memory_->Unblock();
  EXPECT_THAT(memory_->WaitForCoreLists(2),
              UnorderedElementsAre(CoreList{cores_[0]}, CoreList{cores_[1]}));
}

TEST_F(PageCompressorTest, NoThreadUsesTheReservedCoresOfAnUnpinnedHost) {
  CoreSet(cores_).ApplyToThread();
  StartCompressions(PageCompressor::kSlotCount);
  memory_->Unblock();
  EXPECT_EQ(memory_->WaitForCoreLists(PageCompressor::kSlotCount),
            std::vector(PageCompressor::kSlotCount, CoreList{cores_[0]}));
}

TEST_F(PageCompressorTest, NoThreadYieldsUntilTheCompressionsHaveEnded) {
  EXPECT_TRUE(TryYieldCore());
  StartCompressions(1);
  EXPECT_FALSE(TryYieldCore());
  memory_->Unblock();
  const TimePoint deadline = SteadyClock().Now() + kTimeout;
  while (!TryYieldCore() && SteadyClock().Now() < deadline) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(TryYieldCore());
}

TEST_F(PageCompressorTest, DestructorEndsTheIdleWorkThatHasNotStarted) {
  memory_->Unblock();
  StartCompressions(1);
  compressor_.reset();
  EXPECT_TRUE(TryYieldCore());
}

}  // namespace
}  // namespace cutover
