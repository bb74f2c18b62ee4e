#include "page_transport/page_sender.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/feature.h"
#include "base/prefetch.h"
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
      timer_(loop.GetTimers(), [this] { Run(); }) {}

void PageSender::SetStream(EstablishedStream established) {
  stream_.emplace(loop_, std::move(established), local_, [this] { Run(); });
  path_->accepts_encoded_pages = stream_->GetSession().features.Has(Feature::kEncodedPages);
  if (stream_->GetSession().purpose == Purpose::kPages) {
    stream_->MarkAsBulk(local_.GetOptions().page_dscp);
  }
}

void PageSender::Enqueue(std::shared_ptr<OutboundBatch> batch) {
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
  stream_->Wait(/*wants_input=*/true, !unsent_pages_.IsEmpty());
  if (!unanswered_.empty()) timer_.StartNoLaterThan(loop_.Now() + kPagePollInterval);
  if (unanswered_.empty()) stream_->ReleaseBuffers();
}

absl::Status PageSender::ReadReplies() {
  replies_.Clear();
  const absl::Status status = stream_->Read(replies_, kMaxRepliesPerRead);
  if (!replies_.IsEmpty()) silence_start_ = loop_.Now();
  for (const uint8_t byte : replies_.GetBytes()) {
    const auto reply = static_cast<PageReply>(byte);
    if (reply == PageReply::kAlive) continue;
    const size_t complete_count = unanswered_.size() - (unsent_pages_.IsEmpty() ? 0 : 1);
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
  if (unsent_pages_.IsEmpty() && stream_->GetUnsentBytes() == 0 && !queue_.empty()) {
    if (!next_frame_.has_value()) next_frame_ = BuildFrame(queue_.front()->batch);
    const TimePoint now = loop_.Now();
    const Duration delay = next_frame_->start_time - now;
    if (delay > Duration::zero()) {
      timer_.StartAt(now + std::min(delay, kPagePollInterval));
      return absl::OkStatus();
    }
    CUTOVER_RETURN_IF_ERROR(StartFrame());
  }
  CUTOVER_RETURN_IF_ERROR(ReadRacingMemory([&] {
    return unsent_pages_.IsEmpty() ? stream_->Flush() : stream_->WritePages(unsent_pages_, pipe_);
  }));
  if (unsent_pages_.IsEmpty() && stream_->GetUnsentBytes() == 0 && !queue_.empty()) {
    timer_.StartAt(loop_.Now());
  }
  return absl::OkStatus();
}

PageSender::Frame PageSender::BuildFrame(PageBatch& batch) {
  Frame frame{.layout = {.header = {.attempt = batch.attempt}}, .pages = batch.pages};
  auto& [header, extension] = frame.layout;
  if (!path_->accepts_encoded_pages) batch.compression = nullptr;
  const PageCompression* const compression = batch.compression.get();
  if (compression != nullptr) {
    std::erase_if(frame.pages, [&](PageIndex page) {
      return std::ranges::binary_search(compression->pages, page);
    });
  }
  if (batch.is_first_copy) batch.memory->RemoveHoles(frame.pages);
  for (const PageIndex page : frame.pages) Prefetch(GetProbedWord(GetPage(*batch.memory, page)));
  const auto zero_pages = ReadRacingMemory([&] {
    return std::ranges::stable_partition(
        frame.pages, [&](PageIndex page) { return !IsZeroPage(GetPage(*batch.memory, page)); });
  });
  header.data_page_count = frame.pages.size() - zero_pages.size();
  header.zero_page_count = batch.is_first_copy ? 0 : zero_pages.size();
  header.is_urgent = batch.is_urgent ? 1 : 0;
  frame.pages.resize(frame.layout.GetPageCount());
  if (compression != nullptr) {
    header.has_extension = 1;
    extension.payload_bytes = compression->payload.size();
    extension.compressed_page_count = compression->pages.size();
    extension.codec = static_cast<uint16_t>(compression->codec);
    frame.pages.insert(frame.pages.end(), compression->pages.begin(), compression->pages.end());
  }
  if (batch.rates.path > 0) {
    frame.start_time = ReserveFrame(host_pacer_, path_->pacer, batch.rates,
                                    frame.layout.GetFrameBytes(), loop_.Now());
  }
  return frame;
}

absl::Status PageSender::StartFrame() {
  const Frame frame = *std::exchange(next_frame_, std::nullopt);
  const auto& [header, extension] = frame.layout;
  if (unanswered_.empty()) silence_start_ = loop_.Now();
  unanswered_.push_back(
      {std::move(queue_.front()), frame.layout.GetFrameBytes(), header.has_extension != 0});
  queue_.pop_front();

  PageBatch& batch = unanswered_.back().batch->batch;
  stream_->SetPacingRate(static_cast<uint64_t>(batch.rates.path * kPacingGain));
  for (const PageIndex page : std::span(frame.pages).first(header.data_page_count)) {
    unsent_pages_.Append(GetPage(*batch.memory, page));
  }
  ByteQueue prefix;
  prefix.Append(GetRecordBytes(header));
  if (header.has_extension != 0) prefix.Append(GetRecordBytes(extension));
  prefix.Append(GetIndexBytes(frame.pages));
  CUTOVER_RETURN_IF_ERROR(stream_->Write(prefix.GetBytes()));
  const std::shared_ptr<PageCompression> compression = std::move(batch.compression);
  if (compression == nullptr) return absl::OkStatus();
  // A splice could still refer to the payload's buffer after another VM has got it.
  return WriteBytes({compression->payload.data(), compression->wire_bytes});
}

absl::Status PageSender::WriteBytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const ByteSpan record = bytes.first(std::min(bytes.size(), kMaxRecordBytes));
    CUTOVER_RETURN_IF_ERROR(stream_->Write(record));
    bytes = bytes.subspan(record.size());
  }
  return absl::OkStatus();
}

}  // namespace cutover
