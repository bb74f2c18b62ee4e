#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "migration/attempt.h"

namespace cutover {

// One side's collection of the votes of an attempt's witnesses: rule 11 in docs/protocol.md. The
// two purposes have quorums that share a witness, so a takeover never follows the other side's run.
class WitnessBallot {
 public:
  enum class Purpose : uint8_t {
    kNone,
    // This side has won in the directory. It needs half of the witnesses, and a fenced one counts.
    kDecision,
    // The other side will never claim its copy. This side needs more than half of the witnesses.
    kTakeover,
  };

  // `on_change` runs once this side has its quorum, or a takeover can no longer get it.
  WitnessBallot(Attempt& attempt, std::function<void()> on_change);

  // Until Stop, keeps the witnesses from becoming safe to reboot if the handoff stays undecided.
  void StartHolds() { hold_timer_.StartAfter(kWitnessHoldInterval); }
  // From StartHolds, until this side needs no further vote.
  bool IsHolding() const { return hold_timer_.IsActive(); }
  // Starts the handshakes that a later ballot needs.
  void Connect() const;
  // Does nothing if the attempt has no witness, or if this ballot has begun already. A takeover
  // does not replace a decision.
  void Start(Purpose purpose);
  void Stop();
  void OnReply(const HostRef& from, const wire::Vote& reply);

  bool HasQuorum() const { return has_quorum_; }
  // The takeover has failed, and a witness knows that the other side had won.
  bool HasOtherSideWon() const { return has_other_side_won_; }
  // Empty unless votes are outstanding.
  std::string GetWaitReason() const;

 private:
  enum class Answer : uint8_t { kPending, kGranted, kRefused, kUnknown, kFenced };

  struct Witness {
    HostRef host;
    Answer answer = Answer::kPending;
    RequestHandle fence_read;
  };

  void SendHolds();
  void SendRequests();
  void ReadFence(Witness& witness);
  void SetAnswer(Witness& witness, Answer answer);

  Attempt& attempt_;
  MigrationContext& context_;
  std::function<void()> on_change_;
  Purpose purpose_ = Purpose::kNone;
  bool has_quorum_ = false;
  bool has_other_side_won_ = false;
  TimePoint start_time_;
  // Empty unless votes are outstanding.
  std::vector<Witness> witnesses_;
  Timer timer_;
  Timer hold_timer_;
};

}  // namespace cutover
