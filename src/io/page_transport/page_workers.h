#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "event_loop/loop_thread.h"
#include "page_transport/page_receiver.h"
#include "page_transport/page_sender.h"

namespace cutover {

// A page thread, and the connections that only its tasks may touch.
struct PageWorker {
  PageWorker(const char* name, ThreadPriority priority) : thread(name, priority) {}

  LoopThread thread;
  SplicePipe pipe;
  PageDecoder decoder;
  std::map<uint64_t, PageSender> senders;
  std::map<uint64_t, PageReceiver> receivers;
};

// A host's page threads. Each starts with its first connection. Urgent connections have a thread of
// their own at normal priority, so that their batches never wait for a large one. That thread also
// takes the connections of a worker whose thread cannot be created. Thread-safe.
class PageWorkers {
 public:
  explicit PageWorkers(bool uses_tls);
  PageWorkers(const PageWorkers&) = delete;
  PageWorkers& operator=(const PageWorkers&) = delete;
  ~PageWorkers() { Stop(); }

  // How many connections to one host the bandwidth limit can keep busy.
  size_t GetMaxConnectionCount() const { return max_connection_count_; }
  void SetBandwidthLimit(uint64_t bytes_per_second);

  // The worker for a new connection.
  PageWorker& SelectWorker(Purpose purpose);
  uint64_t CreateConnectionId() { return ++last_connection_id_; }

  void Stop();

 private:
  PageWorker urgent_worker_{"urgent-pages", ThreadPriority::kNormal};
  std::vector<std::unique_ptr<PageWorker>> workers_;
  std::atomic<size_t> max_connection_count_;
  std::atomic<size_t> selection_count_ = 0;
  std::atomic<uint64_t> last_connection_id_ = 0;
};

}  // namespace cutover
