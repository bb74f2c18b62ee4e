#include "migration/peer_preparation.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// Rounds may go on for long before and after PREPARE, so required peers are asked throughout.
constexpr Duration kRequiredPeerCheckInterval = 250ms;
constexpr Duration kRequiredPeerRepeatInterval = 50ms;

bool IsRepeatDue(const PeerBroadcast& broadcast) {
  return broadcast.IsComplete() && broadcast.GetAge() >= kRequiredPeerCheckInterval;
}

template <typename Table>
void InsertRemotes(const Table& table, absl::flat_hash_set<VmId>& peers) {
  for (uint32_t index = 1; index < table.GetSize(); ++index) {
    if (const auto* entry = table.Find(index)) peers.insert(entry->remote);
  }
}

// The VMs that a port, a grant, a mapping or an unacknowledged operation names. A stream outlives
// all of those.
absl::flat_hash_set<VmId> ListCurrentPeers(const Domain& domain) {
  absl::flat_hash_set<VmId> peers;
  InsertRemotes(domain.GetPorts(), peers);
  InsertRemotes(domain.GetGrants(), peers);
  InsertRemotes(domain.GetMappings(), peers);
  for (const auto& stream : domain.GetEndpoint().GetStreams()) {
    if (!stream->GetLog().IsEmpty()) peers.insert(stream->GetRemote());
  }
  return peers;
}

}  // namespace

PeerPreparation::PeerPreparation(const Attempt& attempt, const Domain& domain, bool requires_peers,
                                 std::function<void()> on_prepare_sent)
    : attempt_(attempt),
      domain_(domain),
      requires_peers_(requires_peers),
      on_prepare_sent_(std::move(on_prepare_sent)) {
  attempt_.GetContext().introducer.Start(domain_.GetEndpoint(), attempt_.GetSpec().memory_bytes(),
                                         attempt_.GetDestination(), [this] {
                                           are_hosts_introduced_ = true;
                                           SendPrepareIfDue();
                                         });
}

PeerPreparation::~PeerPreparation() {
  attempt_.GetContext().introducer.Cancel(attempt_.GetId().vm);
}

void PeerPreparation::OnFirstRoundSent() {
  is_first_round_sent_ = true;
  attempt_.GetContext().introducer.OnFirstRoundSent(attempt_.GetId().vm);
  SendPrepareIfDue();
}

void PeerPreparation::SendPrepareIfDue() {
  if (!is_first_round_sent_ || !are_hosts_introduced_) return;
  SendPrepare();
  on_prepare_sent_();
}

void PeerPreparation::SendPrepare() {
  prepare_.has_retained_peers = false;
  prepare_.broadcast.emplace(attempt_.GetContext(), PeerBroadcast::Kind::kPrepare,
                             domain_.GetEndpoint(), attempt_.GetDestinationRoute(),
                             Urgency::kBatched);
}

bool PeerPreparation::IsVeto(const wire::PeerReply& reply) const {
  if (!reply.is_veto()) return false;
  const absl::flat_hash_set<VmId> peers = ListCurrentPeers(domain_);
  return std::ranges::any_of(reply.peers(),
                             [&](uint64_t peer) { return peers.contains(VmId{peer}); });
}

bool PeerPreparation::DeferVeto(const wire::PeerReply& reply) {
  const bool is_deferred = requires_peers_ && is_complete_ &&
                           reply.epoch() == prepare_.broadcast.value().GetEpoch() && IsVeto(reply);
  prepare_.has_veto |= is_deferred;
  return is_deferred;
}

absl::Status PeerPreparation::CheckRequiredPeers() {
  if (!requires_peers_) return absl::OkStatus();
  std::optional<PeerBroadcast>& marker = marker_.broadcast;
  if (!marker || (!IsPrepareSent() && IsRepeatDue(*marker))) {
    MigrationContext& context = attempt_.GetContext();
    const Endpoint& endpoint = domain_.GetEndpoint();
    marker_.has_retained_peers = false;
    marker.emplace(context, PeerBroadcast::Kind::kMarker, endpoint,
                   MakeRoute(endpoint.GetVmId(), endpoint.GetEpoch(), context.self),
                   Urgency::kBatched);
  }
  return CheckRequiredReplies(marker_);
}

absl::Status PeerPreparation::CheckRequiredReplies(Query& query) const {
  const Duration timeout = attempt_.GetContext().options.peer_timeout;
  PeerBroadcast& broadcast = query.broadcast.value();
  // A silent former peer must neither delay the next query nor end the attempt. The tables are
  // scanned only at those two points.
  const Duration scan_age =
      query.has_retained_peers ? timeout : std::min(kRequiredPeerCheckInterval, timeout);
  if (!broadcast.IsComplete() && broadcast.GetAge() >= scan_age) {
    broadcast.RetainPeers(ListCurrentPeers(domain_));
    query.has_retained_peers = true;
  }
  if (broadcast.IsComplete()) return absl::OkStatus();
  // After a backoff of a second, a partition that has healed in time would still end the attempt.
  broadcast.RepeatWithin(kRequiredPeerRepeatInterval);
  if (broadcast.GetAge() < timeout) return absl::OkStatus();
  if (query.has_veto) {
    return absl::UnavailableError(fmt::format("peers on {} cannot connect to {}",
                                              broadcast.DescribePendingHosts(),
                                              attempt_.GetDestination().name));
  }
  return absl::UnavailableError(fmt::format("peers on {} are unreachable, and peers are required",
                                            broadcast.DescribePendingHosts()));
}

absl::Status PeerPreparation::CheckReplies() {
  const MigrationContext& context = attempt_.GetContext();
  const MigrationOptions& options = context.options;
  const PeerBroadcast& prepare = prepare_.broadcast.value();
  absl::Status status = requires_peers_ ? CheckRequiredReplies(prepare_) : absl::OkStatus();
  is_complete_ = is_complete_ || prepare.IsComplete();
  prepare_.has_veto &= !prepare.IsComplete();
  // Only PREPARE makes a peer's host check its path to the destination.
  if (requires_peers_ && IsRepeatDue(prepare)) SendPrepare();
  if (is_complete_ || requires_peers_) return status;
  is_complete_ =
      prepare.GetAge() >= options.prepare_timeout + 2 * attempt_.GetLink().GetRoundTrip() ||
      prepare.HaveReachablePeersReplied(options.prepare_timeout);
  if (is_complete_) context.counters.Add(Counter::kPrepareTimeouts);
  return absl::OkStatus();
}

}  // namespace cutover
