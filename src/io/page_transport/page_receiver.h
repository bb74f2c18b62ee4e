#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>

#include "event_loop/delay_queue.h"
#include "page_transport/bandwidth_limiter.h"
#include "page_transport/page_codec.h"
#include "page_transport/page_frame.h"
#include "page_transport/receive_table.h"
#include "tcp/secure_stream.h"

namespace cutover {

// The receiving side of one page connection. It belongs to a page thread.
class PageReceiver {
 public:
  // `on_closed` must destroy the receiver.
  PageReceiver(EventLoop& loop, EstablishedStream established, LocalHost& local,
               BandwidthLimiter& limiter, ReceiveTable& table, PageDecoder& decoder,
               std::function<void()> on_closed);

 private:
  enum class State : uint8_t {
    kHeader,
    kExtension,
    kIndexes,
    kYielding,
    kThrottled,
    kPayload,
    kData
  };

  bool IsUrgentConnection() const { return stream_.GetSession().purpose == Purpose::kUrgentPages; }
  bool IsUrgent() const { return layout_.header.is_urgent != 0 || IsUrgentConnection(); }

  std::span<const PageIndex> GetPages() const {
    return std::span(pages_).first(layout_.GetPageCount());
  }
  std::span<const BlockMask> GetBlockMasks() const {
    return std::span(block_masks_).first(layout_.extension.partial_page_count);
  }

  void Run();
  absl::Status ReadFrame();
  absl::Status ExpectIndexes();
  absl::Status CheckBlockCount() const;
  void StartYielding(TimePoint now);
  Duration GetYieldDelay(TimePoint now);
  void ExpectPayload();
  // Returns false if the host has no memory for it.
  bool PrepareDecoding();
  void DecodePayload();
  void ExpectData();
  MutableByteSpan GetTargetPage(PageIndex page);
  void FinishFrame();
  void Reply(PageReply reply);
  absl::Status CheckProgress();

  EventLoop& loop_;
  LocalHost& local_;
  BandwidthLimiter& limiter_;
  ReceiveTable& table_;
  PageDecoder& decoder_;
  std::function<void()> on_closed_;
  SecureStream stream_;
  Timer timer_;
  DelayQueue delayed_replies_;

  State state_ = State::kHeader;
  // What the current state still has to read.
  SegmentList unfilled_;
  PageFrameLayout layout_;
  std::array<PageIndex, kMaxBatchPages> pages_{};
  std::array<BlockMask, kMaxBatchPages> block_masks_{};
  TimePoint yield_deadline_;
  BandwidthLimiter::Ticket ticket_;
  uint64_t quantum_bytes_ = 0;
  // Null for a refused frame, whose data is read into `discarded_page_`.
  std::shared_ptr<GuestMemory> memory_;
  // The reply to a refused frame.
  PageReply refusal_ = PageReply::kRefused;
  // Null until the first frame that has a payload.
  std::unique_ptr<CompressionBuffer> payload_;
  ByteQueue discarded_page_;
  TimePoint progress_time_;
  TimePoint reply_time_;
};

}  // namespace cutover
