#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "channel/active_link_counter.h"
#include "channel/channel_context.h"
#include "channel/congestion_window.h"
#include "channel/frame.h"
#include "channel/load_monitor.h"
#include "channel/network.h"
#include "channel/packet_pacer.h"
#include "channel/retry_budget.h"
#include "channel/round_trip_estimator.h"
#include "congestion/queue_estimator.h"

namespace cutover {

namespace wire {
class Control;
}

class BacklogWindow;
class LinkTable;
class Stream;

// Urgent frames are on the path of a switchover, and do not wait for a batch.
enum class Urgency : uint8_t { kBatched, kUrgent };

// The traffic toward one other host, or toward this host itself: the packet being filled, the
// streams that have something to add to it, and what is known of the host's liveness.
class Link {
 public:
  Link(LinkTable& table, HostRef host, TimePoint now);
  ~Link();

  const HostRef& GetHost() const { return host_; }
  bool IsLocal() const { return is_local_; }
  // Those that both hosts offer. Empty until a packet from this incarnation has arrived, and on the
  // local link.
  FeatureSet GetFeatures() const { return features_; }

  void SendControl(const wire::Control& control, Urgency urgency);
  // For a stream that is writing its frames: it schedules no flush.
  void AppendControl(const wire::Control& control);

  // Has `stream` write its frames at the next flush, and at later ones while it waits for room.
  void QueueStream(Stream& stream);
  void ForgetStream(const Stream& stream) { std::erase(streams_, &stream); }
  void ScheduleFlush(Urgency urgency);

  // The bound of one stream's operations in flight. It grows with the link's bandwidth-delay
  // product, and is at least a whole log while the link has a limit of its own.
  uint32_t GetStreamWindowBytes() const;
  // A stream has moved to this link with a log of `size_bytes`. Windows are at least that until
  // the link has had the time to measure its rate.
  void InheritWindow(uint32_t size_bytes, TimePoint now);
  // False while the congestion window is full. Streams then send no operation and no large result.
  // Acknowledgments and control messages never wait.
  bool HasRoom() const { return window_.HasRoom(); }
  // True if a stream that has been behind since `time` is late. It must then call OnLateStream
  // before it writes, and its operations also wait for HasBacklogRoom.
  bool IsLate(TimePoint time, TimePoint now) const;
  // True for a short time after the other host has reported that its input queues. A heavy stream
  // then counts as late.
  bool IsPeerOverloaded(TimePoint now) const { return now < overload_end_; }
  void OnLateStream(TimePoint now);
  bool HasLateStreams(TimePoint now) const;
  bool HasBacklogRoom() const;
  // See BacklogWindow::GetFrameBytes.
  uint32_t GetBacklogFrameBytes() const;
  // For what the link sends, and for the results that a late stream's reads will bring.
  void AddBacklogBytes(uint64_t size_bytes, bool is_late);
  // Follows each stream frame in the packet. Its content is operations or large results.
  void OnFrameWritten(size_t size_bytes, bool has_content, bool is_late, TimePoint now);
  void OnFrameReceived(size_t size_bytes) { received_bytes_ += size_bytes; }
  // Adds a ping to each packet of operations for a while.
  void MeasureReordering(TimePoint now);
  // How long a gap in the other host's frames must last before it is reported.
  Duration GetInboundReorderWindow() const { return inbound_reorder_window_; }

  // The packet being filled, with room for at least `size_bytes` more.
  ByteQueue& ReservePacketSpace(size_t size_bytes);
  std::vector<PacketHole>& GetPacketHoles() { return packet_holes_; }

  // Pings the host, at a bounded rate.
  void Probe(TimePoint now);
  // Pings it at once.
  void SendPing(TimePoint now);
  // True if a ping that was sent after `time` has been answered.
  bool HasPongAfter(TimePoint time) const { return round_trip_.IsOvertaken(time); }
  // True if all that was sent until `time` has arrived or is lost.
  bool HasDelivered(TimePoint time) const { return HasPongAfter(time + GetReorderWindow()); }
  // Before this time, Probe does nothing.
  TimePoint GetNextProbeTime() const;
  TimePoint GetLastHeard() const { return is_local_ ? kNever : last_heard_; }
  // How long probes have gone unanswered.
  Duration GetSilence(TimePoint now) const { return now - std::min(now, first_unanswered_probe_); }
  bool IsInOutage() const { return outage_end_ == kNever; }
  // How many links the other host had at its last pong; 0 if unknown.
  uint32_t GetPeerLinkCount() const { return peer_link_count_; }

  // Turns `ping` into its pong, and sends that.
  void OnPing(wire::Control& ping);
  void OnPong(const wire::Control& pong, TimePoint now);
  void AddRoundTripSample(Duration sample, TimePoint now);
  Duration GetRoundTrip() const { return round_trip_.GetRoundTrip(); }
  Duration GetLatestRoundTrip() const { return round_trip_.GetLatestRoundTrip(); }
  Duration GetRetransmitTimeout() const;
  Duration GetFailureTimeout() const;
  Duration GetReorderWindow() const { return round_trip_.GetReorderWindow(); }

  // Takes a sample for the estimator.
  void ProbeQueue();
  void OnQueueProbe(const wire::Control& probe);
  void OnQueueProbeReply(const wire::Control& reply);
  const QueueEstimator& GetQueueEstimator() { return GetQueueProbes().estimator; }

 private:
  friend class LinkTable;

  // Both a probe and its reply take their times as they are flushed.
  struct QueueProbes {
    QueueEstimator estimator;
    bool is_probe_due = false;
    // Both hosts had them for the last reply.
    bool has_receive_timestamps = false;
    TimePoint last_send_time{};
    // Those that await a reply, with their arrival times.
    std::vector<std::pair<int64_t, TimePoint>> received_probes;
  };

  Duration GetMinRoundTrip() const {
    return std::min(round_trip_.GetRecentMinRoundTrip(), GetRoundTrip());
  }
  QueueProbes& GetQueueProbes();
  // Has the link flushed with the urgent ones, but the other host is not woken for that.
  void SkipBatch();
  void AppendQueueProbes();
  // Returns its send time.
  TimePoint AppendQueueProbe(bool wakes_hosts = true);
  void AppendPing(TimePoint now);
  void OnHeard(TimePoint now);
  // Returns the input delay in either kind of pong.
  Duration ReadInputDelay(const wire::Control& pong, TimePoint now);
  // Schedules a flush if a reply has made room for the waiting streams.
  void ResumeStreams(bool had_room);
  // The earliest time for a batched flush.
  TimePoint GetNextBatchTime() const;
  // Returns true if the batched flush must wait for that time.
  bool PostponeFlush(TimePoint now);
  bool WriteTurns(uint32_t turn_bytes, TimePoint now);
  void WriteStreams(TimePoint now);
  void StartRoomTimer();
  void Flush(TimePoint now);
  void SendPacket();

  LinkTable& table_;
  bool is_local_;
  bool is_scheduled_ = false;
  // It is in the table's list of urgent links.
  bool skips_batch_ = false;
  bool is_urgent_ = false;
  // The packet being filled holds a queue probe, and so must wake the other host.
  bool has_probe_ = false;
  // The last flush left some for lack of room.
  bool has_waiting_streams_ = false;
  uint32_t peer_link_count_ = 0;
  uint32_t inherited_bytes_ = 0;
  PacketPacer pacer_;
  ByteQueue packet_;
  std::vector<PacketHole> packet_holes_;
  // In the order in which they get room.
  std::vector<Stream*> streams_;
  TimePoint last_heard_{};
  FeatureSet features_;
  TimePoint first_unanswered_probe_ = kNever;
  uint64_t received_bytes_ = 0;
  Duration inbound_reorder_window_{};
  TimePoint last_ping_time_{};
  uint64_t last_ping_sent_bytes_ = 0;
  TimePoint dense_ping_end_{};
  CongestionWindow window_;
  RoundTripEstimator round_trip_;
  // Earlier pings waited for the last outage to end, and their pongs are ignored. kNever during
  // one.
  TimePoint outage_end_{};
  TimePoint last_probe_{};
  // Null unless a stream has been late recently.
  std::unique_ptr<BacklogWindow> backlog_window_;
  TimePoint last_late_time_{};
  TimePoint overload_end_{};
  TimePoint inherit_time_{};
  // Null unless a migration or a backlog has used the link.
  std::unique_ptr<QueueProbes> queue_probes_;
  TimePoint last_used_;
  HostRef host_;
  // The highest incarnation that RevertLink has replaced, or 0.
  uint64_t reverted_incarnation_ = 0;
  // Active while the link is scheduled, and the pacer keeps it out of the table's list.
  Timer pacing_timer_;
  // Active while streams wait for the congestion window's pacing.
  Timer room_timer_;
};

// The links of one host: only those to the hosts that it talks to.
class LinkTable {
 public:
  // `on_restart` is called when a link's host is replaced by a later incarnation, and `on_answer`
  // when a host with an unanswered probe is heard from.
  LinkTable(const ChannelContext& context, Network& network, const HostRef& self,
            std::function<void(Link&)> on_restart, std::function<void(Link&)> on_answer);

  Link& GetLocalLink() { return *local_link_; }
  size_t GetRemoteCount() const { return links_.size() - 1; }
  std::vector<HostRef> ListRemoteHosts() const;

  // How many links were heard from within a few milliseconds.
  uint32_t GetActiveCount() const { return active_links_.GetCount(context_.timers.Now()); }

  // See LoadMonitor::AddSample.
  void AddLoadSample(double utilization) { load_.AddSample(utilization, GetActiveCount()); }

  LoadMonitor& GetLoadMonitor() { return load_; }

  // About the median of the latest round trips on all links; 0 before the first.
  Duration GetTypicalRoundTrip() const { return typical_round_trip_; }

  // True for a while after the congestion window of any link has been lowered.
  bool IsCongested(TimePoint now) const { return now < congestion_end_; }

  // Creates the link, or updates it if `host` is a later incarnation. The reference stays valid
  // until RemoveLinksUnusedSince removes the link.
  Link& GetLink(const HostRef& host);

  // Sets an existing link back to the lower incarnation `host`. GetLink then ignores every
  // incarnation up to the replaced one.
  void RevertLink(const HostRef& host);

  Link* FindLink(HostId host) const;

  RetryBudget& GetRetryBudget() { return retry_budget_; }

  // Notes that a packet has arrived. Null if it is from an incarnation that has been replaced.
  Link* AcceptPacketFrom(const HostRef& host, TimePoint now);

  void FlushUrgent();
  void FlushAll();
  bool HasUnsentFrames() const { return !scheduled_.empty(); }

  // Flushes the link to this host, and returns the packets that it holds.
  std::vector<std::string> TakeLocalPackets();
  bool HasLocalPackets() const { return local_link_->is_scheduled_; }

  void MarkUsed(Link& link, TimePoint now) { link.last_used_ = now; }
  void RemoveLinksUnusedSince(TimePoint time);

 private:
  friend class Link;

  void AddTypicalSample(Duration round_trip);
  void FlushLinks(std::vector<Link*>& links);

  const ChannelContext& context_;
  Network& network_;
  HostId self_;
  std::function<void(Link&)> on_restart_;
  std::function<void(Link&)> on_answer_;
  RetryBudget retry_budget_;
  std::vector<std::unique_ptr<Link>> links_;
  absl::flat_hash_map<HostId, Link*> links_by_host_;
  Link* local_link_;
  std::vector<Link*> scheduled_;
  std::vector<Link*> urgent_;
  std::vector<std::string> local_packets_;
  // Lent to each link for its flush, so that packets are built in memory that is in the cache.
  ByteQueue flush_buffer_;
  Duration typical_round_trip_{};
  TimePoint congestion_end_{};
  ActiveLinkCounter active_links_;
  LoadMonitor load_;
  bool has_unflushed_packets_ = false;
};

}  // namespace cutover
