#include "page_transport/page_sender.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/feature.h"
#include "page_transport/racing_read.h"

namespace cutover {
namespace {

constexpr size_t kMaxRepliesPerRead = 256;

}  // namespace

PageSender::PageSender(EventLoop& loop, const LocalHost& local, FramePacer& host_pacer,
                       std::shared_ptr<PagePath> path, SplicePipe& pipe, Callbacks callbacks)
    : loop_(loop),
      local_(local),
      host_pacer_(host_pacer),
      path_(std::move(path)),
      pipe_(pipe),
      callbacks_(std::move(callbacks)),
      timer_(loop.GetTimers(), [this] { Run(); }),
      builder_(*local.GetOptions().memory) {}

void PageSender::SetStream(EstablishedStream established) {
  stream_.emplace(loop_, std::move(established), local_, [this] { Run(); });
  path_->accepts_encoded_pages = stream_->GetSession().features.Has(Feature::kEncodedPages);
  if (stream_->GetSession().purpose == Purpose::kPages) {
    stream_->MarkAsBulk(local_.GetOptions().page_dscp);
  }
}

void PageSender::Enqueue(std::shared_ptr<OutboundBatch> batch) {
  batch->awaits_peer = !stream_.has_value() || (!queue_.empty() && queue_.back()->awaits_peer);
  queue_.push_back(std::move(batch));
  if (queue_.size() == 1) timer_.StartNoLaterThan(loop_.Now());
}

// Sends at most one batch, so that the thread's other connections get their turns.
void PageSender::Run() {
  if (!stream_.has_value()) return;
  timer_.Stop();
  absl::Status status = ReadReplies();
  if (status.ok()) status = CheckPeer();
  if (status.ok()) status = WriteNextBatch();
  if (!status.ok()) {
    stream_.reset();
    callbacks_.on_failed(status);
    return;
  }
  stream_->Wait(/*wants_input=*/true, !frame_.body.IsEmpty());
  const bool is_socket_full = !frame_.body.IsEmpty() || stream_->GetUnsentBytes() > 0;
  for (const std::shared_ptr<OutboundBatch>& batch : queue_) batch->awaits_peer = is_socket_full;
  if (!unanswered_.empty()) unanswered_.back().batch->awaits_peer = true;
  if (!unanswered_.empty()) timer_.StartNoLaterThan(loop_.Now() + kPagePollInterval);
  if (unanswered_.empty()) stream_->ReleaseBuffers();
  if (unanswered_.empty() && !next_frame_.has_value()) builder_.ReleaseBuffers();
}

absl::Status PageSender::ReadReplies() {
  replies_.Clear();
  const absl::Status status = stream_->Read(replies_, kMaxRepliesPerRead);
  if (!replies_.IsEmpty()) silence_start_ = loop_.Now();
  for (const uint8_t byte : replies_.GetBytes()) {
    const auto reply = static_cast<PageReply>(byte);
    if (reply == PageReply::kAlive) continue;
    const size_t complete_count = unanswered_.size() - (frame_.body.IsEmpty() ? 0 : 1);
    if (complete_count == 0 || reply < PageReply::kStored || reply > PageReply::kMalformed ||
        (reply > PageReply::kAlive && !unanswered_.front().has_extension)) {
      return absl::DataLossError(fmt::format("the peer sent the unexpected reply {}", byte));
    }
    FinishBatch(std::move(unanswered_.front()), reply);
    unanswered_.pop_front();
  }
  return status;
}

void PageSender::FinishBatch(SentBatch sent, PageReply reply) {
  if (reply == PageReply::kResendRaw) {
    path_->accepts_encoded_pages = false;
    sent.batch->wasted_bytes = sent.frame_bytes;
    queue_.push_back(std::move(sent.batch));
    return;
  }
  absl::StatusOr<uint64_t> result = sent.batch->wasted_bytes + sent.frame_bytes;
  if (reply == PageReply::kRefused) {
    result = absl::FailedPreconditionError(
        "the destination is not receiving this attempt from this host, or a page is out of range");
  } else if (reply == PageReply::kMalformed) {
    result = absl::DataLossError("the destination could not decode a batch");
  }
  callbacks_.on_batch_done(sent.batch->id, result);
}

absl::Status PageSender::CheckPeer() {
  const Duration timeout = local_.GetOptions().page_silence_timeout;
  if (!unanswered_.empty() && loop_.Now() - silence_start_ > timeout) {
    return absl::DeadlineExceededError(
        fmt::format("the peer was silent for {} s", ToSeconds(timeout)));
  }
  return local_.CheckTrust(*stream_->GetSession().tls);
}

absl::Status PageSender::WriteNextBatch() {
  while (!queue_.empty() && queue_.front()->is_cancelled) {
    callbacks_.on_batch_done(queue_.front()->id, absl::CancelledError("the batch was cancelled"));
    queue_.pop_front();
    next_frame_.reset();
  }
  if (frame_.body.IsEmpty() && stream_->GetUnsentBytes() == 0 && !queue_.empty()) {
    if (!next_frame_.has_value()) BuildFrame();
    const TimePoint now = loop_.Now();
    const Duration delay = next_start_time_ - now;
    if (delay > Duration::zero()) {
      timer_.StartAt(now + std::min(delay, kPagePollInterval));
      return absl::OkStatus();
    }
    CUTOVER_RETURN_IF_ERROR(StartFrame());
  }
  CUTOVER_RETURN_IF_ERROR(ReadRacingMemory([&] {
    return frame_.body.IsEmpty()
               ? stream_->Flush()
               : stream_->WritePages(frame_.body, frame_.may_splice ? &pipe_ : nullptr);
  }));
  if (frame_.body.IsEmpty()) frame_.compression = nullptr;
  if (frame_.body.IsEmpty() && stream_->GetUnsentBytes() == 0 && !queue_.empty()) {
    timer_.StartAt(loop_.Now());
  }
  return absl::OkStatus();
}

void PageSender::BuildFrame() {
  OutboundBatch& outbound = *queue_.front();
  next_frame_ = builder_.BuildFrame(outbound, path_->accepts_encoded_pages);
  next_start_time_ = outbound.batch.rates.path == 0
                         ? TimePoint()
                         : ReserveFrame(host_pacer_, path_->pacer, outbound.batch.rates,
                                        next_frame_->layout.GetFrameBytes(), loop_.Now());
}

absl::Status PageSender::StartFrame() {
  frame_ = *std::exchange(next_frame_, std::nullopt);
  if (unanswered_.empty()) silence_start_ = loop_.Now();
  stream_->SetPacingRate(static_cast<uint64_t>(queue_.front()->batch.rates.path * kPacingGain));
  unanswered_.push_back({std::move(queue_.front()), frame_.layout.GetFrameBytes(),
                         frame_.layout.header.has_extension != 0});
  queue_.pop_front();
  return stream_->Write(frame_.prefix.GetBytes());
}

}  // namespace cutover
