#include "channel/link.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "base/feature.h"
#include "channel/backlog_window.h"
#include "channel/stream.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {
namespace {

constexpr size_t kMaxReceivedProbeCount = 256;
// Wake-ups double a probe's datagrams. On a shorter path, the wait for two batches would slow the
// page rate's control, and lengthen its queue (journal/datagram-count.md).
constexpr Duration kMinRoundTripWithoutWake = 1ms;

// A shorter silence may be a rise of the round trip or a host that waits for a core. Holding its
// operations could then break the bound of 200 ms, which a longer silence has broken already.
constexpr int kOutageTimeoutCount = 5;

// A silent link gets a further probe in each `max_retransmit_timeout` for this many waiting
// streams.
constexpr int kStreamsPerProbe = 4;

// Reordering shows only between pings, so they are dense for this long after a sign of it.
constexpr Duration kDensePingDuration = 1s;
constexpr Duration kHeavyReordering = 10ms;

// A stream's window must also cover its receiver's batch and the repair of a loss.
constexpr double kRoundTripsPerStreamWindow = 4;
constexpr int kInheritedRoundTrips = 8;
// A stream is late once it is behind by this and the time to repair two losses: 50 ms at least.
constexpr Duration kLateDelay = 30ms;
constexpr Duration kBacklogWindowLifetime = 1s;

}  // namespace

Link::Link(LinkTable& table, HostRef host, TimePoint now)
    : table_(table),
      is_local_(host.id == table.self_),
      window_(table.context_.options.window_bytes),
      last_used_(now),
      host_(std::move(host)),
      pacing_timer_(table.context_.timers, [this] { table_.scheduled_.push_back(this); }),
      room_timer_(table.context_.timers, [this] { ScheduleFlush(Urgency::kUrgent); }) {}

Link::~Link() = default;

void Link::SendControl(const wire::Control& control, Urgency urgency) {
  ScheduleFlush(urgency);
  AppendControl(control);
}

void Link::AppendControl(const wire::Control& control) {
  const size_t body_bytes = control.ByteSizeLong();
  // A reply may quote what a peer sent. Every control message may be lost, so this one is dropped.
  if (sizeof(FramePrefix) + body_bytes > kMaxPacketBytes) {
    return table_.context_.counters.Add(Counter::kMalformedPackets);
  }
  ByteQueue& packet = ReservePacketSpace(sizeof(FramePrefix) + body_bytes);
  packet.Append(FramePrefix{FrameKind::kControl, static_cast<uint16_t>(body_bytes)});
  control.SerializeWithCachedSizesToArray(packet.Extend(body_bytes).data());
}

void Link::QueueStream(Stream& stream) {
  streams_.push_back(&stream);
  ScheduleFlush(Urgency::kBatched);
}

void Link::ScheduleFlush(Urgency urgency) {
  if (!std::exchange(is_scheduled_, true) && !is_local_) table_.scheduled_.push_back(this);
  if (urgency == Urgency::kUrgent && !std::exchange(is_urgent_, true)) SkipBatch();
}

void Link::SkipBatch() {
  ScheduleFlush(Urgency::kBatched);
  if (!is_local_ && !std::exchange(skips_batch_, true)) table_.urgent_.push_back(this);
}

ByteQueue& Link::ReservePacketSpace(size_t size_bytes) {
  if (packet_.GetSize() + size_bytes > kMaxPacketBytes) SendPacket();
  return packet_;
}

TimePoint Link::GetNextProbeTime() const {
  if (first_unanswered_probe_ == kNever) return {};
  // The rate falls with the silence, but stays high enough to notice a healed link within P5.
  // The more streams wait, the more of that bound their logs will take.
  const ChannelOptions& options = table_.context_.options;
  const Duration max_interval =
      options.max_retransmit_timeout / (1 + (std::ssize(streams_) / kStreamsPerProbe));
  const Duration interval =
      std::max(std::min((last_probe_ - first_unanswered_probe_) / 3, max_interval),
               options.min_retransmit_timeout);
  return table_.retry_budget_.GetRetryTime(first_unanswered_probe_, last_probe_, interval);
}

void Link::Probe(TimePoint now) {
  if (is_local_ || now < GetNextProbeTime()) return;
  const ChannelOptions& options = table_.context_.options;
  // A host that was never heard from is probably in its handshake, and has no known round trip.
  if (last_heard_ != TimePoint{} &&
      GetSilence(now) >=
          kOutageTimeoutCount * options.max_retransmit_timeout + 2 * GetRoundTrip() &&
      std::exchange(outage_end_, kNever) != kNever) {
    table_.context_.counters.Add(Counter::kLinkOutages);
    window_.Close();
  }
  last_probe_ = now;
  // The handshake repeats its own requests, and an earlier packet waits for it.
  if (first_unanswered_probe_ != kNever && table_.network_.IsWaitingForSession(host_.id)) return;
  first_unanswered_probe_ = std::min(first_unanswered_probe_, now);
  ScheduleFlush(Urgency::kBatched);
  AppendPing(now);
}

void Link::SendPing(TimePoint now) {
  ScheduleFlush(Urgency::kUrgent);
  AppendPing(now);
}

void Link::AppendPing(TimePoint now) {
  // The pings of one flush need distinct times.
  last_ping_time_ = std::max(now, last_ping_time_ + Duration(1));
  last_ping_sent_bytes_ = window_.GetSentBytes();
  wire::Control control;
  control.set_ping(last_ping_time_.time_since_epoch().count());
  control.set_sent_bytes(last_ping_sent_bytes_);
  control.set_reorder_window_us(static_cast<uint32_t>(round_trip_.GetReorderWindow() / 1us));
  AppendControl(control);
}

void Link::OnHeard(TimePoint now) {
  if (std::exchange(first_unanswered_probe_, kNever) != kNever) table_.on_answer_(*this);
  if (outage_end_ != kNever) return;
  outage_end_ = now - GetRetransmitTimeout();
  window_.Reopen(now);
  Probe(now);
  ScheduleFlush(Urgency::kUrgent);
}

uint32_t Link::GetStreamWindowBytes() const {
  const ChannelOptions& options = table_.context_.options;
  const auto get_window_bytes = [&](Duration round_trip) {
    return options.window_bytes + inherited_bytes_ +
           (kRoundTripsPerStreamWindow * window_.GetRecentBytesPerSecond() * ToSeconds(round_trip));
  };
  const uint32_t full_bytes = options.GetFullWindowBytes();
  const double size_bytes = get_window_bytes(GetRoundTrip());
  if (size_bytes < full_bytes && !window_.IsLimited()) return static_cast<uint32_t>(size_bytes);
  if (!features_.Has(Feature::kLargeStreamWindows)) return full_bytes;
  // Beyond that, the queue that a window builds must not raise it further.
  return static_cast<uint32_t>(
      std::clamp<double>(get_window_bytes(GetMinRoundTrip() + GetReorderWindow()), full_bytes,
                         options.GetMaxWindowBytes()));
}

void Link::InheritWindow(uint32_t size_bytes, TimePoint now) {
  const uint32_t window_bytes = table_.context_.options.window_bytes;
  if (size_bytes <= window_bytes) return;
  inherited_bytes_ = std::max(inherited_bytes_, size_bytes - window_bytes);
  inherit_time_ = now;
}

bool Link::IsLate(TimePoint time, TimePoint now) const {
  return now - time > kLateDelay + 2 * (GetRetransmitTimeout() + GetReorderWindow()) && !is_local_;
}

void Link::OnLateStream(TimePoint now) {
  if (backlog_window_ == nullptr) {
    backlog_window_ = std::make_unique<BacklogWindow>(window_.GetSustainedBytesPerSecond(),
                                                      round_trip_.GetRecentMinRoundTrip(), now);
  }
  // On a long path, doubling from the least limit would add more backlog than it found.
  if (now - std::exchange(last_late_time_, now) > kLateDelay + (2 * GetRoundTrip()))
    backlog_window_->RaiseLimit(window_.GetRecentBytesPerSecond() * ToSeconds(GetMinRoundTrip()));
}

bool Link::HasLateStreams(TimePoint now) const {
  return backlog_window_ != nullptr && now - last_late_time_ <= kLateDelay;
}

bool Link::HasBacklogRoom() const {
  return backlog_window_ == nullptr || backlog_window_->HasRoom();
}

uint32_t Link::GetBacklogFrameBytes() const { return backlog_window_->GetFrameBytes(); }

void Link::AddBacklogBytes(uint64_t size_bytes, bool is_late) {
  backlog_window_->AddSentBytes(size_bytes, is_late);
  if (!backlog_window_->IsProbeDue()) return;
  backlog_window_->OnProbeSent(AppendQueueProbe());
}

void Link::OnFrameWritten(size_t size_bytes, bool has_content, bool is_late, TimePoint now) {
  if (is_local_) return;
  window_.AddSentBytes(size_bytes);
  if (has_content) table_.load_.OnFrameSent();
  if (HasLateStreams(now)) AddBacklogBytes(size_bytes, is_late);
  uint64_t segment_bytes = window_.GetSegmentBytes();
  Duration interval = table_.context_.options.min_retransmit_timeout / 2;
  if (now < dense_ping_end_) {
    segment_bytes = std::min(segment_bytes, kMaxPacketBytes / 2);
    interval = Duration(1);
  }
  // A ping with each lone acknowledgment would add a packet for its pong.
  if (window_.GetSentBytes() - last_ping_sent_bytes_ >= segment_bytes ||
      ((has_content || !HasRoom() || pacer_.IsPacing()) && now - last_ping_time_ >= interval)) {
    AppendPing(now);
  }
}

void Link::MeasureReordering(TimePoint now) { dense_ping_end_ = now + kDensePingDuration; }

void Link::OnPing(wire::Control& ping) {
  inbound_reorder_window_ = ping.reorder_window_us() * 1us;
  ping.set_pong(ping.ping());
  ping.set_received_bytes(received_bytes_);
  ping.set_link_count(static_cast<uint32_t>(table_.GetRemoteCount()));
  ping.set_batch_interval_us(static_cast<uint32_t>(table_.load_.GetBatchInterval() / 1us));
  ping.set_input_delay_us(static_cast<uint32_t>(table_.load_.GetInputDelay() / 1us));
  ping.clear_reorder_window_us();
  SendControl(ping, Urgency::kBatched);
}

Duration Link::ReadInputDelay(const wire::Control& pong, TimePoint now) {
  if (pong.input_delay_us() > 0) overload_end_ = now + kLateDelay;
  return pong.input_delay_us() * 1us;
}

void Link::OnPong(const wire::Control& pong, TimePoint now) {
  const TimePoint ping_time{Duration(pong.pong())};
  if (ping_time > last_ping_time_) return;
  peer_link_count_ = pong.link_count();
  ReadInputDelay(pong, now);
  // A queue that is long enough looks like a series of outages, so the pacer takes every pong.
  pacer_.OnPong(now - ping_time, now, table_.context_.options,
                std::min<Duration>(pong.batch_interval_us() * 1us, LoadMonitor::kMaxBatchInterval));
  if (pacing_timer_.IsActive()) pacing_timer_.StartAt(GetNextBatchTime());
  if (ping_time < outage_end_) return;
  // The typical round trip sets the batch interval. The pings of one busy link would dominate it,
  // which pays only under jitter that dwarfs a batch: fewer packets then overtake each other.
  if (ping_time == last_probe_ || GetReorderWindow() > kHeavyReordering) {
    table_.AddTypicalSample(now - ping_time);
  }
  round_trip_.AddSample(now - ping_time, now, table_.context_.options);
  // A pause of this host would count as reordering.
  if (round_trip_.IsOvertaken(ping_time) &&
      table_.network_.GetReceiveDelay() > table_.context_.options.min_retransmit_timeout) {
    return MeasureReordering(now);
  }
  if (!round_trip_.AddPong(ping_time, now)) return MeasureReordering(now);
  const bool had_room = HasRoom() && HasBacklogRoom();
  // It stands in for lost probes.
  if (backlog_window_ != nullptr) backlog_window_->ConfirmBytes(ping_time - GetRoundTrip());
  if (window_.OnPong({ping_time, now, pong.sent_bytes(), pong.received_bytes()}, round_trip_)) {
    table_.context_.counters.Add(Counter::kCongestionEvents);
    table_.congestion_end_ = now + CongestionWindow::kLimitLifetime;
    if (backlog_window_ != nullptr)
      backlog_window_->OnCongestion(window_.GetSustainedBytesPerSecond());
  }
  if (now - inherit_time_ > kInheritedRoundTrips * GetRoundTrip()) inherited_bytes_ = 0;
  window_.AdvancePacing(now, GetRoundTrip());
  ResumeStreams(had_room);
  if (!streams_.empty()) StartRoomTimer();
}

Link::QueueProbes& Link::GetQueueProbes() {
  if (queue_probes_ == nullptr) queue_probes_ = std::make_unique<QueueProbes>();
  return *queue_probes_;
}

// Behind a batch's other packets, a probe would measure their system calls.
void Link::ProbeQueue() {
  GetQueueProbes().is_probe_due = true;
  SkipBatch();
}

void Link::OnQueueProbe(const wire::Control& probe) {
  // Each gets a reply, since the sender takes a missing one for congestion.
  auto& probes = GetQueueProbes().received_probes;
  if (probes.size() == kMaxReceivedProbeCount) return;
  probes.emplace_back(probe.urgent_ping(),
                      table_.context_.timers.Now() - table_.network_.GetReceiveDelay());
  probe.skips_wake() ? SkipBatch() : ScheduleFlush(Urgency::kUrgent);
}

void Link::OnQueueProbeReply(const wire::Control& reply) {
  const TimePoint send_time{Duration(reply.urgent_pong())};
  if (send_time > table_.context_.timers.Now()) return;
  const Duration host_delay = reply.reply_delay_us() * 1us + table_.network_.GetReceiveDelay();
  const Duration network_delay = table_.context_.timers.Now() - send_time - host_delay;
  // Receive timestamps are on the wall clock, which may have stepped.
  if (network_delay < Duration::zero()) return;
  GetQueueProbes().has_receive_timestamps =
      reply.has_receive_timestamp() && table_.network_.HasReceiveTimestamp();
  QueueEstimator& estimator = GetQueueProbes().estimator;
  estimator.AddSample(send_time, network_delay);
  round_trip_.ApplyLowerBound(estimator.GetBaseRoundTrip());
  if (backlog_window_ == nullptr) return;
  const bool had_room = HasRoom() && HasBacklogRoom();
  const TimePoint now = table_.context_.timers.Now();
  backlog_window_->OnProbeReply(
      {send_time, network_delay, ReadInputDelay(reply, now), GetReorderWindow()}, estimator, now);
  ResumeStreams(had_room);
}

void Link::ResumeStreams(bool had_room) {
  if (!had_room && HasRoom() && !streams_.empty()) ScheduleFlush(Urgency::kUrgent);
}

TimePoint Link::AppendQueueProbe(bool wakes_hosts) {
  QueueProbes& probes = GetQueueProbes();
  // The probes of one flush need distinct times.
  probes.last_send_time =
      std::max(table_.context_.timers.Now(), probes.last_send_time + Duration(1));
  probes.estimator.OnProbeSent(probes.last_send_time);
  wire::Control probe;
  probe.set_urgent_ping(probes.last_send_time.time_since_epoch().count());
  probe.set_skips_wake(!wakes_hosts);
  AppendControl(probe);
  has_probe_ |= wakes_hosts;
  return probes.last_send_time;
}

void Link::AppendQueueProbes() {
  if (std::exchange(queue_probes_->is_probe_due, false)) {
    // A wait in a socket is subtracted from the sample, and only delays it.
    AppendQueueProbe(!queue_probes_->has_receive_timestamps ||
                     queue_probes_->estimator.GetBaseRoundTrip() < kMinRoundTripWithoutWake);
  }
  for (const auto& [probe, arrival_time] : queue_probes_->received_probes) {
    wire::Control reply;
    reply.set_urgent_pong(probe);
    reply.set_reply_delay_us((table_.context_.timers.Now() - arrival_time) / 1us);
    reply.set_input_delay_us(static_cast<uint32_t>(table_.load_.GetInputDelay() / 1us));
    reply.set_has_receive_timestamp(table_.network_.HasReceiveTimestamp());
    AppendControl(reply);
  }
  queue_probes_->received_probes.clear();
}

void Link::AddRoundTripSample(Duration sample, TimePoint now) {
  if (!is_local_) table_.AddTypicalSample(sample);
  round_trip_.AddSample(sample, now, table_.context_.options);
}

Duration Link::GetRetransmitTimeout() const {
  return round_trip_.GetRetransmitTimeout(table_.context_.options);
}

Duration Link::GetFailureTimeout() const {
  return round_trip_.GetFailureTimeout(table_.context_.options);
}

TimePoint Link::GetNextBatchTime() const {
  return pacer_.GetNextSendTime(table_.load_.GetSendInterval());
}

bool Link::PostponeFlush(TimePoint now) {
  if (now >= GetNextBatchTime()) return false;
  pacing_timer_.StartAt(GetNextBatchTime());
  return true;
}

// Returns true if a stream has used its turn, and has more to send.
bool Link::WriteTurns(uint32_t turn_bytes, TimePoint now) {
  absl::InlinedVector<Stream*, 16> served;
  size_t waiting_count = 0;
  for (Stream* stream : streams_) {
    const bool had_room = stream->HasRoom(*this);
    if (stream->WriteQueuedFrames(turn_bytes, now)) continue;
    (had_room ? served.emplace_back() : streams_[waiting_count++]) = stream;
  }
  streams_.resize(waiting_count);
  streams_.insert(streams_.end(), served.begin(), served.end());
  return !served.empty();
}

// While room is short, streams take equal turns and light ones go first, so that a flood delays
// only itself.
void Link::WriteStreams(TimePoint now) {
  window_.AdvancePacing(now, GetRoundTrip());
  if (has_waiting_streams_) {
    std::ranges::stable_partition(streams_, &Stream::IsLight);
    while (WriteTurns(kMaxPacketBytes / 2, now)) continue;
  } else {
    for (const Stream* stream : streams_) stream->PrefetchForFrame();
    for (const Stream* stream : streams_) stream->GetLog().PrefetchUntransmitted();
    WriteTurns(UINT32_MAX, now);
  }
  has_waiting_streams_ = !streams_.empty();
  if (backlog_window_ != nullptr) backlog_window_->SetWaitingStreamCount(streams_.size());
  if (streams_.empty()) {
    if (backlog_window_ != nullptr && now - last_late_time_ > kBacklogWindowLifetime)
      backlog_window_ = nullptr;
    return;
  }
  if (!HasRoom()) window_.OnBlocked(now);
  StartRoomTimer();
}

void Link::StartRoomTimer() {
  if (const TimePoint time = window_.GetNextRoomTime(); time != kNever) room_timer_.StartAt(time);
}

void Link::Flush(TimePoint now) {
  ByteQueue own_buffer = std::exchange(packet_, std::move(table_.flush_buffer_));
  packet_.Append(own_buffer.GetBytes());
  own_buffer.ConsumeAndShrink(own_buffer.GetSize());
  if (queue_probes_ != nullptr) AppendQueueProbes();
  WriteStreams(now);
  // A full congestion window spaces the packets already.
  if (!packet_.IsEmpty() && (streams_.empty() || IsInOutage())) pacer_.OnPacketSent(now);
  SendPacket();
  table_.flush_buffer_ = std::exchange(packet_, std::move(own_buffer));
  is_urgent_ = skips_batch_ = false;
}

void Link::SendPacket() {
  if (packet_.IsEmpty()) return;
  if (is_local_) {
    FillHoles(packet_.GetMutableBytes(), packet_holes_);
    table_.local_packets_.emplace_back(AsText(packet_.GetBytes()));
  } else {
    table_.network_.SendWithHoles(host_, packet_.GetMutableBytes(), packet_holes_,
                                  std::exchange(has_probe_, false) || is_urgent_);
    table_.has_unflushed_packets_ = true;
    table_.context_.counters.Add(Counter::kPacketsSent);
  }
  packet_.Clear();
  packet_holes_.clear();
}

LinkTable::LinkTable(const ChannelContext& context, Network& network, const HostRef& self,
                     std::function<void(Link&)> on_restart, std::function<void(Link&)> on_answer)
    : context_(context),
      network_(network),
      self_(self.id),
      on_restart_(std::move(on_restart)),
      on_answer_(std::move(on_answer)),
      retry_budget_(static_cast<uint64_t>(self.id)),
      local_link_(&GetLink(self)) {}

Link& LinkTable::GetLink(const HostRef& host) {
  Link*& slot = links_by_host_[host.id];
  if (slot == nullptr) {
    slot = links_.emplace_back(std::make_unique<Link>(*this, host, context_.timers.Now())).get();
  }
  Link& link = *slot;
  if (host.incarnation > link.host_.incarnation && host.incarnation > link.reverted_incarnation_ &&
      !link.is_local_) {
    link.host_ = host;
    link.features_ = {};
    link.OnHeard(context_.timers.Now());
    on_restart_(link);
  }
  return link;
}

void LinkTable::RevertLink(const HostRef& host) {
  Link* const link = FindLink(host.id);
  if (link == nullptr || link->is_local_ || link->host_.incarnation <= host.incarnation) return;
  network_.Disconnect(host.id);
  link->reverted_incarnation_ = std::exchange(link->host_, host).incarnation;
  link->features_ = {};
  link->OnHeard(context_.timers.Now());
  on_restart_(*link);
}

std::vector<HostRef> LinkTable::ListRemoteHosts() const {
  std::vector<HostRef> hosts;
  for (const auto& link : links_) {
    if (!link->IsLocal()) hosts.push_back(link->GetHost());
  }
  return hosts;
}

Link* LinkTable::FindLink(HostId host) const {
  const auto found = links_by_host_.find(host);
  return found == links_by_host_.end() ? nullptr : found->second;
}

Link* LinkTable::AcceptPacketFrom(const HostRef& host, TimePoint now) {
  Link& link = GetLink(host);
  if (link.is_local_ || host.incarnation != link.host_.incarnation) return nullptr;
  active_links_.OnPacket(link.last_heard_, now);
  if (load_.IsSaturated()) load_.AddReceiveDelay(network_.GetReceiveDelay());
  link.last_heard_ = link.last_used_ = now;
  link.features_ = network_.GetSenderFeatures();
  link.OnHeard(now);
  return &link;
}

void LinkTable::AddTypicalSample(Duration round_trip) {
  const Duration step = typical_round_trip_ / 256 + 1us;
  typical_round_trip_ += std::clamp(round_trip - typical_round_trip_, -step, step);
}

void LinkTable::FlushUrgent() { FlushLinks(urgent_); }

void LinkTable::FlushAll() {
  FlushUrgent();
  if (!scheduled_.empty()) {
    const TimePoint now = context_.timers.Now();
    std::erase_if(scheduled_, [now](Link* link) { return link->PostponeFlush(now); });
  }
  for (Link* link : scheduled_) link->is_scheduled_ = false;
  FlushLinks(scheduled_);
}

void LinkTable::FlushLinks(std::vector<Link*>& links) {
  if (!links.empty()) {
    const TimePoint now = context_.timers.Now();
    for (Link* link : links) link->Flush(now);
    links.clear();
  }
  if (std::exchange(has_unflushed_packets_, false)) network_.Flush();
}

std::vector<std::string> LinkTable::TakeLocalPackets() {
  if (std::exchange(local_link_->is_scheduled_, false)) local_link_->Flush(context_.timers.Now());
  return std::exchange(local_packets_, {});
}

void LinkTable::RemoveLinksUnusedSince(TimePoint time) {
  std::erase_if(links_, [&](const std::unique_ptr<Link>& link) {
    if (link->is_local_ || link->is_scheduled_ || link->last_used_ >= time) return false;
    network_.Disconnect(link->host_.id);
    links_by_host_.erase(link->host_.id);
    return true;
  });
}

}  // namespace cutover
