#include "datagram/session_codec.h"

#include <utility>

#include "base/feature.h"
#include "channel/network.h"

namespace cutover {

SessionCodec::SessionCodec(EstablishedDatagramSession established, size_t datagram_bytes)
    : id_(established.id),
      session_(std::move(established.session)),
      datagram_bytes_(datagram_bytes),
      peer_{session_.peer.id, established.address,
            session_.features.Has(Feature::kPaddedDatagrams)} {}

void SessionCodec::SetAddress(const SocketAddress& address) {
  const std::scoped_lock lock(mutex_);
  peer_.address = address;
}

void SessionCodec::ReleaseBuffers() {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) session_.tls->ReleaseBuffers();
}

void SessionCodec::Encode(ByteSpan packet, bool is_urgent, DatagramWriter& writer) {
  ByteQueue& record = writer.GetScratchBuffer();
  record.Clear();
  DatagramHeader header{.type = DatagramType::kPacket, .session_id = id_};
  DatagramPeer peer;
  {
    const std::scoped_lock lock(mutex_);
    if (!session_.tls->Encrypt(packet, record)) return;
    header.sequence = ++packet_count_;
    peer = peer_;
  }
  writer.QueueFragments(peer, header, record.GetBytes(), datagram_bytes_);
  if (is_urgent) writer.RequestWake(peer);
}

void SessionCodec::Decode(std::span<const ReceivedDatagram>& datagrams, TimePoint now,
                          ByteQueue& buffer, PacketBatch& batch) {
  const std::scoped_lock lock(mutex_);
  for (; !datagrams.empty(); datagrams = datagrams.subspan(1)) {
    const ReceivedDatagram& datagram = datagrams.front();
    const DatagramHeader& header = datagram.header;
    if (header.type != DatagramType::kPacket || header.session_id != id_ ||
        header.sender != GetPeerId()) {
      return;
    }
    const std::optional<ByteSpan> joined =
        header.fragment_count == 1 ? datagram.payload
                                   : reassembler_.AddFragment(header, datagram.payload, buffer);
    if (!joined.has_value()) continue;
    sequencer_.Add(header.sequence, *joined, now,
                   [&](ByteSpan record) { Decrypt(record, datagram.timestamp, batch); });
  }
}

void SessionCodec::Decrypt(ByteSpan record, ReceiveTimestamp timestamp, PacketBatch& batch) {
  const std::optional<size_t> size =
      session_.tls->Decrypt(record, batch.bytes.Prepare(kMaxRecordBytes));
  if (!size.has_value()) {
    batch.failed_sessions.push_back(shared_from_this());
  } else if (*size > 0 && *size <= kMaxPacketBytes) {
    batch.bytes.Commit(*size);
    batch.packets.push_back({.session = shared_from_this(),
                             .size_bytes = static_cast<uint32_t>(*size),
                             .timestamp = timestamp});
  }
}

}  // namespace cutover
