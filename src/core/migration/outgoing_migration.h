#pragma once

#include <optional>
#include <string>

#include "migration/attempt_timeline.h"
#include "migration/convergence.h"
#include "migration/cut.h"
#include "migration/peer_convergence.h"
#include "migration/peer_preparation.h"
#include "migration/precopy.h"
#include "migration/reservation.h"
#include "migration/source_handoff.h"

namespace cutover {

class OutgoingOwner {
 public:
  virtual ~OutgoingOwner() = default;

  // True while an attempt that this host took part in before `attempt` is not yet recorded.
  virtual bool HasUnrecordedAttempt(AttemptId attempt) const = 0;
  // Repeats the marker for the VM's current epoch until each peer has fenced.
  virtual void AnnounceRoute(const Vm& vm) = 0;
  // The VM runs on one side again.
  virtual void OnAttemptEnded(const v1::AttemptSummary& summary) = 0;
  // An attempt has become finished.
  virtual void OnAttemptRecorded() = 0;
};

// The source's side of one attempt: intent, reservation, pre-copy, prepare, pause and seal. From
// the seal on, its SourceHandoff decides.
class OutgoingMigration final : private PrecopyListener, private SourceHandoffListener {
 public:
  OutgoingMigration(MigrationContext& context, OutgoingOwner& owner, Vm& vm, AttemptId id,
                    const HostRef& destination, const MigrationRequest& request);

  // Until this call, the attempt only connects to its destination.
  void Begin() { tick_timer_.StartAfter(Duration::zero()); }

  void OnMessage(const HostRef& from, const wire::AttemptMessage& message);
  void OnVote(const HostRef& from, const wire::Vote& reply) { handoff_.OnVote(from, reply); }
  void OnPrepareReply(const HostRef& from, const wire::PeerReply& reply);
  void OnMarkerReply(const wire::PeerReply& reply);
  void OnLaterAttempt() { handoff_.OnLaterAttempt(); }
  void Cancel();

  const Attempt& GetAttempt() const { return attempt_; }
  // The VM is still in this attempt.
  bool IsActive() const { return phase_ != Phase::kEnded; }
  // Its intent is recorded, or is being recorded.
  bool HasBegun() const { return phase_ != Phase::kWaiting; }
  bool IsSealed() const { return phase_ == Phase::kSealed; }
  bool MayNeedVotes() const { return handoff_.MayNeedVotes(); }
  bool IsFinished() const { return handoff_.IsFinished(); }
  bool HasMovedVm() const { return summary_.outcome() == v1::MIGRATION_OUTCOME_COMPLETED; }
  // The attempt has ended, but its blackout is not yet known.
  bool IsAwaitingGate() const { return timeline_.gate == kNever && !IsFinished(); }
  uint64_t GetBlackoutMicroseconds() const;
  // Complete once the attempt is no longer active.
  const v1::AttemptSummary& GetSummary() const { return summary_; }
  uint64_t GetRemainingBytes() const;
  // In bytes per second. The rate is 0 until it is measured, and the limit unless one applies.
  uint64_t GetDirtyRate() const { return precopy_ ? precopy_->GetThrottle().GetDirtyRate() : 0; }
  uint64_t GetDirtyRateLimit() const { return precopy_ ? precopy_->GetThrottle().GetLimit() : 0; }
  bool IsSendingHotPages() const { return precopy_ && precopy_->HasSentColdPages(); }
  std::string GetWaitReason() const;
  // As LocalVm::is_blocked.
  bool IsBlocked() const;

 private:
  enum class Phase : uint8_t {
    kWaiting,  // For the record of the last attempt.
    kRecordingIntent,
    kReserving,
    kCopying,
    kPausing,  // The vCPU has been asked to stop.
    kPaused,
    kCutting,  // Until the Cut is ready for the seal.
    kSealed,
    kEnded,
  };

  // What the cut waits for in kCopying, however small the remainder is. The first that applies.
  enum class CutBlocker : uint8_t {
    kPeers,
    kMappingFence,
    kDestinationLinks,
    kSuspension,
    kOtherHandoffs,
    kNone,
  };

  // Checks the timeouts of the phases before the seal, and repeats RESERVE.
  void OnTick();
  void RecordIntent();
  void OnIntentView(const VmView& view);
  // Returns true if the directory has just shown the intent, and otherwise records it again.
  bool ConfirmIntent();
  void StartCopying(const wire::AttemptMessage& accept);

  void OnFirstBatch() override;
  void OnFirstRoundSent() override;
  void OnRoundEnded(const absl::Status& status) override;
  // Delays the next step after a round whose export lacked memory, or aborts after many.
  void OnExportRefused(const absl::Status& status);
  void CheckPrepare();

  // Takes the next step, if no round is in flight.
  void Advance();
  // Returns false if the next step may pause the guest, and must wait for the directory or the
  // link.
  bool PrepareForPause(const RoundResult& round);
  // Returns true if it has started a round that measures the path for FINAL.
  bool StartPaddedRound(const RoundResult& round);
  void Converge(const RoundResult& round);
  void TakeStep(Step step);
  // The drain is paused or the directory is down, so nothing is copied, for an unknown time.
  bool IsSuspended() const;
  bool FitsHostBudget(uint64_t final_bytes) const;
  CutBlocker GetCutBlocker() const;
  uint64_t GetMaxGuestBytes() const;
  uint64_t GetMaxAccessBytes() const;
  RoundResult MeasureRound() const;
  void StartRound();
  // Returns false if this attempt is in a round, or the host is at its limit of inline ones.
  bool StartInlineRound();
  // Returns false if the vCPU stops later. OnLatePause then continues with `step`.
  bool Pause(Step step);
  void OnLatePause(Step step, uint64_t expected_bytes);
  void OnPaused();
  void Unpause();
  void OnPauseTimeout();
  // Lifts the rate limits while the attempt is suspended, and restores them afterwards.
  void CheckSuspension();
  void BeginCut(bool was_running);
  void SealIfReady();
  void Seal();
  Duration GetTimeoutExtension() const;
  void OnFinalEnded() override;
  void OnHandoffTimeout() override { vm_->AddHandoffTimeout(summary_.final_bytes()); }
  void ReleaseInlineRound();

  void Abort(v1::MigrationOutcome outcome, const std::string& reason);
  void ResumeOnSource(v1::MigrationOutcome outcome, const std::string& reason) override;
  void OnReleased() override { cut_->OnReleased(); }
  void OnSettlementRead() override { timeline_.settlement = context_.timers.Now(); }
  bool IsGateTimeKnown() const override {
    return timeline_.gate != kNever || timeline_.settlement != kNever;
  }
  void FreeSealedCopy() override;
  void DiscardSealedCopy() override;
  void OnRecorded() override { owner_.OnAttemptRecorded(); }
  void RecordCopyStatistics();
  void End(v1::MigrationOutcome outcome, const std::string& reason);

  MigrationContext& context_;
  OutgoingOwner& owner_;
  // Null once the attempt has ended.
  Vm* vm_;
  Attempt attempt_;
  MigrationRequest request_;
  Phase phase_ = Phase::kWaiting;
  // Null unless the request is in progress.
  RequestHandle intent_;
  TimePoint intent_confirmation_time_;
  GenerationId intent_generation_ = 0;
  RequestHandle directory_check_;
  TimePoint next_directory_check_;
  Reservation reservation_;

  StateSender state_sender_;
  std::optional<Precopy> precopy_;
  RoundHistory history_;
  // From the first round to the seal.
  std::optional<PeerPreparation> preparation_;
  std::optional<PeerConvergence> peer_convergence_;
  uint64_t reservation_id_ = 0;
  bool forwards_writes_ = false;
  bool was_suspended_ = false;
  bool is_in_inline_round_ = false;
  bool is_destination_connecting_ = false;
  uint32_t host_round_count_ = 0;
  uint32_t padded_round_count_ = 0;
  // Consecutive rounds whose export lacked memory.
  uint32_t refused_export_count_ = 0;
  uint64_t final_budget_used_ = 0;

  std::unique_ptr<Cut> cut_;

  SourceHandoff handoff_;
  Timer tick_timer_;
  Timer pause_timer_;
  Timer export_retry_timer_;

  AttemptTimeline timeline_;
  v1::AttemptSummary summary_;
};

}  // namespace cutover
