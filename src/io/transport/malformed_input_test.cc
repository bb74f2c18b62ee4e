#include <gtest/gtest.h>

#include <array>

#include "base/random.h"
#include "datagram/datagram.h"
#include "memory/mapped_memory.h"
#include "page_transport/page_frame.h"
#include "session/handshake.h"
#include "socket/socket_address.h"
#include "transport/test_hosts.h"

namespace cutover {
namespace {

constexpr AttemptId kAttempt{VmId{7}, 2};

// A blocking socket that is connected to a test's own host.
class RawSocket {
 public:
  RawSocket(const TestHost& host, int type) : socket_(socket(AF_INET, type | SOCK_CLOEXEC, 0)) {
    const SocketAddress address =
        *SocketAddress::Resolve(host.self.address, AF_INET, SocketAddress::Lookup::kNumericOnly);
    const timeval timeout{.tv_sec = 10};
    setsockopt(socket_.Get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
    CUTOVER_CHECK(connect(socket_.Get(), address.Get(), address.GetSize()) == 0);
  }

  void Send(ByteSpan bytes) const { send(socket_.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL); }

  void Send(const DatagramHeader& header, ByteSpan payload) const {
    Send(AsBytes(std::string(AsText(GetRecordBytes(header))).append(AsText(payload))));
  }

  // Empty once the host has closed the connection.
  ByteSpan Receive() {
    const ssize_t size = recv(socket_.Get(), buffer_.data(), buffer_.size(), 0);
    EXPECT_TRUE(size >= 0 || errno == ECONNRESET) << "errno " << errno;
    return ByteSpan(buffer_).first(std::max<ssize_t>(size, 0));
  }

  void ExpectClose() {
    while (!Receive().empty()) {
    }
  }

 private:
  FileDescriptor socket_;
  std::array<uint8_t, kMaxDatagramBytes> buffer_{};
};

std::vector<uint8_t> DrawBytes(Random& random, size_t size) {
  std::vector<uint8_t> bytes(size);
  GeneratePattern(random.DrawBits(), bytes);
  return bytes;
}

class MalformedInputTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.SendUntilReceived(*peer_, *host_, "before")); }

  void TearDown() override {
    EXPECT_TRUE(cluster_.SendUntilReceived(*peer_, *host_, "old session"));
    EXPECT_TRUE(cluster_.SendUntilReceived(*cluster_.StartHost("late"), *host_, "new session"));
    for (const TestHost::Packet& packet : host_->packets) {
      EXPECT_TRUE(packet.bytes == "before" || packet.bytes.ends_with(" session"));
    }
  }

  // Opens a page connection as the host "source", and sends `frame` as its first bytes.
  void SendPageFrame(RawSocket& socket, ByteSpan frame) {
    const TestHostOptions options = cluster_.CreateOptions("source");
    LocalHost local(HostRef::Create("source", 1, ""), {.credentials = options.credentials.get()});
    Handshake handshake(local, TlsProtocol::kTls, host_->self, Purpose::kPages);
    ByteQueue output;
    for (ByteSpan input; handshake.Continue(input, output).ok() && !handshake.IsComplete();) {
      socket.Send(output.GetBytes());
      output.Clear();
      input = socket.Receive();
      ASSERT_FALSE(input.empty());
    }
    ASSERT_TRUE(handshake.IsComplete());
    handshake.TakeSession().tls->Encrypt(frame, output);
    socket.Send(output.GetBytes());
  }

  TestCluster cluster_{GetParam(), {.page_silence_timeout = 1s}};
  std::unique_ptr<TestHost> host_ = cluster_.StartHost("host");
  std::unique_ptr<TestHost> peer_ = cluster_.StartHost("peer");
  Random random_{1};
};

TEST_P(MalformedInputTest, IgnoresRandomDatagramsInAPeersName) {
  const RawSocket socket(*host_, SOCK_DGRAM);
  for (int index = 0; index < 2000; ++index) {
    socket.Send(DrawBytes(random_, index % 100 == 0 ? 20000 : random_.DrawBelow(64)));
    socket.Send({.socket = static_cast<SocketIndex>(random_.DrawBelow(4)),
                 .type = static_cast<DatagramType>(random_.DrawBelow(7)),
                 .fragment_index = static_cast<uint8_t>(random_.DrawBelow(3)),
                 .fragment_count = static_cast<uint8_t>(random_.DrawBelow(3)),
                 .sequence = static_cast<uint32_t>(random_.DrawBelow(5)),
                 .sender = peer_->self.id,
                 .session_id = random_.DrawBits()},
                DrawBytes(random_, random_.DrawBelow(200)));
    cluster_.GetLoop().WaitAndDispatch(TimePoint());
  }
  EXPECT_EQ(host_->transport->GetSessionCount(), 1);
}

TEST_P(MalformedInputTest, RepliesNoMoreThanItGotWithoutACookie) {
  RawSocket socket(*host_, SOCK_DGRAM);
  for (const uint32_t flight : {0, 1, 2}) {
    socket.Send({SocketIndex::kHandshake, DatagramType::kRequest, 0, 1, flight},
                DrawBytes(random_, sizeof(uint64_t)));
    EXPECT_LE(socket.Receive().size(), sizeof(DatagramHeader) + sizeof(uint64_t));
  }
}

TEST_P(MalformedInputTest, SurvivesMoreMalformedHandshakesThanItHolds) {
  RawSocket socket(*host_, SOCK_DGRAM);
  for (uint64_t session_id = 0; session_id < 600; ++session_id) {
    DatagramHeader header{SocketIndex::kHandshake, DatagramType::kRequest};
    header.session_id = session_id;
    socket.Send(header, DrawBytes(random_, sizeof(uint64_t)));
    const std::string cookie(AsText(socket.Receive().last(sizeof(uint64_t))));
    header.sequence = 1;
    socket.Send(header, AsBytes(cookie + std::string(AsText(DrawBytes(random_, session_id)))));
    EXPECT_FALSE(socket.Receive().empty());
  }
}

TEST_P(MalformedInputTest, ClosesConnectionsThatSendRandomBytesOrNothing) {
  RawSocket silent(*host_, SOCK_STREAM);
  for (int index = 0; index < 20; ++index) {
    RawSocket socket(*host_, SOCK_STREAM);
    socket.Send(DrawBytes(random_, 2000));
    socket.ExpectClose();
  }
  silent.ExpectClose();
}

TEST_P(MalformedInputTest, ClosesPageConnectionWhoseFrameHasTooManyPages) {
  for (const PageFrameHeader& header :
       {PageFrameHeader{kAttempt, kMaxBatchPages, 1}, PageFrameHeader{kAttempt, UINT32_MAX, 2}}) {
    RawSocket socket(*host_, SOCK_STREAM);
    SendPageFrame(socket, GetRecordBytes(header));
    socket.ExpectClose();
  }
}

TEST_P(MalformedInputTest, PageFrameWithAnImpossibleExtensionClosesItsConnection) {
  for (const PageFrameExtension& extension :
       {PageFrameExtension{.compressed_page_count = kMaxCompressedPages + 1},
        PageFrameExtension{.payload_bytes = kPageSize + 1, .compressed_page_count = 1},
        PageFrameExtension{.partial_page_count = kMaxBatchPages + 1},
        PageFrameExtension{.block_count = 1}}) {
    std::string frame;
    AppendRecord(frame, PageFrameHeader{.attempt = kAttempt, .has_extension = 1});
    AppendRecord(frame, extension);
    RawSocket socket(*host_, SOCK_STREAM);
    SendPageFrame(socket, AsBytes(frame));
    socket.ExpectClose();
  }
}

TEST_P(MalformedInputTest, TruncatedPageFrameReleasesTheMemory) {
  const auto memory = CreateMappedMemoryAllocator()->Allocate(kPageSize).value();
  host_->GetPages().StartReceiving(kAttempt, GetHostId("source"), memory);
  std::string frame;
  AppendRecord(frame, PageFrameHeader{kAttempt, 1, 0});
  AppendRecord(frame, PageIndex{0});
  RawSocket socket(*host_, SOCK_STREAM);
  SendPageFrame(socket, AsBytes(frame + "a part of the page"));
  socket.ExpectClose();
  host_->GetPages().StopReceiving(kAttempt);
  EXPECT_TRUE(cluster_.RunUntil([&] { return memory.use_count() == 1; }));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutTls, MalformedInputTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Plain"; });

}  // namespace
}  // namespace cutover
