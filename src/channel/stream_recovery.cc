// How a Stream recovers from lost and reordered frames (journal/loss-recovery.md).

#include <algorithm>
#include <array>
#include <utility>

#include "channel/endpoint.h"
#include "channel/router.h"
#include "channel/stream.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {
namespace {

// A timeout may be spurious, so it repeats only this much. The reply names what else is missing.
constexpr uint32_t kTimeoutProbeBytes = 4096;

}  // namespace

void Stream::HoldFrame(const StreamFrame& frame) {
  const ChannelContext& context = endpoint_.GetContext();
  if (held_frames_ == nullptr) context.counters.Add(Counter::kSequenceGaps);
  if (!endpoint_.IsOpen()) {
    has_gap_ = is_acknowledgment_due_ = true;
    return;
  }
  if (held_frames_ == nullptr) {
    held_frames_ =
        std::make_unique<ReorderBuffer>(context.options.GetMaxWindowBytes() + kMaxPacketBytes);
  }
  if (held_frames_->Add(frame)) is_acknowledgment_due_ = true;
}

void Stream::ApplyHeldFrames() {
  // During a handoff both copies must apply the same frames, and the other does not have these.
  if (!endpoint_.IsOpen()) {
    held_frames_ = nullptr;
    return;
  }
  while (const std::optional<ReorderBuffer::HeldFrame> held = held_frames_->TakeNext(applied_)) {
    endpoint_.GetContext().counters.Add(Counter::kFramesReordered);
    ApplyOperations(held->range.first, AsBytes(held->operations));
  }
  if (!held_frames_->HasGap(applied_)) held_frames_ = nullptr;
}

void Stream::ReportGaps() {
  wire::Control control;
  wire::GapReport& report = *control.mutable_gaps();
  report.set_sender(static_cast<uint64_t>(GetRemote()));
  report.set_receiver(static_cast<uint64_t>(endpoint_.GetVmId()));
  for (const SequenceRange& gap : held_frames_->ListGaps(applied_)) {
    wire::GapReport::Range& range = *report.add_ranges();
    range.set_first(gap.first);
    range.set_last(gap.last);
  }
  route_.link->AppendControl(control);
}

void Stream::Retransmit(std::span<const SequenceRange> gaps, TimePoint now) {
  if (!endpoint_.IsOpen() || route_.link == nullptr) return;
  SendLog::Cursor cursor;
  for (SequenceRange range : gaps) {
    range.first = std::max({range.first, last_retransmitted_ + 1, log_.GetAcknowledged() + 1});
    range.last = std::min(range.last, log_.GetLastTransmitted());
    if (range.first > range.last) continue;
    if (range.first == log_.GetAcknowledged() + 1) timer_start_ = now;
    sampled_sequence_ = 0;
    last_retransmitted_ = range.last;
    WriteRange(cursor, range);
  }
}

void Stream::WriteRange(SendLog::Cursor& cursor, SequenceRange range) {
  route_.link->ScheduleFlush(Urgency::kBatched);
  for (; range.first <= range.last; range.first = log_.GetAcknowledged() + cursor.count + 1) {
    WriteFrame(endpoint_.GetEpoch(), range.first, [&](ByteQueue& packet) {
      return log_.Retransmit(cursor, range, packet, kMaxPacketBytes);
    });
  }
}

// The oldest operations, and then the newest, which shows the receiver every gap between them.
void Stream::WriteTimeoutProbe(TimePoint now) {
  last_retransmitted_ = 0;
  RetransmitOldest(log_.FindLastWithin(kTimeoutProbeBytes), now);
  const Sequence newest = log_.GetLastTransmitted();
  if (newest <= std::max(last_retransmitted_, log_.GetAcknowledged())) return;
  SendLog::Cursor cursor;
  WriteRange(cursor, {newest, newest});
}

// Once per loss: the frames that were already in flight report the same one.
void Stream::RetransmitOldest(Sequence last, TimePoint now) {
  if (last_retransmitted_ > log_.GetAcknowledged()) return;
  Retransmit(std::array{SequenceRange{log_.GetAcknowledged() + 1, last}}, now);
}

bool Stream::CheckTimeout(TimePoint now) {
  if (log_.IsEmpty() || !endpoint_.IsOpen()) {
    is_watched_ = false;
    unanswered_since_ = kNever;
    return false;
  }
  if (unanswered_since_ == kNever) return true;
  Link* link = route_.link;
  const ChannelContext& context = endpoint_.GetContext();
  if (link != nullptr) {
    const Duration base = link->GetRetransmitTimeout();
    const Duration timeout = std::max(
        base, std::min(base * (1 << timeout_count_), context.options.max_retransmit_timeout));
    if (now - timer_start_ < timeout) return true;
    // Toward a silent host, one probe per link stands in for the logs of all its streams.
    if (log_.HasTransmitted() && (timeout_count_ == 0 || link->GetLastHeard() > timer_start_)) {
      context.counters.Add(Counter::kRetransmissions);
      timeout_count_ = std::min<uint8_t>(timeout_count_ + 1, 8);
      timer_start_ = now;
      WriteTimeoutProbe(now);
      QueueOnLink();
    }
    link->Probe(now);
  }
  endpoint_.GetRouter().GetRoutes().Repair(route_, now - unanswered_since_, now);
  return true;
}

void Stream::WatchForTimeout(TimePoint now) {
  unanswered_since_ = std::min(unanswered_since_, now);
  if (!std::exchange(is_watched_, true)) endpoint_.GetRouter().WatchStream(*this, now);
}

}  // namespace cutover
