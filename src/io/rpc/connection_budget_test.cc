#include "rpc/connection_budget.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>
#include <cstring>
#include <future>
#include <list>
#include <thread>

#include "base/units.h"
#include "rpc/borrowed_socket.h"
#include "socket/endpoint.h"

namespace cutover {
namespace {

// Like the host's account, it forgets each charge.
class FixedAccount final : public MemoryAccount {
 public:
  absl::Status Charge(uint64_t size_bytes, MemoryUse use) override {
    return size_bytes <= GetAvailableBytes(use) ? absl::OkStatus()
                                                : absl::ResourceExhaustedError("short");
  }
  uint64_t GetAvailableBytes(MemoryUse use) override {
    return use == MemoryUse::kEssential ? kGiB : state_bytes;
  }

  uint64_t state_bytes = 0;
};

class ConnectionBudgetTest : public testing::Test {
 protected:
  struct Connection {
    FileDescriptor client;
    FileDescriptor server;
    SocketAddress peer;

    bool IsReset() const {
      pollfd entry = {.fd = server.Get()};
      return poll(&entry, 1, 0) == 1;
    }
  };

  ~ConnectionBudgetTest() override { budget_->Stop(); }

  Connection& Connect() {
    const SocketAddress address = SocketAddress::GetLocalAddress(listener_.Get());
    FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(client.Get(), address.Get(), address.GetSize()), 0);
    pollfd entry = {.fd = listener_.Get(), .events = POLLIN};
    poll(&entry, 1, -1);
    const SocketAddress peer = SocketAddress::GetLocalAddress(client.Get());
    connections_.push_back(
        {std::move(client), FileDescriptor(accept(listener_.Get(), nullptr, nullptr)), peer});
    return connections_.back();
  }

  bool Admit(const Connection& connection) {
    return budget_->AdmitConnection(connection.server.Get(), connection.peer).ok();
  }

  // The address is as a dual-stack listener may give it.
  void MakeCall(const Connection& connection, Access access) {
    ConnectionBudget::CallRecord(
        budget_, fmt::format("ipv6:%5B::ffff:127.0.0.1%5D:{}", connection.peer.GetPort()),
        {.access = access}, [](bool) {})
        .OnRequestReceived(/*is_streaming=*/false, /*size_bytes=*/0);
  }

  FixedAccount account_;
  std::shared_ptr<ConnectionBudget> budget_ =
      std::make_shared<ConnectionBudget>(account_, [](const ConnectionBudget::Task&) {});
  FileDescriptor listener_ = BindTcpListener("127.0.0.1:0").value();
  std::list<Connection> connections_;
};

TEST_F(ConnectionBudgetTest, ConnectionStaysChargedUntilItsFirstCall) {
  account_.state_bytes = 40 * kMiB;
  for (int count = 0; count < 160; ++count) ASSERT_TRUE(Admit(Connect()));
  const Connection& last = Connect();
  EXPECT_FALSE(Admit(last));
  MakeCall(connections_.front(), Access::kRead);
  EXPECT_TRUE(Admit(last));
}

TEST_F(ConnectionBudgetTest, ClientThatReadsItsLastDataAfterAResetIsToldToReadAgain) {
  const Connection& connection = Connect();
  ASSERT_TRUE(SetSocketOption(connection.client.Get(), IPPROTO_TCP, TCP_INQ, 1));
  char data = 0;
  ASSERT_EQ(send(connection.server.Get(), &data, 1, 0), 1);
  BorrowedSocket(connection.server.Get()).Reset();
  pollfd entry = {.fd = connection.client.Get()};
  ASSERT_EQ(poll(&entry, 1, -1), 1);

  iovec buffer = {&data, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message = {.msg_iov = &buffer,
                    .msg_iovlen = 1,
                    .msg_control = control.data(),
                    .msg_controllen = control.size()};
  ASSERT_EQ(recvmsg(connection.client.Get(), &message, 0), 1);
  int remaining_bytes = 0;
  std::memcpy(&remaining_bytes, &control[CMSG_LEN(0)], sizeof(remaining_bytes));
  EXPECT_GT(remaining_bytes, 0);
}

TEST_F(ConnectionBudgetTest, ReadOfAnotherSocketDoesNotWaitForTheWatches) {
  const Connection& connection = Connect();
  char data = 0;
  ASSERT_EQ(send(connection.server.Get(), &data, 1, 0), 1);
  iovec buffer = {&data, 1};
  msghdr message = {.msg_iov = &buffer, .msg_iovlen = 1};
  // The first read removes the watch that an earlier test may have left at this descriptor.
  ASSERT_EQ(recvmsg(connection.client.Get(), &message, MSG_PEEK), 1);
  std::future<ssize_t> read;
  const auto read_on_destruction = [&](void* /*null*/) {
    read = std::async(std::launch::async, recvmsg, connection.client.Get(), &message, 0);
    EXPECT_EQ(read.wait_for(60s), std::future_status::ready);
  };
  // A watch that is replaced is destroyed under the mutex of all watches.
  const BorrowedSocket socket(connection.server.Get());
  socket.WatchInput(nullptr, [guard = std::shared_ptr<void>(nullptr, read_on_destruction)](
                                 uint64_t /*size_bytes*/) { return true; });
  socket.WatchInput(nullptr, nullptr);
  EXPECT_EQ(read.get(), 1);
}

TEST_F(ConnectionBudgetTest, NewConnectionReplacesTheIdlestOfTheClientThatHasMost) {
  for (int index = 0; index < 128; ++index) {
    ASSERT_TRUE(Admit(Connect()));
    MakeCall(connections_.back(), index == 0 ? Access::kChange : Access::kActAsGuest);
  }
  MakeCall(*std::next(connections_.begin()), Access::kActAsGuest);
  const Connection& newcomer = Connect();
  ASSERT_FALSE(Admit(newcomer));
  const auto idlest = std::next(connections_.begin(), 2);
  // Each is then old enough.
  std::this_thread::sleep_for(1s);
  ASSERT_TRUE(budget_->EvictConnection());
  EXPECT_TRUE(idlest->IsReset());
  EXPECT_EQ(std::ranges::count_if(connections_, &Connection::IsReset), 1);
  EXPECT_FALSE(Admit(newcomer));
  connections_.erase(idlest);
  EXPECT_TRUE(Admit(newcomer));
}

}  // namespace
}  // namespace cutover
