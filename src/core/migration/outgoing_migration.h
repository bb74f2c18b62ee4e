#pragma once

#include <optional>
#include <string>

#include "migration/cut.h"
#include "migration/reservation.h"
#include "migration/round_driver.h"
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

// The source's side of one attempt: intent, reservation, prepare, cut and seal. Its RoundDriver
// runs the pre-copy, and from the seal on its SourceHandoff decides.
class OutgoingMigration final : private PrecopyListener,
                                private RoundDriver::Listener,
                                private SourceHandoffListener {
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
    kCutting,  // Until the Cut is ready for the seal.
    kSealed,
    kEnded,
  };

  // Checks the timeouts of the phases before the seal, and repeats RESERVE.
  void OnTick();
  void OnIntentResult(const absl::StatusOr<VmView>& view);
  void StartCopying(const wire::AttemptMessage& accept);

  void OnFirstBatch() override;
  void OnFirstRoundSent() override;
  void OnRoundEnded(const absl::Status& status) override;
  void CheckPrepare();

  void OnCutDue() override;
  void OnRoundsFailed(const std::string& reason) override {
    Abort(v1::MIGRATION_OUTCOME_ABORTED, reason);
  }
  void ScheduleTick(Duration delay) override { tick_timer_.StartAfter(delay); }
  void SealIfReady();
  void Seal();
  Duration GetTimeoutExtension() const;
  void OnFinalEnded() override;
  void OnHandoffTimeout() override { vm_->AddHandoffTimeout(summary_.final_bytes()); }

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
  AttemptIntent intent_;
  Reservation reservation_;

  StateSender state_sender_;
  std::optional<Precopy> precopy_;
  // From the first round to the seal.
  std::optional<PeerPreparation> preparation_;
  std::optional<RoundDriver> rounds_;
  uint64_t reservation_id_ = 0;
  uint64_t final_budget_used_ = 0;

  std::unique_ptr<Cut> cut_;

  SourceHandoff handoff_;
  Timer tick_timer_;

  AttemptTimeline timeline_;
  v1::AttemptSummary summary_;
};

}  // namespace cutover
