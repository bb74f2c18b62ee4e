#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "congestion/frame_pacer.h"
#include "page_transport/page_frame.h"
#include "tcp/secure_stream.h"

namespace cutover {

// A batch that the host thread has handed to a page thread.
struct OutboundBatch {
  uint64_t id = 0;
  PageBatch batch;
  // That of its destination.
  std::shared_ptr<FramePacer> path_pacer;
  // Skips the batch unless its frame has been started.
  std::atomic<bool> is_cancelled = false;
};

// The sending side of one page connection. It belongs to a page thread.
class PageSender {
 public:
  struct Callbacks {
    // Runs once for each batch, unless on_failed runs first.
    std::function<void(uint64_t batch_id, const absl::StatusOr<uint64_t>&)> on_batch_done;
    // The sender is idle afterwards.
    std::function<void(const absl::Status&)> on_failed;
  };

  PageSender(EventLoop& loop, const LocalHost& local, FramePacer& host_pacer, SplicePipe& pipe,
             Callbacks callbacks);

  // Batches wait until there is a stream.
  void SetStream(EstablishedStream established);
  void Enqueue(std::shared_ptr<OutboundBatch> batch);

 private:
  // The frame of the queue's first batch.
  struct Frame {
    PageFrameHeader header;
    // Pages with data, and then zero pages.
    std::vector<PageIndex> pages;
    TimePoint start_time;
  };

  struct SentBatch {
    // Keeps the memory mapped while the kernel may refer to it.
    std::shared_ptr<OutboundBatch> batch;
    uint64_t frame_bytes = 0;
  };

  void Run();
  absl::Status ReadReplies();
  absl::Status WriteNextBatch();
  Frame BuildFrame(const OutboundBatch& outbound);
  absl::Status StartFrame();
  absl::Status CheckPeer();

  EventLoop& loop_;
  const LocalHost& local_;
  FramePacer& host_pacer_;
  SplicePipe& pipe_;
  Callbacks callbacks_;
  Timer timer_;
  std::optional<SecureStream> stream_;

  std::deque<std::shared_ptr<OutboundBatch>> queue_;
  std::optional<Frame> next_frame_;
  SegmentList unsent_pages_;
  std::deque<SentBatch> unanswered_;
  ByteQueue replies_;
  TimePoint silence_start_;
};

}  // namespace cutover
