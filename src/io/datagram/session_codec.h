#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>

#include "datagram/datagram_handshaker.h"
#include "datagram/packet_batch.h"
#include "datagram/reassembler.h"
#include "datagram/record_sequencer.h"

namespace cutover {

// Converts between the packets and the datagrams of one session. It is thread-safe, but its lock is
// contended only while the session moves between the host loop and an I/O thread.
class SessionCodec : public std::enable_shared_from_this<SessionCodec> {
 public:
  SessionCodec(EstablishedDatagramSession established, size_t datagram_bytes);

  uint64_t GetId() const { return id_; }
  HostId GetPeerId() const { return session_.peer.id; }
  // The caller may use only the thread-safe methods of its TlsSession.
  const Session& GetState() const { return session_; }
  // Only for the thread that calls SetAddress.
  const DatagramPeer& GetPeer() const { return peer_; }

  void SetAddress(const SocketAddress& address);
  void SetDatagramBytes(size_t size_bytes) { datagram_bytes_ = size_bytes; }
  // Does nothing while another thread uses the session.
  void ReleaseBuffers();

  void Encode(ByteSpan packet, bool is_urgent, DatagramWriter& writer);

  // Removes the leading packet datagrams of this session from `datagrams`, and appends the packets
  // that they complete to `batch`. `buffer` is scratch space.
  void Decode(std::span<const ReceivedDatagram>& datagrams, TimePoint now, ByteQueue& buffer,
              PacketBatch& batch);

 private:
  void Decrypt(ByteSpan record, ReceiveTimestamp timestamp, PacketBatch& batch);

  const uint64_t id_;
  const Session session_;
  std::atomic<size_t> datagram_bytes_;
  // Guards the TLS state, and changes to the members below.
  std::mutex mutex_;
  DatagramPeer peer_;
  uint32_t packet_count_ = 0;
  RecordSequencer sequencer_;
  Reassembler reassembler_;
};

}  // namespace cutover
