#pragma once

#include <cstdint>
#include <string>

#include "migration/attempt.h"
#include "migration/witness_ballot.h"

namespace cutover {

class SourceHandoffListener {
 public:
  virtual ~SourceHandoffListener() = default;

  // The destination has become the owner.
  virtual void OnReleased() = 0;
  // READY has arrived, or the source no longer waits for it.
  virtual void OnFinalEnded() = 0;
  // It no longer waits because of a timeout.
  virtual void OnHandoffTimeout() = 0;

  // The directory shows that the destination may open its gate.
  virtual void OnSettlementRead() = 0;
  // From that, or from the destination's own report.
  virtual bool IsGateTimeKnown() const = 0;
  // Exactly one of these is called, once.
  virtual void ResumeOnSource(v1::MigrationOutcome outcome, const std::string& reason) = 0;
  virtual void FreeSealedCopy() = 0;
  virtual void DiscardSealedCopy() = 0;

  // The record says how the attempt ended.
  virtual void OnRecorded() = 0;
};

// The source's part of the handoff rules in docs/protocol.md: from the seal, or from an abort
// before it, until the record says how the attempt ended.
class SourceHandoff {
 public:
  SourceHandoff(Attempt& attempt, SourceHandoffListener& listener);

  // Exactly one of these starts it. Rule 1: before the seal, the source aborts by itself.
  // `transfer_time` is what FINAL needs on its path. `extension` lengthens the silence that the
  // source tolerates, but not the longest wait (journal/handoff-timeout.md).
  void OnSealed(Duration transfer_time, Duration extension);
  void AbortBeforeSeal();

  // `message` is from the destination's incarnation.
  void OnMessage(const wire::AttemptMessage& message);
  void OnVote(const HostRef& from, const wire::Vote& reply) { ballot_.OnReply(from, reply); }
  // Another host is moving the VM here, which it can only do if this attempt settled.
  void OnLaterAttempt();

  bool MayNeedVotes() const { return ballot_.IsHolding(); }
  bool IsFinished() const { return state_ == State::kFinished; }
  std::string GetWaitReason() const;

 private:
  enum class State : uint8_t {
    kNotStarted,
    // The source holds a sealed copy.
    kSealed,      // Waiting for READY.
    kAborting,    // Timed out, and asked the directory to abort. It will never send RELEASE.
    kReleased,    // The destination is the owner.
    kReclaiming,  // The destination is fenced, and the source has asked for the VM back.
    // The VM runs here again, or the copy is freed.
    kRecordingAbort,
    kAwaitingSettled,
    kFinished,
  };

  bool HoldsSealedCopy() const { return state_ >= State::kSealed && state_ <= State::kReclaiming; }
  void Enter(State state);
  TimePoint GetSealedDeadline() const;
  void ScheduleLivenessCheck();
  void CheckLiveness();
  void OnReject(const std::string& reason);
  void OnReady();
  void OnTimer();
  void StartAborting();
  void ReadSettlement();
  void OnView(const VmView& view);
  void OnAborted(const VmView& view, bool is_destination_fenced);
  void ResumeAfterAbort();
  void OnOnlySide(const VmView& view);
  void OnBallotEnded();
  void Request(Transition transition);
  void Resume(v1::MigrationOutcome outcome, const std::string& reason);
  void FreeCopy();

  Attempt& attempt_;
  MigrationContext& context_;
  SourceHandoffListener& listener_;
  State state_ = State::kNotStarted;
  TimePoint state_start_;
  Duration transfer_time_{};
  Duration timeout_extension_{};
  GenerationId seal_generation_ = 0;
  bool is_recording_reject_ = false;
  bool has_sent_release_ = false;
  // The directory has decided the abort, and only the witnesses' votes are outstanding.
  bool has_won_abort_ = false;
  WitnessBallot ballot_;
  RequestHandle request_;
  Timer timer_;
};

}  // namespace cutover
