#include "migration/write_forwarder.h"

#include <algorithm>

#include "base/feature.h"
#include "channel/link_batches.h"
#include "migration/write_reference.h"
#include "migration/write_stager.h"

namespace cutover {
namespace {

// Writes wait this long for others to share a state with.
constexpr Duration kBatchDelay = 200us;
// A state takes about this long on the path, and is encoded in one step of the loop.
constexpr Duration kStateTime = 1ms;
// How far a late loop may catch up. A longer burst would be a queue that lowers the path's rate.
constexpr Duration kMaxBurstTime = 2ms;
// Forwarding cannot keep up if, over this time and several round trips, the peers write this many
// times what it sends, and the backlog shrinks by less than half of that. Peers behind a link like
// the source's do not, and their copies would only fill the destination's.
constexpr Duration kBacklogSampleTime = 200ms;
constexpr int kBacklogSampleRoundTrips = 8;
constexpr double kMinOverload = 1.25;
constexpr uint64_t kAveragedAnswerCount = 64;

}  // namespace

WriteForwarder::WriteForwarder(const Attempt& attempt, Domain& domain, StateSender& state_sender,
                               PageExporter& exporter, Owner& owner)
    : attempt_(attempt),
      context_(attempt.GetContext()),
      domain_(domain),
      state_sender_(state_sender),
      exporter_(exporter),
      owner_(owner),
      send_timer_(context_.timers, [this] { SendWrites(); }),
      may_stage_(attempt.GetFeatures().Has(Feature::kPipelinedWrites) &&
                 context_.options.peer_write_policy <= PeerWritePolicy::kStage),
      request_timer_(context_.timers, [this] { RequestStaging(); }) {
  if (may_stage_ && context_.options.peer_write_policy == PeerWritePolicy::kStage)
    request_timer_.StartAfter(Duration::zero());
}

bool WriteForwarder::TryActivate() {
  if (is_active_ || !attempt_.GetFeatures().Has(Feature::kPipelinedWrites) ||
      context_.options.peer_write_policy == PeerWritePolicy::kInRounds) {
    return false;
  }
  is_active_ = true;
  ObserveWrites();
  return true;
}

void WriteForwarder::ObserveWrites() {
  if (queue_) return;
  queue_.emplace(GetDirtyLog());
  GetDirtyLog().SetPeerWriteObserver([this](const DirtyLog::PeerWrite& write) {
    written_bytes_ += write.extent.length;
    queue_.value().OnWrite(write, request_timer_.IsActive());
    ScheduleSend();
  });
}

void WriteForwarder::SetSuspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  ScheduleSend();
}

void WriteForwarder::Stop() {
  is_active_ = false;
  send_timer_.Stop();
  DisableStaging();
  GetDirtyLog().SetPeerWriteObserver(nullptr);
  for (const SentReference& reference : std::exchange(unanswered_references_, {})) {
    if (!IsMutated(context_.mutation, Mutation::kCutBeforeAnswer)) MarkUnsent(reference.extent);
  }
}

void WriteForwarder::StartRound() {
  round_end_bytes_ = forwarded_bytes_ + std::min(GetDirtyLog().GetPeerBytes(), kMaxForwardedBytes);
  ScheduleSend();
}

bool WriteForwarder::HasSentRound() const {
  return !is_active_ || forwarded_bytes_ >= round_end_bytes_ ||
         !(queue_.value().HasPages(false) || queue_.value().HasPages(true));
}

void WriteForwarder::OnRoundEnded(const RoundResult& round) {
  if (round.access_bytes <= round.max_access_bytes || round.peer_bytes < round.guest_bytes)
    return backlog_start_.reset();
  const Sample end{context_.timers.Now(), forwarded_bytes_, written_bytes_,
                   GetDirtyLog().GetPeerBytes()};
  const Sample start = backlog_start_.value_or(end);
  const bool has_ended =
      end.time - start.time >=
      kBacklogSampleTime + kBacklogSampleRoundTrips * attempt_.GetLink().GetRoundTrip();
  backlog_start_ = has_ended ? end : start;
  const uint64_t sent_bytes = end.sent_bytes - start.sent_bytes;
  if (has_ended && end.backlog_bytes + (sent_bytes / 2) > start.backlog_bytes &&
      static_cast<double>(end.written_bytes - start.written_bytes) >
          kMinOverload * static_cast<double>(sent_bytes)) {
    TryStartStaging();
  }
}

bool WriteForwarder::TryStartStaging() {
  if (!is_active_ || !may_stage_ || request_timer_.IsActive()) return false;
  RequestStaging();
  return true;
}

void WriteForwarder::DisableStaging() {
  may_stage_ = false;
  request_timer_.Stop();
}

void WriteForwarder::RequestStaging() {
  ObserveWrites();
  request_timer_.StartAfter(GetStagingRequestInterval(context_.options));
  if (is_suspended_) return;
  LinkBatches writers(SIZE_MAX);
  for (const auto& stream : domain_.GetEndpoint().GetStreams()) {
    if (domain_.GetPeerThrottle().HasAccessed(stream->GetRemote()) ||
        context_.options.peer_write_policy == PeerWritePolicy::kStage) {
      writers.Add(stream->GetRoute());
    }
  }
  wire::Control control;
  *control.mutable_staging_request() = attempt_.GetDestinationRoute();
  for (const LinkBatches::Batch& batch : writers.GetBatches()) {
    if (!batch.link->IsLocal()) batch.link->SendControl(control, Urgency::kBatched);
  }
}

// A reference that the acknowledgment of its state does not show as applied counts as missing.
void WriteForwarder::OnAnswers(const wire::AttemptMessage& acknowledgment) {
  for (; !unanswered_references_.empty() &&
         unanswered_references_.front().state_sequence <= state_sender_.GetAcknowledgedSequence();
       unanswered_references_.pop_front()) {
    const Extent& extent = unanswered_references_.front().extent;
    const uint64_t index = answered_count_++ - acknowledgment.first_reference_index();
    const std::string& answers = acknowledgment.applied_references();
    const bool is_applied = index < answers.size() && answers[index] == 1;
    unanswered_bytes_ -= extent.length;
    hit_fraction_ += ((is_applied ? 1 : 0) - hit_fraction_) /
                     static_cast<double>(std::min(answered_count_, kAveragedAnswerCount));
    if (!is_applied && !IsMutated(context_.mutation, Mutation::kIgnoreMissingWrites))
      MarkUnsent(extent);
  }
}

void WriteForwarder::MarkUnsent(const Extent& extent) {
  GetDirtyLog().RestorePeerExtent(extent);
  queue_.value().OnCopyMissing(extent);
}

void WriteForwarder::OnPagesAcknowledged(std::span<const PageIndex> pages) {
  if (!queue_) return;
  for (const PageIndex page : pages) queue_->Push(page);
  if (is_active_ && !is_waiting_for_link_) send_timer_.StartAfter(Duration::zero());
}

Duration WriteForwarder::GetDeliveryInterval() const {
  return (context_.options.handoff_timeout / 2) +
         (2 * attempt_.GetLink().GetQueueEstimator().GetBaseRoundTrip());
}

uint64_t WriteForwarder::GetDeliveredBytes() const {
  const auto first = std::ranges::lower_bound(
      recent_states_, context_.timers.Now() - GetDeliveryInterval(), {}, &Sample::time);
  const uint64_t size_bytes = first == recent_states_.end() ? 0 : wire_bytes_ - first->sent_bytes;
  return size_bytes - std::min(size_bytes, state_sender_.GetUnacknowledgedBytes());
}

uint64_t WriteForwarder::EstimateStagedBytes() const {
  if (!queue_ || !request_timer_.IsActive()) return 0;
  return static_cast<uint64_t>(hit_fraction_ *
                               static_cast<double>(unanswered_bytes_ + queue_->GetStagedBytes()));
}

void WriteForwarder::ScheduleSend() {
  if (is_active_ && !send_timer_.IsActive()) send_timer_.StartAfter(kBatchDelay);
}

bool WriteForwarder::HasWrites(bool are_staged) const {
  if (!queue_.value().HasPages(are_staged)) return false;
  if (are_staged) {
    return (!is_suspended_ || !HasSentRound()) &&
           unanswered_references_.size() + WriteQueue::kMaxExtentsPerPage <=
               kMaxUnansweredReferences;
  }
  return !HasSentRound() || (!is_suspended_ && owner_.HasSentAllPages());
}

void WriteForwarder::SendWrites() {
  EgressScheduler& scheduler = context_.scheduler;
  const HostRef& destination = attempt_.GetDestination();
  if (std::exchange(is_waiting_for_link_, false)) {
    scheduler.OnStateDelayed(destination);
    // Behind the next state, the probe would take that for a queue.
    context_.router.GetLinks().FlushUrgent();
  }
  while ((HasWrites(true) || HasWrites(false)) && state_sender_.HasRoom()) {
    const TimePoint send_time = scheduler.GetStateSendTime(destination, kMaxBurstTime);
    is_waiting_for_link_ = send_time > context_.timers.Now();
    if (is_waiting_for_link_) {
      send_timer_.StartAt(send_time);
      break;
    }
    SendState();
  }
  owner_.OnWritesForwarded();
}

void WriteForwarder::SendState() {
  const double rate = context_.scheduler.GetUncappedRate(attempt_.GetDestination());
  // The last page may exceed it.
  const auto max_bytes = static_cast<size_t>(std::clamp<double>(
      rate * ToSeconds(kStateTime), kStateChunkBytes / 2.0, kMaxEagerlyForwardedBytes));
  const uint64_t max_forwarded_bytes = forwarded_bytes_ + kMaxForwardedBytes;
  wire::VmState state;
  state.set_has_only_writes(true);
  state.set_answered_reference_count(answered_count_);
  for (const bool are_staged : {true, false}) {
    while (HasWrites(are_staged) && forwarded_bytes_ < max_forwarded_bytes &&
           state.memory().size() + state.references().size() < max_bytes) {
      const std::optional<PageIndex> page = queue_.value().Pop(are_staged);
      // OnPagesAcknowledged queues a page that is in flight again.
      if (page && (!owner_.IsPageInFlight(*page) ||
                   IsMutated(context_.mutation, Mutation::kStateBesideBatch))) {
        ExportPage(*page, state);
      }
    }
  }
  if (state.memory().empty() && state.references().empty()) return;
  const TimePoint now = context_.timers.Now();
  recent_states_.push_back({now, wire_bytes_});
  while (recent_states_.front().time < now - GetDeliveryInterval()) recent_states_.pop_front();
  wire_bytes_ += state_sender_.Start(state, /*is_guest_paused=*/false);
}

void WriteForwarder::ExportPage(PageIndex page, wire::VmState& state) {
  WriteQueue::PageWrites writes = queue_.value().TakeWrites(page);
  const Extent merged = GetDirtyLog().TakePeerExtent(page);
  forwarded_bytes_ += merged.length;
  uint64_t separate_bytes = 0;
  for (const Extent& extent : writes.extents) separate_bytes += sizeof(Extent) + extent.length;
  if (!writes.are_staged && (writes.extents.empty() || separate_bytes > merged.length))
    writes.extents = {merged};
  for (const Extent& extent : writes.extents) {
    if (!writes.are_staged || extent.length < context_.options.min_staged_write_bytes) {
      exporter_.ExportExtent(extent, state);
      continue;
    }
    exporter_.ExportReference(extent, state);
    unanswered_references_.push_back({state_sender_.GetLastSequence() + 1, extent});
    unanswered_bytes_ += extent.length;
  }
}

}  // namespace cutover
