#include "datagram/datagram_socket.h"

#include <algorithm>
#include <array>
#include <utility>

namespace cutover {
namespace {

constexpr size_t kMinMtu = 576;
constexpr int kIpv4AndUdpHeaderBytes = 28;
constexpr int kIpv6AndUdpHeaderBytes = 48;

// Returns false if the padding is malformed.
bool RemovePadding(ReceivedDatagram& datagram) {
  if (datagram.header.type != DatagramType::kPaddedPacket) return true;
  size_t size_bytes = datagram.payload.size();
  while (size_bytes > 0 && datagram.payload[size_bytes - 1] == 0) --size_bytes;
  if (size_bytes == 0 || datagram.payload[size_bytes - 1] != kPaddingMarker) return false;
  datagram.header.type = DatagramType::kPacket;
  datagram.payload = datagram.payload.first(size_bytes - 1);
  return true;
}

}  // namespace

DatagramSocket::DatagramSocket(EventLoop& loop, int socket, std::unique_ptr<DatagramIo> io,
                               const LocalHost& local, FdWatch::Priority priority,
                               Receiver receiver)
    : io_(std::move(io)),
      local_(local),
      receiver_(std::move(receiver)),
      watch_(
          loop, socket, [this, &loop] { ReceiveBatches(loop); }, priority),
      delay_queue_(loop.GetTimers()),
      writer_(loop.GetTimers(), socket, std::bind_front(&DatagramIo::Send, io_.get()), local) {}

bool DatagramSocket::ReceiveBatch() {
  return io_->Receive(std::bind_front(&DatagramSocket::Deliver, this));
}

void DatagramSocket::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  watch_.SetEvents(is_paused ? 0 : uint32_t{EPOLLIN});
}

void DatagramSocket::ReceiveBatches(EventLoop& loop) {
  for (size_t count = 0; count < kMaxDatagramsPerDispatch; count += kDatagramBatchSize) {
    if (is_paused_ || !ReceiveBatch()) return;
  }
  loop.SkipNextSleep();
}

// Returns true if the datagram was dropped or delayed.
bool DatagramSocket::ApplyInboundFault(const ReceivedDatagram& datagram) {
  const LinkFault fault = local_.GetFault(datagram.from.id);
  if (fault.drop_inbound) return true;
  if (fault.inbound_delay == Duration::zero()) return false;
  const StoredDatagram copy({datagram.from, datagram.header, datagram.payload});
  delay_queue_.Schedule(fault.inbound_delay,
                        [this, copy] { receiver_(std::array{copy.GetView()}); });
  return true;
}

void DatagramSocket::Deliver(std::span<const DatagramIo::Message> messages) {
  received_.clear();
  for (const DatagramIo::Message& message : messages) {
    ReceivedDatagram datagram{.payload = message.bytes, .timestamp = message.timestamp};
    if (!ConsumeRecord(datagram.payload, datagram.header) || !RemovePadding(datagram)) continue;
    datagram.from = {datagram.header.sender, message.from};
    if (!ApplyInboundFault(datagram)) received_.push_back(datagram);
  }
  receiver_(received_);
}

// Connecting a UDP socket sends nothing, and looks up the route.
size_t GetMaxDatagramBytes(const SocketAddress& address, size_t max_mtu) {
  const FileDescriptor probe(socket(address.GetFamily(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool is_ipv4 = address.GetFamily() == AF_INET;
  int mtu = 0;
  socklen_t size = sizeof(mtu);
  if (connect(probe.Get(), address.Get(), address.GetSize()) == 0) {
    getsockopt(probe.Get(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_MTU : IPV6_MTU, &mtu,
               &size);
  }
  return std::max(std::min<size_t>(mtu, max_mtu), kMinMtu) -
         (is_ipv4 ? kIpv4AndUdpHeaderBytes : kIpv6AndUdpHeaderBytes);
}

}  // namespace cutover
