#include "page_transport/page_sender.h"

#include <absl/base/config.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"

#ifdef ABSL_HAVE_THREAD_SANITIZER
extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
#endif

namespace cutover {
namespace {

constexpr size_t kMaxRepliesPerRead = 256;

// Runs `read`, whose reads of guest memory race with the guest on purpose (docs/threading.md).
template <typename Function>
auto ReadRacingMemory(Function read) {
#ifdef ABSL_HAVE_THREAD_SANITIZER
  AnnotateIgnoreReadsBegin(__FILE__, __LINE__);
  auto result = read();
  AnnotateIgnoreReadsEnd(__FILE__, __LINE__);
  return result;
#else
  return read();
#endif
}

}  // namespace

PageSender::PageSender(EventLoop& loop, const LocalHost& local, FramePacer& host_pacer,
                       SplicePipe& pipe, Callbacks callbacks)
    : loop_(loop),
      local_(local),
      host_pacer_(host_pacer),
      pipe_(pipe),
      callbacks_(std::move(callbacks)),
      timer_(loop.GetTimers(), [this] { Run(); }) {}

void PageSender::SetStream(EstablishedStream established) {
  stream_.emplace(loop_, std::move(established), local_, [this] { Run(); });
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
    if (complete_count == 0 || (reply != PageReply::kStored && reply != PageReply::kRefused)) {
      return absl::DataLossError(fmt::format("the peer sent the unexpected reply {}", byte));
    }
    const SentBatch& sent = unanswered_.front();
    absl::StatusOr<uint64_t> result = sent.frame_bytes;
    if (reply == PageReply::kRefused) {
      result = absl::FailedPreconditionError(
          "the destination is not receiving this attempt from this host, or a page is out of "
          "range");
    }
    callbacks_.on_batch_done(sent.batch->id, result);
    unanswered_.pop_front();
  }
  return status;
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
    if (!next_frame_.has_value()) next_frame_ = BuildFrame(*queue_.front());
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

PageSender::Frame PageSender::BuildFrame(const OutboundBatch& outbound) {
  const PageBatch& batch = outbound.batch;
  Frame frame{.header = {.attempt = batch.attempt}, .pages = batch.pages};
  if (batch.is_first_copy) batch.memory->RemoveHoles(frame.pages);
  for (const PageIndex page : frame.pages) Prefetch(GetProbedWord(GetPage(*batch.memory, page)));
  const auto zero_pages = ReadRacingMemory([&] {
    return std::ranges::stable_partition(
        frame.pages, [&](PageIndex page) { return !IsZeroPage(GetPage(*batch.memory, page)); });
  });
  frame.header.data_page_count = frame.pages.size() - zero_pages.size();
  frame.header.zero_page_count = batch.is_first_copy ? 0 : zero_pages.size();
  frame.header.is_urgent = batch.is_urgent ? 1 : 0;
  frame.pages.resize(frame.header.GetPageCount());
  if (batch.rates.path > 0) {
    frame.start_time = ReserveFrame(host_pacer_, *outbound.path_pacer, batch.rates,
                                    frame.header.GetFrameBytes(), loop_.Now());
  }
  return frame;
}

absl::Status PageSender::StartFrame() {
  const Frame frame = *std::exchange(next_frame_, std::nullopt);
  if (unanswered_.empty()) silence_start_ = loop_.Now();
  unanswered_.push_back({std::move(queue_.front()), frame.header.GetFrameBytes()});
  queue_.pop_front();

  const PageBatch& batch = unanswered_.back().batch->batch;
  stream_->SetPacingRate(static_cast<uint64_t>(batch.rates.path * kPacingGain));
  for (const PageIndex page : std::span(frame.pages).first(frame.header.data_page_count)) {
    unsent_pages_.Append(GetPage(*batch.memory, page));
  }
  ByteQueue prefix;
  prefix.Append(GetRecordBytes(frame.header));
  prefix.Append(GetIndexBytes(frame.pages));
  return stream_->Write(prefix.GetBytes());
}

}  // namespace cutover
