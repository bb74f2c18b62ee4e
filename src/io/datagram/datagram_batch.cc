#include "datagram/datagram_batch.h"

#include <netinet/udp.h>

#include <cstring>

namespace cutover {

// Only the last segment may be shorter than the first.
bool DatagramBatch::Message::CanAppend(const DatagramHeader& header, size_t size_bytes) const {
  return header.type == DatagramType::kPacket && first_header.type == DatagramType::kPacket &&
         header.session_id == first_header.session_id && header.sequence == first_header.sequence &&
         size_bytes <= segment_bytes && vector.iov_len % segment_bytes == 0;
}

void DatagramBatch::Add(const SocketAddress& to, const DatagramHeader& header, ByteSpan payload) {
  bytes_.Append(GetRecordBytes(header));
  bytes_.Append(payload);
  const size_t size_bytes = sizeof(header) + payload.size();
  if (IsEmpty() || !messages_[count_ - 1].CanAppend(header, size_bytes)) {
    messages_.at(count_++) = {to, header, static_cast<uint16_t>(size_bytes)};
  }
  messages_[count_ - 1].vector.iov_len += size_bytes;
}

void DatagramBatch::Send(const SendFunction& send) {
  std::array<mmsghdr, kDatagramBatchSize> headers;
  auto* next = const_cast<uint8_t*>(bytes_.GetBytes().data());
  for (size_t index = 0; index < count_; ++index) {
    Message& message = messages_[index];
    message.vector.iov_base = next;
    next += message.vector.iov_len;
    msghdr& header = headers[index].msg_hdr;
    header = {.msg_name = message.to.Get(),
              .msg_namelen = message.to.GetSize(),
              .msg_iov = &message.vector,
              .msg_iovlen = 1};
    if (message.vector.iov_len == message.segment_bytes) continue;
    header.msg_control = message.control.data();
    header.msg_controllen = message.control.size();
    cmsghdr* const control = CMSG_FIRSTHDR(&header);
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    control->cmsg_len = CMSG_LEN(sizeof(message.segment_bytes));
    std::memcpy(CMSG_DATA(control), &message.segment_bytes, sizeof(message.segment_bytes));
  }
  send(std::span(headers).first(count_));
  count_ = 0;
  bytes_.Clear();
}

}  // namespace cutover
