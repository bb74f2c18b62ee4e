#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "transport/datagram_batch.h"
#include "transport/loop_thread.h"

namespace cutover {

// Sends datagrams in order and in batches. A thread that has no time to spare can leave the system
// calls, a quarter of a busy host's work, to a second thread (journal/catch-up.md). The methods
// belong to one thread.
class DatagramSender {
 public:
  // `io` works on `socket`, and both must outlive this object.
  DatagramSender(int socket, DatagramIo& io) : socket_(socket), io_(io) {}

  DatagramBatch& GetBatch() { return batches_.at(handed_over_count_ % batches_.size()); }

  // Sends the batch. It waits only if the second thread is a whole ring of batches behind.
  void Flush(bool prefers_second_thread);

 private:
  void HandOver();

  int socket_;
  DatagramIo& io_;
  std::array<DatagramBatch, 4> batches_;
  uint32_t handed_over_count_ = 0;
  std::atomic<uint32_t> sent_count_ = 0;
  // Both are created on first use. The thread ends first.
  std::unique_ptr<DatagramIo> thread_io_;
  std::unique_ptr<LoopThread> thread_;
};

}  // namespace cutover
