#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "channel/endpoint.h"
#include "channel/frame_prefetcher.h"
#include "channel/link.h"
#include "channel/route_table.h"
#include "channel/timeout_monitor.h"

namespace cutover {

namespace wire {
class Announcement;
class GapReport;
class VmList;
}  // namespace wire

// Bounds the reply to an announcement, which is twice as large per peer, to one packet.
inline constexpr int kMaxAnnouncedPeers = 800;

// Takes what the router does not handle itself.
class RouterDelegate {
 public:
  virtual ~RouterDelegate() = default;

  // Offers a stream frame for a VM that this host does not own. Returns true if the VM is arriving.
  virtual bool LogFrame(const Link& from, VmId receiver, ByteSpan body) = 0;
  virtual void OnControl(Link& from, const wire::Control& control) = 0;
};

// Decodes a host's packets, fences stale frames and hands the rest to the VMs that it owns.
class Router {
 public:
  Router(const ChannelContext& context, Network& network, VmDirectory& directory,
         const HostRef& self, RouterDelegate& delegate);

  const ChannelContext& GetContext() const { return context_; }
  LinkTable& GetLinks() { return links_; }
  const LinkTable& GetLinks() const { return links_; }
  RouteTable& GetRoutes() { return routes_; }
  const RouteTable& GetRoutes() const { return routes_; }

  void PrefetchFor(std::span<const ReceivedPacket> packets);
  void OnPacket(const HostRef& from, ByteSpan packet);
  void DeliverLocalPackets();

  // Handles a frame that the delegate logged.
  void ReplayFrame(const HostRef& from, ByteSpan body);

  // Applies a frame that the source has applied too, to a copy that has not yet run, and
  // acknowledges it in the source's name. Returns false if the frame was fenced or is malformed.
  bool ApplyForwardedFrame(Endpoint& endpoint, const HostRef& from, ByteSpan body,
                           Epoch source_epoch);

  // For Endpoint: it is attached while it is gated or open.
  void Attach(Endpoint& endpoint);
  void Detach(const Endpoint& endpoint) { endpoints_.erase(endpoint.GetVmId()); }
  Route& ResolveRoute(VmId vm, bool may_look_up);

  TimeoutMonitor& GetTimeoutMonitor() { return timeout_monitor_; }
  const TimeoutMonitor& GetTimeoutMonitor() const { return timeout_monitor_; }

 private:
  bool DispatchPacket(Link& from, ByteSpan packet, TimePoint now);
  bool DispatchStreamFrame(Link& from, ByteSpan body, TimePoint now);
  // Null if the frame is fenced, or the host has no memory for its stream.
  Stream* Receive(Endpoint& endpoint, Link& from, const StreamFrame& frame, TimePoint now);
  bool DispatchControl(Link& from, ByteSpan body, TimePoint now);
  void OnMarker(Link& from, const wire::Announcement& marker);
  void OnGapReport(const wire::GapReport& report);
  void OnRouteCheck(Link& from, const wire::VmList& check);
  void SendRedirect(Link& to, VmId vm);
  Endpoint* FindEndpoint(VmId vm) const;

  const ChannelContext& context_;
  RouterDelegate& delegate_;
  LinkTable links_;
  RouteTable routes_;
  absl::flat_hash_map<VmId, Endpoint*> endpoints_;
  TimeoutMonitor timeout_monitor_;
  FramePrefetcher prefetcher_;
  // So that one packet causes one redirect per VM.
  VmId last_redirected_{};
};

}  // namespace cutover
