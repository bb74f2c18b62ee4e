#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <vector>

#include "base/check.h"
#include "page_transport/page_receiver.h"

namespace cutover {
namespace {

constexpr size_t kMaxInputBytes = size_t{64} << 10;

// On the heap, where AddressSanitizer sees a store beyond its end.
class HeapMemory final : public GuestMemory {
 public:
  uint64_t GetSizeBytes() const override { return bytes_.size(); }
  uint8_t* GetData() const override { return bytes_.data(); }
  void Read(uint64_t /*address*/, MutableByteSpan /*output*/) const override { std::abort(); }
  void Write(uint64_t /*address*/, ByteSpan /*bytes*/) override { std::abort(); }
  void Fill(uint64_t /*address*/, uint32_t /*length*/, uint64_t /*seed*/) override { std::abort(); }

 private:
  mutable std::vector<uint8_t> bytes_ = std::vector<uint8_t>(size_t{4} * kPageSize, 1);
};

void ReceivePages(ByteSpan input) {
  std::array<int, 2> sockets{};
  CUTOVER_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
  const FileDescriptor sender(sockets[0]);
  CUTOVER_CHECK(write(sender.Get(), input.data(), input.size()) >= 0);
  shutdown(sender.Get(), SHUT_WR);

  const SteadyClock clock;
  EventLoop loop(clock);
  LocalHost local(HostRef::Create("destination", 1, ""), {});
  BandwidthLimiter limiter;
  ReceiveTable table;
  PageDecoder decoder;
  table.Add(AttemptId{}, HostId{}, std::make_shared<HeapMemory>());
  EstablishedStream stream{.socket = FileDescriptor(sockets[1])};
  stream.session.tls = local.CreateSession(TlsProtocol::kTls, TlsSession::Side::kServer);
  std::optional<PageReceiver> receiver;
  receiver.emplace(loop, std::move(stream), local, limiter, table, decoder,
                   [&] { receiver.reset(); });
  while (receiver.has_value()) loop.WaitAndDispatch(kNever);
}

}  // namespace
}  // namespace cutover

// Any bytes on a page connection store only within the guest's memory, and end with its close.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  cutover::ReceivePages({data, std::min(size, cutover::kMaxInputBytes)});
  return 0;
}
