#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/random.h"
#include "datagram/datagram_batch.h"
#include "event_loop/delay_queue.h"
#include "session/local_host.h"

namespace cutover {

// A remote host and its address.
struct DatagramPeer {
  HostId id{};
  SocketAddress address;
  // It has Feature::kPaddedDatagrams.
  bool accepts_padding = false;
};

// Sends datagrams in batches, and applies the injected outbound faults. It belongs to the thread of
// its timers. Several writers may share a socket.
class DatagramWriter {
 public:
  // `send` works on `socket`, which must outlive this object.
  DatagramWriter(TimerQueue& timers, int socket, DatagramBatch::SendFunction send,
                 const LocalHost& local);

  // Copies the datagram, and fills in its sender. A full batch is sent.
  void Queue(const DatagramPeer& to, DatagramHeader header, ByteSpan payload);

  // Splits `payload` into datagrams of at most `max_datagram_bytes`, each with a copy of `prefix`.
  void QueueFragments(const DatagramPeer& to, DatagramHeader header, ByteSpan payload,
                      size_t max_datagram_bytes, ByteSpan prefix = {});

  // Makes the next Flush end with a datagram that wakes `peer`.
  void RequestWake(const DatagramPeer& peer);

  // Datagrams that the kernel refuses are lost.
  void Flush();

  // Space in which a caller can build a payload.
  ByteQueue& GetScratchBuffer() { return scratch_buffer_; }

 private:
  void QueueWithFault(const DatagramPeer& to, const LinkFault& fault, DatagramHeader header,
                      ByteSpan payload);
  void AddToBatch(const DatagramPeer& to, const DatagramHeader& header, ByteSpan payload);
  void SendBatch();

  DatagramBatch::SendFunction send_;
  const LocalHost& local_;
  DelayQueue delay_queue_;
  Random loss_random_;
  std::vector<DatagramPeer> peers_to_wake_;
  ByteQueue scratch_buffer_;
  DatagramBatch batch_;
};

}  // namespace cutover
