#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>

#include "migration/convergence.h"
#include "migration/page_exporter.h"
#include "migration/write_queue.h"

namespace cutover {

// Sends the peers' writes as a paced stream of small states, across the ends of rounds and up to
// the seal, so that FINAL only follows them. If the path cannot keep up, it has the peers stage
// their writes at the destination, and sends references (journal/write-stream.md).
class WriteForwarder {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    virtual bool HasSentAllPages() const = 0;
    virtual bool IsPageInFlight(PageIndex page) const = 0;
    // HasSentRound may have become true. It may destroy the forwarder.
    virtual void OnWritesForwarded() = 0;
  };

  // The domain must be tracking during each call, and must stop that before the next write unless
  // the forwarder exists or was stopped.
  WriteForwarder(const Attempt& attempt, Domain& domain, StateSender& state_sender,
                 PageExporter& exporter, Owner& owner);
  WriteForwarder(const WriteForwarder&) = delete;
  WriteForwarder& operator=(const WriteForwarder&) = delete;

  // From now on it sends all of the peers' writes. Returns false if it does already, or the
  // destination or the policy does not allow it. Every page must have had its first copy.
  bool TryActivate();
  bool IsActive() const { return is_active_; }
  // While it is suspended, it only completes rounds.
  void SetSuspended(bool is_suspended);
  // Leaves each write that the destination may lack in the dirty log, for FINAL.
  void Stop();

  // A round includes the backlog at its start, up to kMaxForwardedBytes. The guest's pages go ahead
  // of the rest.
  void StartRound();
  bool HasSentRound() const;
  // Starts staging if the peers clearly outrun the path.
  void OnRoundEnded(const RoundResult& round);
  // Returns false if peers stage their writes already, or may not.
  bool TryStartStaging();
  // For good, since a throttle has shown that staging does not suffice.
  void DisableStaging();

  void OnAnswers(const wire::AttemptMessage& acknowledgment);
  // They are no longer in flight.
  void OnPagesAcknowledged(std::span<const PageIndex> pages);

  uint64_t GetWireBytes() const { return wire_bytes_; }
  // The size of the writes, also of those that it sent references to.
  uint64_t GetForwardedBytes() const { return forwarded_bytes_; }
  // About what the path has delivered within the last half of the handoff's timeout and a round
  // trip.
  uint64_t GetDeliveredBytes() const;
  // What Stop would add to the dirty log.
  uint64_t GetUnansweredBytes() const { return unanswered_bytes_; }
  // The part of that and of the log which the destination probably has.
  uint64_t EstimateStagedBytes() const;

 private:
  struct SentReference {
    uint64_t state_sequence = 0;
    Extent extent;
  };

  // Its totals at one time.
  struct Sample {
    TimePoint time;
    uint64_t sent_bytes = 0;
    uint64_t written_bytes = 0;
    uint64_t backlog_bytes = 0;
  };

  // A queue on the path does not lengthen it.
  Duration GetDeliveryInterval() const;
  void ObserveWrites();
  void RequestStaging();
  void ScheduleSend();
  bool HasWrites(bool are_staged) const;
  void SendWrites();
  void SendState();
  void ExportPage(PageIndex page, wire::VmState& state);
  void MarkUnsent(const Extent& extent);
  DirtyLog& GetDirtyLog() const { return domain_.GetMemory().GetDirtyLog(); }

  const Attempt& attempt_;
  MigrationContext& context_;
  Domain& domain_;
  StateSender& state_sender_;
  PageExporter& exporter_;
  Owner& owner_;

  std::optional<WriteQueue> queue_;
  bool is_active_ = false;
  bool is_suspended_ = false;
  bool is_waiting_for_link_ = false;
  uint64_t wire_bytes_ = 0;
  uint64_t forwarded_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  // The round is sent when `forwarded_bytes_` reaches this.
  uint64_t round_end_bytes_ = 0;
  // Of `wire_bytes_`, before each recent state.
  std::deque<Sample> recent_states_;
  Timer send_timer_;

  bool may_stage_;
  // Of `forwarded_bytes_`, since the backlog has been too large for FINAL.
  std::optional<Sample> backlog_start_;
  std::deque<SentReference> unanswered_references_;
  uint64_t unanswered_bytes_ = 0;
  uint64_t answered_count_ = 0;
  // Of the latest answers, the share that found a copy.
  double hit_fraction_ = 0;
  // Active while the peers stage their writes.
  Timer request_timer_;
};

}  // namespace cutover
