#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "congestion/frame_pacer.h"
#include "page_transport/frame_builder.h"
#include "tcp/secure_stream.h"

namespace cutover {

// What the connections to one destination share with each other and with the host thread.
struct PagePath {
  FramePacer pacer;
  // From a handshake that offers it, until the destination is short of memory.
  std::atomic<bool> accepts_encoded_pages = false;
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

  PageSender(EventLoop& loop, const LocalHost& local, FramePacer& host_pacer,
             std::shared_ptr<PagePath> path, SplicePipe& pipe, Callbacks callbacks);

  // Batches wait until there is a stream.
  void SetStream(EstablishedStream established);
  void Enqueue(std::shared_ptr<OutboundBatch> batch);

 private:
  struct SentBatch {
    // Keeps the memory mapped while the kernel may refer to it.
    std::shared_ptr<OutboundBatch> batch;
    uint64_t frame_bytes = 0;
    bool has_extension = false;
  };

  void Run();
  absl::Status ReadReplies();
  void FinishBatch(SentBatch sent, PageReply reply);
  absl::Status WriteNextBatch();
  void BuildFrame();
  absl::Status StartFrame();
  absl::Status CheckPeer();

  EventLoop& loop_;
  const LocalHost& local_;
  FramePacer& host_pacer_;
  std::shared_ptr<PagePath> path_;
  SplicePipe& pipe_;
  Callbacks callbacks_;
  Timer timer_;
  std::optional<SecureStream> stream_;

  std::deque<std::shared_ptr<OutboundBatch>> queue_;
  FrameBuilder builder_;
  // That of the queue's first batch, which is built once the body of `frame_` has left.
  std::optional<PageFrame> next_frame_;
  TimePoint next_start_time_;
  // Its body has what remains to be sent.
  PageFrame frame_;
  std::deque<SentBatch> unanswered_;
  ByteQueue replies_;
  TimePoint silence_start_;
};

}  // namespace cutover
