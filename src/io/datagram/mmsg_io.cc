#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "datagram/datagram.h"
#include "datagram/datagram_io.h"

namespace cutover {
namespace {

// With UDP_GRO, one message holds several datagrams of one sender.
constexpr size_t kMaxMessageBytes = 64 << 10;
// Keeps the starts of the buffers in different cache sets.
constexpr size_t kStrideBytes = kMaxMessageBytes + 192;

struct alignas(cmsghdr) ControlBuffer {
  std::array<uint8_t, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> bytes;
};

// A value-initialized T if `message` has no such control message.
template <typename T>
T ReadControlValue(msghdr& message, int level, int type) {
  T value{};
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == level && header->cmsg_type == type) {
      std::memcpy(&value, CMSG_DATA(header), sizeof(value));
    }
  }
  return value;
}

ReceiveTimestamp ReadTimestamp(msghdr& message) {
  const auto time = ReadControlValue<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
  return ReceiveTimestamp(std::chrono::seconds(time.tv_sec) +
                          std::chrono::nanoseconds(time.tv_nsec));
}

class MmsgIo final : public DatagramIo {
 public:
  explicit MmsgIo(int socket) : socket_(socket) {
    SetSocketOption(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    SetSocketOption(socket, SOL_UDP, UDP_GRO, 1);
    const MutableByteSpan storage = storage_.Prepare(kDatagramBatchSize * kStrideBytes);
    for (size_t index = 0; index < kDatagramBatchSize; ++index) {
      vectors_[index] = {&storage[index * kStrideBytes], kMaxMessageBytes};
      messages_[index].msg_hdr = {.msg_name = senders_[index].Get(),
                                  .msg_namelen = SocketAddress::kCapacity,
                                  .msg_iov = &vectors_[index],
                                  .msg_iovlen = 1,
                                  .msg_control = &controls_[index],
                                  .msg_controllen = sizeof(ControlBuffer)};
    }
  }

  void Send(std::span<mmsghdr> messages) override { SendDatagrams(socket_, messages); }

  bool Receive(Receiver receiver) override {
    const int count = recvmmsg(socket_, messages_.data(), messages_.size(), 0, nullptr);
    received_.clear();
    for (int index = 0; index < count; ++index) SplitMessage(index);
    if (!received_.empty()) receiver(received_);
    return std::cmp_equal(count, kDatagramBatchSize);
  }

 private:
  void SplitMessage(int index) {
    msghdr& header = messages_[index].msg_hdr;
    const ReceiveTimestamp timestamp = ReadTimestamp(header);
    const size_t segment_bytes = ReadControlValue<int>(header, SOL_UDP, UDP_GRO);
    header.msg_controllen = sizeof(ControlBuffer);
    ByteSpan rest(static_cast<const uint8_t*>(vectors_[index].iov_base), messages_[index].msg_len);
    while (!rest.empty()) {
      const size_t size = segment_bytes == 0 ? rest.size() : std::min(segment_bytes, rest.size());
      if (size <= kMaxDatagramBytes)
        received_.push_back({senders_[index], rest.first(size), timestamp});
      rest = rest.subspan(size);
    }
  }

  int socket_;
  ByteQueue storage_;
  std::vector<Message> received_;
  std::array<SocketAddress, kDatagramBatchSize> senders_;
  std::array<iovec, kDatagramBatchSize> vectors_{};
  std::array<ControlBuffer, kDatagramBatchSize> controls_{};
  std::array<mmsghdr, kDatagramBatchSize> messages_{};
};

// Linux refuses to split a message on an IPsec route, on a device without checksum offload, and
// if the path's MTU has fallen below a segment.
void SendSegmentsSeparately(int socket, msghdr& header) {
  const size_t segment_bytes = ReadControlValue<uint16_t>(header, SOL_UDP, UDP_SEGMENT);
  const iovec& vector = *header.msg_iov;
  for (size_t offset = 0; segment_bytes > 0 && offset < vector.iov_len; offset += segment_bytes) {
    sendto(socket, static_cast<const uint8_t*>(vector.iov_base) + offset,
           std::min(segment_bytes, vector.iov_len - offset), 0,
           static_cast<const sockaddr*>(header.msg_name), header.msg_namelen);
  }
}

}  // namespace

// An error applies to the first message only, which is skipped.
void SendDatagrams(int socket, std::span<mmsghdr> messages) {
  while (!messages.empty()) {
    const int count = sendmmsg(socket, messages.data(), messages.size(), 0);
    if (count < 0 && errno != EAGAIN) SendSegmentsSeparately(socket, messages.front().msg_hdr);
    messages = messages.subspan(std::max(count, 1));
  }
}

std::unique_ptr<DatagramIo> CreateMmsgIo(int socket) { return std::make_unique<MmsgIo>(socket); }

}  // namespace cutover
