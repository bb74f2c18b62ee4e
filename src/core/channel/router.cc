#include "channel/router.h"

#include <algorithm>

#include "base/check.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {
namespace {

constexpr size_t kPrefetchedPacketBytes =
    sizeof(FramePrefix) + sizeof(StreamHeader) + sizeof(Operation);

}  // namespace

Router::Router(const ChannelContext& context, Network& network, VmDirectory& directory,
               const HostRef& self, RouterDelegate& delegate)
    : context_(context),
      delegate_(delegate),
      links_(
          context, network, self, [this](Link& link) { routes_.OnHostFenced(link); },
          [this](Link& link) { timeout_monitor_.ResumeStreams(link); }),
      routes_(context, links_, directory),
      timeout_monitor_(context, links_, routes_) {}

void Router::PrefetchFor(std::span<const ReceivedPacket> packets) {
  for (const ReceivedPacket& packet : packets) {
    Prefetch(links_.FindLink(packet.from));
    Prefetch(packet.bytes.data(), std::min(packet.bytes.size(), kPrefetchedPacketBytes));
  }
  for (const ReceivedPacket& packet : packets) {
    FrameView frame;
    for (ByteReader frames(packet.bytes); ReadFrame(frames, frame);) {
      ByteReader reader(frame.body);
      StreamHeader header;
      if (frame.kind != FrameKind::kStream || !reader.Read(header)) continue;
      ByteSpan results;
      Operation operation;
      const bool has_operation =
          reader.ReadBytes(header.result_bytes, results) && reader.Read(operation);
      const ByteSpan rest = has_operation ? reader.GetRemaining() : ByteSpan();
      if (const Endpoint* endpoint = FindEndpoint(header.receiver)) {
        prefetcher_.Add(*endpoint, header.sender, operation, rest);
      }
    }
  }
  prefetcher_.Run();
}

void Router::OnPacket(const HostRef& from, ByteSpan packet) {
  const TimePoint now = context_.timers.Now();
  context_.counters.Add(Counter::kPacketsReceived);
  Link* link = links_.AcceptPacketFrom(from, now);
  if (link != nullptr && (packet.size() > kMaxPacketBytes || !DispatchPacket(*link, packet, now))) {
    context_.counters.Add(Counter::kMalformedPackets);
  }
}

void Router::DeliverLocalPackets() {
  for (const std::string& packet : links_.TakeLocalPackets()) {
    if (!DispatchPacket(links_.GetLocalLink(), AsBytes(packet), context_.timers.Now())) {
      context_.counters.Add(Counter::kMalformedPackets);
    }
  }
}

void Router::ReplayFrame(const HostRef& from, ByteSpan body) {
  DispatchStreamFrame(links_.GetLink(from), body, context_.timers.Now());
}

bool Router::ApplyForwardedFrame(Endpoint& endpoint, const HostRef& from, ByteSpan body,
                                 Epoch source_epoch) {
  const std::optional<StreamFrame> frame = ParseStreamFrame(body);
  if (!frame || frame->header.receiver != endpoint.GetVmId()) return false;
  Stream* stream = Receive(endpoint, links_.GetLink(from), *frame, context_.timers.Now());
  if (stream != nullptr) stream->WriteAcknowledgment(source_epoch);
  return stream != nullptr;
}

void Router::Attach(Endpoint& endpoint) {
  CUTOVER_CHECK(endpoints_.emplace(endpoint.GetVmId(), &endpoint).second);
}

Route& Router::ResolveRoute(VmId vm, bool may_look_up) {
  Route& route = routes_.GetRoute(vm);
  if (const Endpoint* local = FindEndpoint(vm); local != nullptr && local->IsOpen()) {
    routes_.Update(route, local->GetEpoch(), links_.GetLocalLink());
  }
  if (may_look_up && route.link == nullptr) routes_.Repair(route, {}, context_.timers.Now());
  return route;
}

bool Router::DispatchPacket(Link& from, ByteSpan packet, TimePoint now) {
  last_redirected_ = {};
  for (ByteReader reader(packet); !reader.IsEmpty();) {
    FrameView frame;
    if (!ReadFrame(reader, frame)) return false;
    if (frame.kind == FrameKind::kStream) from.OnFrameReceived(frame.body.size());
    const bool is_valid = frame.kind == FrameKind::kStream
                              ? DispatchStreamFrame(from, frame.body, now)
                              : DispatchControl(from, frame.body, now);
    if (!is_valid) return false;
  }
  return true;
}

bool Router::DispatchStreamFrame(Link& from, ByteSpan body, TimePoint now) {
  const std::optional<StreamFrame> frame = ParseStreamFrame(body);
  if (!frame) return false;
  const StreamHeader& header = frame->header;
  if (header.operation_count > 0 && !from.IsLocal()) links_.GetLoadMonitor().OnFrameReceived();
  Endpoint* endpoint = FindEndpoint(header.receiver);
  if (endpoint == nullptr) {
    if (!delegate_.LogFrame(from, header.receiver, body)) SendRedirect(from, header.receiver);
    return true;
  }
  if (Receive(*endpoint, from, *frame, now) != nullptr && endpoint->GetTap() != nullptr) {
    endpoint->GetTap()(from, body);
  }
  return true;
}

Stream* Router::Receive(Endpoint& endpoint, Link& from, const StreamFrame& frame, TimePoint now) {
  const StreamHeader& header = frame.header;
  if (endpoint.FindStream(header.sender) == nullptr) {
    // The sender repeats the frame, like a lost one.
    if (!endpoint.AdmitPeer(header.sender, MemoryUse::kEssential)) return nullptr;
    routes_.Update(routes_.GetRoute(header.sender), header.sender_epoch, from);
  }
  Stream& stream = endpoint.GetStream(header.sender);
  Route& route = stream.GetRoute();

  // The fence. Only the sender's epoch counts: its idea of ours may lag, as when siblings move.
  if (header.sender_epoch > route.epoch) routes_.Update(route, header.sender_epoch, from);
  if (header.sender_epoch < route.epoch || route.is_gone) {
    context_.counters.Add(Counter::kFencedFrames);
    return nullptr;
  }
  stream.Receive(frame, now);
  return &stream;
}

bool Router::DispatchControl(Link& from, ByteSpan body, TimePoint now) {
  wire::Control control;
  if (!control.ParseFromArray(body.data(), static_cast<int>(body.size()))) return false;
  switch (control.message_case()) {
    case wire::Control::kPing:
      from.OnPing(control);
      break;
    case wire::Control::kPong:
      if (control.pong() < 0) return false;
      from.OnPong(control, now);
      break;
    case wire::Control::kUrgentPing:
      from.OnQueueProbe(control);
      break;
    case wire::Control::kUrgentPong:
      if (control.urgent_pong() < 0) return false;
      from.OnQueueProbeReply(control);
      break;
    case wire::Control::kGaps:
      from.MeasureReordering(now);
      OnGapReport(control.gaps());
      break;
    case wire::Control::kRouteQuery:
      SendRedirect(from, VmId{control.route_query()});
      break;
    case wire::Control::kRedirect:
      routes_.Update(control.redirect());
      break;
    case wire::Control::kRouteCheck:
      OnRouteCheck(from, control.route_check());
      break;
    case wire::Control::kRouteMiss:
      for (const uint64_t vm : control.route_miss().vms()) routes_.OnMiss(from, VmId{vm});
      break;
    case wire::Control::kMarker:
      if (control.marker().peers_size() > kMaxAnnouncedPeers) return false;
      OnMarker(from, control.marker());
      break;
    default:
      delegate_.OnControl(from, control);
  }
  return true;
}

// A reply promises that the peer's state holds the new route. So only the peer's owner gives one,
// and not after its seal, because FINAL has then left with the old route.
void Router::OnMarker(Link& from, const wire::Announcement& marker) {
  const VmId vm{marker.route().vm()};
  wire::Control control;
  wire::PeerReply& reply = *control.mutable_marker_reply();
  for (int index = 0; marker.needs_reply() && index < marker.peers_size(); ++index) {
    const VmId peer{marker.peers(index)};
    const Endpoint* endpoint = FindEndpoint(peer);
    if (endpoint == nullptr) SendRedirect(from, peer);
    if (endpoint == nullptr || !endpoint->IsOpen()) continue;
    const Stream* stream = endpoint->FindStream(vm);
    reply.add_peers(marker.peers(index));
    reply.add_last_sequences(stream == nullptr ? 0 : stream->GetLog().GetLastTransmitted());
  }
  routes_.Update(marker.route());
  if (reply.peers().empty()) return;
  reply.set_vm(marker.route().vm());
  reply.set_epoch(marker.route().epoch());
  reply.set_longest_wait_us(
      ToMicroseconds(routes_.GetRoute(vm).GetLongestWait(context_.timers.Now())));
  // Only an aligned cut waits for the reply, and its marker comes from the host that the VM leaves.
  const bool is_aligned = marker.route().host().name() != from.GetHost().name;
  from.SendControl(control, is_aligned ? Urgency::kUrgent : Urgency::kBatched);
}

void Router::OnGapReport(const wire::GapReport& report) {
  Endpoint* endpoint = FindEndpoint(VmId{report.sender()});
  const VmId remote{report.receiver()};
  if (endpoint == nullptr || endpoint->FindStream(remote) == nullptr) return;
  std::vector<SequenceRange> gaps;
  for (const auto& range : report.ranges()) gaps.push_back({range.first(), range.last()});
  endpoint->GetStream(remote).Retransmit(std::move(gaps));
}

void Router::OnRouteCheck(Link& from, const wire::VmList& check) {
  wire::Control control;
  for (const uint64_t vm : check.vms()) {
    if (FindEndpoint(VmId{vm}) == nullptr) control.mutable_route_miss()->add_vms(vm);
  }
  if (control.has_route_miss()) from.SendControl(control, Urgency::kBatched);
}

void Router::SendRedirect(Link& to, VmId vm) {
  if (to.IsLocal() || std::exchange(last_redirected_, vm) == vm) return;
  const Route* route = FindEndpoint(vm) != nullptr ? &ResolveRoute(vm, false) : routes_.Find(vm);
  if (route == nullptr || (route->link == nullptr && !route->is_gone)) return;
  context_.counters.Add(Counter::kRedirects);
  wire::Control control;
  *control.mutable_redirect() = route->ToProto();
  to.SendControl(control, Urgency::kUrgent);
}

Endpoint* Router::FindEndpoint(VmId vm) const {
  const auto found = endpoints_.find(vm);
  return found == endpoints_.end() ? nullptr : found->second;
}

}  // namespace cutover
