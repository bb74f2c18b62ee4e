#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

#include "datagram/datagram_io.h"
#include "socket/splice_pipe.h"
#include "system/test_system_calls.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

class SwitchedAccount final : public MemoryAccount {
 public:
  absl::Status Charge(uint64_t /*size_bytes*/, MemoryUse /*use*/) override {
    if (!is_short) return absl::OkStatus();
    ++refusal_count;
    return absl::ResourceExhaustedError("the test's host is short of memory");
  }

  std::atomic<bool> is_short = true;
  std::atomic<size_t> refusal_count = 0;
};

TEST(ResourceFailureTest, HostWithoutMemoryTakesFewSessionsAndTheRestLater) {
  constexpr size_t kSenderCount = 32;
  TestCluster cluster;
  SwitchedAccount account;
  TestHostOptions options = cluster.CreateOptions("full");
  options.transport.memory = &account;
  const std::unique_ptr<TestHost> full = cluster.StartHost(options);
  std::set<std::string> sender_names;
  full->on_packet = [&](const HostRef& from) { sender_names.insert(from.name); };
  std::vector<std::unique_ptr<TestHost>> senders(kSenderCount);
  for (size_t index = 0; index < kSenderCount; ++index) {
    senders[index] = cluster.StartHost("sender" + std::to_string(index));
  }
  const auto send_until = [&](const std::function<bool()>& condition) {
    return cluster.RunUntil(
        [&] {
          for (const auto& sender : senders) sender->Send(full->self, "a");
          return condition();
        },
        60s);
  };
  ASSERT_TRUE(send_until([&] { return account.refusal_count > 2 * kSenderCount; }));
  EXPECT_LE(sender_names.size(), 24);
  const std::unique_ptr<TestHost> destination = cluster.StartHost("destination");
  EXPECT_TRUE(cluster.SendUntilReceived(*full, *destination, "a", 60s));
  account.is_short = false;
  EXPECT_TRUE(send_until([&] { return sender_names.size() == kSenderCount; }));
}

TEST(ResourceFailureTest, UringLosesDatagramsWhileSubmissionsFail) {
  std::thread([] {
    const auto io = CreateUringIo(-1);
    if (!io.ok() || !FailSystemCall(SYS_io_uring_enter, EAGAIN)) {
      GTEST_SKIP() << "this kernel does not allow io_uring or seccomp";
    }
    std::array<mmsghdr, kDatagramBatchSize> messages{};
    for (int count = 0; count < 4; ++count) (*io)->Send(messages);
    EXPECT_FALSE((*io)->Receive([](auto /*messages*/) { ADD_FAILURE(); }));
  }).join();
}

TEST(ResourceFailureTest, SplicePipeSendsNothingStaleAfterAFailedDiscard) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const FileDescriptor sender(ends[0]);
  const FileDescriptor receiver(ends[1]);
  SplicePipe pipe;
  const auto send = [&](std::string_view text) {
    SegmentList segments;
    segments.Append(AsBytes(text));
    return pipe.Send(sender.Get(), segments);
  };
  std::thread([&] {
    if (!FailSystemCall(SYS_splice, ENOMEM)) GTEST_SKIP() << "this kernel has no seccomp filters";
    EXPECT_EQ(send("old"), -1);
  }).join();
  ASSERT_EQ(send("new"), 3);
  std::string text(3, '\0');
  ASSERT_EQ(read(receiver.Get(), text.data(), text.size()), 3);
  EXPECT_EQ(text, "new");
}

}  // namespace
}  // namespace cutover
