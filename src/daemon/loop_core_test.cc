#include "daemon/loop_core.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <optional>

#include "event_loop/loop_thread.h"

namespace cutover {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr bool kContended = true;
constexpr bool kUncontended = false;

std::vector<uint32_t> ListCurrentCores() { return CoreSet::GetCurrent().ListCores(); }

class LoopCoreTest : public ::testing::Test {
 protected:
  void SetUp() override {
    if (all_.size() < 2) GTEST_SKIP() << "needs two cores";
  }
  void TearDown() override { CoreSet(all_).ApplyToProcess(); }

  const std::vector<uint32_t> all_ = ListCurrentCores();
  const std::vector<uint32_t> candidates_ = {all_.back()};
  const std::vector<uint32_t> others_ = {all_.begin(), all_.end() - 1};
  // Other tests run hosts on this machine.
  const std::string scope_ = fmt::format("cutover-test-{}", getpid());
  const TimePoint start_ = TimePoint(1s);
};

TEST_F(LoopCoreTest, ThreadsThatAPinnedLoopStartsAvoidItsCore) {
  LoopCore core(candidates_, scope_);
  LoopThread thread("test", ThreadPriority::kNormal);
  core.Update(kUncontended, WakeMode::kBatched, start_);
  EXPECT_EQ(ListCurrentCores(), candidates_);

  // The first task may run before its thread has been moved.
  thread.Post([] {});
  std::promise<std::vector<uint32_t>> thread_cores;
  thread.Post([&] { thread_cores.set_value(ListCurrentCores()); });
  EXPECT_EQ(thread_cores.get_future().get(), others_);
  thread.Stop();
}

TEST_F(LoopCoreTest, ContentionUnpinsTheLoopForTheRetryInterval) {
  LoopCore core(candidates_, scope_);
  core.Update(kUncontended, WakeMode::kBatched, start_);
  EXPECT_EQ(ListCurrentCores(), candidates_);
  core.Update(kContended, WakeMode::kBatched, start_);
  EXPECT_EQ(ListCurrentCores(), all_);
  core.Update(kUncontended, WakeMode::kBatched, start_ + LoopCore::kRetryInterval - 1ms);
  EXPECT_EQ(ListCurrentCores(), all_);
  core.Update(kUncontended, WakeMode::kBatched, start_ + LoopCore::kRetryInterval);
  EXPECT_EQ(ListCurrentCores(), candidates_);
}

TEST_F(LoopCoreTest, AnUnpinnedLoopIsMovedBackFromAnotherCore) {
  LoopCore core(candidates_, scope_);
  core.Update(kUncontended, WakeMode::kBatched, start_);
  core.Update(kContended, WakeMode::kBatched, start_);
  CoreSet(others_).ApplyToThread();
  core.Update(kUncontended, WakeMode::kBatched, start_ + 1us);
  EXPECT_EQ(ListCurrentCores(), others_);
  core.Update(kUncontended, WakeMode::kBatched, start_ + LoopCore::kMaxUnpinnedDuration);
  EXPECT_EQ(ListCurrentCores(), all_);
}

TEST_F(LoopCoreTest, ALoopThatDoesNotBatchStaysPinned) {
  LoopCore core(candidates_, scope_);
  core.Update(kUncontended, WakeMode::kImmediate, start_);
  core.Update(kContended, WakeMode::kImmediate, start_);
  EXPECT_EQ(ListCurrentCores(), candidates_);
}

TEST_F(LoopCoreTest, ContentionOnAnotherCoreDoesNotExtendTheRetryInterval) {
  LoopCore core(candidates_, scope_);
  core.Update(kUncontended, WakeMode::kBatched, start_);
  core.Update(kContended, WakeMode::kBatched, start_);
  CoreSet(others_).ApplyToThread();
  core.Update(kContended, WakeMode::kBatched, start_ + 1s);
  core.Update(kUncontended, WakeMode::kBatched, start_ + LoopCore::kRetryInterval);
  EXPECT_EQ(ListCurrentCores(), candidates_);
}

TEST_F(LoopCoreTest, ACoreHasOneClaimAtATime) {
  std::optional<LoopCore> first(std::in_place, candidates_, scope_);
  LoopCore second(candidates_, scope_);
  second.Update(kUncontended, WakeMode::kBatched, start_);
  EXPECT_EQ(ListCurrentCores(), all_);

  first.reset();
  LoopCore third(candidates_, scope_);
  third.Update(kUncontended, WakeMode::kBatched, start_);
  EXPECT_EQ(ListCurrentCores(), candidates_);
}

TEST_F(LoopCoreTest, NoCandidatesChangeNothing) {
  LoopCore core;
  core.Update(kUncontended, WakeMode::kBatched, start_);
  core.Update(kContended, WakeMode::kBatched, start_);
  EXPECT_EQ(ListCurrentCores(), all_);
}

TEST_F(LoopCoreTest, RefusesAnAbsentCoreAndAListOfAllCores) {
  EXPECT_TRUE(ValidateLoopCores(candidates_).ok());
  EXPECT_THAT(std::string(ValidateLoopCores(std::array{kMaxCoreIndex}).message()),
              HasSubstr("core 1023 is absent"));
  EXPECT_THAT(std::string(ValidateLoopCores(all_).message()), HasSubstr("leaves no core"));
  EXPECT_EQ(ListCurrentCores(), all_);
}

TEST(ChooseDefaultLoopCoresTest, TakesOneOfThreeOrMore) {
  EXPECT_THAT(ChooseDefaultLoopCores(CoreSet(std::array{0U, 1U})), IsEmpty());
  EXPECT_THAT(ChooseDefaultLoopCores(CoreSet(std::array{0U, 1U, 8U})), SizeIs(1));
}

}  // namespace
}  // namespace cutover
