#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "migration/attempt.h"
#include "migration/staged_write_store.h"
#include "migration/state_transfer.h"
#include "migration/witness_ballot.h"

namespace cutover {

class IncomingOwner {
 public:
  virtual ~IncomingOwner() = default;

  // Repeats the marker for the VM's current epoch until each peer has fenced.
  virtual void AnnounceRoute(const Vm& vm) = 0;
  virtual bool HaveReachablePeersFenced(VmId vm) const = 0;
  // Nullopt unless each peer has reported its wait in a reply to the attempt's marker.
  virtual std::optional<uint64_t> GetPeerStallMicroseconds(AttemptId attempt) const = 0;
};

// The destination's side of one attempt: its reservation, the copy that it assembles, the frames
// that it logs, and its part of the handoff rules in docs/protocol.md.
class IncomingMigration {
 public:
  // Starts receiving into `memory`, and accepts the reservation.
  IncomingMigration(MigrationContext& context, IncomingOwner& owner, AttemptId id,
                    const v1::VmSpec& spec, const HostRef& source,
                    std::shared_ptr<GuestMemory> memory, uint64_t state_memory_bytes);
  IncomingMigration(const IncomingMigration&) = delete;
  IncomingMigration& operator=(const IncomingMigration&) = delete;
  ~IncomingMigration();

  void OnMessage(const wire::AttemptMessage& message);
  void OnVote(const HostRef& from, const wire::Vote& reply) { ballot_.OnReply(from, reply); }
  void LogFrame(const HostRef& from, ByteSpan body);
  void StageWrite(ByteSpan bytes) {
    if (state_ == State::kReceiving) staged_writes_.value().Add(bytes);
  }

  // Rule 2. Does nothing once the guest has run.
  void Reject(const std::string& reason);
  // Rejects an attempt that is still copying, if the host can no longer hold the VM.
  void CheckMemory();
  // The source's estimate of the VM's state, less what the copy holds.
  uint64_t GetExpectedStateBytes() const;

  const Attempt& GetAttempt() const { return attempt_; }
  // It holds a reservation or a copy that has not yet run.
  bool IsReceiving() const { return state_ <= State::kReady; }
  bool IsReady() const { return state_ == State::kReady; }
  // It is still copying, and its source's drain is paused.
  bool IsPaused() const { return state_ == State::kReceiving && is_source_paused_; }
  bool IsGated() const { return state_ == State::kGated; }
  // Rule 11: the guest has run here, and no takeover by the source can follow.
  bool MaySettle() const { return may_settle_; }
  bool MayNeedVotes() const { return state_ == State::kReceiving || ballot_.IsHolding(); }
  // Empty unless the witnesses' votes are outstanding.
  std::string GetVoteWaitReason() const { return ballot_.GetWaitReason(); }
  bool HasRun() const { return has_run_; }
  bool IsRecorded() const { return is_settled_ || state_ == State::kRejected; }
  bool IsFinished() const { return state_ >= State::kRejected; }
  // The copy, while IsReceiving.
  Vm& GetVm() const { return *copy_; }

 private:
  enum class State : uint8_t { kReceiving, kReady, kGated, kOpen, kRejected, kFinished };

  struct LoggedFrame {
    HostRef from;
    std::string body;
  };

  // Each returns true if it has rejected the attempt.
  bool RejectIfGuestCannotRun();
  // Returns false while a runner starts, or if it has rejected the attempt.
  bool CheckGuestCanStart();
  bool RejectOnError(const absl::Status& status);
  MemoryAccount& GetAccount() const { return context_.router.GetContext().memory; }
  void OnStateChunk(const wire::AttemptMessage& message);
  void ImportState(const std::string& encoded);
  void SendAccept();
  // Returns true while a connection is worth waiting for.
  bool ConnectToPeerHosts();
  void OnForward(const wire::AttemptMessage& message);
  void OnTimer();
  void OnView(const VmView& view);
  void OnReadyView(const VmView& view);
  void OnCommitted(const VmView& view);
  void OnBallotEnded();
  void StartSettling();
  bool ImportWitnesses(const wire::VmState& state);
  void Request(Transition transition);
  void RunGuest();
  void OpenGate();
  void SendGateDelay(Attempt::Kind kind) const;
  void FinishIfSettled();
  void Enter(State state);

  MigrationContext& context_;
  IncomingOwner& owner_;
  Attempt attempt_;
  uint64_t state_memory_bytes_;
  State state_ = State::kReceiving;
  // When the state was entered; while receiving, when the source was last heard.
  TimePoint state_start_;
  // From the time of the reservation, so never 0.
  uint64_t reservation_id_;
  // For the hypervisor of `copy_`.
  TimePoint start_deadline_;
  TimePoint final_time_;
  // From final_time_ until the gate opened.
  Duration gate_delay_{};
  bool has_guest_ended_on_source_ = false;
  bool is_source_paused_ = false;
  bool has_run_ = false;
  bool has_timed_out_ = false;
  bool may_settle_ = false;
  bool is_settled_ = false;
  std::unique_ptr<Vm> copy_;
  StateReceiver state_receiver_;
  std::optional<StagedWriteStore> staged_writes_{std::in_place, GetAccount(), context_.counters,
                                                 context_.mutation};
  std::vector<LoggedFrame> frame_log_;
  uint64_t frame_log_bytes_ = 0;
  std::vector<HostRef> unconnected_hosts_;
  Epoch source_epoch_ = 0;
  uint64_t next_forward_sequence_ = 1;
  WitnessBallot ballot_;
  RequestHandle request_;
  Timer timer_;
};

}  // namespace cutover
