#include "rpc/input_throttle.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/epoll.h>

#include <array>
#include <list>
#include <vector>

#include "base/units.h"
#include "socket/endpoint.h"
#include "socket/socket_address.h"

namespace cutover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ssize_t kWindowBytes = InputThrottle::kMinWindowBytes;

class FixedAccount final : public MemoryAccount {
 public:
  uint64_t GetAvailableBytes(MemoryUse /*use*/) override { return available_bytes; }

  uint64_t available_bytes = 0;
};

class InputThrottleTest : public testing::Test {
 protected:
  // Returns the server's end of a connection whose client has sent `size_bytes`.
  int Connect(int size_bytes) {
    const SocketAddress address = SocketAddress::GetLocalAddress(listener_.Get());
    const int client = clients_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).Get();
    EXPECT_EQ(connect(client, address.Get(), address.GetSize()), 0);
    WaitForInput(listener_.Get());
    const int server =
        servers_.emplace_back(accept4(listener_.Get(), nullptr, nullptr, SOCK_NONBLOCK)).Get();
    SetSocketOption(server, SOL_SOCKET, SO_RCVLOWAT, size_bytes);
    EXPECT_EQ(send(client, std::string(size_bytes, 'x').data(), size_bytes, 0), size_bytes);
    if (size_bytes > 0) WaitForInput(server);
    SetSocketOption(server, SOL_SOCKET, SO_RCVLOWAT, 1);
    epoll_event event = {.events = EPOLLIN | EPOLLET, .data = {.fd = server}};
    EXPECT_EQ(epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, server, &event), 0);
    TakeReadySockets();
    return server;
  }

  static void WaitForInput(int descriptor) {
    pollfd entry = {.fd = descriptor, .events = POLLIN};
    poll(&entry, 1, -1);
  }

  std::vector<int> TakeReadySockets() {
    std::vector<int> sockets;
    for (epoll_event event{}; epoll_wait(epoll_.Get(), &event, 1, 0) == 1;) {
      sockets.push_back(int{event.data.fd});
    }
    return sockets;
  }

  // Returns the number of bytes, or the negated error number.
  ssize_t Receive(int socket) {
    constexpr size_t kBufferBytes = 10'000;
    std::vector<char> storage(4 * kBufferBytes);
    std::array<iovec, 4> buffers{};
    for (size_t index = 0; index < buffers.size(); ++index) {
      buffers.at(index) = {&storage[index * kBufferBytes], kBufferBytes};
    }
    msghdr message = {.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
    const ssize_t size = throttle_->Receive(
        socket, message, [&](int flags) { return recvmsg(socket, &message, flags); });
    const ssize_t result = size < 0 ? -errno : size;
    EXPECT_EQ(message.msg_iovlen, buffers.size());
    for (const iovec& buffer : buffers) EXPECT_EQ(buffer.iov_len, kBufferBytes);
    return result;
  }

  void RunTasks() {
    for (const InputThrottle::Task& task : std::exchange(tasks_, {})) task();
  }

  FixedAccount account_;
  std::vector<InputThrottle::Task> tasks_;
  std::shared_ptr<InputThrottle> throttle_ = std::make_shared<InputThrottle>(
      account_, [this](InputThrottle::Task task) { tasks_.push_back(std::move(task)); });
  FileDescriptor listener_ = BindTcpListener("127.0.0.1:0").value();
  FileDescriptor epoll_{epoll_create1(0)};
  std::list<FileDescriptor> clients_;
  std::list<FileDescriptor> servers_;
};

TEST_F(InputThrottleTest, ShortHostReadsOneWindowUntilItHasSeenTheCalls) {
  const int socket = Connect(kWindowBytes + 100);
  EXPECT_EQ(Receive(socket), kWindowBytes);
  EXPECT_EQ(Receive(socket), -EAGAIN);
  EXPECT_THAT(TakeReadySockets(), IsEmpty());
  RunTasks();
  EXPECT_THAT(TakeReadySockets(), ElementsAre(socket));
  EXPECT_EQ(Receive(socket), 100);
}

TEST_F(InputThrottleTest, WindowFollowsTheAvailableMemory) {
  const int socket = Connect(50'000);
  account_.available_bytes = kGiB;
  EXPECT_EQ(Receive(socket), 40'000);
  account_.available_bytes = kMiB;
  EXPECT_EQ(Receive(socket), -EAGAIN);
}

TEST_F(InputThrottleTest, LeastRecentlyReadSocketIsResumedFirst) {
  const int busy = Connect(2 * kWindowBytes);
  const int quiet = Connect(1);
  ASSERT_EQ(Receive(busy), kWindowBytes);
  ASSERT_EQ(Receive(busy), -EAGAIN);
  ASSERT_EQ(Receive(quiet), -EAGAIN);
  RunTasks();
  EXPECT_THAT(TakeReadySockets(), ElementsAre(quiet, busy));
}

TEST_F(InputThrottleTest, EveryPausedSocketIsResumed) {
  ASSERT_EQ(Receive(Connect(kWindowBytes)), kWindowBytes);
  for (int count = 0; count < 30; ++count) ASSERT_EQ(Receive(Connect(1)), -EAGAIN);
  while (!tasks_.empty()) RunTasks();
  EXPECT_EQ(TakeReadySockets().size(), 30);
}

TEST_F(InputThrottleTest, FullWindowDoesNotHideTheEndOfAConnection) {
  ASSERT_EQ(Receive(Connect(kWindowBytes)), kWindowBytes);
  const int socket = Connect(0);
  clients_.pop_back();
  WaitForInput(socket);
  EXPECT_EQ(Receive(socket), 0);
}

}  // namespace
}  // namespace cutover
