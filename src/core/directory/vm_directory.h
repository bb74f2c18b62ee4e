#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <string>

#include "base/ids.h"
#include "cutover/internal/records.pb.h"
#include "directory/request_handle.h"

namespace cutover {

inline bool IsInHandoff(const records::VmRecord& record) {
  return record.state() == records::VmRecord::MIGRATING ||
         record.state() == records::VmRecord::COMMITTED;
}

// A VM's record and the fencing of the hosts that it names, from one revision of the store.
struct VmView {
  records::VmRecord record;
  bool is_owner_fenced = false;
  // Meaningful only in the states MIGRATING and COMMITTED.
  bool is_destination_fenced = false;

  bool IsInHandoff() const { return cutover::IsInHandoff(record); }

  // Permanent once true, since a fence is permanent and a fenced host can change no record.
  bool IsLost() const {
    return record.state() != records::VmRecord::DESTROYED && is_owner_fenced &&
           (!IsInHandoff() || is_destination_fenced);
  }

  // Only the destination can say whether a copy survives.
  bool IsOrphaned() const { return IsInHandoff() && is_owner_fenced && !is_destination_fenced; }

  bool IsGone() const { return IsLost() || record.state() == records::VmRecord::DESTROYED; }
};

// A change to a VM's record. It does nothing unless its condition holds. Except for kBegin and
// kDestroy, the condition includes that the record's attempt_epoch is the transition's. kSettle
// also applies to a record with a lower one, from which a restore has erased the attempt.
enum class Transition : uint8_t {
  kBegin,    // SETTLED | ABORTED at the requester, with a lower attempt_epoch -> MIGRATING
  kAbort,    // MIGRATING -> ABORTED
  kCommit,   // MIGRATING -> COMMITTED
  kSettle,   // MIGRATING | COMMITTED -> SETTLED at the destination, at attempt_epoch
  kReclaim,  // MIGRATING | COMMITTED -> ABORTED
  kAbandon,  // The same, by a destination that will never run the VM. It needs no record.
  kDestroy,  // SETTLED | ABORTED at the requester -> DESTROYED, which frees the name
  kNone,     // No change. Its view is never stale, and is empty if the VM has no record.
};

struct TransitionRequest {
  Transition transition{};
  AttemptId attempt;
  // For kBegin and kSettle.
  HostRef destination;
  // Peers are waiting for the result, so copies go to other members without delay.
  bool is_urgent = false;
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
  // another VM has the name or the id.
  [[nodiscard]] virtual RequestHandle CreateVm(const v1::VmSpec& spec,
                                               std::function<void(absl::Status)> done) = 0;

  // One try, which may return a stale view: Unavailable or NotFound on failure.
  [[nodiscard]] virtual RequestHandle ReadVm(VmId vm, ReadCallback done) = 0;
  // The same with no timeout, for a caller that would only repeat the read. An overloaded directory
  // would serve the abandoned reads too (journal/retry-collapse.md).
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

  // False while the directory is known to be down. It becomes true again without further calls.
  virtual bool IsAvailable() const = 0;
};

}  // namespace cutover
