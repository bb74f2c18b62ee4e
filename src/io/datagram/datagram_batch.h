#pragma once

#include <sys/socket.h>

#include <array>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "datagram/datagram.h"
#include "datagram/datagram_io.h"

namespace cutover {

// Copies of datagrams for one system call, in up to kDatagramBatchSize messages. A session's
// consecutive datagrams share a message, which the kernel or the device splits (UDP_SEGMENT). Only
// the last of a message may be shorter than the first, so the end of a record needs padding.
class DatagramBatch {
 public:
  using SendFunction = std::function<void(std::span<mmsghdr>)>;

  bool IsEmpty() const { return count_ == 0; }
  bool IsFull() const { return count_ == kDatagramBatchSize || bytes_.GetSize() >= kFullBytes; }

  void Add(const SocketAddress& to, const DatagramHeader& header, ByteSpan payload,
           bool allows_padding);

  // Leaves the batch empty.
  void Send(const SendFunction& send);

 private:
  // The kernel then copies them from the cache.
  static constexpr size_t kFullBytes = 256 << 10;

  struct Message {
    SocketAddress to;
    DatagramHeader first_header;
    uint16_t segment_bytes = 0;
    uint16_t segment_count = 0;
    size_t padding_bytes = 0;
    iovec vector{};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t))> control{};

    // What its last segment lacks of the full size.
    size_t GetMissingBytes() const {
      return (size_t{segment_count} * segment_bytes) - vector.iov_len;
    }
    bool CanAppend(const DatagramHeader& header, size_t size_bytes, bool allows_padding) const;
  };

  void PadLastSegment(Message& message);

  size_t count_ = 0;
  ByteQueue bytes_;
  std::array<Message, kDatagramBatchSize> messages_;
};

}  // namespace cutover
