#include "event_loop/event_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <optional>
#include <thread>

#include "event_loop/mailbox.h"

namespace {
std::atomic<int> refused_addition_count = 0;
}  // namespace

// Replaces the C library's, to fail as the kernel does at fs.epoll.max_user_watches.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_ctl(int epoll, int operation, int descriptor, epoll_event* event) noexcept {
  if (operation != EPOLL_CTL_ADD || refused_addition_count == 0) {
    return static_cast<int>(syscall(SYS_epoll_ctl, epoll, operation, descriptor, event));
  }
  --refused_addition_count;
  errno = ENOSPC;
  return -1;
}

namespace cutover {
namespace {

class EventLoopTest : public testing::Test {
 protected:
  SteadyClock clock_;
  EventLoop loop_{clock_};
  // Always readable.
  FileDescriptor ready_{eventfd(1, EFD_CLOEXEC)};
};

TEST_F(EventLoopTest, LosesNoWakeUpFromOtherThreads) {
  constexpr int kTaskCount = 5000;
  std::atomic<int> run_count = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < kTaskCount; ++index) {
      loop_.Post([&] {
        ++run_count;
        run_count.notify_one();
      });
      run_count.wait(index);
    }
    loop_.Stop();
  });
  loop_.Run();
  EXPECT_EQ(run_count, kTaskCount);
}

TEST_F(EventLoopTest, RetriesAWatchThatTheKernelRefused) {
  refused_addition_count = 3;
  const FdWatch watch(loop_, ready_.Get(), [this] { loop_.Stop(); });
  loop_.Run();
  EXPECT_EQ(refused_addition_count, 0);
}

TEST_F(EventLoopTest, FiresTimersInOrderAndNotEarly) {
  std::vector<int> order;
  const TimePoint deadline = loop_.Now() + 300us;
  Timer second(loop_.GetTimers(), [&] { order.push_back(2); });
  Timer first(loop_.GetTimers(), [&] { order.push_back(1); });
  second.StartAt(deadline);
  first.StartAt(deadline - 100us);
  while (order.size() < 2) loop_.WaitAndDispatch(kNever);
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
  EXPECT_GE(loop_.Now(), deadline);
}

TEST_F(EventLoopTest, PollingWaitEndsForATaskATimerAWatchOrItsDeadline) {
  loop_.PollUntil(kNever);
  int call_count = 0;
  const std::jthread poster([&] { loop_.Post([&] { ++call_count; }); });
  loop_.WaitAndDispatch(kNever);
  EXPECT_EQ(call_count, 1);

  Timer timer(loop_.GetTimers(), [&] { ++call_count; });
  timer.StartAfter(100us);
  loop_.WaitAndDispatch(kNever);
  EXPECT_EQ(call_count, 2);

  loop_.WaitAndDispatch(loop_.Now() + 100us);
  const FdWatch watch(loop_, ready_.Get(), [&] { ++call_count; });
  loop_.WaitAndDispatch(kNever);
  EXPECT_EQ(call_count, 3);
}

TEST_F(EventLoopTest, CallbackMayDestroyWatchesThatAreReady) {
  const FileDescriptor other(eventfd(1, EFD_CLOEXEC));
  std::optional<FdWatch> first;
  std::optional<FdWatch> second;
  int call_count = 0;
  const auto destroy_both = [&] {
    first.reset();
    second.reset();
    ++call_count;
  };
  first.emplace(loop_, ready_.Get(), destroy_both);
  second.emplace(loop_, other.Get(), destroy_both);
  loop_.WaitAndDispatch(kNever);
  EXPECT_EQ(call_count, 1);
}

TEST_F(EventLoopTest, DeferrableWatchEndsOnlyAnImmediateWait) {
  int call_count = 0;
  const FdWatch watch(loop_, ready_.Get(), [&] { ++call_count; }, FdWatch::Priority::kDeferrable);
  const TimePoint deadline = loop_.Now() + 5ms;
  loop_.WaitAndDispatch(deadline, WakeMode::kBatched);
  EXPECT_GE(loop_.Now(), deadline);
  EXPECT_EQ(call_count, 1);
  loop_.WaitAndDispatch(kNever);
  EXPECT_EQ(call_count, 2);
}

TEST_F(EventLoopTest, DestroyedMailboxCancelsItsTasks) {
  std::vector<int> order;
  Mailbox mailbox(loop_);
  mailbox.Post([&] { order.push_back(1); });
  Mailbox(loop_).Post([&] { order.push_back(2); });
  mailbox.Post([&] { order.push_back(3); });
  loop_.WaitAndDispatch(kNever);
  EXPECT_THAT(order, testing::ElementsAre(1, 3));
}

}  // namespace
}  // namespace cutover
