#pragma once

#include <sys/socket.h>

#include <array>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "datagram/datagram.h"
#include "datagram/datagram_io.h"

namespace cutover {

// Copies of datagrams for one system call, in up to kDatagramBatchSize messages. The fragments of a
// record share a message, which the kernel or the device splits (UDP_SEGMENT).
class DatagramBatch {
 public:
  using SendFunction = std::function<void(std::span<mmsghdr>)>;

  bool IsEmpty() const { return count_ == 0; }
  bool IsFull() const { return count_ == kDatagramBatchSize; }

  void Add(const SocketAddress& to, const DatagramHeader& header, ByteSpan payload);

  // Leaves the batch empty.
  void Send(const SendFunction& send);

 private:
  struct Message {
    SocketAddress to;
    DatagramHeader first_header;
    uint16_t segment_bytes = 0;
    iovec vector{};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t))> control{};

    bool CanAppend(const DatagramHeader& header, size_t size_bytes) const;
  };

  size_t count_ = 0;
  ByteQueue bytes_;
  std::array<Message, kDatagramBatchSize> messages_;
};

}  // namespace cutover
