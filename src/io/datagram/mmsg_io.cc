#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "datagram/datagram.h"
#include "datagram/datagram_io.h"

namespace cutover {
namespace {

class MmsgIo final : public DatagramIo {
 public:
  explicit MmsgIo(int socket) : socket_(socket) {
    const MutableByteSpan storage = storage_.Prepare(kDatagramBatchSize * kMaxDatagramBytes);
    for (size_t index = 0; index < kDatagramBatchSize; ++index) {
      vectors_[index] = {&storage[index * kMaxDatagramBytes], kMaxDatagramBytes};
      messages_[index].msg_hdr = {.msg_name = received_[index].from.Get(),
                                  .msg_namelen = SocketAddress::kCapacity,
                                  .msg_iov = &vectors_[index],
                                  .msg_iovlen = 1};
    }
  }

  void Send(std::span<mmsghdr> messages) override { SendDatagrams(socket_, messages); }

  bool Receive(Receiver receiver) override {
    for (size_t total = 0; total < kMaxDatagramsPerDispatch; total += kDatagramBatchSize) {
      const int count = recvmmsg(socket_, messages_.data(), messages_.size(), 0, nullptr);
      for (int index = 0; index < count; ++index) {
        const mmsghdr& message = messages_[index];
        const bool is_truncated = (message.msg_hdr.msg_flags & MSG_TRUNC) != 0;
        received_[index].bytes = {static_cast<const uint8_t*>(vectors_[index].iov_base),
                                  is_truncated ? 0 : message.msg_len};
      }
      if (count > 0) receiver(std::span(received_).first(count));
      if (std::cmp_less(count, kDatagramBatchSize)) return false;
    }
    return true;
  }

 private:
  int socket_;
  ByteQueue storage_;
  std::array<Message, kDatagramBatchSize> received_;
  std::array<iovec, kDatagramBatchSize> vectors_{};
  std::array<mmsghdr, kDatagramBatchSize> messages_{};
};

}  // namespace

// An error applies to the first message only, which is skipped.
void SendDatagrams(int socket, std::span<mmsghdr> messages) {
  while (!messages.empty()) {
    const int count = sendmmsg(socket, messages.data(), messages.size(), 0);
    messages = messages.subspan(std::max(count, 1));
  }
}

std::unique_ptr<DatagramIo> CreateMmsgIo(int socket) { return std::make_unique<MmsgIo>(socket); }

}  // namespace cutover
