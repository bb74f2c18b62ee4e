// How a Stream recovers from lost and reordered frames (journal/loss-recovery.md).

#include <algorithm>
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

std::unique_ptr<ReorderBuffer> Stream::CreateReorderBuffer() const {
  return std::make_unique<ReorderBuffer>(endpoint_.GetContext().options.GetMaxWindowBytes() +
                                         kMaxPacketBytes);
}

void Stream::HoldFrame(const StreamFrame& frame, TimePoint now) {
  const ChannelContext& context = endpoint_.GetContext();
  if (held_frames_ == nullptr) context.counters.Add(Counter::kSequenceGaps);
  if (!endpoint_.IsOpen() ||
      !context.memory.Charge(frame.operations.size(), MemoryUse::kBuffer).ok()) {
    has_gap_ = is_acknowledgment_due_ = true;
    return;
  }
  if (held_frames_ == nullptr) held_frames_ = CreateReorderBuffer();
  if (held_frames_->Add(frame, now)) is_acknowledgment_due_ = true;
}

void Stream::HoldOperations(SequenceRange range, ByteSpan operations) {
  if (held_frames_ == nullptr) held_frames_ = CreateReorderBuffer();
  held_frames_->Add(range, operations, endpoint_.GetContext().timers.Now());
}

void Stream::ResumeOperations() {
  if (held_frames_ == nullptr || !endpoint_.IsOpen()) return;
  ApplyHeldFrames();
  is_acknowledgment_due_ = true;
  QueueOnLink();
}

void Stream::ApplyHeldFrames() {
  // During a handoff both copies must apply the same frames, and the other does not have these.
  if (!endpoint_.IsOpen()) {
    held_frames_ = nullptr;
    return;
  }
  while (const std::optional<ReorderBuffer::HeldFrame> held = held_frames_->TakeNext(applied_)) {
    if (!ApplyOperations(held->range, AsBytes(held->operations))) return;
    endpoint_.GetContext().counters.Add(Counter::kFramesReordered);
  }
  if (!held_frames_->HasGap(applied_)) held_frames_ = nullptr;
}

// A late or lost frame has results that this one does not repeat.
void Stream::HoldAcknowledgment(const StreamFrame& frame, TimePoint now) {
  const StreamHeader& header = frame.header;
  if (header.result_base > header.acknowledged) return;
  if (!endpoint_.GetContext().memory.Charge(frame.results.size(), MemoryUse::kBuffer).ok()) return;
  if (held_acknowledgments_ == nullptr) held_acknowledgments_ = CreateReorderBuffer();
  held_acknowledgments_->Add({header.result_base + 1, header.acknowledged}, frame.results, now);
}

void Stream::ApplyHeldAcknowledgments(TimePoint now) {
  // As in ApplyHeldFrames.
  if (!endpoint_.IsOpen()) {
    held_acknowledgments_ = nullptr;
    return;
  }
  ReorderBuffer& buffer = *held_acknowledgments_;
  while (const auto held = buffer.TakeNext(log_.GetAcknowledged())) {
    if (held->range.last <= log_.GetAcknowledged()) continue;
    EndAcknowledgedOperations(held->range.last, AsBytes(held->operations), now);
  }
  if (buffer.HasGap(log_.GetAcknowledged())) {
    FetchResults(buffer.ListGaps(log_.GetAcknowledged(), now - route_.link->GetReorderWindow()),
                 now);
  } else {
    held_acknowledgments_ = nullptr;
  }
}

// Duplicates of the operations fetch their results. They skip the window, which they hardly use.
void Stream::FetchResults(const std::vector<SequenceRange>& gaps, TimePoint now) {
  SendLog::Cursor cursor;
  for (SequenceRange range : gaps) {
    range.last = std::min(range.last, log_.GetLastTransmitted());
    while ((range.first = std::max(range.first, last_fetched_ + 1)) <= range.last) {
      route_.link->ScheduleFlush(Urgency::kBatched);
      last_fetched_ = WriteRange(cursor, range, now);
    }
  }
}

// They skip the link's window, since they replace results that have left it.
void Stream::RepeatResults(SequenceRange duplicates, TimePoint now) {
  if (!endpoint_.IsOpen() || results_.GetRecords().size() <= kMaxSmallResultBytes)
    return results_.Rewind();
  duplicates.last = std::min(duplicates.last, results_.GetLastTransmitted());
  while (duplicates.first <= duplicates.last) {
    WriteFrame(endpoint_.GetEpoch(), log_.GetLastTransmitted() + 1, now,
               [&](ByteQueue& packet, StreamHeader& header) {
                 results_.Retransmit(duplicates, packet, kMaxPacketBytes, header);
                 duplicates.first = header.acknowledged + 1;
               });
  }
}

void Stream::ReportGaps(TimePoint now) {
  const std::vector<SequenceRange> gaps =
      held_frames_->ListGaps(applied_, now - route_.link->GetInboundReorderWindow());
  if (gaps.empty()) return;
  wire::Control control;
  wire::GapReport& report = *control.mutable_gaps();
  report.set_sender(static_cast<uint64_t>(GetRemote()));
  report.set_receiver(static_cast<uint64_t>(endpoint_.GetVmId()));
  for (const SequenceRange& gap : gaps) {
    wire::GapReport::Range& range = *report.add_ranges();
    range.set_first(gap.first);
    range.set_last(gap.last);
  }
  route_.link->AppendControl(control);
}

void Stream::Retransmit(std::vector<SequenceRange> gaps) {
  if (!endpoint_.IsOpen() || route_.link == nullptr) return;
  // What is still missing after a later ping has arrived was lost again.
  if (route_.link->HasDelivered(retransmit_time_)) last_retransmitted_ = 0;
  lost_ranges_ = std::move(gaps);
  is_timeout_probe_due_ = false;
  QueueOnLink();
}

// Once per loss: the frames that were already in flight report the same one.
void Stream::RetransmitOldest(Sequence last) {
  if (last_retransmitted_ > log_.GetAcknowledged()) return;
  Retransmit({{log_.GetAcknowledged() + 1, last}});
}

void Stream::WriteRetransmissions(TimePoint now) {
  SendLog::Cursor cursor;
  for (SequenceRange range : lost_ranges_) {
    range.first = std::max({range.first, last_retransmitted_ + 1, log_.GetAcknowledged() + 1});
    range.last = std::min(range.last, log_.GetLastTransmitted());
    for (; range.first <= range.last; range.first = last_retransmitted_ + 1) {
      if (!HasRoom(*route_.link)) return;
      last_retransmitted_ = WriteRange(cursor, range, now);
    }
  }
  lost_ranges_.clear();
  // The newest operation shows the receiver every gap before it.
  const Sequence newest = log_.GetLastTransmitted();
  if (std::exchange(is_timeout_probe_due_, false) &&
      newest > std::max(last_retransmitted_, log_.GetAcknowledged())) {
    WriteRange(cursor, {newest, newest}, now);
  }
}

Sequence Stream::WriteRange(SendLog::Cursor& cursor, SequenceRange range, TimePoint now) {
  if (range.first == log_.GetAcknowledged() + 1) timer_start_ = now;
  sampled_sequence_ = 0;
  retransmit_time_ = now;
  WriteFrame(endpoint_.GetEpoch(), range.first, now, [&](ByteQueue& packet, StreamHeader& header) {
    WriteResults(packet, header);
    header.operation_count = log_.Retransmit(cursor, range, packet, kMaxPacketBytes);
  });
  return log_.GetAcknowledged() + cursor.count;
}

// An acknowledgment leaves with the pong of any later ping, though the pings of the same flush may
// precede the frame. It may also be held, as in a handoff of several round trips, so only a first
// repeat on a short path relies on that.
bool Stream::IsOvertaken(const Link& link) const {
  return timeout_count_ == 0 && log_.HasTransmitted() &&
         link.GetRoundTrip() < endpoint_.GetContext().options.min_retransmit_timeout / 4 &&
         link.HasDelivered(timer_start_ + 1us);
}

bool Stream::IsLossLikely(const Link& link, TimePoint now) const {
  if (!log_.HasTransmitted() || (!lost_ranges_.empty() && !HasRoom(link))) return false;
  // Toward a silent host, one probe per link stands in for the logs of all its streams.
  if (timeout_count_ > 0 && link.GetLastHeard() <= timer_start_) return false;
  // Frames that have waited no longer than the latest ping did are only late.
  return IsOvertaken(link) ||
         now - timer_start_ >=
             link.GetLatestRoundTrip() + endpoint_.GetContext().options.min_retransmit_timeout;
}

bool Stream::CheckTimeout(TimePoint now) {
  if (log_.IsEmpty() || !endpoint_.IsOpen()) {
    is_watched_ = false;
    unanswered_since_ = kNever;
    OnCaughtUp();
    return false;
  }
  if (unanswered_since_ == kNever) return true;
  Link* link = route_.link;
  Router& router = endpoint_.GetRouter();
  const ChannelContext& context = endpoint_.GetContext();
  if (link != nullptr) {
    const Duration base = link->GetRetransmitTimeout();
    const Duration timeout = std::max(
        base, std::min(base * (1 << timeout_count_), context.options.max_retransmit_timeout));
    if (now - timer_start_ < timeout && !IsOvertaken(*link)) return true;
    const RetryBudget& budget = router.GetLinks().GetRetryBudget();
    if (IsLossLikely(*link, now) &&
        (timeout_count_ == 0 ||
         now >= budget.GetRetryTime(unanswered_since_, timer_start_, timeout))) {
      context.counters.Add(Counter::kRetransmissions);
      timeout_count_ = std::min<uint8_t>(timeout_count_ + 1, 8);
      last_retransmitted_ = last_fetched_ = 0;
      Retransmit({{log_.GetAcknowledged() + 1, log_.FindLastWithin(kTimeoutProbeBytes)}});
      is_timeout_probe_due_ = true;
    }
    link->Probe(now);
  }
  router.GetRoutes().Repair(route_, now - unanswered_since_, now);
  if (link == nullptr || link->GetSilence(now) < link->GetRetransmitTimeout() ||
      IsMutated(context.mutation, Mutation::kNoBackoff)) {
    return true;
  }
  router.GetTimeoutMonitor().AddSuspendedRoute(route_, now);
  is_watched_ = false;
  return false;
}

void Stream::WatchForTimeout(TimePoint now) {
  unanswered_since_ = std::min(unanswered_since_, now);
  if (!std::exchange(is_watched_, true)) {
    endpoint_.GetRouter().GetTimeoutMonitor().WatchStream(*this, now);
  }
}

}  // namespace cutover
