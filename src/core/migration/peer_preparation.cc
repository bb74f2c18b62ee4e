#include "migration/peer_preparation.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace cutover {
namespace {

// Rounds may go on for long after every peer has replied, so required peers are asked again.
constexpr Duration kRequiredPeerCheckInterval = 250ms;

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
  has_retained_peers_ = false;
  prepare_.emplace(attempt_.GetContext(), PeerBroadcast::Kind::kPrepare, domain_.GetEndpoint(),
                   attempt_.GetDestinationRoute(), Urgency::kBatched);
}

absl::Status PeerPreparation::CheckReplies() {
  const MigrationContext& context = attempt_.GetContext();
  const MigrationOptions& options = context.options;
  PeerBroadcast& prepare = prepare_.value();
  // A silent former peer must neither delay the next PREPARE nor end the attempt. The tables are
  // scanned only at those two points.
  const Duration scan_age = has_retained_peers_
                                ? options.peer_timeout
                                : std::min(kRequiredPeerCheckInterval, options.peer_timeout);
  if (requires_peers_ && !prepare.IsComplete() && prepare.GetAge() >= scan_age) {
    prepare.RetainPeers(ListCurrentPeers(domain_));
    has_retained_peers_ = true;
  }
  is_complete_ = is_complete_ || prepare.IsComplete();
  if (requires_peers_) {
    if (prepare.IsComplete()) {
      if (prepare.GetAge() >= kRequiredPeerCheckInterval) SendPrepare();
      return absl::OkStatus();
    }
    if (prepare.GetAge() < options.peer_timeout) return absl::OkStatus();
    return absl::UnavailableError(fmt::format("peers on {} are unreachable, and peers are required",
                                              prepare.DescribePendingHosts()));
  }
  if (is_complete_) return absl::OkStatus();
  is_complete_ =
      prepare.GetAge() >= options.prepare_timeout + 2 * attempt_.GetLink().GetRoundTrip() ||
      prepare.HaveReachablePeersReplied(options.prepare_timeout);
  if (is_complete_) context.counters.Add(Counter::kPrepareTimeouts);
  return absl::OkStatus();
}

}  // namespace cutover
