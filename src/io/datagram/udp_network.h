#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "datagram/datagram_handshaker.h"
#include "datagram/datagram_socket.h"
#include "datagram/io_thread_pool.h"
#include "event_loop/mailbox.h"
#include "session/session_network.h"
#include "socket/endpoint.h"

namespace cutover {

// Packets as DTLS records in UDP datagrams. An established session has no timers and no
// retransmission, so traffic flows as soon as a partition heals.
class UdpNetwork final : public SessionNetwork {
 public:
  // `endpoint` must outlive the network, and `io` works on its data socket. `handshake_thread` must
  // not have started, and must be stopped before the network is destroyed.
  UdpNetwork(EventLoop& loop, const BoundEndpoint& endpoint, std::unique_ptr<DatagramIo> io,
             LocalHost& local, LoopThread& handshake_thread, Resolver& resolver);

  void Flush() override;
  Duration GetReceiveDelay() const override;
  bool HasReceiveTimestamp() const override { return timestamp_ != ReceiveTimestamp(); }
  IoThreadPool& GetIoThreads() { return io_threads_; }

 private:
  class UdpSession;

  void Connect(const HostRef& target) override;
  void AdoptSession(EstablishedDatagramSession established);
  std::vector<std::shared_ptr<SessionCodec>> ListCodecs() const;
  UdpSession* FindSession(const DatagramHeader& header) const;
  void PrefetchSessions(std::span<const ReceivedDatagram> datagrams) const;
  void HandleDatagrams(std::span<const ReceivedDatagram> datagrams);
  void HandleUnknownSession(const ReceivedDatagram& datagram);
  void HandleProbeAnswer(const DatagramHeader& header);
  void HandleBatch(const PacketBatch& batch);
  void DeliverPackets(const PacketBatch& batch);
  void DiscardWakeDatagrams();

  const EventLoop& loop_;
  LoopThread& handshake_thread_;
  Mailbox mailbox_;
  DatagramSocket socket_;
  IoThreadPool io_threads_;
  int wake_socket_;
  FdWatch wake_watch_;
  DatagramHandshaker handshaker_;
  // The server of a handshake can send before its last reply has reached this thread.
  std::deque<StoredDatagram> early_datagrams_;
  ByteQueue joined_record_;
  // What this thread has decrypted and not yet delivered.
  PacketBatch batch_;
  std::vector<ReceivedPacket> packets_;
  // Of the packet that is being delivered.
  ReceiveTimestamp timestamp_;
};

}  // namespace cutover
