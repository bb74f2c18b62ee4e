#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/random.h"
#include "transport/datagram.h"
#include "transport/datagram_io.h"
#include "transport/datagram_sender.h"
#include "transport/delay_queue.h"
#include "transport/event_loop.h"
#include "transport/local_host.h"
#include "transport/socket_address.h"

namespace cutover {

// A remote host and its address.
struct DatagramPeer {
  HostId id{};
  SocketAddress address;
};

struct ReceivedDatagram {
  DatagramPeer from;
  DatagramHeader header;
  ByteSpan payload;
};

// A UDP socket that sends and receives in batches, and applies the injected link faults. It belongs
// to the thread of its loop.
class DatagramSocket {
 public:
  using Receiver = std::function<void(std::span<const ReceivedDatagram>)>;

  // `io` works on `socket`, which must outlive this object. What `receiver` queues is transmitted
  // by the next Flush.
  DatagramSocket(EventLoop& loop, int socket, std::unique_ptr<DatagramIo> io,
                 const LocalHost& local, FdWatch::Priority priority, Receiver receiver);

  // Copies the datagram, and fills in its sender. A full queue is flushed.
  void Queue(const DatagramPeer& to, DatagramHeader header, ByteSpan payload);

  // Datagrams that the kernel refuses are lost.
  void Flush();

 private:
  bool ApplyOutboundFault(const DatagramPeer& to, const DatagramHeader& header, ByteSpan payload);
  bool ApplyInboundFault(const ReceivedDatagram& datagram);
  void Deliver(std::span<const DatagramIo::Message> messages);

  const EventLoop& loop_;
  int socket_;
  std::unique_ptr<DatagramIo> io_;
  const LocalHost& local_;
  Receiver receiver_;
  FdWatch watch_;
  DelayQueue delay_queue_;
  Random loss_random_;

  DatagramSender sender_;
  std::vector<ReceivedDatagram> received_;
};

// The largest UDP payload that reaches `address` without IP fragmentation.
size_t GetMaxDatagramBytes(const SocketAddress& address, size_t max_mtu);

}  // namespace cutover
