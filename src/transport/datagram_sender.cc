#include "transport/datagram_sender.h"

namespace cutover {

void DatagramSender::Flush(bool prefers_second_thread) {
  if (GetBatch().IsEmpty()) return;
  // A batch must not overtake those that the second thread still holds.
  if (prefers_second_thread || sent_count_ != handed_over_count_) {
    HandOver();
  } else {
    GetBatch().Send(io_);
  }
}

void DatagramSender::HandOver() {
  if (thread_ == nullptr) {
    thread_io_ = CreateMmsgIo(socket_);
    thread_ = std::make_unique<LoopThread>("send", ThreadPriority::kNormal);
  }
  thread_->Post([this, &batch = GetBatch()] {
    batch.Send(*thread_io_);
    ++sent_count_;
    sent_count_.notify_one();
  });
  ++handed_over_count_;
  sent_count_.wait(handed_over_count_ - static_cast<uint32_t>(batches_.size()));
}

}  // namespace cutover
