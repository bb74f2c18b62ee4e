#include "migration/outgoing_migration.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/feature.h"
#include "base/unsupported_version.h"
#include "directory/records/vm_attributes.h"
#include "migration/witness_selection.h"

namespace cutover {
namespace {

using Message = wire::AttemptMessage;

// FINAL's message, whose strings may reserve twice their size, and its encoding.
constexpr uint64_t kMemoryBytesPerFinalByte = 3;
// A silent destination may only be frozen, and is worth this fraction of the copy's time.
constexpr int kCopyTimeDivisor = 10;

// A charge may wait for a measurement, so a FINAL within its budget makes none.
absl::Status ChargeFinal(const MigrationContext& context, const RoundResult& round) {
  const uint64_t size_bytes = round.GetRemainingBytes();
  if (size_bytes <= context.options.final_budget_bytes) return absl::OkStatus();
  const absl::Status status = context.router.GetContext().memory.Charge(
      kMemoryBytesPerFinalByte * size_bytes, MemoryUse::kEssential);
  if (status.ok()) return status;
  return absl::ResourceExhaustedError("the source has no memory for the VM's final state: " +
                                      std::string(status.message()));
}

}  // namespace

OutgoingMigration::OutgoingMigration(MigrationContext& context, OutgoingOwner& owner, Vm& vm,
                                     AttemptId id, const HostRef& destination,
                                     const MigrationRequest& request)
    : context_(context),
      owner_(owner),
      vm_(&vm),
      attempt_(context, id, vm.GetSpec(), context.self, destination),
      request_(request),
      intent_(attempt_, [this](const auto& view) { OnIntentResult(view); }),
      reservation_(attempt_),
      state_sender_(attempt_),
      handoff_(attempt_, *this),
      tick_timer_(context.timers, [this] { OnTick(); }),
      timeline_{.start = context.timers.Now()} {
  attempt_.SetSourceEpoch(vm.GetEpoch());
  attempt_.Report(MigrationPhase::kStarted);
  // Both handshakes overlap the directory's write.
  attempt_.GetLink().Probe(timeline_.start);
  context_.pages.Connect(destination);
  ProbeWitnessCandidates(attempt_, timeline_.start);
}

void OutgoingMigration::OnMessage(const HostRef& from, const Message& message) {
  // A successor knows nothing of what its predecessor did, so its REJECT proves nothing.
  if (!from.IsSameIncarnation(attempt_.GetDestination()) &&
      !IsMutated(context_.mutation, Mutation::kRejectForPredecessor)) {
    return;
  }
  reservation_.OnDestinationHeard();
  if (message.kind() == Message::STATE_ACK) {
    if (!state_sender_.OnAcknowledgment(message)) return;
    if (rounds_) rounds_->SetDestinationConnecting(message.is_connecting());
    if (precopy_) precopy_->OnStateAcknowledged(message);
  } else if (phase_ >= Phase::kSealed) {
    if (message.has_peer_stall_us()) summary_.set_peer_stall_us(message.peer_stall_us());
    handoff_.OnMessage(message);
    if (message.gate_delay_us() > 0 && timeline_.gate == kNever && timeline_.seal != kNever) {
      const TimePoint now = context_.timers.Now();
      const uint64_t delay_us =
          std::min(message.gate_delay_us(), ToMicroseconds(now - timeline_.seal));
      timeline_.SetGateDelay(delay_us * 1us, attempt_.GetLink().GetRoundTrip(), now);
    }
  } else if (message.kind() == Message::REJECT) {
    Abort(
        phase_ == Phase::kReserving ? v1::MIGRATION_OUTCOME_REFUSED : v1::MIGRATION_OUTCOME_ABORTED,
        message.reason());
  } else if (message.kind() == Message::ACCEPT && phase_ == Phase::kReserving) {
    StartCopying(message);
  } else if (message.kind() == Message::ACCEPT && rounds_ && rounds_->IsDestinationConnecting()) {
    rounds_->SetDestinationConnecting(message.is_connecting());
    rounds_->Advance();
  }
}

void OutgoingMigration::Cancel() {
  if (phase_ >= Phase::kSealed) return;
  summary_.set_was_cancelled(true);
  Abort(v1::MIGRATION_OUTCOME_ABORTED, "cancelled");
}

void OutgoingMigration::OnTick() {
  if (phase_ == Phase::kWaiting && !owner_.HasUnrecordedAttempt(attempt_.GetId()) &&
      !vm_->GetHypervisor().IsStarting()) {
    phase_ = Phase::kRecordingIntent;
    intent_.Record();
    return;
  }
  const bool is_prepare_sent = preparation_ && preparation_->IsPrepareSent();
  const bool is_only_copying = phase_ == Phase::kCopying && !is_prepare_sent;
  tick_timer_.StartAfter(is_only_copying ? reservation_.GetKeepaliveInterval()
                                         : context_.options.repeat_interval);
  if (phase_ == Phase::kWaiting) return;

  absl::Status status = reservation_.CheckDestination();
  if (status.ok()) status = state_sender_.CheckProgress();
  if (status.ok() && preparation_) status = preparation_->CheckRequiredPeers();
  if (!status.ok()) {
    Abort(v1::MIGRATION_OUTCOME_ABORTED, std::string(status.message()));
    return;
  }
  if (reservation_.IsReserveDue() || (rounds_ && rounds_->IsDestinationConnecting()))
    reservation_.SendReserve();
  if (rounds_) rounds_->OnTick();
  ProbeWitnessCandidates(attempt_, timeline_.start);
  if (phase_ == Phase::kCutting) {
    SealIfReady();
  } else if (is_prepare_sent) {
    CheckPrepare();
  }
}

void OutgoingMigration::OnIntentResult(const absl::StatusOr<VmView>& view) {
  const bool is_first = phase_ == Phase::kRecordingIntent;
  if (!view.ok()) {
    return Abort(is_first ? v1::MIGRATION_OUTCOME_REFUSED : v1::MIGRATION_OUTCOME_ABORTED,
                 std::string(view.status().message()));
  }
  if (is_first) {
    phase_ = Phase::kReserving;
    reservation_.Start(view->record);
  }
  OnTick();
}

void OutgoingMigration::StartCopying(const Message& accept) {
  if (!accept.writes_claims()) {
    return Abort(v1::MIGRATION_OUTCOME_REFUSED,
                 DescribeUnsupportedHost(attempt_.GetDestination().name));
  }
  attempt_.AdoptLinkFeatures();
  if (HasRackScope(vm_->GetSpec()) && !attempt_.GetFeatures().Has(Feature::kRackScope)) {
    return Abort(v1::MIGRATION_OUTCOME_REFUSED,
                 DescribeUnsupportedScope(vm_->GetSpec(), attempt_.GetDestination().name));
  }
  phase_ = Phase::kCopying;
  reservation_.OnAccepted();
  IntroduceWitnessCandidates(attempt_);
  precopy_.emplace(attempt_, *vm_, state_sender_, static_cast<PrecopyListener&>(*this),
                   timeline_.start);
  reservation_id_ = accept.reservation_id();
  preparation_.emplace(attempt_, vm_->GetDomain(), request_.require_peers,
                       [this] { tick_timer_.StartAfter(Duration::zero()); });
  rounds_.emplace(attempt_, *vm_,
                  RoundDriver::Parts{*precopy_, state_sender_, *preparation_, intent_, timeline_},
                  static_cast<RoundDriver::Listener&>(*this));
  precopy_->StartRound(RoundContent::kEveryPage);
}

void OutgoingMigration::OnFirstBatch() {
  timeline_.precopy = context_.timers.Now();
  attempt_.Report(MigrationPhase::kPrecopy);
}

void OutgoingMigration::OnFirstRoundSent() {
  precopy_->GetMappingFence().OnFirstRoundSent(
      [this] { tick_timer_.StartAfter(Duration::zero()); });
  preparation_->OnFirstRoundSent();
}

void OutgoingMigration::OnRoundEnded(const absl::Status& status) {
  if (!status.ok()) {
    Abort(v1::MIGRATION_OUTCOME_ABORTED,
          fmt::format("page transfer failed: {}", status.ToString()));
    return;
  }
  reservation_.OnDestinationHeard();
  if (!summary_.has_first_round_us()) {
    const TimePoint now = context_.timers.Now();
    summary_.set_first_round_us(ToMicroseconds(now - std::min(timeline_.precopy, now)));
    summary_.set_first_round_bytes(precopy_->GetWireBytes());
    summary_.set_first_round_guest_bytes(precopy_->GetUncompressedBytes());
  }
  if (rounds_) rounds_->OnRoundEnded();
}

void OutgoingMigration::OnPrepareReply(const HostRef& from, const wire::PeerReply& reply) {
  if (!preparation_ || preparation_->DeferVeto(reply) || !preparation_->OnReply(reply)) return;
  if (!preparation_->IsVeto(reply)) {
    CheckPrepare();
    return;
  }
  context_.counters.Add(Counter::kPrepareVetoes);
  Abort(v1::MIGRATION_OUTCOME_ABORTED,
        fmt::format("peers on {} cannot connect to {}", from.name, attempt_.GetDestination().name));
}

void OutgoingMigration::CheckPrepare() {
  if (const absl::Status status = preparation_->CheckReplies(); !status.ok()) {
    Abort(v1::MIGRATION_OUTCOME_ABORTED, std::string(status.message()));
    return;
  }
  if (!preparation_->IsComplete()) return;
  if (timeline_.prepared == kNever) {
    timeline_.prepared = context_.timers.Now();
    attempt_.Report(MigrationPhase::kPrepared);
  }
  rounds_->Advance();
}

void OutgoingMigration::OnCutDue() {
  phase_ = Phase::kCutting;
  cut_ = StartCut(attempt_, *vm_);
  SealIfReady();
}

void OutgoingMigration::OnMarkerReply(const wire::PeerReply& reply) {
  if (preparation_) preparation_->OnMarkerReply(reply);
  if (phase_ != Phase::kCutting) return;
  cut_->OnMarkerReply(reply);
  SealIfReady();
}

void OutgoingMigration::SealIfReady() {
  const absl::StatusOr<bool> is_ready = cut_->CheckReadiness();
  if (!is_ready.ok()) {
    Abort(v1::MIGRATION_OUTCOME_ABORTED, std::string(is_ready.status().message()));
  } else if (*is_ready) {
    const absl::Status status = ChargeFinal(context_, rounds_->MeasureRound());
    status.ok() ? Seal() : Abort(v1::MIGRATION_OUTCOME_ABORTED, std::string(status.message()));
  }
}

void OutgoingMigration::Seal() {
  phase_ = Phase::kSealed;
  timeline_.seal = context_.timers.Now();
  tick_timer_.Stop();
  rounds_.reset();
  preparation_.reset();
  intent_.CancelRecording();
  if (!IsMutated(context_.mutation, Mutation::kApplyAfterSeal)) cut_->Seal();
  attempt_.SetWitnesses(SelectWitnesses(attempt_, timeline_.start));
  attempt_.Report(MigrationPhase::kCut);

  wire::VmState final_state = precopy_->ExportFinal();
  final_state.set_generation(intent_.GetGenerationId());
  final_state.set_reservation_id(reservation_id_);
  for (const HostRef& host : attempt_.GetWitnesses()) *final_state.add_witnesses() = host.ToProto();
  final_budget_used_ = state_sender_.Start(final_state);
  context_.final_bytes_in_flight += final_budget_used_;
  summary_.set_final_bytes(final_budget_used_);
  const auto pending_bytes = static_cast<double>(state_sender_.GetUnacknowledgedBytes());
  handoff_.OnSealed(FromSeconds(pending_bytes / state_sender_.GetFinalRate()),
                    GetTimeoutExtension());
  cut_->OnFinalSent();
}

// It grows with what an abort would waste, and with each one that this VM has had.
Duration OutgoingMigration::GetTimeoutExtension() const {
  const Duration step = context_.options.handoff_timeout / 2;
  const uint64_t page_rate = attempt_.GetPageRate();
  const double queue_seconds =
      page_rate > 0 ? static_cast<double>(final_budget_used_) / static_cast<double>(page_rate) : 0;
  return std::min((timeline_.seal - timeline_.precopy) / kCopyTimeDivisor, step) +
         (vm_->GetHandoffTimeoutCount() * step) + FromSeconds(queue_seconds);
}

void OutgoingMigration::OnFinalEnded() {
  timeline_.final_end = std::min(timeline_.final_end, context_.timers.Now());
  state_sender_.Stop();
  context_.final_bytes_in_flight -= std::exchange(final_budget_used_, 0);
}

void OutgoingMigration::Abort(v1::MigrationOutcome outcome, const std::string& reason) {
  intent_.CancelRecording();
  handoff_.AbortBeforeSeal();
  ResumeOnSource(outcome, reason);
}

void OutgoingMigration::ResumeOnSource(v1::MigrationOutcome outcome, const std::string& reason) {
  Vm& vm = *vm_;
  const bool have_peers_fenced = phase_ >= Phase::kCutting;
  RecordCopyStatistics();
  vm.GetDomain().StopTracking();
  vm.GetEndpoint().LiftLogLimit();
  vm.GetSessions().EndExports();
  vm.Run(attempt_.GetId().epoch + 1);
  if (have_peers_fenced) owner_.AnnounceRoute(vm);
  End(outcome, reason);
}

void OutgoingMigration::FreeSealedCopy() {
  RecordCopyStatistics();
  const AttemptId id = attempt_.GetId();
  context_.vms.Remove(id.vm);
  context_.router.GetRoutes().Update(id.vm, id.epoch, attempt_.GetDestination());
  End(v1::MIGRATION_OUTCOME_COMPLETED, "");
}

void OutgoingMigration::DiscardSealedCopy() {
  RecordCopyStatistics();
  context_.vms.Remove(attempt_.GetId().vm);
  context_.router.GetRoutes().MarkGone(attempt_.GetId().vm);
  End(v1::MIGRATION_OUTCOME_ABORTED, "the VM was destroyed while it was suspended");
}

void OutgoingMigration::RecordCopyStatistics() {
  if (!precopy_) return;
  const TrackedMemory& memory = vm_->GetDomain().GetMemory();
  summary_.set_longest_throttle_us(ToMicroseconds(memory.GetLongestThrottle()));
  summary_.set_throttled_us(ToMicroseconds(memory.GetTotalThrottle()));
  summary_.set_dirty_bytes_per_second(GetDirtyRate());
  summary_.set_wire_bytes(precopy_->GetWireBytes() + summary_.final_bytes());
  summary_.set_bottleneck(precopy_->GetBottlenecks().GetOverall());
  summary_.set_round_count(precopy_->GetRoundCount());
}

void OutgoingMigration::End(v1::MigrationOutcome outcome, const std::string& reason) {
  phase_ = Phase::kEnded;
  vm_ = nullptr;
  tick_timer_.Stop();
  OnFinalEnded();
  rounds_.reset();
  precopy_.reset();
  preparation_.reset();
  cut_.reset();

  timeline_.Summarize(attempt_, summary_);
  summary_.set_outcome(outcome);
  summary_.set_reason(reason);
  if (!HasMovedVm()) timeline_.gate = context_.timers.Now();
  summary_.set_blackout_us(GetBlackoutMicroseconds());
  owner_.OnAttemptEnded(summary_);
}

uint64_t OutgoingMigration::GetBlackoutMicroseconds() const {
  return std::max(summary_.longest_throttle_us(),
                  ToMicroseconds(timeline_.GetLongestPause(context_.timers.Now())));
}

uint64_t OutgoingMigration::GetRemainingBytes() const {
  if (phase_ >= Phase::kSealed) return 0;
  return precopy_ ? precopy_->GetRemainingBytes() : attempt_.GetSpec().memory_bytes();
}

bool OutgoingMigration::IsBlocked() const {
  if (phase_ != Phase::kCopying) return false;
  const RoundDriver::State state = rounds_->GetState();
  if (state != RoundDriver::State::kRunning) return state == RoundDriver::State::kPausing;
  if (timeline_.precopy == kNever || !preparation_->IsFirstRoundSent()) return false;
  return rounds_->GetCutBlocker() <= CutBlocker::kMappingFence;
}

std::string OutgoingMigration::GetWaitReason() const {
  if (phase_ >= Phase::kSealed) return handoff_.GetWaitReason();
  if (phase_ <= Phase::kRecordingIntent) return "waiting for the directory to record the attempt";
  if (phase_ == Phase::kReserving) return "waiting for the destination to admit it";
  const RoundDriver::State state = rounds_->GetState();
  if (state == RoundDriver::State::kPausing) return "waiting for the guest's process to pause";
  if (state != RoundDriver::State::kRunning) return "paused for the cut";
  if (context_.is_suspended) return "the drain is paused";
  if (timeline_.precopy == kNever) return "waiting for the link";
  if (!preparation_->IsFirstRoundSent()) return "copying memory";
  switch (rounds_->GetCutBlocker()) {
    case CutBlocker::kPeers:
    case CutBlocker::kDestinationLinks:
      return "waiting for its peers to connect to the destination";
    case CutBlocker::kMappingFence:
      return "waiting for a guest's process on this host to unmap a granted page";
    case CutBlocker::kOtherHandoffs:
      return "waiting for other handoffs of this host";
    case CutBlocker::kNone:
      if (!intent_.IsRecording()) return "copying memory";
      break;
    case CutBlocker::kSuspension:
      break;
  }
  return "waiting for the directory before the cut";
}

}  // namespace cutover
