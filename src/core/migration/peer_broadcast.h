#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "migration/attempt.h"

namespace cutover {

// Tells each peer of a VM about a route, one message per peer host, and repeats it for those that
// have not replied. A repeat follows the peer's own route, since the peer may be moving too.
class PeerBroadcast {
 public:
  enum class Kind : uint8_t { kPrepare, kMarker };

  // Sends the first copies.
  PeerBroadcast(MigrationContext& context, Kind kind, const Endpoint& endpoint, wire::Route route,
                Urgency urgency);

  // Sends markers that ask for no reply.
  static void SendMarkersOnce(const Endpoint& endpoint, const wire::Route& route);

  // Returns false if the reply is to another broadcast.
  bool OnReply(const wire::PeerReply& reply);

  // Awaits no further reply from a VM that is not in `peers`.
  void RetainPeers(const absl::flat_hash_set<VmId>& peers);

  // Overrides the backoff of the next repeat.
  void RepeatWithin(Duration delay) {
    repeat_timer_.StartNoLaterThan(context_.timers.Now() + delay);
  }

  Epoch GetEpoch() const { return route_.epoch(); }
  Duration GetAge() const { return context_.timers.Now() - start_; }
  bool IsComplete() const { return pending_.empty(); }
  // True if each peer has replied, or is on a host that has been silent for `silence`.
  bool HaveReachablePeersReplied(Duration silence) const;
  // The longest wait that the replies to a marker report. Nullopt unless every peer reported.
  std::optional<uint64_t> GetPeerStallMicroseconds() const {
    return IsComplete() ? peer_stall_us_ : std::nullopt;
  }
  // The hosts of the peers that have not replied.
  std::string DescribePendingHosts() const;

 private:
  void Repeat();

  MigrationContext& context_;
  Kind kind_;
  wire::Route route_;
  TimePoint start_;
  std::vector<VmId> pending_;
  std::optional<uint64_t> peer_stall_us_ = 0;
  Duration repeat_interval_;
  Timer repeat_timer_;
};

}  // namespace cutover
