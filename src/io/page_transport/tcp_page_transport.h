#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "event_loop/delay_queue.h"
#include "event_loop/mailbox.h"
#include "page_transport/page_compressor.h"
#include "page_transport/page_workers.h"
#include "tcp/stream_handshaker.h"

namespace cutover {

// Assigns batches to connections, and connections to page threads. Each destination gets one
// connection for urgent batches, and more ordinary ones the more memory goes to it.
class TcpPageTransport final : public PageTransport {
 public:
  // `handshake_thread` must be stopped before the transport is destroyed.
  TcpPageTransport(EventLoop& loop, LocalHost& local, LoopThread& handshake_thread,
                   StreamHandshaker& handshaker);

  // Takes an accepted page connection. Thread-safe.
  void AddStream(const StreamHandshaker::StreamPtr& stream);

  void Connect(const HostRef& to) override;
  void Send(const HostRef& to, PageBatch batch, Callback done) override;
  bool HasUnsentBatch(const HostRef& to) const override;
  bool CanCompress(const HostRef& to) override;
  void Compress(std::shared_ptr<PageCompression> compression) override;
  void CancelSending(AttemptId attempt) override;
  void StartReceiving(AttemptId attempt, HostId source,
                      std::shared_ptr<GuestMemory> memory) override;
  void StopReceiving(AttemptId attempt) override;
  void SetBandwidthLimit(uint64_t bytes_per_second) override;
  uint64_t GetBandwidthLimit() const override { return bandwidth_limit_; }

 private:
  // A host's id and incarnation.
  using DestinationKey = std::pair<HostId, uint64_t>;

  struct Connection {
    uint64_t id = 0;
    Purpose purpose = Purpose::kPages;
    PageWorker* worker = nullptr;
    bool is_established = false;
    uint64_t pending_page_count = 0;
    // The huge page in which the connection's last batch ended.
    std::pair<AttemptId, uint64_t> last_region;
  };

  struct Destination {
    HostRef host;
    std::vector<Connection> connections;
    std::shared_ptr<PagePath> path = std::make_shared<PagePath>();
    uint64_t sent_bytes = 0;
    TimePoint last_use_time;
  };

  struct PendingBatch {
    DestinationKey destination;
    uint64_t connection_id = 0;
    std::shared_ptr<OutboundBatch> outbound;
    // Null once cancelled.
    Callback done;
  };

  Destination& UseDestination(const HostRef& host);
  Connection* FindConnection(const HostRef& host, uint64_t connection_id);
  Connection& SelectConnection(Destination& destination, const PageBatch& batch) const;
  bool NeedsAnotherConnection(const Destination& destination, const PageBatch& batch) const;
  // Clears `batch.records_hashes` if the destination or the host's memory does not allow it.
  std::shared_ptr<BlockHashTable> PrepareHashes(const Destination& destination, PageBatch& batch);
  void OpenConnection(Destination& destination, Purpose purpose);
  PageSender::Callbacks CreateCallbacks(const HostRef& host, uint64_t connection_id);
  void FinishBatch(uint64_t batch_id, const absl::StatusOr<uint64_t>& result);
  void FailConnection(const HostRef& host, uint64_t connection_id, const absl::Status& status);
  void CloseIdleDestinations();

  EventLoop& loop_;
  LocalHost& local_;
  LoopThread& handshake_thread_;
  StreamHandshaker& handshaker_;
  Mailbox mailbox_;
  DelayQueue delayed_results_;
  Timer idle_timer_;
  std::map<DestinationKey, Destination> destinations_;
  std::map<uint64_t, PendingBatch> pending_batches_;
  uint64_t last_batch_id_ = 0;
  uint64_t bandwidth_limit_ = 0;
  PageCompressor compressor_;
  std::map<AttemptId, std::shared_ptr<BlockHashTable>> hash_tables_;
  std::shared_ptr<LoopThread> reclaim_thread_ =
      std::make_shared<LoopThread>("reclaim", ThreadPriority::kBackground);

  // Shared with the page threads, which are last so that they stop first.
  FramePacer host_pacer_;
  BandwidthLimiter receive_limiter_;
  ReceiveTable receive_table_;
  PageWorkers workers_;
};

}  // namespace cutover
