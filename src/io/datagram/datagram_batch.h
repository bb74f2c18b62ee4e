#pragma once

#include <sys/socket.h>

#include <array>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "datagram/datagram.h"
#include "datagram/datagram_io.h"

namespace cutover {

// Copies of up to kDatagramBatchSize datagrams, for one system call.
class DatagramBatch {
 public:
  using SendFunction = std::function<void(std::span<mmsghdr>)>;

  bool IsEmpty() const { return count_ == 0; }
  bool IsFull() const { return count_ == kDatagramBatchSize; }

  void Add(const SocketAddress& to, const DatagramHeader& header, ByteSpan payload) {
    bytes_.Append(GetRecordBytes(header));
    bytes_.Append(payload);
    addresses_.at(count_) = to;
    vectors_.at(count_++).iov_len = sizeof(header) + payload.size();
  }

  // Leaves the batch empty.
  void Send(const SendFunction& send) {
    std::array<mmsghdr, kDatagramBatchSize> messages;
    auto* next = const_cast<uint8_t*>(bytes_.GetBytes().data());
    for (size_t index = 0; index < count_; ++index) {
      vectors_[index].iov_base = next;
      next += vectors_[index].iov_len;
      messages[index].msg_hdr = {.msg_name = addresses_[index].Get(),
                                 .msg_namelen = addresses_[index].GetSize(),
                                 .msg_iov = &vectors_[index],
                                 .msg_iovlen = 1};
    }
    send(std::span(messages).first(count_));
    count_ = 0;
    bytes_.Clear();
  }

 private:
  size_t count_ = 0;
  ByteQueue bytes_;
  std::array<iovec, kDatagramBatchSize> vectors_{};
  std::array<SocketAddress, kDatagramBatchSize> addresses_;
};

}  // namespace cutover
