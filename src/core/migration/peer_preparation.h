#pragma once

#include <absl/status/status.h>

#include <functional>
#include <optional>

#include "migration/peer_broadcast.h"
#include "vm/domain.h"

namespace cutover {

// Gets a VM's peers connected to its destination before the cut. PREPARE is sent once their hosts
// have been introduced and the first round has been sent. `attempt` and `domain` must outlive it.
class PeerPreparation {
 public:
  // `on_prepare_sent` runs at most once, and never within the constructor.
  PeerPreparation(const Attempt& attempt, const Domain& domain, bool requires_peers,
                  std::function<void()> on_prepare_sent);
  PeerPreparation(const PeerPreparation&) = delete;
  PeerPreparation& operator=(const PeerPreparation&) = delete;
  ~PeerPreparation();

  void OnFirstRoundSent();
  // Returns true if `reply` vetoes a repeat of PREPARE. Such a veto blocks the cut, and ends the
  // attempt only if it lasts for `peer_timeout`.
  bool DeferVeto(const wire::PeerReply& reply);
  // Returns false if `reply` is not to this PREPARE.
  bool OnReply(const wire::PeerReply& reply) { return prepare_.OnReply(reply); }
  // True if a current peer cannot connect to the destination. A former one need not.
  bool IsVeto(const wire::PeerReply& reply) const;
  void OnMarkerReply(const wire::PeerReply& reply) { marker_.OnReply(reply); }

  // Call it periodically until the seal. An error is the reason to abort the attempt.
  absl::Status CheckRequiredPeers();

  // Updates IsComplete. An error is the reason to abort the attempt. PREPARE must have been sent.
  absl::Status CheckReplies();

  bool IsFirstRoundSent() const { return is_first_round_sent_; }
  bool IsPrepareSent() const { return prepare_.broadcast.has_value(); }
  // The cut waits for no further reply.
  bool IsComplete() const { return is_complete_ && !prepare_.has_veto; }

 private:
  struct Query {
    bool OnReply(const wire::PeerReply& reply) { return broadcast && broadcast->OnReply(reply); }

    std::optional<PeerBroadcast> broadcast;
    // Whether former peers have been removed from `broadcast`.
    bool has_retained_peers = false;
    bool has_veto = false;
  };

  void SendPrepareIfDue();
  void SendPrepare();
  absl::Status CheckRequiredReplies(Query& query) const;

  const Attempt& attempt_;
  const Domain& domain_;
  bool requires_peers_;
  std::function<void()> on_prepare_sent_;
  Query prepare_;
  // Repeats the VM's current route until PREPARE, only to get the replies of required peers.
  Query marker_;
  bool are_hosts_introduced_ = false;
  bool is_first_round_sent_ = false;
  bool is_complete_ = false;
};

}  // namespace cutover
