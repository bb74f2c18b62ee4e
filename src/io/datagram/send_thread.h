#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "datagram/datagram_writer.h"
#include "event_loop/loop_thread.h"

namespace cutover {

// Turns packets into datagrams. It must allow calls from any thread.
class PacketEncoder {
 public:
  virtual ~PacketEncoder() = default;

  virtual void EncodePacket(ByteSpan packet, bool is_urgent, DatagramWriter& writer) = 0;
};

// Encrypts and sends packets, in order, for a host loop that has no time to spare. That is over a
// third of a busy host's work (journal/catch-up.md). The methods belong to the host loop.
class SendThread {
 public:
  // `socket` must outlive this object.
  SendThread(int socket, const LocalHost& local);
  SendThread(const SendThread&) = delete;
  SendThread& operator=(const SendThread&) = delete;
  ~SendThread() { thread_.Stop(); }

  // True once every packet has been sent, so that one that is sent another way overtakes none.
  bool IsIdle() const {
    return sent_count_ == posted_count_ && batches_.at(GetOpenIndex()).packets.empty();
  }

  // Copies the packet. Both wait only if the thread is a whole ring of batches behind.
  void Queue(std::shared_ptr<PacketEncoder> encoder, ByteSpan packet, bool is_urgent);
  void Flush();

 private:
  struct Packet {
    std::shared_ptr<PacketEncoder> encoder;
    size_t size_bytes = 0;
    bool is_urgent = false;
  };

  struct Batch {
    std::vector<Packet> packets;
    ByteQueue bytes;
  };

  size_t GetOpenIndex() const { return posted_count_ % batches_.size(); }
  void SendBatch(Batch& batch);

  std::array<Batch, 8> batches_;
  uint32_t posted_count_ = 0;
  std::atomic<uint32_t> sent_count_ = 0;
  LoopThread thread_{"send", ThreadPriority::kNormal};
  DatagramWriter writer_;
};

}  // namespace cutover
