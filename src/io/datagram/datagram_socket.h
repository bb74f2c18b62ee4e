#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "datagram/datagram.h"
#include "datagram/datagram_io.h"
#include "datagram/datagram_writer.h"
#include "event_loop/delay_queue.h"
#include "event_loop/event_loop.h"
#include "session/local_host.h"
#include "socket/socket_address.h"

namespace cutover {

struct ReceivedDatagram {
  DatagramPeer from;
  DatagramHeader header;
  ByteSpan payload;
  ReceiveTimestamp timestamp;
};

// A ReceivedDatagram that owns its payload.
class StoredDatagram {
 public:
  explicit StoredDatagram(const ReceivedDatagram& datagram)
      : datagram_(datagram), payload_(AsText(datagram.payload)) {}

  ReceivedDatagram GetView() const {
    return {datagram_.from, datagram_.header, AsBytes(payload_), datagram_.timestamp};
  }

 private:
  ReceivedDatagram datagram_;
  std::string payload_;
};

// A UDP socket that sends and receives in batches, and applies the injected link faults. It belongs
// to the thread of its loop.
class DatagramSocket {
 public:
  using Receiver = std::function<void(std::span<const ReceivedDatagram>)>;

  // `io` works on `socket`, which must outlive this object. What `receiver` queues is transmitted
  // by the writer's next Flush.
  DatagramSocket(EventLoop& loop, int socket, std::unique_ptr<DatagramIo> io,
                 const LocalHost& local, FdWatch::Priority priority, Receiver receiver);

  DatagramWriter& GetWriter() { return writer_; }

  // Reads now. Returns true if more may be waiting.
  bool ReceiveBatch();
  // While it is paused, only ReceiveBatch reads.
  void SetPaused(bool is_paused);

 private:
  void ReceiveBatches(EventLoop& loop);
  bool ApplyInboundFault(const ReceivedDatagram& datagram);
  void Deliver(std::span<const DatagramIo::Message> messages);

  std::unique_ptr<DatagramIo> io_;
  const LocalHost& local_;
  Receiver receiver_;
  bool is_paused_ = false;
  FdWatch watch_;
  DelayQueue delay_queue_;
  DatagramWriter writer_;
  std::vector<ReceivedDatagram> received_;
};

// The largest UDP payload that reaches `address` without IP fragmentation.
size_t GetMaxDatagramBytes(const SocketAddress& address, size_t max_mtu);

}  // namespace cutover
