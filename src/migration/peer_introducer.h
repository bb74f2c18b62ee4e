#pragma once

#include <functional>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "channel/endpoint.h"
#include "migration/migration_options.h"

namespace cutover {

namespace wire {
class PeerReply;
}

// Has the hosts of a VM's peers connect to its destination during pre-copy, one after another and
// one attempt at a time. If PREPARE started the handshakes, the first cuts of a drain would compete
// with thousands of them (journal/scheduling.md). Only PREPARE decides whether a peer is connected.
class PeerIntroducer {
 public:
  // An introduction is a PREPARE for this epoch, which no attempt has.
  static constexpr Epoch kEpoch = 0;

  PeerIntroducer(TimerQueue& timers, LinkTable& links, const MigrationOptions& options);

  // Calls `done` once each host has replied or has had its time, perhaps from within this call.
  void Start(const Endpoint& endpoint, const HostRef& destination, std::function<void()> done);
  // Its `done` is not called afterwards.
  void Cancel(VmId vm);

  void OnReply(HostId from, const wire::PeerReply& reply);

 private:
  struct Job {
    VmId vm{};
    HostRef destination;
    std::vector<HostRef> hosts;
    std::function<void()> done;
  };

  // The destination, and the peer's host.
  using HostPair = std::pair<HostId, HostId>;

  void Advance();
  void SendIntroductions(Job& job);

  TimerQueue& timers_;
  LinkTable& links_;
  Duration reply_timeout_;
  std::list<Job> jobs_;
  // The hosts that the first job is waiting for.
  std::vector<HostId> awaited_hosts_;
  std::map<HostPair, TimePoint> introduction_times_;
  Timer timer_;
};

}  // namespace cutover
