#include "datagram/datagram_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstddef>
#include <cstring>

namespace cutover {
namespace {

// Linux's limits: UDP_MAX_SEGMENTS before version 6.9, and the length field of an IP packet.
constexpr size_t kMaxSegmentCount = 64;
constexpr size_t kMaxMessageBytes = 65000;
// Padding takes at most one in this many bytes.
constexpr size_t kPaddingDivisor = 32;

}  // namespace

bool DatagramBatch::Message::CanAppend(const DatagramHeader& header, size_t size_bytes,
                                       bool allows_padding) const {
  const size_t missing_bytes = GetMissingBytes();
  return header.type == DatagramType::kPacket && first_header.type == DatagramType::kPacket &&
         header.session_id == first_header.session_id && size_bytes <= segment_bytes &&
         segment_count < kMaxSegmentCount &&
         vector.iov_len + missing_bytes + size_bytes <= kMaxMessageBytes &&
         (allows_padding ? padding_bytes + missing_bytes <= vector.iov_len / kPaddingDivisor
                         : missing_bytes == 0 && header.sequence == first_header.sequence);
}

void DatagramBatch::PadLastSegment(Message& message) {
  const size_t size_bytes = message.GetMissingBytes();
  if (size_bytes == 0) return;
  const MutableByteSpan padding = bytes_.Extend(size_bytes);
  std::ranges::fill(padding, 0);
  padding.front() = kPaddingMarker;
  bytes_.GetMutableBytes().last(message.segment_bytes)[offsetof(DatagramHeader, type)] =
      static_cast<uint8_t>(DatagramType::kPaddedPacket);
  message.padding_bytes += size_bytes;
  message.vector.iov_len += size_bytes;
}

void DatagramBatch::Add(const SocketAddress& to, const DatagramHeader& header, ByteSpan payload,
                        bool allows_padding) {
  const size_t size_bytes = sizeof(header) + payload.size();
  if (!IsEmpty() && messages_[count_ - 1].CanAppend(header, size_bytes, allows_padding)) {
    PadLastSegment(messages_[count_ - 1]);
  } else {
    messages_.at(count_++) = {to, header, static_cast<uint16_t>(size_bytes)};
  }
  bytes_.Append(GetRecordBytes(header));
  bytes_.Append(payload);
  Message& message = messages_[count_ - 1];
  ++message.segment_count;
  message.vector.iov_len += size_bytes;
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
