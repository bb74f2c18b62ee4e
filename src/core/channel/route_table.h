#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "channel/channel_context.h"
#include "channel/link.h"
#include "channel/lookup_queue.h"
#include "directory/records/vm_directory.h"

namespace cutover {

namespace wire {
class Route;
}

// Where a host believes that one VM is. All of the host's streams to that VM share it, so a fence
// is one assignment and costs nothing per channel.
struct Route {
  using WriteTap = std::function<void(const Route&, ByteSpan)>;

  VmId vm{};
  // 0 and null until the VM's location is known.
  Epoch epoch = 0;
  Link* link = nullptr;
  // The VM is lost or destroyed. Permanent.
  bool is_gone = false;
  // Of the operations toward the VM that were acknowledged since TrackMove.
  Duration longest_latency{};
  // If set, it is given the bytes of each write that is sent to the VM.
  const WriteTap* write_tap = nullptr;
  // The other end of the VM's latest known migration.
  Link* alternate = nullptr;
  std::vector<Stream*> streams;

  // The host has restarted or the route is unknown, so only the directory can repair it.
  bool needs_lookup = false;
  bool is_waiting_for_lookup_slot = false;
  RequestHandle lookup;
  // kNever unless the route is in the queue of speculative look-ups.
  TimePoint last_lookup_request = kNever;
  TimePoint next_lookup{};
  Duration lookup_backoff{};
  TimePoint next_alternate_query{};
  TimePoint last_used{};

  Epoch tracked_epoch = 0;

  wire::Route ToProto() const;
  // Resets longest_latency at the first sign of the VM's move to `next_epoch`.
  void TrackMove(Epoch next_epoch);
  // The longest that an operation toward the VM has waited since then, or is still waiting.
  Duration GetLongestWait(TimePoint now) const;
};

// A host's routes, and their repair through redirects, heartbeats and the directory.
class RouteTable {
 public:
  RouteTable(const ChannelContext& context, LinkTable& links, VmDirectory& directory);

  // `handler` is given each record that shows an open attempt whose source is fenced.
  using OrphanHandler = std::function<void(const records::VmRecord&)>;
  void SetOrphanHandler(OrphanHandler handler) { on_orphan_ = std::move(handler); }

  VmDirectory& GetDirectory() const { return directory_; }
  const Route* Find(VmId vm) const;
  Route* Find(VmId vm);
  // The reference stays valid while the route has a stream, or else for a minute.
  Route& GetRoute(VmId vm);

  // Only a higher epoch replaces a route. Its streams then send their logs to the new host.
  void Update(Route& route, Epoch epoch, Link& link);
  void Update(VmId vm, Epoch epoch, const HostRef& host);
  void Update(const wire::Route& route);
  void Update(const VmView& view);
  void MarkGone(VmId vm);

  // Asks the other end of the migration, and after first_lookup_delay the directory, at a bounded
  // rate however many streams ask.
  void Repair(Route& route, Duration unanswered_for, TimePoint now);
  // Looks up every route through `link`, whose host has restarted or is fenced.
  void OnHostFenced(const Link& link);
  // `from` says that it does not own `vm`.
  void OnMiss(const Link& from, VmId vm);

 private:
  void RequestLookup(Route& route, TimePoint now);
  void StartQueuedLookups();
  void LookUp(Route& route, TimePoint now);
  void FillLookupWindow();
  void OnLookupResult(Route& route, const VmView& view);
  void CheckIdleRoutes();
  // Removes from `hosts` those that are checked on a schedule of their own, and returns the ones
  // that are due, in the same order.
  std::vector<HostId> TakeScheduledHosts(std::vector<HostId>& hosts) const;
  // `hosts` has the host of each route that has a stream.
  void CheckNextLinks(std::vector<HostId> hosts, TimePoint now);

  const ChannelContext& context_;
  LinkTable& links_;
  VmDirectory& directory_;
  OrphanHandler on_orphan_;
  std::map<VmId, Route> routes_;
  LookupQueue lookup_queue_;
  std::deque<VmId> waiting_lookups_;
  // May also hold those that were cancelled since FillLookupWindow.
  std::vector<VmId> started_lookups_;
  Timer lookup_timer_;
  Timer heartbeat_timer_;
  uint64_t heartbeat_count_ = 0;
  HostId last_checked_host_{};
};

}  // namespace cutover
