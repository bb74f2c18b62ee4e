#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <list>
#include <optional>
#include <vector>

#include "cutover/internal/wire.pb.h"
#include "vm/guest_call.h"
#include "vm/guest_session_table.h"
#include "vm/guest_stream.h"

namespace cutover {

// The API clients of one VM. The replies that each may yet ask for are part of the VM's state, so a
// call that is repeated after a migration is answered and not run again.
class GuestSessions {
 public:
  using Callback = std::function<void(const absl::StatusOr<v1::GuestReply>&)>;

  GuestSessions(Domain& domain, Counters& counters)
      : domain_(domain),
        counters_(counters),
        table_(domain.GetEndpoint().GetContext(), domain.GetPorts()) {}
  GuestSessions(const GuestSessions&) = delete;
  GuestSessions& operator=(const GuestSessions&) = delete;
  ~GuestSessions();

  void AddCall(const v1::GuestCall& call, VmId remote, TimePoint now, Callback done,
               std::function<bool()> is_abandoned);
  // `stream` must have its first batch. It replaces the earlier stream of its client.
  void AddStream(std::shared_ptr<GuestStream> stream);
  void OnCompletion(const GuestEvent& event, ByteSpan data);

  // Runs and answers the calls that can be. Only for a VM that is running and past the gate.
  // Returns when to call it again without a wake-up.
  TimePoint ServeCalls(TimePoint now);
  bool HasCalls() const { return !calls_.empty() || !streams_.empty(); }
  bool IsFull() const;

  // Ends every call with Unavailable, because this copy of the VM will not run.
  void FailCalls();

  const GuestSessionTable& GetTable() const { return table_; }
  TimePoint GetTime() const { return domain_.GetEndpoint().GetContext().timers.Now(); }

  std::optional<VmId> FindPeer(const std::string& name) const;
  const std::string* FindPeerName(VmId vm) const {
    const auto found = names_.find(vm);
    return found == names_.end() ? nullptr : &found->second;
  }
  void ForgetPeer(VmId vm) { names_.erase(vm); }

  // Call it before each export of sessions. From then on it slows the clients, so that what they
  // change until the next export fits FINAL.
  void PrepareExport();
  // Ends that limit.
  void EndExports() { read_throttle_.reset(); }
  // See ReadThrottle::LimitRate.
  void LimitReadRate(double bytes_per_second, Duration duration) {
    if (read_throttle_.has_value())
      read_throttle_->LimitRate(bytes_per_second, GetTime(), duration);
  }
  // Omits the active sessions, which SessionSender exports.
  void Export(wire::GuestSessions& output) const;
  void Import(const wire::VmState& state);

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
    std::optional<TimePoint> read_start_time;
  };

  std::optional<absl::StatusOr<v1::GuestReply>> ServeCall(Call& call, TimePoint now);
  std::optional<absl::StatusOr<v1::GuestReply>> ExecuteCall(Call& call, Session& session,
                                                            TimePoint now);
  void EndSession(const v1::GuestCall& request, TimePoint now);
  TimePoint ServeStreams(TimePoint now);
  // Also removes the streams that have ended.
  void EndStream(uint64_t client_id, const char* reason);
  void RemoveEndedStreams(TimePoint now);
  // A client that has a stream or a waiting call is not idle.
  void TouchConnectedSessions(TimePoint now);

  Domain& domain_;
  Counters& counters_;
  std::list<Call> calls_;
  std::vector<std::shared_ptr<GuestStream>> streams_;
  // Set from a migration's first export of sessions until its end.
  std::optional<ReadThrottle> read_throttle_;
  TimePoint next_touch_time_;
  GuestSessionTable table_;
  PeerNames names_;
};

}  // namespace cutover
