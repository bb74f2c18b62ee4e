#include "channel/route_table.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "channel/link_batches.h"
#include "channel/stream.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {
namespace {

// How long a host keeps redirecting for a VM that it no longer talks to, and an unused link.
constexpr Duration kRetention = 60s;
constexpr uint64_t kHeartbeatsPerRouteCheck = 4;
// Fits one packet.
constexpr int kMaxCheckedRoutes = 1000;
// Makes the packets of an idle host independent of its number of links.
constexpr size_t kMaxLinksPerHeartbeat = 16;
// Bounds the delay that a peer's link count can cause.
constexpr size_t kMaxHeartbeatsPerCheck = 256;
// The host's other transactions queue behind no more look-ups than this.
constexpr size_t kLookupWindowSize = 16;

// A higher epoch alone does not show it: attempts that abort before their intent is recorded raise
// the epoch too, on the owner, or on a destination that has not yet recorded `settled`.
bool HasMovedSince(const Route* route, const records::VmRecord& record) {
  if (route == nullptr || route->link == nullptr) return false;
  const std::string& host = route->link->GetHost().name;
  return route->epoch > record.attempt_epoch() + 1 && host != record.owner().name() &&
         host != record.destination().name();
}

void SendRouteQuery(VmId vm, Link& link) {
  wire::Control control;
  control.set_route_query(static_cast<uint64_t>(vm));
  link.SendControl(control, Urgency::kBatched);
}

void QueryOwner(Route& route, Link& owner) {
  if (route.link == &owner) return;
  route.alternate = &owner;
  SendRouteQuery(route.vm, owner);
}

}  // namespace

wire::Route Route::ToProto() const {
  wire::Route proto;
  proto.set_vm(static_cast<uint64_t>(vm));
  proto.set_epoch(epoch);
  proto.set_is_gone(is_gone);
  if (link != nullptr) *proto.mutable_host() = link->GetHost().ToProto();
  return proto;
}

void Route::TrackMove(Epoch next_epoch) {
  if (std::exchange(tracked_epoch, next_epoch) != next_epoch) longest_latency = {};
}

Duration Route::GetLongestWait(TimePoint now) const {
  TimePoint oldest = now;
  for (const Stream* stream : streams) oldest = std::min(oldest, stream->GetOldestSendTime());
  return std::max(longest_latency, now - oldest);
}

RouteTable::RouteTable(const ChannelContext& context, LinkTable& links, VmDirectory& directory)
    : context_(context),
      links_(links),
      directory_(directory),
      lookup_queue_(context.options.max_lookup_delay / 2),
      lookup_timer_(context.timers, [this] { StartQueuedLookups(); }),
      heartbeat_timer_(context.timers, [this] { CheckIdleRoutes(); }) {
  heartbeat_timer_.StartAfter(context_.options.heartbeat_interval);
}

const Route* RouteTable::Find(VmId vm) const {
  const auto found = routes_.find(vm);
  return found == routes_.end() ? nullptr : &found->second;
}

Route* RouteTable::Find(VmId vm) { return const_cast<Route*>(std::as_const(*this).Find(vm)); }

Route& RouteTable::GetRoute(VmId vm) {
  Route& route = routes_[vm];
  route.vm = vm;
  route.last_used = context_.timers.Now();
  return route;
}

void RouteTable::Update(Route& route, Epoch epoch, Link& link) {
  if (route.is_gone || epoch == route.epoch) return;
  if (epoch < route.epoch && !IsMutated(context_.mutation, Mutation::kAcceptStaleRoute)) return;
  if (route.link != nullptr && route.link != &link) route.alternate = route.link;
  route.TrackMove(epoch);
  route.epoch = epoch;
  route.link = &link;
  route.needs_lookup = route.is_waiting_for_lookup_slot = false;
  route.next_lookup = {};
  route.lookup_backoff = {};
  for (Stream* stream : route.streams) stream->OnRouteChanged();
}

void RouteTable::Update(VmId vm, Epoch epoch, const HostRef& host) {
  Route& route = GetRoute(vm);
  if (epoch <= route.epoch && !IsMutated(context_.mutation, Mutation::kAcceptStaleRoute)) return;
  Link& link = links_.GetLink(host);
  Update(route, epoch, link);
  route.needs_lookup = host.incarnation < link.GetHost().incarnation;
}

void RouteTable::Update(const wire::Route& route) {
  if (route.is_gone()) {
    MarkGone(VmId{route.vm()});
  } else if (route.has_host()) {
    Update(VmId{route.vm()}, route.epoch(), HostRef::FromProto(route.host()));
  }
}

void RouteTable::Update(const VmView& view) {
  const records::VmRecord& record = view.record;
  const VmId vm{record.spec().id()};
  // Without claims, a restored directory can call a VM lost that has moved on since.
  if (view.IsLost() && !view.RequiresClaims() && HasMovedSince(Find(vm), record)) return;
  if (view.IsUnknown()) return;
  if (view.IsGone()) {
    MarkGone(vm);
    return;
  }
  // A new generation can undo an abort that its source has not read, and the destination then runs
  // the VM at a lower epoch. So only the owner itself can announce an abort's epoch.
  const bool is_aborted = record.state() == records::VmRecord::ABORTED;
  const HostRef owner = HostRef::FromProto(record.owner());
  Update(vm, is_aborted ? record.attempt_epoch() - 1 : record.epoch(), owner);
  Route& route = GetRoute(vm);
  if (is_aborted && route.epoch < record.epoch()) QueryOwner(route, links_.GetLink(owner));
  route.needs_lookup = view.is_owner_fenced || (view.IsInHandoff() && view.is_destination_fenced) ||
                       (route.needs_lookup && record.epoch() < route.epoch);
  if (!view.IsInHandoff()) return;

  Link& destination = links_.GetLink(HostRef::FromProto(record.destination()));
  if (route.link != &destination) route.alternate = &destination;
  if (view.IsOrphaned()) {
    if (on_orphan_) on_orphan_(record);
    route.lookup_backoff = {};
    route.next_lookup = context_.timers.Now() + context_.options.first_lookup_delay;
  }
}

void RouteTable::MarkGone(VmId vm) {
  Route& route = GetRoute(vm);
  if (std::exchange(route.is_gone, true)) return;
  route.is_waiting_for_lookup_slot = false;
  if (std::exchange(route.lookup, nullptr) != nullptr) lookup_timer_.StartAfter(Duration::zero());
  for (Stream* stream : route.streams) stream->OnRouteChanged();
  route.link = route.alternate = nullptr;
}

void RouteTable::Repair(Route& route, Duration unanswered_for, TimePoint now) {
  if (route.is_gone) return;
  if (route.alternate != nullptr && now >= route.next_alternate_query) {
    route.next_alternate_query =
        now +
        std::clamp(unanswered_for / 4, context_.options.min_retransmit_timeout,
                   context_.options.max_lookup_delay + context_.options.min_retransmit_timeout);
    SendRouteQuery(route.vm, *route.alternate);
  }
  // A host that is heard from redirects if it can, and one never heard from is probably still in
  // its handshake. Both are more likely slow than wrong, and look-ups would only add to the load.
  const ChannelOptions& options = context_.options;
  if (route.link == nullptr || route.needs_lookup || unanswered_for >= options.max_lookup_delay ||
      (unanswered_for >= options.first_lookup_delay && route.link->GetLastHeard() != TimePoint{} &&
       route.link->GetLastHeard() <= now - options.first_lookup_delay)) {
    RequestLookup(route, now);
  }
}

void RouteTable::OnHostFenced(const Link& link) {
  for (auto& [vm, route] : routes_) {
    if (route.link != &link) continue;
    route.needs_lookup = true;
    route.next_lookup = {};
    if (!route.streams.empty()) LookUp(route, context_.timers.Now());
  }
}

void RouteTable::OnMiss(const Link& from, VmId vm) {
  const auto found = routes_.find(vm);
  if (found != routes_.end() && found->second.link == &from) found->second.needs_lookup = true;
}

void RouteTable::RequestLookup(Route& route, TimePoint now) {
  if (route.link == nullptr || route.needs_lookup) return LookUp(route, now);
  if (route.lookup != nullptr || now < route.next_lookup) return;
  if (std::exchange(route.last_lookup_request, now) != kNever) return;
  lookup_queue_.Push(route.link->GetHost().id, route.vm);
  if (!lookup_timer_.IsActive()) lookup_timer_.StartAt(now);
}

void RouteTable::StartQueuedLookups() {
  const TimePoint now = context_.timers.Now();
  FillLookupWindow();
  while (!lookup_queue_.IsEmpty() && started_lookups_.size() < kLookupWindowSize) {
    if (now < lookup_queue_.GetNextTokenTime()) {
      lookup_timer_.StartAt(lookup_queue_.GetNextTokenTime());
      return;
    }
    const auto found = routes_.find(lookup_queue_.Pop());
    if (found == routes_.end()) continue;
    Route& route = found->second;
    // A stream that is still unanswered keeps asking, and so does a heartbeat while the host is
    // silent.
    const TimePoint last_request = std::exchange(route.last_lookup_request, kNever);
    if (route.is_gone || route.link == nullptr ||
        (last_request < now - context_.options.first_lookup_delay &&
         route.link->GetLastHeard() > last_request))
      continue;
    LookUp(route, now);
    lookup_queue_.TakeToken(now);
  }
}

void RouteTable::LookUp(Route& route, TimePoint now) {
  if (route.lookup != nullptr || route.is_waiting_for_lookup_slot || now < route.next_lookup)
    return;
  const ChannelOptions& options = context_.options;
  // A look-up long after the last one belongs to a new outage.
  if (now - route.next_lookup > 2 * options.heartbeat_interval) route.lookup_backoff = {};
  route.lookup_backoff = std::min(std::max(2 * route.lookup_backoff, options.first_lookup_delay),
                                  options.max_lookup_delay);
  route.next_lookup = now + route.lookup_backoff;
  route.is_waiting_for_lookup_slot = true;
  waiting_lookups_.push_back(route.vm);
  FillLookupWindow();
}

void RouteTable::FillLookupWindow() {
  std::erase_if(started_lookups_, [this](VmId vm) {
    const Route* route = Find(vm);
    return route == nullptr || route->lookup == nullptr;
  });
  while (!waiting_lookups_.empty() && started_lookups_.size() < kLookupWindowSize) {
    Route* route = Find(waiting_lookups_.front());
    waiting_lookups_.pop_front();
    if (route == nullptr || !std::exchange(route->is_waiting_for_lookup_slot, false)) continue;
    context_.counters.Add(Counter::kRouteLookups);
    started_lookups_.push_back(route->vm);
    route->lookup =
        directory_.LookUpVm(route->vm, [this, route](const absl::StatusOr<VmView>& view) {
          const RequestHandle finished = std::exchange(route->lookup, nullptr);
          lookup_timer_.StartAfter(Duration::zero());
          if (view.ok()) OnLookupResult(*route, *view);
        });
  }
}

void RouteTable::OnLookupResult(Route& route, const VmView& view) {
  const Link* link = route.link;
  const bool is_speculative = link != nullptr && !route.needs_lookup;
  Update(view);
  if (!is_speculative) return;
  // Only look-ups that repair nothing count against the rate.
  if (route.link != link) {
    lookup_queue_.ReturnToken();
    lookup_timer_.StartAfter(Duration::zero());
  }
  const HostRef owner = HostRef::FromProto(view.record.owner());
  if (view.is_owner_fenced && owner.id == link->GetHost().id &&
      owner.incarnation >= link->GetHost().incarnation) {
    OnHostFenced(*link);
  }
}

// Datagrams have no connection that could drop, so this is how an idle peer learns of a lost VM.
void RouteTable::CheckIdleRoutes() {
  const Duration interval = context_.options.heartbeat_interval;
  heartbeat_timer_.StartAfter(interval);
  const TimePoint now = context_.timers.Now();
  std::erase_if(routes_, [&](const auto& entry) {
    return entry.second.streams.empty() && entry.second.lookup == nullptr &&
           now - entry.second.last_used > kRetention;
  });
  std::vector<HostId> hosts;
  for (auto& [vm, route] : routes_) {
    if (now - route.last_used > kRetention) route.alternate = nullptr;
    for (Link* link : {route.link, route.alternate}) {
      if (link != nullptr) links_.MarkUsed(*link, now);
    }
    if (route.streams.empty() || route.is_gone) continue;
    if (route.link == nullptr || route.needs_lookup || route.link->GetSilence(now) >= interval) {
      RequestLookup(route, now);
    }
    if (route.link == nullptr) continue;
    hosts.push_back(route.link->GetHost().id);
    if (route.link->GetSilence(now) > Duration::zero()) route.link->Probe(now);
  }
  CheckNextLinks(std::move(hosts), now);
  links_.RemoveLinksUnusedSince(now - kRetention);
}

// A host with far more links than this one would otherwise answer all its peers every heartbeat.
std::vector<HostId> RouteTable::TakeScheduledHosts(std::vector<HostId>& hosts) const {
  const size_t min_link_count = 2 * std::max(hosts.size(), kMaxLinksPerHeartbeat);
  const auto self = static_cast<uint64_t>(links_.GetLocalLink().GetHost().id);
  std::vector<HostId> due_hosts;
  std::erase_if(hosts, [&](HostId host) {
    const size_t link_count = links_.FindLink(host)->GetPeerLinkCount();
    if (link_count <= min_link_count) return false;
    const size_t period = std::min(link_count / kMaxLinksPerHeartbeat, kMaxHeartbeatsPerCheck);
    const uint64_t phase = CombineSeeds(self, static_cast<uint64_t>(host)) % period;
    if (heartbeat_count_ % period == phase) due_hosts.push_back(host);
    return true;
  });
  return due_hosts;
}

// A host that answers pings need not own the VM. It may have restarted, or the VM may have left
// while this host heard no marker, and then been lost.
void RouteTable::CheckNextLinks(std::vector<HostId> hosts, TimePoint now) {
  std::ranges::sort(hosts);
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  const std::vector<HostId> due_hosts = TakeScheduledHosts(hosts);
  const bool takes_turns = hosts.size() > kMaxLinksPerHeartbeat;
  const bool checks_routes = ++heartbeat_count_ % kHeartbeatsPerRouteCheck == 0 || takes_turns;
  if (takes_turns) {
    std::ranges::rotate(hosts, std::ranges::upper_bound(hosts, last_checked_host_));
    hosts.resize(kMaxLinksPerHeartbeat);
    last_checked_host_ = hosts.back();
  }
  hosts.insert(hosts.end(), due_hosts.begin(), due_hosts.end());
  std::ranges::sort(hosts);
  LinkBatches batches(kMaxCheckedRoutes);
  for (const auto& [vm, route] : routes_) {
    if (route.streams.empty() || route.link == nullptr ||
        !std::ranges::binary_search(hosts, route.link->GetHost().id)) {
      continue;
    }
    if (route.link->GetLastHeard() < now - context_.options.heartbeat_interval / 2) {
      route.link->Probe(now);
    }
    if (checks_routes || std::ranges::binary_search(due_hosts, route.link->GetHost().id))
      batches.Add(route);
  }
  wire::Control control;
  for (const auto& [link, vms] : batches.GetBatches()) {
    control.mutable_route_check()->mutable_vms()->Assign(vms.begin(), vms.end());
    link->SendControl(control, Urgency::kBatched);
  }
}

}  // namespace cutover
