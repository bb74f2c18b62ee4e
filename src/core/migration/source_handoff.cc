#include "migration/source_handoff.h"

#include <algorithm>

namespace cutover {
namespace {

using Message = wire::AttemptMessage;
using Verdict = Attempt::Verdict;

constexpr Duration kMaxPollInterval = 100ms;
// A pong tells a lossy path, which drops FINAL's large packets more often, from a dead destination.
constexpr int kPingsPerTimeout = 4;
// FINAL gets this many times its expected transfer time, since rates vary.
constexpr int kTransferMargin = 2;

}  // namespace

SourceHandoff::SourceHandoff(Attempt& attempt, SourceHandoffListener& listener)
    : attempt_(attempt),
      context_(attempt.GetContext()),
      listener_(listener),
      ballot_(attempt, [this] { OnBallotEnded(); }),
      timer_(context_.timers, [this] { OnTimer(); }) {}

void SourceHandoff::OnSealed(Duration transfer_time, Duration extension) {
  Enter(State::kSealed);
  ballot_.StartHolds();
  seal_generation_ = context_.directory.GetGenerationId();
  transfer_time_ = transfer_time;
  timeout_extension_ = extension;
  ScheduleLivenessCheck();
}

// Pings wait behind FINAL, so silence proves nothing until it has had the time to arrive.
TimePoint SourceHandoff::GetSealedDeadline() const {
  return std::max(
      attempt_.GetHandoffDeadline(state_start_, timeout_extension_),
      state_start_ + attempt_.GetLink().GetRoundTrip() + (kTransferMargin * transfer_time_));
}

void SourceHandoff::ScheduleLivenessCheck() {
  const Duration ping_interval = attempt_.GetLink().GetFailureTimeout() / kPingsPerTimeout;
  timer_.StartAt(std::min(GetSealedDeadline(), context_.timers.Now() + ping_interval));
}

void SourceHandoff::CheckLiveness() {
  const TimePoint now = context_.timers.Now();
  if (now >= GetSealedDeadline()) return StartAborting();
  attempt_.GetLink().SendPing(now);
  ScheduleLivenessCheck();
}

void SourceHandoff::AbortBeforeSeal() {
  Enter(State::kRecordingAbort);
  attempt_.Send(Message::ABORT);
  Request(Transition::kRecordAbort);
}

void SourceHandoff::OnLaterAttempt() {
  if (HoldsSealedCopy()) FreeCopy();
}

void SourceHandoff::OnMessage(const Message& message) {
  switch (message.kind()) {
    case Message::READY:
      OnReady();
      break;
    case Message::REJECT:
      OnReject(message.reason());
      break;
    case Message::RESUMED:
    case Message::SETTLED:
      // Rules 6 and 7. While reclaiming, a CONFIRM could open the gate of a run that is undone.
      if (state_ == State::kReclaiming &&
          !IsMutated(context_.mutation, Mutation::kConfirmWhileReclaiming)) {
        break;
      }
      if (HoldsSealedCopy()) {
        FreeCopy();
      } else if (state_ == State::kAwaitingSettled && message.kind() == Message::RESUMED) {
        attempt_.Send(Message::CONFIRM);
      }
      // In a later generation, this host may have claimed the copy that it has now freed.
      if (state_ == State::kAwaitingSettled && message.kind() == Message::SETTLED &&
          context_.directory.GetGenerationId() == seal_generation_) {
        Enter(State::kFinished);
      }
      break;
    default:
      break;
  }
}

// Rule 1: a REJECT is irrevocable, so the directory need not be asked first. But in a later
// generation the VM may have needed a decision, and an operator may have destroyed it.
void SourceHandoff::OnReject(const std::string& reason) {
  if (!HoldsSealedCopy() || state_ == State::kReclaiming) return;
  if (context_.directory.GetGenerationId() == seal_generation_) {
    context_.counters.Add(Counter::kAbortsByReject);
    return Resume(v1::MIGRATION_OUTCOME_ABORTED, reason);
  }
  if (!std::exchange(is_recording_reject_, true)) Request(Transition::kRecordAbort);
}

// Rule 3.
void SourceHandoff::OnReady() {
  // The destination has missed every ABORT, and only this one ends its request for a commit.
  if (state_ == State::kRecordingAbort || state_ == State::kFinished) {
    attempt_.Send(Message::ABORT, Urgency::kBatched);
  }
  if (state_ == State::kAborting && IsMutated(context_.mutation, Mutation::kReleaseWhileAborting)) {
    attempt_.Send(Message::RELEASE);
  }
  if (state_ != State::kSealed) return;
  attempt_.Report(MigrationPhase::kReady);
  // The point of no return. From here the guest resumes on this host only if the destination
  // rejects it, or is proved dead before its gate opens.
  Enter(State::kReleased);
  has_sent_release_ = true;
  attempt_.Send(Message::RELEASE);
  listener_.OnReleased();
  attempt_.Report(MigrationPhase::kReleaseSent);
  if (IsMutated(context_.mutation, Mutation::kFreeCopyOnRelease)) FreeCopy();
}

void SourceHandoff::Enter(State state) {
  if (state_ == State::kSealed) listener_.OnFinalEnded();
  state_ = state;
  state_start_ = context_.timers.Now();
  request_ = nullptr;
  is_recording_reject_ = false;
  timer_.Stop();
  if (!HoldsSealedCopy()) ballot_.Stop();
  if (state == State::kAborting || state == State::kReleased) {
    timer_.StartAfter(attempt_.GetHandoffRepeatInterval());
  } else if (state == State::kAwaitingSettled) {
    timer_.StartAfter(2 * context_.options.repeat_interval);
  } else if (state == State::kFinished) {
    listener_.OnRecorded();
  }
}

void SourceHandoff::OnTimer() {
  if (state_ == State::kSealed) return CheckLiveness();
  const Duration age = context_.timers.Now() - state_start_;
  if (state_ == State::kAwaitingSettled && age < kMaxPollInterval && listener_.IsGateTimeKnown()) {
    timer_.StartAt(state_start_ + kMaxPollInterval);
    return;
  }
  timer_.StartAfter(
      std::max(attempt_.GetHandoffRepeatInterval(), std::min(age / 2, kMaxPollInterval)));
  if (state_ == State::kAborting) {
    attempt_.Send(Message::ABORT);
    if (request_ == nullptr) Request(Transition::kAbort);
  } else if (state_ == State::kReclaiming) {
    if (request_ == nullptr) Request(Transition::kReclaim);
  } else if (state_ == State::kReleased) {
    // A commit can win after the destination has rejected, and only a repeated ABORT finds that
    // out.
    attempt_.Send(has_sent_release_ ? Message::RELEASE : Message::ABORT);
    if (request_ != nullptr || age < context_.options.handoff_timeout / 2) return;
    request_ = context_.directory.ReadVm(attempt_.GetId().vm, [this](const auto& view) {
      const RequestHandle finished = std::exchange(request_, nullptr);
      if (view.ok()) OnView(*view);
    });
  } else {
    // The copy is gone, so the record must not go on naming this host if the destination has died.
    attempt_.Send(Message::CONFIRM, Urgency::kBatched);
    if (request_ == nullptr && age >= context_.options.silence_timeout) {
      Request(Transition::kSettle);
    } else if (request_ == nullptr && !listener_.IsGateTimeKnown()) {
      ReadSettlement();
    }
  }
}

void SourceHandoff::ReadSettlement() {
  request_ = context_.directory.ReadVm(attempt_.GetId().vm, [this](const auto& view) {
    const RequestHandle finished = std::exchange(request_, nullptr);
    const Verdict verdict = view.ok() ? attempt_.GetVerdict(*view) : Verdict::kUndecided;
    if (verdict == Verdict::kSettled || verdict == Verdict::kLater) listener_.OnSettlementRead();
  });
}

// Rule 3.
void SourceHandoff::StartAborting() {
  context_.counters.Add(Counter::kHandoffTimeouts);
  listener_.OnHandoffTimeout();
  if (IsMutated(context_.mutation, Mutation::kAbortWithoutDirectory)) {
    Resume(v1::MIGRATION_OUTCOME_ABORTED, "the destination did not answer FINAL");
    return;
  }
  Enter(State::kAborting);
  attempt_.Send(Message::ABORT);
  Request(Transition::kAbort);
}

void SourceHandoff::Request(Transition transition) {
  request_ = attempt_.Request(transition, HoldsSealedCopy() ? Urgency::kUrgent : Urgency::kBatched,
                              [this](const VmView& view) {
                                const RequestHandle finished = std::exchange(request_, nullptr);
                                OnView(view);
                              });
}

void SourceHandoff::OnView(const VmView& view) {
  if (!HoldsSealedCopy()) return Enter(State::kFinished);
  const Verdict verdict = attempt_.GetVerdict(view);
  // A stale read can show an earlier attempt, whose destination is another incarnation.
  const bool is_destination_fenced =
      view.is_destination_fenced && view.record.attempt_epoch() == attempt_.GetId().epoch;
  if (view.record.was_lost() && view.record.epoch() < attempt_.GetId().epoch) {
    // An operator has destroyed the VM in place of a decision.
    Enter(State::kFinished);
    listener_.DiscardSealedCopy();
  } else if (verdict == Verdict::kSettled || verdict == Verdict::kLater) {
    context_.counters.Add(Counter::kCopiesFreedByDirectory);
    listener_.OnSettlementRead();
    FreeCopy();
  } else if (verdict == Verdict::kAborted) {
    OnAborted(view, is_destination_fenced);
  } else if (attempt_.IsOnlySide(view) && !attempt_.GetWitnesses().empty()) {
    OnOnlySide(view);
  } else if (state_ != State::kReleased && verdict == Verdict::kUndecided) {
    timer_.StartAfter(kMaxPollInterval);
  } else if (state_ == State::kAborting) {
    context_.counters.Add(Counter::kAbortsLostToCommit);
    Enter(State::kReleased);
  } else if ((is_destination_fenced && !IsMutated(context_.mutation, Mutation::kNoReclaim)) ||
             IsMutated(context_.mutation, Mutation::kReclaimWithoutFence)) {
    // Rule 7.
    Enter(State::kReclaiming);
    Request(Transition::kReclaim);
  }
}

// Rule 11. Until the votes arrive, OnTimer's requests find the destination's fence or its record of
// the abort.
void SourceHandoff::OnAborted(const VmView& view, bool is_destination_fenced) {
  if (!view.IsInHandoff() || is_destination_fenced || attempt_.GetWitnesses().empty() ||
      ballot_.HasQuorum() || IsMutated(context_.mutation, Mutation::kActWithoutVotes)) {
    return ResumeAfterAbort();
  }
  has_won_abort_ = true;
  attempt_.SetUncontested();
  ballot_.Start(WitnessBallot::Purpose::kDecision);
}

void SourceHandoff::ResumeAfterAbort() {
  const bool is_reclaim = state_ == State::kReclaiming;
  context_.counters.Add(is_reclaim ? Counter::kReclaims : Counter::kAbortsByDirectory);
  Resume(is_reclaim ? v1::MIGRATION_OUTCOME_RECLAIMED : v1::MIGRATION_OUTCOME_ABORTED,
         is_reclaim ? "the destination died before its gate opened"
                    : "the destination did not answer FINAL in time");
}

// Rule 12.
void SourceHandoff::OnOnlySide(const VmView& view) {
  ballot_.Start(WitnessBallot::Purpose::kTakeover);
  if (state_ == State::kReleased && view.is_destination_fenced) Enter(State::kReclaiming);
  timer_.StartAfter(kMaxPollInterval);
}

void SourceHandoff::OnBallotEnded() {
  if (is_recording_reject_) return;
  if (has_won_abort_) return ResumeAfterAbort();
  if (ballot_.HasOtherSideWon()) return FreeCopy();
  if (state_ == State::kReleased && ballot_.HasQuorum()) Enter(State::kReclaiming);
  if (state_ == State::kReleased) return Request(Transition::kClaimHandoff);
  Request(state_ == State::kAborting ? Transition::kAbort : Transition::kReclaim);
}

void SourceHandoff::Resume(v1::MigrationOutcome outcome, const std::string& reason) {
  Enter(State::kRecordingAbort);
  attempt_.Send(Message::ABORT, Urgency::kBatched);
  Request(Transition::kRecordAbort);
  listener_.ResumeOnSource(outcome, reason);
}

// Rule 6.
void SourceHandoff::FreeCopy() {
  Enter(State::kAwaitingSettled);
  attempt_.Send(Message::CONFIRM);
  listener_.FreeSealedCopy();
}

std::string SourceHandoff::GetWaitReason() const {
  if (std::string reason = ballot_.GetWaitReason(); !reason.empty()) return reason;
  switch (state_) {
    case State::kSealed:
      return "sealed, waiting for the destination's READY";
    case State::kAborting:
      return "sealed, waiting for the directory to decide the handoff";
    case State::kReleased:
      return "released, waiting for the destination to resume it or to be fenced";
    case State::kReclaiming:
      return "waiting for the directory to confirm the reclaim";
    default:
      return "waiting for the directory to record the last attempt";
  }
}

}  // namespace cutover
