#include "migration/outgoing_migration.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/unsupported_version.h"
#include "migration/witness_selection.h"

namespace cutover {
namespace {

using Message = wire::AttemptMessage;

// How many rounds may be spent only on naming new peer hosts to the destination.
constexpr uint32_t kMaxHostRounds = 3;
// Inline rounds bypass the bandwidth limit, and share their socket with the peers' frames.
constexpr uint32_t kMaxInlineRoundsPerHost = 2;
// Longer than a read lasts, since the next one cancels it.
constexpr Duration kDirectoryCheckInterval = 2s;
// A cut needs an intent that the directory has shown this recently.
constexpr Duration kMaxIntentAge = 1s;
// FINAL's message, whose strings may reserve twice their size, and its encoding.
constexpr uint64_t kMemoryBytesPerFinalByte = 3;
// An attempt waits about 5 s for the memory that an export needs.
constexpr Duration kExportRetryInterval = 50ms;
constexpr uint32_t kMaxRefusedExportCount = 100;
// One measurement of the path may meet a loss or a frozen host. This much padding shows its rate.
constexpr uint32_t kPaddedRoundCount = 2;
constexpr uint64_t kMinPaddingBytes = uint64_t{32} << 10;
constexpr uint64_t kMaxPaddingBytes = uint64_t{1} << 20;
// A silent destination may only be frozen, and is worth this fraction of the copy's time.
constexpr int kCopyTimeDivisor = 10;

bool PausesGuest(Step step) {
  return step == Step::kCut || step == Step::kPause || step == Step::kPauseInline;
}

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

// The other half of the handoff's timeout is a margin.
Duration GetMaxFinalTime(const Attempt& attempt) {
  return (attempt.GetContext().options.handoff_timeout / 2) + attempt.GetLink().GetRoundTrip();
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
      reservation_(attempt_),
      state_sender_(attempt_),
      handoff_(attempt_, *this),
      tick_timer_(context.timers, [this] { OnTick(); }),
      pause_timer_(context.timers, [this] { OnPauseTimeout(); }),
      export_retry_timer_(context.timers, [this] { Advance(); }),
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
    is_destination_connecting_ = message.is_connecting();
    if (precopy_) precopy_->OnStateAcknowledged();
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
  } else if (message.kind() == Message::ACCEPT && is_destination_connecting_) {
    is_destination_connecting_ = message.is_connecting();
    Advance();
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
    RecordIntent();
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
  if (reservation_.IsReserveDue() || is_destination_connecting_) reservation_.SendReserve();
  if (precopy_) {
    precopy_->GetThrottle().MeasureDirtyRate();
    CheckSuspension();
  }
  ProbeWitnessCandidates(attempt_, timeline_.start);
  if (phase_ == Phase::kCutting) {
    SealIfReady();
  } else if (is_prepare_sent) {
    CheckPrepare();
  }
}

void OutgoingMigration::RecordIntent() {
  intent_ = attempt_.Request(Transition::kBegin, Urgency::kBatched, [this](const VmView& view) {
    const RequestHandle finished = std::exchange(intent_, nullptr);
    OnIntentView(view);
  });
}

void OutgoingMigration::OnIntentView(const VmView& view) {
  const bool is_first = phase_ == Phase::kRecordingIntent;
  const auto outcome = is_first ? v1::MIGRATION_OUTCOME_REFUSED : v1::MIGRATION_OUTCOME_ABORTED;
  if (view.record.attempt_epoch() != attempt_.GetId().epoch ||
      view.record.state() != records::VmRecord::MIGRATING) {
    return Abort(outcome, is_first ? "the VM's record does not allow a new attempt"
                                   : "the VM's record no longer holds the attempt");
  }
  if (view.is_destination_fenced) {
    return Abort(outcome, fmt::format("{} is fenced", attempt_.GetDestination().name));
  }
  intent_confirmation_time_ = context_.timers.Now();
  intent_generation_ = view.generation.id;
  if (is_first) {
    phase_ = Phase::kReserving;
    reservation_.Start(view.record);
  }
  OnTick();
}

// Only the record can decide a handoff whose source dies. Since the attempt began, the directory
// may have stopped, or a restore may have erased the intent.
bool OutgoingMigration::ConfirmIntent() {
  if (context_.timers.Now() - intent_confirmation_time_ <= kMaxIntentAge &&
      intent_generation_ == context_.directory.GetGenerationId()) {
    return true;
  }
  if (intent_ == nullptr) RecordIntent();
  return false;
}

void OutgoingMigration::StartCopying(const Message& accept) {
  if (!accept.writes_claims()) {
    return Abort(v1::MIGRATION_OUTCOME_REFUSED,
                 DescribeUnsupportedHost(attempt_.GetDestination().name));
  }
  phase_ = Phase::kCopying;
  reservation_.OnAccepted();
  attempt_.AdoptLinkFeatures();
  IntroduceWitnessCandidates(attempt_);
  precopy_.emplace(attempt_, *vm_, state_sender_, static_cast<PrecopyListener&>(*this),
                   timeline_.start);
  peer_convergence_.emplace(vm_->GetDomain().GetPeerThrottle());
  reservation_id_ = accept.reservation_id();
  preparation_.emplace(attempt_, vm_->GetDomain(), request_.require_peers,
                       [this] { tick_timer_.StartAfter(Duration::zero()); });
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
  ReleaseInlineRound();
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
  const absl::Status& export_status = vm_->GetEndpoint().GetExportStatus();
  if (export_status.ok()) {
    refused_export_count_ = 0;
  } else if (phase_ == Phase::kCopying) {
    return OnExportRefused(export_status);
  }
  Advance();
}

void OutgoingMigration::OnExportRefused(const absl::Status& status) {
  if (++refused_export_count_ < kMaxRefusedExportCount) {
    export_retry_timer_.StartAfter(kExportRetryInterval);
    return;
  }
  Abort(v1::MIGRATION_OUTCOME_ABORTED,
        "the source has no memory to export the results of a peer's reads: " +
            std::string(status.message()));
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
  Advance();
}

void OutgoingMigration::Advance() {
  if (phase_ != Phase::kCopying && (phase_ != Phase::kPaused || intent_ != nullptr)) return;
  if (export_retry_timer_.IsActive()) return;
  const bool skips_batches = IsMutated(context_.mutation, Mutation::kSealWithPagesInFlight) &&
                             precopy_->HasSentAllPages() && !state_sender_.IsBusy();
  if (precopy_->IsInRound() &&
      !(skips_batches && precopy_->HasSentTables() && preparation_->IsComplete()))
    return;

  // The tables name the peers' hosts, and the destination would connect to all of them at once.
  if (context_.options.spreads_handshakes && !preparation_->IsPrepareSent()) return;

  vm_->GetHypervisor().CollectDirtyPages();
  const RoundResult round = MeasureRound();
  forwards_writes_ = forwards_writes_ || ShouldForwardWrites(round);
  const bool has_backlog = !precopy_->HasSentTables() || vm_->GetEndpoint().HasExportBacklog();
  if (phase_ == Phase::kCopying && (has_backlog || GetCutBlocker() != CutBlocker::kNone)) {
    // While the cut must wait, rounds only keep the remainder small and slowed streams going.
    const bool is_large = round.GetRemainingBytes() > context_.options.final_budget_bytes;
    const bool is_round_due = is_large || vm_->GetEndpoint().HasStreamAtLogLimit();
    if (has_backlog || (is_round_due && !IsSuspended())) StartRound();
    return;
  }
  // Bounded, because the peers of a backend never stop moving during a drain.
  if (phase_ == Phase::kCopying && host_round_count_ < kMaxHostRounds &&
      vm_->GetEndpoint().HasUnexportedHosts()) {
    ++host_round_count_;
    StartRound();
    return;
  }
  if (precopy_->StartMappingRound(/*is_pause_due=*/false)) return;
  if (phase_ == Phase::kCopying && !PrepareForPause(round)) return;
  Converge(round);
}

void OutgoingMigration::Converge(const RoundResult& round) {
  // A limit on the guest delays no peer, so it comes first.
  const bool are_peers_the_limit = round.peer_bytes >= round.guest_bytes;
  if (!are_peers_the_limit || round.GetRemainingBytes() >= history_.last_remaining_bytes) {
    precopy_->GetThrottle().OnRoundEnded(round);
  }
  if (are_peers_the_limit) {
    const absl::Status status = peer_convergence_->OnRoundEnded(round, precopy_->GetWireBytes());
    if (!status.ok()) {
      Abort(v1::MIGRATION_OUTCOME_ABORTED, std::string(status.message()));
      return;
    }
  }
  precopy_->LimitResults(round);
  const auto [step, history] = ChooseStep(history_, round, context_.options);
  history_ = history;
  const bool must_wait =
      step == Step::kCut && (!FitsHostBudget(round.GetRemainingBytes()) ||
                             !vm_->GetEndpoint().LimitUnexportedLogs(round.max_access_bytes));
  TakeStep(must_wait ? Step::kContinue : step);
}

bool OutgoingMigration::PrepareForPause(const RoundResult& round) {
  const bool fits_final = round.GetRemainingBytes() <= context_.options.final_budget_bytes;
  if (!fits_final && !PausesGuest(ChooseStep(history_, round, context_.options).step)) return true;
  if (StartPaddedRound(round)) return false;
  if (!ConfirmIntent()) {
    if (vm_->GetEndpoint().HasStreamAtLogLimit()) StartRound();
    return false;
  }
  // A guest with a larger remainder would dirty more during the wait than its handoff can gain.
  if (!fits_final || precopy_->ClearLinkForHandoff()) return true;
  tick_timer_.StartAfter(context_.options.reply_poll_time / 2);
  return false;
}

// A timeout does not say whether the path is slow or lossy, or the destination frozen. A state of
// FINAL's size shows that while the guest still runs.
bool OutgoingMigration::StartPaddedRound(const RoundResult& round) {
  const bool is_oversized =
      round.GetRemainingBytes() > context_.options.final_budget_bytes + round.max_access_bytes &&
      round.guest_bytes <= round.max_guest_bytes;
  const uint64_t size_bytes =
      std::max(vm_->GetTimedOutFinalBytes(), is_oversized ? round.GetRemainingBytes() : 0);
  if (size_bytes == 0 || padded_round_count_ == kPaddedRoundCount || precopy_->IsInRound())
    return false;
  ++padded_round_count_;
  precopy_->StartRound(RoundContent::kTables,
                       std::clamp(size_bytes, kMinPaddingBytes, kMaxPaddingBytes));
  return true;
}

void OutgoingMigration::TakeStep(Step step) {
  const bool pauses = PausesGuest(step);
  if (pauses && precopy_->StartMappingRound(/*is_pause_due=*/true)) return;
  const bool was_running = phase_ == Phase::kCopying;
  if (pauses && was_running && !Pause(step)) return;
  switch (step) {
    case Step::kCut:
      BeginCut(was_running);
      return;
    case Step::kPause:
    case Step::kPauseInline:
      context_.counters.Add(Counter::kPausesBeforeSeal);
      if (step == Step::kPauseInline && StartInlineRound()) return;
      break;
    case Step::kUnpause:
      Unpause();
      break;
    case Step::kContinueInline:
      if (StartInlineRound()) return;
      break;
    case Step::kContinue:
      break;
  }
  StartRound();
}

bool OutgoingMigration::IsSuspended() const {
  return context_.is_suspended || !context_.directory.IsAvailable();
}

bool OutgoingMigration::FitsHostBudget(uint64_t final_bytes) const {
  return context_.final_bytes_in_flight == 0 ||
         context_.final_bytes_in_flight + final_bytes <= context_.options.host_final_budget_bytes;
}

OutgoingMigration::CutBlocker OutgoingMigration::GetCutBlocker() const {
  if (!preparation_->IsComplete()) return CutBlocker::kPeers;
  if (vm_->IsFencing()) return CutBlocker::kMappingFence;
  if (is_destination_connecting_) return CutBlocker::kDestinationLinks;
  if (IsSuspended()) return CutBlocker::kSuspension;
  if (!FitsHostBudget(context_.options.final_budget_bytes)) return CutBlocker::kOtherHandoffs;
  return CutBlocker::kNone;
}

// A round that shares the link is slow, and FINAL does not share it. So the fastest round counts.
uint64_t OutgoingMigration::GetMaxGuestBytes() const {
  const double rate = std::min(precopy_->GetPeakRate(), state_sender_.GetFinalRate());
  return std::min(context_.options.final_budget_bytes,
                  static_cast<uint64_t>(rate * ToSeconds(GetMaxFinalTime(attempt_))));
}

uint64_t OutgoingMigration::GetMaxAccessBytes() const {
  return std::max(context_.options.final_budget_bytes,
                  state_sender_.GetMaxBytesWithin(GetMaxFinalTime(attempt_)));
}

RoundResult OutgoingMigration::MeasureRound() const {
  Domain& domain = vm_->GetDomain();
  const DirtyLog& log = domain.GetMemory().GetDirtyLog();
  const uint64_t event_bytes = domain.GetEvents().GetSize() + vm_->GetHypervisor().GetQueuedBytes();
  return {.guest_bytes = log.GetGuestBytes(),
          .peer_bytes = log.GetPeerBytes() + domain.GetUnexportedBytes() +
                        precopy_->GetUnexportedSessionBytes() + event_bytes,
          .sent_page_bytes = precopy_->GetRoundPageBytes(),
          .duration = precopy_->GetRoundDuration(),
          .is_guest_paused = phase_ == Phase::kPaused,
          .is_guest_throttled = precopy_->GetThrottle().IsThrottling(),
          .event_bytes = event_bytes,
          .access_bytes = log.GetPeerBytes() + domain.GetUnexportedAccessBytes(),
          .max_access_bytes = GetMaxAccessBytes(),
          .max_guest_bytes = GetMaxGuestBytes(),
          .peer_page_bytes = uint64_t{log.GetPeerPages().GetCount()} * kPageSize};
}

void OutgoingMigration::StartRound() {
  if (precopy_->IsInRound()) return;
  const uint64_t peer_bytes = vm_->GetDomain().GetMemory().GetDirtyLog().GetPeerBytes();
  const bool forwards_writes = context_.options.sends_peer_writes_as_ranges &&
                               (forwards_writes_ || peer_bytes <= kMaxEagerlyForwardedBytes);
  precopy_->StartRound(forwards_writes ? RoundContent::kWritesAndTables
                                       : RoundContent::kPagesAndTables);
}

bool OutgoingMigration::StartInlineRound() {
  if (precopy_->IsInRound() || context_.inline_round_count == kMaxInlineRoundsPerHost) return false;
  ++context_.inline_round_count;
  is_in_inline_round_ = true;
  context_.counters.Add(Counter::kInlineRounds);
  precopy_->StartRound(RoundContent::kInlinePages);
  return true;
}

bool OutgoingMigration::Pause(Step step) {
  phase_ = Phase::kPausing;
  timeline_.pause = context_.timers.Now();
  const uint64_t size_bytes = MeasureRound().GetRemainingBytes();
  const bool is_paused = vm_->Pause([this, step, size_bytes] { OnLatePause(step, size_bytes); });
  if (is_paused) OnPaused();
  return is_paused;
}

// The guest and its peers have written on since the step was chosen.
void OutgoingMigration::OnLatePause(Step step, uint64_t expected_bytes) {
  OnPaused();
  // A frozen guest pauses at any later time. Advance continues once the intent is confirmed.
  if (!ConfirmIntent()) return;
  const uint64_t size_bytes = MeasureRound().GetRemainingBytes();
  const bool fits_final =
      FitsHostBudget(size_bytes) &&
      size_bytes <= std::max(expected_bytes, context_.options.final_budget_bytes);
  TakeStep(step == Step::kCut && !fits_final ? Step::kPause : step);
}

void OutgoingMigration::OnPaused() {
  phase_ = Phase::kPaused;
  vm_->GetHypervisor().CollectDirtyPages();
  attempt_.Report(MigrationPhase::kPaused);
  precopy_->GetMappingFence().OnPaused();
  pause_timer_.StartAfter(context_.options.pause_timeout + 2 * attempt_.GetLink().GetRoundTrip());
}

void OutgoingMigration::Unpause() {
  phase_ = Phase::kCopying;
  timeline_.EndPause(context_.timers.Now());
  pause_timer_.Stop();
  vm_->Unpause();
}

// A paused guest's own sends wait too, so a slow or dead destination must not hold it for long.
void OutgoingMigration::OnPauseTimeout() {
  context_.counters.Add(Counter::kPauseTimeouts);
  history_.stalls_before_pause = 0;
  history_.has_pause_timed_out = true;
  Unpause();
}

void OutgoingMigration::CheckSuspension() {
  // Only a request can find an outage, and a pre-copy makes none.
  const TimePoint now = context_.timers.Now();
  const bool is_throttling =
      precopy_->GetThrottle().IsThrottling() || peer_convergence_->IsThrottling();
  if (is_throttling && !IsSuspended() && now >= next_directory_check_) {
    next_directory_check_ = now + kDirectoryCheckInterval;
    directory_check_ = context_.directory.ReadVm(attempt_.GetId().vm, [](const auto&) {});
  }
  if (was_suspended_ == IsSuspended()) return;
  was_suspended_ = !was_suspended_;
  vm_->GetEndpoint().LiftLogLimit();
  peer_convergence_->SetSuspended(was_suspended_);
  precopy_->GetThrottle().SetSuspended(was_suspended_);
}

void OutgoingMigration::BeginCut(bool was_running) {
  if (was_running && precopy_->GetMappingFence().DirtiesPagesAtPause() &&
      MeasureRound().guest_bytes > context_.options.final_budget_bytes) {
    StartRound();
    return;
  }
  pause_timer_.Stop();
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
    const absl::Status status = ChargeFinal(context_, MeasureRound());
    status.ok() ? Seal() : Abort(v1::MIGRATION_OUTCOME_ABORTED, std::string(status.message()));
  }
}

void OutgoingMigration::Seal() {
  phase_ = Phase::kSealed;
  timeline_.seal = context_.timers.Now();
  tick_timer_.Stop();
  preparation_.reset();
  intent_ = nullptr;
  if (!IsMutated(context_.mutation, Mutation::kApplyAfterSeal)) cut_->Seal();
  attempt_.SetWitnesses(SelectWitnesses(attempt_, timeline_.start));
  attempt_.Report(MigrationPhase::kCut);

  wire::VmState final_state = precopy_->ExportFinal();
  final_state.set_generation(intent_generation_);
  final_state.set_reservation_id(reservation_id_);
  for (const HostRef& host : attempt_.GetWitnesses()) *final_state.add_witnesses() = host.ToProto();
  final_budget_used_ = state_sender_.Start(final_state);
  context_.final_bytes_in_flight += final_budget_used_;
  summary_.set_final_bytes(final_budget_used_);
  handoff_.OnSealed(
      FromSeconds(static_cast<double>(final_budget_used_) / state_sender_.GetFinalRate()),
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

void OutgoingMigration::ReleaseInlineRound() {
  if (std::exchange(is_in_inline_round_, false)) --context_.inline_round_count;
}

void OutgoingMigration::Abort(v1::MigrationOutcome outcome, const std::string& reason) {
  intent_ = nullptr;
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
  pause_timer_.Stop();
  export_retry_timer_.Stop();
  OnFinalEnded();
  precopy_.reset();
  peer_convergence_.reset();
  preparation_.reset();
  cut_.reset();
  ReleaseInlineRound();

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
  if (phase_ != Phase::kCopying) return phase_ == Phase::kPausing;
  if (timeline_.precopy == kNever || !preparation_->IsFirstRoundSent()) return false;
  return GetCutBlocker() <= CutBlocker::kMappingFence;
}

std::string OutgoingMigration::GetWaitReason() const {
  if (phase_ >= Phase::kSealed) return handoff_.GetWaitReason();
  if (phase_ <= Phase::kRecordingIntent) return "waiting for the directory to record the attempt";
  if (phase_ == Phase::kReserving) return "waiting for the destination to admit it";
  if (phase_ == Phase::kPausing) return "waiting for the guest's process to pause";
  if (phase_ != Phase::kCopying) return "paused for the cut";
  if (context_.is_suspended) return "the drain is paused";
  if (timeline_.precopy == kNever) return "waiting for the link";
  if (!preparation_->IsFirstRoundSent()) return "copying memory";
  switch (GetCutBlocker()) {
    case CutBlocker::kPeers:
    case CutBlocker::kDestinationLinks:
      return "waiting for its peers to connect to the destination";
    case CutBlocker::kMappingFence:
      return "waiting for a guest's process on this host to unmap a granted page";
    case CutBlocker::kOtherHandoffs:
      return "waiting for other handoffs of this host";
    case CutBlocker::kNone:
      if (intent_ == nullptr) return "copying memory";
      break;
    case CutBlocker::kSuspension:
      break;
  }
  return "waiting for the directory before the cut";
}

}  // namespace cutover
