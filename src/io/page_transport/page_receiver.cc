#include "page_transport/page_receiver.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/uncached_copy.h"

namespace cutover {
namespace {

constexpr size_t kMaxUnsentReplyBytes = size_t{1} << 20;
// Short enough that the source does not take the connection for stalled.
constexpr Duration kMaxYieldTime = 50ms;

// Plaintext is received directly into guest memory. A page fault inside that system call holds the
// process's mmap lock while it clears a huge page, and the host loop's next mmap or brk would wait
// for milliseconds. From Linux 6.4, a fault in user mode locks only its own mapping. The caller is
// about to overwrite all of `pages`, so none may be a partial page.
void TouchHugePages(GuestMemory& memory, std::span<const PageIndex> pages) {
  std::optional<PageIndex> last_huge_page;
  for (const PageIndex page : pages) {
    const PageIndex huge_page = page / kPagesPerHugePage;
    if (std::exchange(last_huge_page, huge_page) != huge_page) {
      GetWritablePage(memory, page).front() = 0;
    }
  }
}

}  // namespace

PageReceiver::PageReceiver(EventLoop& loop, EstablishedStream established, LocalHost& local,
                           BandwidthLimiter& limiter, ReceiveTable& table, PageDecoder& decoder,
                           std::function<void()> on_closed)
    : loop_(loop),
      local_(local),
      limiter_(limiter),
      table_(table),
      decoder_(decoder),
      on_closed_(std::move(on_closed)),
      stream_(loop, std::move(established), local, [this] { Run(); }),
      timer_(loop.GetTimers(), [this] { stream_.ScheduleCallback(); }),
      delayed_replies_(loop.GetTimers()) {
  unfilled_.Append(GetRecordBytes(layout_.header));
}

void PageReceiver::Run() {
  timer_.Stop();
  absl::Status status = ReadFrame();
  if (status.ok()) status = CheckProgress();
  if (status.ok()) status = stream_.Flush();
  if (status.ok()) {
    // An urgent frame is decrypted while its sender still encrypts, at the price of more wake-ups.
    if (!IsUrgentConnection()) stream_.ExpectInput(unfilled_.GetRemainingBytes());
    stream_.Wait(/*wants_input=*/state_ != State::kYielding && state_ != State::kThrottled);
    if (state_ == State::kHeader) stream_.ReleaseBuffers();
    return;
  }
  if (!absl::IsCancelled(status)) {
    local_.LogFailure("page connection from host " + stream_.GetSession().peer.name, status);
  }
  const std::function<void()> on_closed = std::move(on_closed_);
  on_closed();
}

// Reads at most one frame, so that the thread's other connections get their turns.
absl::Status PageReceiver::ReadFrame() {
  while (true) {
    const size_t missing_bytes = unfilled_.GetRemainingBytes();
    CUTOVER_RETURN_IF_ERROR(state_ == State::kData ? stream_.ReadPages(unfilled_)
                                                   : stream_.Read(unfilled_));
    const TimePoint now = loop_.Now();
    if (unfilled_.GetRemainingBytes() < missing_bytes || missing_bytes == 0) progress_time_ = now;
    if (!unfilled_.IsEmpty()) return absl::OkStatus();
    switch (state_) {
      case State::kHeader:
        layout_.extension = {};
        if (layout_.header.has_extension != 0) unfilled_.Append(GetRecordBytes(layout_.extension));
        state_ = State::kExtension;
        reply_time_ = now;
        break;
      case State::kExtension:
        CUTOVER_RETURN_IF_ERROR(ExpectIndexes());
        break;
      case State::kIndexes:
        CUTOVER_RETURN_IF_ERROR(CheckBlockCount());
        StartYielding(now);
        break;
      case State::kYielding:
        if (const Duration delay = GetYieldDelay(now); delay > Duration::zero()) {
          timer_.StartAt(now + delay);
          return absl::OkStatus();
        }
        ticket_ =
            limiter_.ReserveInQuantum(layout_.GetFrameBytes(), IsUrgent(), quantum_bytes_, now);
        state_ = State::kThrottled;
        break;
      case State::kThrottled:
        if (const Duration delay = limiter_.GetDelay(ticket_, now); delay > Duration::zero()) {
          timer_.StartAt(now + delay);
          return absl::OkStatus();
        }
        ExpectPayload();
        break;
      case State::kPayload:
        DecodePayload();
        ExpectData();
        break;
      case State::kData:
        FinishFrame();
        return absl::OkStatus();
    }
  }
}

absl::Status PageReceiver::ExpectIndexes() {
  CUTOVER_RETURN_IF_ERROR(layout_.CheckBounds());
  state_ = State::kIndexes;
  unfilled_.Append(GetIndexBytes(GetPages()));
  unfilled_.Append(
      {reinterpret_cast<const uint8_t*>(block_masks_.data()), GetBlockMasks().size_bytes()});
  return local_.CheckTrust(*stream_.GetSession().tls);
}

absl::Status PageReceiver::CheckBlockCount() const {
  size_t block_count = 0;
  for (const BlockMask mask : GetBlockMasks()) block_count += std::popcount(mask);
  if (block_count == layout_.extension.block_count) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("a frame has {} blocks, and its masks name {}",
                                                layout_.extension.block_count, block_count));
}

void PageReceiver::StartYielding(TimePoint now) {
  state_ = State::kYielding;
  const bool has_other_leader = table_.RecordFrame(
      layout_.header.attempt, stream_.GetSession().peer.id, layout_.GetPageCount(), now);
  yield_deadline_ = has_other_leader && !IsUrgent() ? now + kMaxYieldTime : now;
}

// A frame that yields takes only the bandwidth that the leader leaves unused.
Duration PageReceiver::GetYieldDelay(TimePoint now) {
  if (now >= yield_deadline_) return Duration::zero();
  return std::min(limiter_.GetTimeUntilUnused(now).value_or(Duration::zero()),
                  yield_deadline_ - now);
}

void PageReceiver::ExpectPayload() {
  state_ = State::kPayload;
  refusal_ = PageReply::kRefused;
  memory_ = table_.Find(layout_.header.attempt, stream_.GetSession().peer.id);
  const PageIndex page_count = memory_ != nullptr ? memory_->GetPageCount() : 0;
  if (std::ranges::any_of(GetPages(), [&](PageIndex page) { return page >= page_count; })) {
    memory_ = nullptr;
  }
  if (layout_.extension.compressed_page_count == 0) return;
  if (memory_ != nullptr && !PrepareDecoding()) {
    memory_ = nullptr;
    refusal_ = PageReply::kResendRaw;
  }
  const uint64_t size_bytes = GetPaddedBytes(layout_.extension.payload_bytes);
  if (memory_ != nullptr) return unfilled_.Append(std::span(*payload_).first(size_bytes));
  for (uint64_t offset = 0; offset < size_bytes; offset += kPageSize) {
    unfilled_.Append(discarded_page_.Prepare(kPageSize).first(
        std::min<uint64_t>(size_bytes - offset, kPageSize)));
  }
}

bool PageReceiver::PrepareDecoding() {
  if (payload_ == nullptr &&
      local_.GetOptions()
          .memory->Charge(sizeof(CompressionBuffer) + PageDecoder::kMemoryBytes, MemoryUse::kBuffer)
          .ok()) {
    payload_ = std::make_unique_for_overwrite<CompressionBuffer>();
  }
  return payload_ != nullptr;
}

void PageReceiver::DecodePayload() {
  const PageFrameExtension& extension = layout_.extension;
  if (memory_ == nullptr || extension.compressed_page_count == 0) return;
  ByteSpan bytes = decoder_.Decompress(static_cast<PageCodec>(extension.codec),
                                       std::span(*payload_).first(extension.payload_bytes),
                                       extension.compressed_page_count);
  if (bytes.empty()) {
    memory_ = nullptr;
    refusal_ = PageReply::kMalformed;
    return;
  }
  const size_t first_index = layout_.header.data_page_count + layout_.header.zero_page_count;
  for (const PageIndex page : GetPages().subspan(first_index, extension.compressed_page_count)) {
    CopyUncached(bytes.first(kPageSize), GetWritablePage(*memory_, page).data());
    bytes = bytes.subspan(kPageSize);
  }
  FenceUncachedStores();
}

void PageReceiver::ExpectData() {
  state_ = State::kData;
  const std::span<const PageIndex> pages = GetPages();
  const std::span<const PageIndex> partial_pages = pages.last(GetBlockMasks().size());
  for (size_t index = 0; index < partial_pages.size(); ++index) {
    ForEachBlock(block_masks_[index], GetTargetPage(partial_pages[index]),
                 [this](ByteSpan block) { unfilled_.Append(block); });
  }
  for (const PageIndex page : pages.first(layout_.header.data_page_count)) {
    unfilled_.Append(GetTargetPage(page));
  }
  if (memory_ == nullptr) return;
  if (stream_.GetSession().tls->IsPlaintext()) {
    TouchHugePages(*memory_, pages.first(layout_.header.data_page_count));
  }
  for (const PageIndex page :
       pages.subspan(layout_.header.data_page_count, layout_.header.zero_page_count)) {
    // Only a store would allocate a page that has never been touched.
    if (IsZeroPage(GetPage(*memory_, page))) continue;
    std::ranges::fill(GetWritablePage(*memory_, page), 0);
  }
}

MutableByteSpan PageReceiver::GetTargetPage(PageIndex page) {
  return memory_ != nullptr ? GetWritablePage(*memory_, page) : discarded_page_.Prepare(kPageSize);
}

void PageReceiver::FinishFrame() {
  const bool is_stored = memory_ != nullptr && table_.Find(layout_.header.attempt,
                                                           stream_.GetSession().peer.id) == memory_;
  memory_ = nullptr;
  state_ = State::kHeader;
  unfilled_.Append(GetRecordBytes(layout_.header));

  const PageReply reply = is_stored ? PageReply::kStored : refusal_;
  const LinkFault fault = local_.GetFault(stream_.GetSession().peer.id);
  const Duration delay = fault.inbound_delay + fault.outbound_delay;
  if (delay == Duration::zero() && delayed_replies_.IsEmpty()) {
    Reply(reply);
    return;
  }
  delayed_replies_.ScheduleInOrder(delay, [this, reply] {
    Reply(reply);
    stream_.ScheduleCallback();
  });
}

// A failed write makes the next read fail too.
void PageReceiver::Reply(PageReply reply) {
  stream_.Write(GetRecordBytes(reply)).IgnoreError();
  reply_time_ = loop_.Now();
}

absl::Status PageReceiver::CheckProgress() {
  if (stream_.GetUnsentBytes() > kMaxUnsentReplyBytes) {
    return absl::ResourceExhaustedError("the peer does not read its replies");
  }
  if (state_ == State::kHeader) return absl::OkStatus();
  const TimePoint now = loop_.Now();
  const Duration timeout = local_.GetOptions().page_silence_timeout;
  if (now - progress_time_ > timeout) {
    return absl::DeadlineExceededError(
        fmt::format("the peer was silent for {} s within a frame", ToSeconds(timeout)));
  }
  if (progress_time_ - reply_time_ >= kPagePollInterval) Reply(PageReply::kAlive);
  timer_.StartNoLaterThan(now + kPagePollInterval);
  return absl::OkStatus();
}

}  // namespace cutover
