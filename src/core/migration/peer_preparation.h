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
  // Returns false if `reply` is not to this PREPARE.
  bool OnReply(const wire::PeerReply& reply) { return prepare_ && prepare_->OnReply(reply); }

  // Updates IsComplete. An error is the reason to abort the attempt. PREPARE must have been sent.
  absl::Status CheckReplies();

  bool IsFirstRoundSent() const { return is_first_round_sent_; }
  bool IsPrepareSent() const { return prepare_.has_value(); }
  // The cut waits for no further reply.
  bool IsComplete() const { return is_complete_; }

 private:
  void SendPrepareIfDue();
  void SendPrepare();

  const Attempt& attempt_;
  const Domain& domain_;
  bool requires_peers_;
  std::function<void()> on_prepare_sent_;
  std::optional<PeerBroadcast> prepare_;
  bool are_hosts_introduced_ = false;
  bool is_first_round_sent_ = false;
  bool is_complete_ = false;
  // Whether former peers have been removed from `prepare_`.
  bool has_retained_peers_ = false;
};

}  // namespace cutover
