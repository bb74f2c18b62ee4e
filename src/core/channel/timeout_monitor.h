#pragma once

#include <map>
#include <vector>

#include "channel/route_table.h"
#include "channel/unacknowledged_send.h"

namespace cutover {

// Drives the retries of a host's unacknowledged streams. One periodic scan is cheaper than a timer
// per stream, since nearly every operation is acknowledged before the scan reaches it.
//
// A stream toward a silent host is suspended: it leaves the scan until the host answers or the
// route changes. Meanwhile one timer per link probes the host and repairs the routes
// (journal/retry-collapse.md).
class TimeoutMonitor {
 public:
  TimeoutMonitor(const ChannelContext& context, LinkTable& links, RouteTable& routes);

  // Calls Stream::CheckTimeout periodically, until that returns false.
  void WatchStream(Stream& stream, TimePoint now);
  void UnwatchStream(const Stream& stream) { std::erase(watched_streams_, &stream); }

  // A stream of `route` has been suspended. The route's link has an unanswered probe.
  void AddSuspendedRoute(const Route& route, TimePoint now);
  void ResumeStreams(const Link& link);

  // The oldest toward each host, in descending order of age. It reads only the streams that are
  // watched or suspended, so it omits those of a VM in a handoff.
  std::vector<UnacknowledgedSend> ListOldestSends() const;

 private:
  struct SilentLink {
    SilentLink(TimerQueue& timers, std::function<void()> on_timer)
        : timer(timers, std::move(on_timer)) {}

    // The routes with suspended streams. It may have duplicates until the next repair.
    std::vector<VmId> vms;
    TimePoint last_suspension_time{};
    TimePoint next_repair_time{};
    Timer timer;
  };

  Duration GetScanInterval() const { return context_.options.min_retransmit_timeout / 2; }
  void ScanStreams();
  void RetrySilentLink(HostId host);
  // Returns false if no stream toward `vm` waits for `link` any longer.
  bool RepairRoute(VmId vm, const Link& link, TimePoint now);
  void UpdateBudget();

  const ChannelContext& context_;
  LinkTable& links_;
  RouteTable& routes_;
  std::vector<Stream*> watched_streams_;
  size_t retransmitting_stream_count_ = 0;
  Timer scan_timer_;
  std::map<HostId, SilentLink> silent_links_;
};

}  // namespace cutover
