#include "migration/round_driver.h"

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// How many rounds may be spent only on naming new peer hosts to the destination.
constexpr uint32_t kMaxHostRounds = 3;
// Inline rounds bypass the bandwidth limit, and share their socket with the peers' frames.
constexpr uint32_t kMaxInlineRoundsPerHost = 2;
// An attempt waits about 5 s for the memory that an export needs.
constexpr Duration kExportRetryInterval = 50ms;
constexpr uint32_t kMaxRefusedExportCount = 100;
// One measurement of the path may meet a loss or a frozen host. This much padding shows its rate.
constexpr uint32_t kPaddedRoundCount = 2;
constexpr uint64_t kMinPaddingBytes = uint64_t{32} << 10;
constexpr uint64_t kMaxPaddingBytes = uint64_t{1} << 20;

// A hold of the peers that ends without a cut is followed by this many times its length without
// one, in which peers at 85% of their link catch up.
constexpr int kHoldIntervalFactor = 8;

bool PausesGuest(Step step) {
  return step == Step::kCut || step == Step::kPause || step == Step::kPauseInline;
}

// The other half of the handoff's timeout is a margin.
Duration GetMaxFinalTime(const Attempt& attempt) {
  return (attempt.GetContext().options.handoff_timeout / 2) + attempt.GetLink().GetRoundTrip();
}

}  // namespace

RoundDriver::RoundDriver(const Attempt& attempt, Vm& vm, const Parts& parts, Listener& listener)
    : attempt_(attempt),
      context_(attempt.GetContext()),
      vm_(vm),
      precopy_(parts.precopy),
      state_sender_(parts.state_sender),
      preparation_(parts.preparation),
      intent_(parts.intent),
      timeline_(parts.timeline),
      listener_(listener),
      pause_timer_(context_.timers, [this] { OnPauseTimeout(); }),
      export_retry_timer_(context_.timers, [this] { Advance(); }) {}

void RoundDriver::OnRoundEnded() {
  ReleaseInlineRound();
  const absl::Status& export_status = vm_.GetEndpoint().GetExportStatus();
  if (export_status.ok()) {
    refused_export_count_ = 0;
  } else if (state_ == State::kRunning) {
    return OnExportRefused(export_status);
  }
  Advance();
}

void RoundDriver::OnTick() {
  GuestThrottle& throttle = precopy_.GetThrottle();
  throttle.MeasureDirtyRate();
  const bool is_throttling = throttle.IsThrottling() || peer_convergence_.IsThrottling();
  if (is_throttling && !IsSuspended()) intent_.ProbeDirectory();
  const bool lifts_limits = HasBlockOutlastedLimits(is_throttling) || IsSuspended();
  if (std::exchange(are_limits_lifted_, lifts_limits) == lifts_limits) return;
  vm_.GetEndpoint().LiftLogLimit();
  peer_convergence_.SetSuspended(lifts_limits);
  throttle.SetSuspended(lifts_limits);
  precopy_.GetForwarder().SetSuspended(lifts_limits);
}

bool RoundDriver::HasBlockOutlastedLimits(bool is_throttling) {
  if (state_ != State::kRunning || GetCutBlocker() > CutBlocker::kDestinationLinks) {
    block_start_.reset();
    return false;
  }
  const TimePoint now = context_.timers.Now();
  const Duration total_throttle = vm_.GetDomain().GetMemory().GetTotalThrottle();
  if (!block_start_ && is_throttling && precopy_.GetRoundCount() > 1) {
    block_start_ = {now, total_throttle};
  }
  return block_start_ && now - block_start_->time > context_.options.prepare_timeout &&
         total_throttle >= 2 * block_start_->total_throttle;
}

void RoundDriver::OnExportRefused(const absl::Status& status) {
  if (++refused_export_count_ < kMaxRefusedExportCount) {
    export_retry_timer_.StartAfter(kExportRetryInterval);
    return;
  }
  listener_.OnRoundsFailed("the source has no memory to export the results of a peer's reads: " +
                           std::string(status.message()));
}

void RoundDriver::Advance() {
  if (state_ != State::kRunning && (state_ != State::kPaused || intent_.IsRecording())) return;
  if (export_retry_timer_.IsActive()) return;
  const bool skips_batches = IsMutated(context_.mutation, Mutation::kSealWithPagesInFlight) &&
                             precopy_.HasSentAllPages() && precopy_.IsStateAcknowledged();
  if (precopy_.IsInRound() &&
      !(skips_batches && precopy_.HasSentTables() && preparation_.IsComplete()))
    return;

  // The tables name the peers' hosts, and the destination would connect to all of them at once.
  if (context_.options.spreads_handshakes && !preparation_.IsPrepareSent()) return;

  vm_.GetHypervisor().CollectDirtyPages();
  const RoundResult round = MeasureUnstagedRemainder();
  const bool is_hold_due = UpdatePeerPageStep(round);
  const bool has_backlog = !precopy_.HasSentTables() || vm_.GetEndpoint().HasExportBacklog();
  if (state_ == State::kRunning && (has_backlog || GetCutBlocker() != CutBlocker::kNone)) {
    // While the cut must wait, rounds only keep the remainder small and slowed streams going.
    const bool is_large = round.GetRemainingBytes() > context_.options.final_budget_bytes;
    const bool is_round_due =
        (is_large && !are_limits_lifted_) || vm_.GetEndpoint().HasStreamAtLogLimit();
    if (has_backlog || (is_round_due && !IsSuspended())) StartRound();
    return;
  }
  // Bounded, because the peers of a backend never stop moving during a drain.
  if (state_ == State::kRunning && host_round_count_ < kMaxHostRounds &&
      vm_.GetEndpoint().HasUnexportedHosts()) {
    ++host_round_count_;
    StartRound();
    return;
  }
  if (precopy_.StartMappingRound(/*is_pause_due=*/false)) return;
  if (state_ == State::kRunning && !PrepareForPause(round)) return;
  is_hold_due ? StartHeldRound() : Converge(round);
}

// Staged writes need no more than a round trip, whatever the path's rate is.
RoundResult RoundDriver::MeasureUnstagedRemainder() const {
  RoundResult round = MeasureRound();
  const uint64_t staged_bytes = precopy_.GetForwarder().EstimateStagedBytes();
  round.peer_bytes -= staged_bytes;
  round.access_bytes -= staged_bytes;
  return round;
}

bool RoundDriver::UpdatePeerPageStep(const RoundResult& round) {
  const PeerPageStep step = ChoosePeerPageStep(round, context_.options);
  const bool needs_hold = step == PeerPageStep::kHoldAndSendPages;
  const bool has_held_peers = next_peer_hold_time_ != TimePoint::min();
  forwards_writes_ |= step == PeerPageStep::kForward || (needs_hold && has_held_peers);
  return needs_hold && !forwards_writes_;
}

void RoundDriver::StartHeldRound() {
  // A wait for the directory must not be part of the hold.
  if (intent_.Confirm()) HoldPeers();
  StartRound();
}

void RoundDriver::Converge(const RoundResult& round) {
  if (round.peer_bytes < round.guest_bytes ||
      round.GetRemainingBytes() >= history_.last_remaining_bytes) {
    precopy_.GetThrottle().OnRoundEnded(round);
  }
  precopy_.GetForwarder().OnRoundEnded(round);
  const absl::Status status = peer_convergence_.OnRoundEnded(round, precopy_.GetCopiedBytes(),
                                                             state_sender_.TakeHeavyLoss());
  if (!status.ok()) return listener_.OnRoundsFailed(std::string(status.message()));
  precopy_.LimitResults(round);
  const auto [step, history] = ChooseStep(history_, round, context_.options);
  history_ = history;
  const bool must_wait =
      step == Step::kCut && (!FitsHostBudget(round.GetRemainingBytes()) ||
                             !vm_.GetEndpoint().LimitUnexportedLogs(round.max_access_bytes) ||
                             !PrepareStagedWritesForCut());
  TakeStep(must_wait ? Step::kContinue : step);
}

bool RoundDriver::TryAccelerateWrites() {
  Domain& domain = vm_.GetDomain();
  if (peer_convergence_.IsThrottling() ||
      domain.GetMemory().GetDirtyLog().GetPeerBytes() < domain.GetUnexportedAccessBytes()) {
    return false;
  }
  WriteForwarder& forwarder = precopy_.GetForwarder();
  return forwarder.TryActivate() || forwarder.TryStartStaging();
}

void RoundDriver::SetPeerRateLimit(double bytes_per_second) {
  if (bytes_per_second > 0) precopy_.GetForwarder().DisableStaging();
  vm_.GetDomain().GetPeerThrottle().SetRateLimit(bytes_per_second);
}

bool RoundDriver::PrepareStagedWritesForCut() {
  if (precopy_.GetForwarder().EstimateStagedBytes() <= context_.options.final_budget_bytes)
    return true;
  HoldPeers();
  return false;
}

void RoundDriver::HoldPeers() {
  const TimePoint now = context_.timers.Now();
  if (now < next_peer_hold_time_) return;
  // The writes of the last round trip, those that wait for them, and a round that finds none.
  const Duration duration = context_.options.pause_timeout + 3 * attempt_.GetLink().GetRoundTrip();
  vm_.GetDomain().GetPeerThrottle().HoldAccessesUntil(now + duration);
  next_peer_hold_time_ = now + kHoldIntervalFactor * duration;
  context_.counters.Add(Counter::kPeerHolds);
}

bool RoundDriver::PrepareForPause(const RoundResult& round) {
  const bool fits_final = round.GetRemainingBytes() <= context_.options.final_budget_bytes;
  if (!fits_final && !PausesGuest(ChooseStep(history_, round, context_.options).step)) return true;
  if (StartPaddedRound(round)) return false;
  if (!intent_.Confirm()) {
    if (vm_.GetEndpoint().HasStreamAtLogLimit()) StartRound();
    return false;
  }
  // A guest with a larger remainder would dirty more during the wait than its handoff can gain.
  if (!fits_final || precopy_.ClearLinkForHandoff()) return true;
  listener_.ScheduleTick(context_.options.reply_poll_time / 2);
  return false;
}

// A timeout does not say whether the path is slow or lossy, or the destination frozen. A state of
// FINAL's size shows that while the guest still runs.
bool RoundDriver::StartPaddedRound(const RoundResult& round) {
  const bool is_oversized =
      round.GetRemainingBytes() > context_.options.final_budget_bytes + round.max_access_bytes &&
      round.guest_bytes <= round.max_guest_bytes;
  const uint64_t size_bytes =
      std::max(vm_.GetTimedOutFinalBytes(), is_oversized ? round.GetRemainingBytes() : 0);
  if (size_bytes == 0 || padded_round_count_ == kPaddedRoundCount || precopy_.IsInRound())
    return false;
  ++padded_round_count_;
  precopy_.StartRound(RoundContent::kTables,
                      std::clamp(size_bytes, kMinPaddingBytes, kMaxPaddingBytes));
  return true;
}

void RoundDriver::TakeStep(Step step) {
  const bool pauses = PausesGuest(step);
  if (pauses && precopy_.StartMappingRound(/*is_pause_due=*/true)) return;
  const bool was_running = state_ == State::kRunning;
  if (pauses && was_running && !Pause(step)) return;
  switch (step) {
    case Step::kCut:
      Finish(was_running);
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

bool RoundDriver::IsSuspended() const {
  return context_.is_suspended || !context_.directory.IsAvailable();
}

bool RoundDriver::FitsHostBudget(uint64_t final_bytes) const {
  return context_.final_bytes_in_flight == 0 ||
         context_.final_bytes_in_flight + final_bytes <= context_.options.host_final_budget_bytes;
}

CutBlocker RoundDriver::GetCutBlocker() const {
  if (!preparation_.IsComplete()) return CutBlocker::kPeers;
  if (vm_.IsFencing()) return CutBlocker::kMappingFence;
  if (is_destination_connecting_) return CutBlocker::kDestinationLinks;
  if (IsSuspended()) return CutBlocker::kSuspension;
  if (!FitsHostBudget(context_.options.final_budget_bytes)) return CutBlocker::kOtherHandoffs;
  return CutBlocker::kNone;
}

// A round that shares the link is slow, and FINAL does not share it. So the fastest round counts.
uint64_t RoundDriver::GetMaxGuestBytes() const {
  const double rate = std::min(precopy_.GetPeakRate(), state_sender_.GetFinalRate());
  return std::min(context_.options.final_budget_bytes,
                  static_cast<uint64_t>(rate * ToSeconds(GetMaxFinalTime(attempt_))));
}

uint64_t RoundDriver::GetMaxAccessBytes() const {
  return std::max({context_.options.final_budget_bytes,
                   state_sender_.GetMaxBytesWithin(GetMaxFinalTime(attempt_)),
                   precopy_.GetForwarder().GetDeliveredBytes()});
}

RoundResult RoundDriver::MeasureRound() const {
  Domain& domain = vm_.GetDomain();
  const DirtyLog& log = domain.GetMemory().GetDirtyLog();
  const uint64_t event_bytes = domain.GetEvents().GetSize() + vm_.GetHypervisor().GetQueuedBytes();
  const uint64_t write_bytes = log.GetPeerBytes() + precopy_.GetForwarder().GetUnansweredBytes();
  return {.guest_bytes = log.GetGuestBytes(),
          .peer_bytes = write_bytes + domain.GetUnexportedBytes() +
                        precopy_.GetUnexportedSessionBytes() + event_bytes,
          .sent_page_bytes = precopy_.GetRoundPageBytes(),
          .duration = precopy_.GetRoundDuration(),
          .is_guest_paused = state_ == State::kPaused,
          .is_guest_throttled = precopy_.GetThrottle().IsThrottling(),
          .event_bytes = event_bytes,
          .access_bytes = write_bytes + state_sender_.GetUnacknowledgedBytes() +
                          domain.GetUnexportedAccessBytes(),
          .max_access_bytes = GetMaxAccessBytes(),
          .max_guest_bytes = GetMaxGuestBytes(),
          .peer_page_bytes = uint64_t{log.GetPeerPages().GetCount()} * kPageSize,
          .are_logs_limited = domain.GetEndpoint().GetUnexportedLogLimit() != UINT64_MAX};
}

void RoundDriver::StartRound() {
  if (precopy_.IsInRound()) return;
  const DirtyLog& log = vm_.GetDomain().GetMemory().GetDirtyLog();
  const bool forwards_writes = context_.options.sends_peer_writes_as_ranges &&
                               (forwards_writes_ || precopy_.GetForwarder().IsActive() ||
                                log.GetPeerBytes() <= kMaxEagerlyForwardedBytes);
  if (!forwards_writes) return precopy_.StartRound(RoundContent::kPagesAndTables);
  // A backlog of writes takes further rounds, in which the guest would dirty its pages again. But
  // nothing reduces a backlog that FINAL can carry, so pages that prevent the cut must not wait.
  const uint64_t backlog_bytes =
      log.GetPeerBytes() -
      std::min(log.GetPeerBytes(), precopy_.GetForwarder().EstimateStagedBytes());
  const bool do_pages_prevent_cut =
      log.GetGuestBytes() > GetMaxGuestBytes() && backlog_bytes <= GetMaxAccessBytes();
  const bool has_backlog = backlog_bytes > log.GetGuestBytes() && !do_pages_prevent_cut;
  precopy_.StartRound(has_backlog ? RoundContent::kWritesBacklog : RoundContent::kWritesAndTables);
}

bool RoundDriver::StartInlineRound() {
  if (precopy_.IsInRound() || context_.inline_round_count == kMaxInlineRoundsPerHost) return false;
  ++context_.inline_round_count;
  is_in_inline_round_ = true;
  context_.counters.Add(Counter::kInlineRounds);
  precopy_.StartRound(RoundContent::kInlinePages);
  return true;
}

bool RoundDriver::Pause(Step step) {
  state_ = State::kPausing;
  timeline_.pause = context_.timers.Now();
  const uint64_t size_bytes = MeasureRound().GetRemainingBytes();
  const bool is_paused = vm_.Pause([this, step, size_bytes] { OnLatePause(step, size_bytes); });
  if (is_paused) OnPaused();
  return is_paused;
}

// The guest and its peers have written on since the step was chosen.
void RoundDriver::OnLatePause(Step step, uint64_t expected_bytes) {
  OnPaused();
  // A frozen guest pauses at any later time. Advance continues once the intent is confirmed.
  if (!intent_.Confirm()) return;
  const uint64_t size_bytes = MeasureRound().GetRemainingBytes();
  const bool fits_final =
      FitsHostBudget(size_bytes) &&
      size_bytes <= std::max(expected_bytes, context_.options.final_budget_bytes);
  TakeStep(step == Step::kCut && !fits_final ? Step::kPause : step);
}

void RoundDriver::OnPaused() {
  state_ = State::kPaused;
  vm_.GetHypervisor().CollectDirtyPages();
  attempt_.Report(MigrationPhase::kPaused);
  precopy_.GetMappingFence().OnPaused();
  pause_timer_.StartAfter(context_.options.pause_timeout + 2 * attempt_.GetLink().GetRoundTrip());
}

void RoundDriver::Unpause() {
  state_ = State::kRunning;
  timeline_.EndPause(context_.timers.Now());
  pause_timer_.Stop();
  vm_.Unpause();
}

// A paused guest's own sends wait too, so a slow or dead destination must not hold it for long.
void RoundDriver::OnPauseTimeout() {
  context_.counters.Add(Counter::kPauseTimeouts);
  history_.stalls_before_pause = 0;
  history_.has_pause_timed_out = true;
  Unpause();
}

void RoundDriver::ReleaseInlineRound() {
  if (std::exchange(is_in_inline_round_, false)) --context_.inline_round_count;
}

void RoundDriver::Finish(bool was_running) {
  if (was_running && precopy_.GetMappingFence().DirtiesPagesAtPause() &&
      MeasureRound().guest_bytes > context_.options.final_budget_bytes) {
    StartRound();
    return;
  }
  pause_timer_.Stop();
  state_ = State::kFinished;
  listener_.OnCutDue();
}

}  // namespace cutover
