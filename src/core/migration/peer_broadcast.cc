#include "migration/peer_broadcast.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>
#include <utility>

#include "channel/link_batches.h"

namespace cutover {
namespace {

constexpr Duration kMaxRepeatInterval = 1s;

void SendAnnouncements(const LinkBatches& batches, PeerBroadcast::Kind kind,
                       const wire::Route& route, bool needs_reply, Urgency urgency) {
  wire::Control control;
  wire::Announcement& announcement = kind == PeerBroadcast::Kind::kPrepare
                                         ? *control.mutable_prepare()
                                         : *control.mutable_marker();
  *announcement.mutable_route() = route;
  announcement.set_needs_reply(needs_reply);
  for (const auto& [link, peers] : batches.GetBatches()) {
    if (needs_reply) announcement.mutable_peers()->Assign(peers.begin(), peers.end());
    link->SendControl(control, urgency);
  }
}

}  // namespace

PeerBroadcast::PeerBroadcast(MigrationContext& context, Kind kind, const Endpoint& endpoint,
                             wire::Route route, Urgency urgency)
    : context_(context),
      kind_(kind),
      route_(std::move(route)),
      start_(context.timers.Now()),
      repeat_interval_(urgency == Urgency::kUrgent ? context.options.repeat_interval / 4
                                                   : 2 * context.options.repeat_interval),
      repeat_timer_(context.timers, [this] { Repeat(); }) {
  LinkBatches batches(kMaxAnnouncedPeers);
  for (const auto& stream : endpoint.GetStreams()) {
    if (stream->GetRoute().is_gone || stream->GetRemote() == endpoint.GetVmId()) continue;
    pending_.push_back(stream->GetRemote());
    batches.Add(stream->GetRoute());
  }
  SendAnnouncements(batches, kind_, route_, /*needs_reply=*/true, urgency);
  if (!IsComplete()) repeat_timer_.StartAfter(repeat_interval_);
}

void PeerBroadcast::SendMarkersOnce(const Endpoint& endpoint, const wire::Route& route) {
  LinkBatches batches(kMaxAnnouncedPeers);
  for (const auto& stream : endpoint.GetStreams()) batches.Add(stream->GetRoute());
  SendAnnouncements(batches, Kind::kMarker, route, /*needs_reply=*/false, Urgency::kUrgent);
}

bool PeerBroadcast::OnReply(const wire::PeerReply& reply) {
  if (reply.epoch() != route_.epoch()) return false;
  if (!reply.has_longest_wait_us()) peer_stall_us_.reset();
  if (peer_stall_us_) peer_stall_us_ = std::max(*peer_stall_us_, reply.longest_wait_us());
  std::vector<uint64_t> peers(reply.peers().begin(), reply.peers().end());
  std::ranges::sort(peers);
  std::erase_if(pending_, [&](VmId peer) {
    return std::ranges::binary_search(peers, static_cast<uint64_t>(peer));
  });
  return true;
}

void PeerBroadcast::RetainPeers(const absl::flat_hash_set<VmId>& peers) {
  std::erase_if(pending_, [&](VmId peer) { return !peers.contains(peer); });
}

bool PeerBroadcast::HaveReachablePeersReplied(Duration silence) const {
  const TimePoint now = context_.timers.Now();
  return std::ranges::all_of(pending_, [&](VmId peer) {
    const Route* route = context_.router.GetRoutes().Find(peer);
    return route == nullptr || route->link == nullptr || route->link->GetSilence(now) >= silence;
  });
}

void PeerBroadcast::Repeat() {
  RouteTable& routes = context_.router.GetRoutes();
  const TimePoint now = context_.timers.Now();
  std::erase_if(pending_, [&](VmId peer) { return routes.GetRoute(peer).is_gone; });
  if (IsComplete()) return;
  LinkBatches batches(kMaxAnnouncedPeers);
  for (const VmId peer : pending_) {
    Route& route = routes.GetRoute(peer);
    batches.Add(route);
    if (route.link != nullptr) route.link->Probe(now);
    routes.Repair(route, GetAge(), now);
  }
  SendAnnouncements(batches, kind_, route_, /*needs_reply=*/true, Urgency::kBatched);
  if (kind_ == Kind::kMarker) context_.counters.Add(Counter::kRepeatedMarkers);
  repeat_timer_.StartAfter(std::max(repeat_interval_, std::min(GetAge() / 4, kMaxRepeatInterval)));
}

std::string PeerBroadcast::DescribePendingHosts() const {
  std::set<std::string> names;
  for (const VmId peer : pending_) {
    const Route* route = context_.router.GetRoutes().Find(peer);
    if (route != nullptr && route->link != nullptr) names.insert(route->link->GetHost().name);
  }
  return names.empty() ? "an unknown host" : absl::StrJoin(names, ", ");
}

}  // namespace cutover
