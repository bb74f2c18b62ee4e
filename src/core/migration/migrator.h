#pragma once

#include <absl/status/status.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "migration/incoming_migration.h"
#include "migration/outgoing_migration.h"
#include "migration/peer_broadcast.h"
#include "migration/prepare_responder.h"
#include "migration/tombstone_table.h"
#include "migration/witness_holds.h"
#include "migration/witness_table.h"
#include "migration/write_stager.h"

namespace cutover {

// All migrations that a host takes part in, as source, destination or peer. It hands each message
// to its attempt, and answers for the attempts that have ended.
class Migrator final : private OutgoingOwner, private IncomingOwner {
 public:
  using Callback = std::function<void(const v1::AttemptSummary&)>;
  // Admits a VM and allocates its memory.
  using Reserver = std::function<absl::StatusOr<std::shared_ptr<GuestMemory>>(const v1::VmSpec&)>;

  Migrator(MigrationContext& context, Reserver reserve);

  // `vm` must be open, and have no active attempt. `done` runs later.
  void Start(Vm& vm, const HostRef& destination, const MigrationRequest& request, Callback done);

  // Tells the VM's peers that it is destroyed.
  void AnnounceDestruction(const Vm& vm);

  void OnControl(Link& from, const wire::Control& control);
  void OnPacket() { prepare_responder_.OnPacket(); }

  // Each returns the attempt that the VM is in, or null.
  OutgoingMigration* FindOutgoing(VmId vm) const;
  IncomingMigration* FindReceiving(VmId vm) const;

  // As ReportSource::GetClaim, for a VM whose record must show an attempt of this host.
  std::optional<TransitionRequest> GetClaim(VmId vm) const;

  const std::map<AttemptId, std::unique_ptr<IncomingMigration>>& GetIncoming() const {
    return incoming_;
  }

  bool HasUnrecordedAttempt(AttemptId attempt) const override;
  bool IsIdle() const;
  std::string GetWitnessHoldReason() const { return witness_holds_.GetWaitReason(); }

 private:
  void AnnounceRoute(const Vm& vm) override;
  bool HaveReachablePeersFenced(VmId vm) const override;
  std::optional<uint64_t> GetPeerStallMicroseconds(AttemptId attempt) const override;
  void OnAttemptEnded(const v1::AttemptSummary& summary) override;
  void OnAttemptRecorded() override;

  void BeginNextAttempt();
  // Replaces the broadcast of the VM's earlier marker.
  void StartMarkers(const Vm& vm, const wire::Route& route, Urgency urgency);
  void OnWitnessControl(Link& from, const wire::Control& control);
  void OnHoldQuery(Link& from, const wire::WitnessRelease& query);
  void OnVoteRequest(Link& from, const wire::Vote& request);
  void OnVoteReply(const HostRef& from, const wire::Vote& reply);
  void OnPrepare(const Link& from, const wire::Announcement& prepare);
  // `is_checked` says that the directory has just shown the attempt as open.
  void OnDestinationMessage(Link& from, const wire::AttemptMessage& message, bool is_checked);
  void OnInactiveAttemptMessage(Link& from, AttemptId id, const wire::AttemptMessage& message,
                                bool is_checked);
  void CheckUnknownAttempt(const HostRef& sender, AttemptId id,
                           const wire::AttemptMessage& message);
  absl::Status Reserve(const Link& from, AttemptId id, const wire::AttemptMessage& message);
  // The source of the attempt in `record` is fenced. Only its destination can say whether a copy
  // survives, and it may never have been told.
  void InquireOfDestination(const records::VmRecord& record);
  void RetireIncoming(VmId vm);
  void RecordOrphanedAttempt(AttemptId id);
  void RecordRejectedAttempt(AttemptId id);
  void RecordHistory(const OutgoingMigration& outgoing);
  void RemoveFinished();
  // Removes from ended_ the attempts whose blackout is known.
  std::vector<v1::AttemptSummary> TakeMeasuredAttempts();

  MigrationContext& context_;
  Reserver reserve_;
  std::map<AttemptId, std::unique_ptr<OutgoingMigration>> outgoing_;
  std::map<AttemptId, std::unique_ptr<IncomingMigration>> incoming_;
  // Outgoing attempts that wait for attempt_interval, oldest first.
  std::deque<AttemptId> waiting_attempts_;
  TimePoint next_begin_time_;
  // By whether they run when the attempt has ended, or once it is recorded. A write of the history
  // may outlive this object, so it holds only a weak pointer.
  std::map<AttemptId, Callback> callbacks_;
  std::map<AttemptId, std::shared_ptr<Callback>> record_callbacks_;
  std::vector<v1::AttemptSummary> ended_;
  TombstoneTable tombstones_;
  WitnessTable votes_;
  WitnessHolds witness_holds_;
  std::map<VmId, PeerBroadcast> markers_;
  std::map<AttemptId, RequestHandle> orphan_requests_;
  PrepareResponder prepare_responder_;
  WriteStager write_stager_{context_};
  Timer begin_timer_;
  Timer cleanup_timer_;
};

}  // namespace cutover
