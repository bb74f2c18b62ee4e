#include "channel/link.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "channel/stream.h"
#include "cutover/internal/wire.pb.h"

namespace cutover {

Link::Link(LinkTable& table, HostRef host, TimePoint now)
    : table_(table), is_local_(host.id == table.self_), last_used_(now), host_(std::move(host)) {}

void Link::SendControl(const wire::Control& control, Urgency urgency) {
  ScheduleFlush(urgency);
  AppendControl(control);
}

void Link::AppendControl(const wire::Control& control) {
  const size_t body_bytes = control.ByteSizeLong();
  CUTOVER_CHECK(sizeof(FramePrefix) + body_bytes <= kMaxPacketBytes);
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
  if (urgency == Urgency::kUrgent && !is_local_ && !std::exchange(is_urgent_, true)) {
    table_.urgent_.push_back(this);
  }
}

ByteQueue& Link::ReservePacketSpace(size_t size_bytes) {
  if (packet_.GetSize() + size_bytes > kMaxPacketBytes) SendPacket();
  return packet_;
}

void Link::Probe(TimePoint now) {
  // The rate falls with the silence, but stays high enough to notice a healed link within P5.
  const ChannelOptions& options = table_.context_.options;
  const Duration interval =
      std::clamp(GetSilence(now) / 4, options.min_retransmit_timeout,
                 std::max(options.min_retransmit_timeout, options.max_retransmit_timeout));
  if (is_local_ || (first_unanswered_probe_ != kNever && now - last_probe_ < interval)) return;
  // A host that was never heard from is probably in its handshake, and has no known round trip.
  if (last_heard_ != TimePoint{} &&
      GetSilence(now) >= options.max_retransmit_timeout + 2 * GetRoundTrip()) {
    StartOutage();
  }
  last_probe_ = now;
  first_unanswered_probe_ = std::min(first_unanswered_probe_, now);
  wire::Control control;
  control.set_ping(now.time_since_epoch().count());
  SendControl(control, Urgency::kBatched);
}

void Link::StartOutage() {
  if (std::exchange(outage_end_, kNever) == kNever) return;
  table_.context_.counters.Add(Counter::kLinkOutages);
  const RecoveryWindow window(smoothed_round_trip_, table_.context_.options.window_bytes / 2);
  if (recovery_ == nullptr) recovery_ = std::make_unique<Recovery>(Recovery{window});
  recovery_->window = window;
}

void Link::OnHeard(TimePoint now) {
  first_unanswered_probe_ = kNever;
  if (outage_end_ != kNever) return;
  outage_end_ = now - GetRetransmitTimeout();
  recovery_->window.OnHeard();
  Probe(now);
  ScheduleFlush(Urgency::kUrgent);
}

uint32_t Link::GetStreamWindowBytes() const {
  const ChannelOptions& options = table_.context_.options;
  return recovery_ == nullptr ? options.window_bytes : options.GetMaxWindowBytes();
}

void Link::ChargeWindow(size_t size_bytes, TimePoint now) {
  if (recovery_ == nullptr) return;
  if (const std::optional<TimePoint> time = recovery_->window.AddSentBytes(size_bytes, now)) {
    wire::Control control;
    control.set_ping(time->time_since_epoch().count());
    AppendControl(control);
  }
}

void Link::OnPong(TimePoint ping_time, TimePoint now) {
  if (ping_time < outage_end_) return;
  AddRoundTripSample(now - ping_time, now);
  if (recovery_ == nullptr) return;
  recovery_->window.OnPong(ping_time, now);
  if (!recovery_->waiting_streams.empty()) {
    ScheduleFlush(Urgency::kUrgent);
  } else if (!recovery_->window.HasUnansweredPings()) {
    recovery_ = nullptr;
  }
}

void Link::WriteWaitingStreams(TimePoint now) {
  std::vector<Stream*>& streams = recovery_->waiting_streams;
  // A stream that fills the window appends itself again.
  size_t served_count = 0;
  while (served_count < streams.size() && HasRoom())
    streams[served_count++]->WriteWaitingFrames(now);
  streams.erase(streams.begin(), streams.begin() + static_cast<ptrdiff_t>(served_count));
}

void Link::ProbeQueue(TimePoint now) {
  if (now < next_queue_probe_) return;
  next_queue_probe_ = now + table_.context_.options.min_retransmit_timeout / 2;
  wire::Control control;
  control.set_urgent_ping(now.time_since_epoch().count());
  SendControl(control, Urgency::kUrgent);
}

// RFC 6298's estimator. A pause of either host ends with a burst of long samples that say nothing
// about the link, so such outliers are capped, and only one counts per timeout.
void Link::AddRoundTripSample(Duration sample, TimePoint now) {
  if (!is_local_) {
    Duration& typical = table_.typical_round_trip_;
    const Duration step = typical / 256 + 1us;
    typical += std::clamp(sample - typical, -step, step);
  }
  const Duration timeout = GetRetransmitTimeout();
  if (sample > timeout) {
    if (now < next_outlier_) return;
    next_outlier_ = now + timeout;
  }
  sample = std::clamp<Duration>(sample, 1us, 2 * timeout);
  if (smoothed_round_trip_ == Duration::zero()) {
    smoothed_round_trip_ = sample;
    round_trip_deviation_ = sample / 2;
    return;
  }
  const Duration error = sample - smoothed_round_trip_;
  round_trip_deviation_ += (std::chrono::abs(error) - round_trip_deviation_) / 4;
  smoothed_round_trip_ += error / 8;
}

Duration Link::GetRetransmitTimeout() const {
  // A spurious timeout repeats only a few operations, so jitter is worth no more than this margin.
  const ChannelOptions& options = table_.context_.options;
  return smoothed_round_trip_ +
         std::max(options.min_retransmit_timeout,
                  std::min(4 * round_trip_deviation_, options.max_retransmit_timeout));
}

void Link::Flush(TimePoint now) {
  ByteQueue own_buffer = std::exchange(packet_, std::move(table_.flush_buffer_));
  packet_.Append(own_buffer.GetBytes());
  own_buffer.ConsumeAndShrink(own_buffer.GetSize());
  if (recovery_ != nullptr) WriteWaitingStreams(now);
  for (const Stream* stream : streams_) Prefetch(stream);
  for (const Stream* stream : streams_) stream->GetLog().PrefetchUntransmitted();
  for (Stream* stream : streams_) stream->WriteQueuedFrames(now);
  streams_.clear();
  SendPacket();
  table_.flush_buffer_ = std::exchange(packet_, std::move(own_buffer));
  is_urgent_ = false;
}

void Link::SendPacket() {
  if (packet_.IsEmpty()) return;
  if (is_local_) {
    table_.local_packets_.emplace_back(AsText(packet_.GetBytes()));
  } else {
    table_.network_.Send(host_, packet_.GetBytes(), is_urgent_);
    table_.has_unflushed_packets_ = true;
    table_.context_.counters.Add(Counter::kPacketsSent);
  }
  packet_.Clear();
}

LinkTable::LinkTable(const ChannelContext& context, Network& network, const HostRef& self,
                     std::function<void(Link&)> on_restart)
    : context_(context),
      network_(network),
      self_(self.id),
      on_restart_(std::move(on_restart)),
      local_link_(&GetLink(self)) {}

Link& LinkTable::GetLink(const HostRef& host) {
  Link*& slot = links_by_host_[host.id];
  if (slot == nullptr) {
    slot = links_.emplace_back(std::make_unique<Link>(*this, host, context_.timers.Now())).get();
  }
  Link& link = *slot;
  if (host.incarnation > link.host_.incarnation && !link.is_local_) {
    link.host_ = host;
    link.OnHeard(context_.timers.Now());
    on_restart_(link);
  }
  return link;
}

const Link* LinkTable::FindLink(HostId host) const {
  const auto found = links_by_host_.find(host);
  return found == links_by_host_.end() ? nullptr : found->second;
}

Link* LinkTable::AcceptPacketFrom(const HostRef& host, TimePoint now) {
  Link& link = GetLink(host);
  if (link.is_local_ || host.incarnation < link.host_.incarnation) return nullptr;
  active_links_.OnPacket(link.last_heard_, now);
  link.last_heard_ = link.last_used_ = now;
  link.OnHeard(now);
  return &link;
}

void LinkTable::FlushUrgent() { FlushLinks(urgent_); }

void LinkTable::FlushAll() {
  FlushUrgent();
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
