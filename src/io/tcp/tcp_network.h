#pragma once

#include <memory>
#include <vector>

#include "event_loop/delay_queue.h"
#include "event_loop/mailbox.h"
#include "session/session_network.h"
#include "tcp/stream_handshaker.h"

namespace cutover {

// Packets on one TLS connection per pair of hosts, each preceded by its 16-bit size.
class TcpNetwork final : public SessionNetwork {
 public:
  // `handshake_thread` must be stopped before the network is destroyed.
  TcpNetwork(EventLoop& loop, LocalHost& local, LoopThread& handshake_thread,
             StreamHandshaker& handshaker);

  // Takes a connection that either side opened. Thread-safe.
  void AddStream(const StreamHandshaker::StreamPtr& stream);

  void Flush() override;

 private:
  class TcpSession;

  void Connect(const HostRef& target) override;

  EventLoop& loop_;
  LocalHost& local_;
  LoopThread& handshake_thread_;
  StreamHandshaker& handshaker_;
  Mailbox mailbox_;
  DelayQueue delay_queue_;
  std::vector<std::shared_ptr<TcpSession>> sessions_to_flush_;
  ByteQueue frame_;
};

}  // namespace cutover
