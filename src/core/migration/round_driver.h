#pragma once

#include <cstdint>
#include <string>

#include "migration/attempt_intent.h"
#include "migration/attempt_timeline.h"
#include "migration/convergence.h"
#include "migration/peer_convergence.h"
#include "migration/peer_preparation.h"
#include "migration/precopy.h"

namespace cutover {

// What the cut waits for, however small the remainder is. The first that applies.
enum class CutBlocker : uint8_t {
  kPeers,
  kMappingFence,
  kDestinationLinks,
  kSuspension,
  kOtherHandoffs,
  kNone,
};

// Takes a pre-copy from its first round to the cut: it chooses each further round, limits the guest
// and its peers, and pauses the guest.
class RoundDriver final : private PeerConvergence::Controls {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // Both may destroy the driver. For the cut, the guest is paused and no round is in flight.
    virtual void OnCutDue() = 0;
    virtual void OnRoundsFailed(const std::string& reason) = 0;

    // The driver needs a call of Advance after `delay`.
    virtual void ScheduleTick(Duration delay) = 0;
  };

  // The attempt's other parts, which must outlive the driver.
  struct Parts {
    Precopy& precopy;
    StateSender& state_sender;
    PeerPreparation& preparation;
    AttemptIntent& intent;
    AttemptTimeline& timeline;
  };

  enum class State : uint8_t {
    kRunning,
    kPausing,  // The vCPU has been asked to stop.
    kPaused,
    kFinished,
  };

  RoundDriver(const Attempt& attempt, Vm& vm, const Parts& parts, Listener& listener);
  RoundDriver(const RoundDriver&) = delete;
  RoundDriver& operator=(const RoundDriver&) = delete;
  ~RoundDriver() override { ReleaseInlineRound(); }

  // The destination has acknowledged the round.
  void OnRoundEnded();
  // Takes the next step, if no round is in flight.
  void Advance();
  // Lifts the rate limits while the attempt is suspended or its cut is long blocked, and restores
  // them afterwards.
  void OnTick();
  // The destination has yet to connect to some of the VM's peers.
  void SetDestinationConnecting(bool is_connecting) { is_destination_connecting_ = is_connecting; }
  bool IsDestinationConnecting() const { return is_destination_connecting_; }

  State GetState() const { return state_; }
  CutBlocker GetCutBlocker() const;
  // With all that FINAL would carry now.
  RoundResult MeasureRound() const;

 private:
  struct BlockStart {
    TimePoint time;
    Duration total_throttle;
  };

  bool TryAccelerateWrites() override;
  double TakeHighestPeerRate() override {
    return vm_.GetDomain().GetPeerThrottle().TakeHighestRate();
  }
  void SetPeerRateLimit(double bytes_per_second) override;

  // True once a blocked cut has cost the guest as much as converging again would.
  bool HasBlockOutlastedLimits(bool is_throttling);
  // Delays the next step after a round whose export lacked memory, or fails after many.
  void OnExportRefused(const absl::Status& status);
  // Returns false if the next step may pause the guest, and must wait for the directory or the
  // link.
  bool PrepareForPause(const RoundResult& round);
  // Returns true if it has started a round that measures the path for FINAL.
  bool StartPaddedRound(const RoundResult& round);
  RoundResult MeasureUnstagedRemainder() const;
  // Switches to forwarding if that is due. Returns true if the next round should hold the peers.
  bool UpdatePeerPageStep(const RoundResult& round);
  void StartHeldRound();
  void Converge(const RoundResult& round);
  // Returns true if FINAL can carry the staged writes that are not yet answered. Otherwise it holds
  // the peers for the round trip that answers them.
  bool PrepareStagedWritesForCut();
  // Postpones the peers' accesses until the seal or a timeout, unless it has done so lately.
  void HoldPeers();
  void TakeStep(Step step);
  // The drain is paused or the directory is down, so nothing is copied, for an unknown time.
  bool IsSuspended() const;
  bool FitsHostBudget(uint64_t final_bytes) const;
  uint64_t GetMaxGuestBytes() const;
  uint64_t GetMaxAccessBytes() const;
  void StartRound();
  // Returns false if this attempt is in a round, or the host is at its limit of inline ones.
  bool StartInlineRound();
  // Returns false if the vCPU stops later. OnLatePause then continues with `step`.
  bool Pause(Step step);
  void OnLatePause(Step step, uint64_t expected_bytes);
  void OnPaused();
  void Unpause();
  void OnPauseTimeout();
  void ReleaseInlineRound();
  void Finish(bool was_running);

  const Attempt& attempt_;
  MigrationContext& context_;
  Vm& vm_;
  Precopy& precopy_;
  StateSender& state_sender_;
  PeerPreparation& preparation_;
  AttemptIntent& intent_;
  AttemptTimeline& timeline_;
  Listener& listener_;

  State state_ = State::kRunning;
  RoundHistory history_;
  PeerConvergence peer_convergence_{*this};
  bool forwards_writes_ = false;
  bool are_limits_lifted_ = false;
  // Since the cut has waited for others with a limit in force.
  std::optional<BlockStart> block_start_;
  TimePoint next_peer_hold_time_ = TimePoint::min();
  bool is_in_inline_round_ = false;
  bool is_destination_connecting_ = false;
  uint32_t host_round_count_ = 0;
  uint32_t padded_round_count_ = 0;
  // Consecutive rounds whose export lacked memory.
  uint32_t refused_export_count_ = 0;
  Timer pause_timer_;
  Timer export_retry_timer_;
};

}  // namespace cutover
