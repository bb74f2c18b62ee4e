#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "cutover/internal/wire.pb.h"
#include "vm/guest_call.h"
#include "vm/guest_session_table.h"

namespace cutover {

// True for the operations that have the field `remote`.
bool HasRemoteField(v1::GuestCall::Operation operation);

// The API clients of one VM. Each client's last call and its reply are part of the VM's state, so a
// call that is repeated after a migration is answered and not run again.
class GuestSessions {
 public:
  using Callback = std::function<void(const absl::StatusOr<v1::GuestReply>&)>;

  GuestSessions(Domain& domain, Counters& counters) : domain_(domain), counters_(counters) {}

  void AddCall(const v1::GuestCall& call, VmId remote, TimePoint now, Callback done,
               std::function<bool()> is_abandoned);
  void OnCompletion(const GuestEvent& event, ByteSpan data);

  // Runs and answers the calls that can be. Only for a VM that is running and past the gate.
  void ServeCalls(TimePoint now);
  bool HasCalls() const { return !calls_.empty(); }
  bool IsFull() const;
  TimePoint GetNextDeadline(TimePoint now) const;

  // Ends every call with Unavailable, because this copy of the VM will not run.
  void FailCalls();

  // Visits those whose last reply has data or ports.
  void VisitSessions(const std::function<void(const wire::GuestSessions::Session&)>& visit) const {
    table_.VisitSessionsWithData(visit);
  }

  std::optional<VmId> FindPeer(const std::string& name) const;
  void ForgetPeer(VmId vm) { names_.erase(vm); }

  void Export(wire::GuestSessions& output) const;
  void Import(const wire::GuestSessions& input);

 private:
  using Session = GuestSessionTable::Session;

  struct Call {
    v1::GuestCall request;
    VmId remote{};
    TimePoint deadline;
    Callback done;
    // May be null.
    std::function<bool()> is_abandoned;
    // The queue was full when the call arrived. It is refused unless it has already run.
    bool is_over_limit = false;
    bool is_superseded = false;
    bool is_started = false;
  };

  std::optional<absl::StatusOr<v1::GuestReply>> ServeCall(Call& call, TimePoint now);
  std::optional<absl::StatusOr<v1::GuestReply>> ExecuteCall(Call& call, Session& session,
                                                            TimePoint now);
  TimePoint GetTime() const { return domain_.GetEndpoint().GetContext().timers.Now(); }

  Domain& domain_;
  Counters& counters_;
  std::list<Call> calls_;
  GuestSessionTable table_;
  PeerNames names_;
};

}  // namespace cutover
