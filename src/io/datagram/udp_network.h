#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "datagram/datagram_handshaker.h"
#include "datagram/datagram_socket.h"
#include "datagram/send_thread.h"
#include "event_loop/mailbox.h"
#include "session/session_network.h"
#include "socket/endpoint.h"
#include "system/contention_monitor.h"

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

 private:
  class UdpSession;

  // The server of a handshake can send before its last reply has reached this thread.
  struct EarlyDatagram {
    DatagramHeader header;
    std::string payload;
  };

  void Connect(const HostRef& target) override;
  bool ShouldUseSendThread(size_t packet_bytes);
  void AdoptSession(EstablishedDatagramSession established);
  void HandleUnknownSession(const DatagramPeer& from, const DatagramHeader& header,
                            ByteSpan payload);
  void HandleProbeAnswer(const DatagramHeader& header);
  void HandleFragment(const std::shared_ptr<UdpSession>& session, const DatagramHeader& header,
                      ByteSpan fragment);
  std::shared_ptr<UdpSession> FindSession(const DatagramHeader& header) const;
  void PrefetchSessions(std::span<const ReceivedDatagram> datagrams) const;
  void HandleDatagrams(std::span<const ReceivedDatagram> datagrams);
  void HandleDatagram(const DatagramPeer& from, const DatagramHeader& header, ByteSpan payload);
  void HandleRecord(const std::shared_ptr<UdpSession>& session, ByteSpan record);
  void DeliverPackets();
  void DiscardWakeDatagrams();

  const EventLoop& loop_;
  LoopThread& handshake_thread_;
  Mailbox mailbox_;
  DatagramSocket socket_;
  SendThread send_thread_;
  ContentionMonitor contention_;
  int wake_socket_;
  FdWatch wake_watch_;
  DatagramHandshaker handshaker_;
  std::deque<EarlyDatagram> early_datagrams_;
  ByteQueue joined_record_;
  // The decrypted packets of one batch, their bytes, and the session of each.
  std::vector<ReceivedPacket> packets_;
  ByteQueue packet_bytes_;
  std::vector<std::shared_ptr<UdpSession>> packet_sessions_;
  std::vector<ReceiveTimestamp> packet_timestamps_;
  // Of the datagram or packet that is being handled.
  ReceiveTimestamp timestamp_;
};

}  // namespace cutover
