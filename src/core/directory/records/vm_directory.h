#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cutover/internal/records.pb.h"
#include "directory/store/key_value_store.h"
#include "directory/store/request_handle.h"

namespace cutover {

inline bool IsInHandoff(const records::VmRecord& record) {
  return record.state() == records::VmRecord::MIGRATING ||
         record.state() == records::VmRecord::COMMITTED;
}

// A claim: that side has said in `generation` that it holds its copy. A store without generations
// has the id 0, in which each side has a claim.
inline bool HasOwnerClaim(const records::VmRecord& record, GenerationId generation) {
  return record.has_owner() && (generation == 0 || record.owner_generation() == generation);
}

inline bool HasDestinationClaim(const records::VmRecord& record, GenerationId generation) {
  return IsInHandoff(record) && (generation == 0 || record.destination_generation() == generation);
}

// A VM's record and the fencing of the hosts that it names, from one revision of the store.
struct VmView {
  records::VmRecord record;
  bool is_owner_fenced = false;
  // Meaningful only in the states MIGRATING and COMMITTED.
  bool is_destination_fenced = false;
  Generation generation;

  bool IsInHandoff() const { return cutover::IsInHandoff(record); }
  bool HasOwnerClaim() const { return cutover::HasOwnerClaim(record, generation.id); }
  bool HasDestinationClaim() const { return cutover::HasDestinationClaim(record, generation.id); }

  // A record from before version 0.6.0 has no claim, so only fences show that its VM is lost.
  bool RequiresClaims() const {
    return record.has_owner_generation() && !generation.has_legacy_hosts;
  }
  bool MayOwnerHoldCopy() const {
    return !is_owner_fenced && (HasOwnerClaim() || !RequiresClaims());
  }
  bool MayDestinationHoldCopy() const {
    return IsInHandoff() && !is_destination_fenced && (HasDestinationClaim() || !RequiresClaims());
  }
  bool HasNoKnownCopy() const {
    return record.state() != records::VmRecord::DESTROYED && !MayOwnerHoldCopy() &&
           !MayDestinationHoldCopy();
  }

  // Permanent once true: a fenced host can change no record, and each other host has reported.
  bool IsLost() const { return generation.is_open && HasNoKnownCopy(); }
  // A host that has yet to report may hold it.
  bool IsUnknown() const { return !generation.is_open && HasNoKnownCopy(); }

  // Only the destination can say whether a copy survives.
  bool IsOrphaned() const { return is_owner_fenced && MayDestinationHoldCopy(); }

  // One side of the handoff died before it claimed its copy, or the destination has reported
  // without one and may have forgotten why. Only witnesses can say that it has not run the VM.
  bool HasOnlyOneSide() const {
    if (!IsInHandoff()) return false;
    return is_owner_fenced
               ? !HasOwnerClaim() && HasDestinationClaim() && !is_destination_fenced
               : HasOwnerClaim() && !HasDestinationClaim() &&
                     (is_destination_fenced || (generation.is_open && RequiresClaims()));
  }
  // The remaining copy will never run, and an operator may destroy it.
  bool NeedsDecision() const {
    return generation.is_open && HasOnlyOneSide() && !record.awaits_witnesses();
  }

  bool IsGone() const { return IsLost() || record.state() == records::VmRecord::DESTROYED; }
};

// A change to a VM's record. It does nothing unless its condition holds. Each but the last three
// writes the requester's claim, and so also replaces a record that a restore has made stale or
// erased; journal/directory-generations.md has the rules.
enum class Transition : uint8_t {
  // By a host that knows where the VM runs.
  kBegin,           // -> MIGRATING with both claims, by a source that is not sealed
  kSettle,          // -> SETTLED at the destination, at attempt_epoch
  kRecordAbort,     // -> ABORTED, by a source that runs the VM
  kClaimOwnership,  // -> SETTLED | ABORTED at the requester, at the request's epoch
  kDestroy,         // -> DESTROYED, which frees the name
  // By a sealed source or a READY destination. The decisions wait until both have a claim.
  kClaimHandoff,  // -> MIGRATING, unless the attempt was decided in this generation
  kAbort,         // MIGRATING -> is_abort_decided
  kCommit,        // MIGRATING -> COMMITTED
  kReclaim,       // MIGRATING | COMMITTED -> ABORTED
  kAbandon,  // The same at once, by a destination that will never run the VM. It needs no record.
  kUpdateSpec,  // Only what every transition does: it replaces a spec of a lower revision.
  kNone,        // No change. Its view is never stale, and is empty if the VM has no record.
};

struct TransitionRequest {
  Transition transition{};
  // For kClaimOwnership and kDestroy, the epoch is the one at which the requester runs the VM.
  AttemptId attempt;
  HostRef destination;
  // Peers are waiting for the result, so copies go to other members without delay.
  bool is_urgent = false;
  // These rebuild a record. Without `spec`, the request waits for a missing one.
  v1::VmSpec spec;
  HostRef source;
  // The source's epoch before the attempt; 0 if unknown.
  Epoch source_epoch = 0;
  // The requester may yet get the witnesses' votes for a takeover. A decision that would wait for
  // the other side's claim then ends with a view that HasOnlyOneSide.
  bool awaits_witnesses = false;
  // The other side can never win: the requester has won already, or has the votes for a takeover.
  // Its decision then needs no other claim, and kClaimHandoff writes it too.
  bool is_uncontested = false;
};

// The VM records, as one incarnation of a host uses them. Every write is conditional on that
// incarnation not being fenced. Callbacks run later, on the host's thread, and may drop their
// handle.
class VmDirectory {
 public:
  using ViewCallback = std::function<void(const VmView&)>;
  using ReadCallback = std::function<void(const absl::StatusOr<VmView>&)>;

  virtual ~VmDirectory() = default;

  // Records a VM as SETTLED here at epoch 1. Retried until the result is known: AlreadyExists if
  // another VM has the name or the id, and IsRecoveryError while a missing record may have them.
  [[nodiscard]] virtual RequestHandle CreateVm(const v1::VmSpec& spec,
                                               std::function<void(absl::Status)> done) = 0;

  // One try, which may return a stale view: Unavailable or NotFound on failure.
  [[nodiscard]] virtual RequestHandle ReadVm(VmId vm, ReadCallback done) = 0;
  // The same with no timeout, for a caller that would only repeat the read. An overloaded directory
  // would serve the abandoned reads too (journal/retry-collapse.md). A VM that has no record once
  // every host has reported died before a restore, and shows as destroyed.
  [[nodiscard]] virtual RequestHandle LookUpVm(VmId vm, ReadCallback done) = 0;

  // Retried until the transition has applied or its condition is known to be false for good.
  // `done` receives the resulting view, and never runs if this incarnation is fenced.
  [[nodiscard]] virtual RequestHandle Apply(const TransitionRequest& request,
                                            ViewCallback done) = 0;

  // Adds to the VM's bounded history, best effort. With `is_followed`, other attempts are in
  // progress, and the summary may wait up to 1 s to share a request with theirs. `done`, unless
  // null, runs once the write has applied or timed out, and prevents that wait.
  virtual void RecordAttempt(const v1::AttemptSummary& summary, bool is_followed,
                             std::function<void()> done) = 0;

  // Says what the serialized record probably is, which saves the next transition a round trip. A
  // wrong `value` changes no outcome.
  virtual void OfferRecord(VmId vm, const std::string& value) = 0;

  // One try, which reports false if it fails or is stale.
  [[nodiscard]] virtual RequestHandle ReadFence(const HostRef& host,
                                                std::function<void(bool is_fenced)> done) = 0;

  // A few other hosts that were unfenced when last read, and that can act as witnesses.
  virtual const std::vector<HostRef>& GetWitnessCandidates() const = 0;

  // The generation to which this host last attached.
  virtual GenerationId GetGenerationId() const = 0;

  // False while the directory is known to be down. It becomes true again without further calls.
  virtual bool IsAvailable() const = 0;
};

}  // namespace cutover
