#pragma once

#include <functional>
#include <list>
#include <map>
#include <utility>
#include <vector>

#include "channel/endpoint.h"
#include "migration/migration_options.h"
#include "migration/page_transport.h"

namespace cutover {

namespace wire {
class Announcement;
class PeerReply;
}  // namespace wire

// An introduction and its reply share the encoding of PREPARE and its reply (wire.proto).
bool IsIntroduction(const wire::Announcement& prepare);
bool IsIntroductionReply(const wire::PeerReply& prepare_reply);

// Has the hosts of a VM's peers connect to its destination during pre-copy, one after another and
// one attempt at a time. If PREPARE started the handshakes, the first cuts of a drain would compete
// with thousands of them. Only PREPARE decides whether a peer is connected.
//
// The first VMs need nearly all introductions, and the link copies later ones meanwhile. With
// spreads_handshakes and a bandwidth limit, that time pays for pauses between introductions, and
// the later jobs end at intervals, or they would all cut at once (journal/handshakes.md).
class PeerIntroducer {
 public:
  PeerIntroducer(TimerQueue& timers, LinkTable& links, const PageTransport& pages,
                 const MigrationOptions& options);

  // Calls `done` after each host has replied or timed out, perhaps from within this call.
  void Start(const Endpoint& endpoint, uint64_t memory_bytes, const HostRef& destination,
             std::function<void()> done);
  // Its `done` is not called afterwards.
  void Cancel(VmId vm);

  void OnFirstRoundSent(VmId vm);
  void OnReply(HostId from, const wire::PeerReply& reply);

  // For a host that is introduced while it has VMs leaving for `own_destination`. Their peers will
  // soon be on the other destination, and two siblings that cut at once could not wait for that.
  void RelayIntroduction(const wire::Announcement& introduction, const HostRef& own_destination);

 private:
  struct Job {
    VmId vm{};
    uint64_t memory_bytes = 0;
    HostRef destination;
    std::vector<HostRef> hosts;
    std::function<void()> done;
    bool is_first_round_sent = false;
  };

  // The destination, and the peer's host.
  using HostPair = std::pair<HostId, HostId>;

  void Advance();
  Duration ComputeQueuedTime() const;
  Duration ComputePause() const;
  Duration ComputeEndInterval() const;
  void SendIntroductions(Job& job);
  void SendIntroduction(VmId vm, const HostRef& destination, const HostRef& host);
  bool WasIntroduced(const HostRef& destination, const HostRef& host) const;
  void ForgetOldIntroductions();

  TimerQueue& timers_;
  LinkTable& links_;
  const PageTransport& pages_;
  bool spreads_handshakes_;
  Duration reply_timeout_;
  std::list<Job> jobs_;
  // The hosts that the first job is waiting for.
  std::vector<HostId> awaited_hosts_;
  TimePoint last_send_time_;
  TimePoint next_send_time_;
  TimePoint last_end_time_;
  std::map<HostPair, TimePoint> introduction_times_;
  // The timeout of `awaited_hosts_`, or else the time at which the first job may go on or end.
  Timer timer_;
};

}  // namespace cutover
