#include "channel/timeout_monitor.h"

#include <algorithm>
#include <map>
#include <utility>

#include "channel/stream.h"

namespace cutover {
namespace {

// A repair is late by at most this part of the time that its route has waited.
constexpr int kRepairIntervalDivisor = 16;

}  // namespace

TimeoutMonitor::TimeoutMonitor(const ChannelContext& context, LinkTable& links, RouteTable& routes)
    : context_(context),
      links_(links),
      routes_(routes),
      scan_timer_(context.timers, [this] { ScanStreams(); }) {}

void TimeoutMonitor::WatchStream(Stream& stream, TimePoint now) {
  watched_streams_.push_back(&stream);
  if (!scan_timer_.IsActive()) scan_timer_.StartAt(now + GetScanInterval());
}

void TimeoutMonitor::ScanStreams() {
  const TimePoint now = context_.timers.Now();
  retransmitting_stream_count_ = 0;
  for (Stream* stream : std::exchange(watched_streams_, {})) {
    if (!stream->CheckTimeout(now)) continue;
    WatchStream(*stream, now);
    if (stream->HasTimedOut()) ++retransmitting_stream_count_;
  }
  UpdateBudget();
}

void TimeoutMonitor::AddSuspendedRoute(const Route& route, TimePoint now) {
  const HostId host = route.link->GetHost().id;
  SilentLink& silent =
      silent_links_.try_emplace(host, context_.timers, [this, host] { RetrySilentLink(host); })
          .first->second;
  silent.vms.push_back(route.vm);
  silent.last_suspension_time = silent.next_repair_time = now;
  silent.timer.StartNoLaterThan(now + GetScanInterval());
}

void TimeoutMonitor::ResumeStreams(const Link& link) {
  const auto entry = silent_links_.extract(link.GetHost().id);
  if (entry.empty()) return;
  const TimePoint now = context_.timers.Now();
  for (const VmId vm : entry.mapped().vms) {
    const Route* route = routes_.Find(vm);
    if (route == nullptr) continue;
    for (Stream* stream : route->streams) {
      if (!stream->IsSuspended()) continue;
      // After an outage, the retransmission shares the packet that the link sends at once.
      if (!link.IsInOutage() || stream->CheckTimeout(now)) stream->WatchForTimeout(now);
    }
  }
  UpdateBudget();
}

std::vector<UnacknowledgedSend> TimeoutMonitor::ListOldestSends() const {
  const TimePoint now = context_.timers.Now();
  std::map<std::string_view, UnacknowledgedSend> oldest_by_host;
  const auto add_stream = [&](const Stream* stream) {
    if (stream->GetOldestSendTime() == kNever) return;
    const Link* link = stream->GetRoute().link;
    const std::string_view host = link == nullptr ? std::string_view() : link->GetHost().name;
    const Duration age = now - stream->GetOldestSendTime();
    UnacknowledgedSend& oldest = oldest_by_host[host];
    if (age >= oldest.age)
      oldest = {stream->GetSender(), stream->GetRemote(), std::string(host), age};
  };
  std::ranges::for_each(watched_streams_, add_stream);
  for (const auto& [host, silent] : silent_links_) {
    for (const VmId vm : silent.vms) {
      if (const Route* route = routes_.Find(vm)) std::ranges::for_each(route->streams, add_stream);
    }
  }
  std::vector<UnacknowledgedSend> sends;
  sends.reserve(oldest_by_host.size());
  for (auto& [host, send] : oldest_by_host) sends.push_back(std::move(send));
  std::ranges::stable_sort(sends, std::greater(), &UnacknowledgedSend::age);
  return sends;
}

void TimeoutMonitor::RetrySilentLink(HostId host) {
  const TimePoint now = context_.timers.Now();
  SilentLink& silent = silent_links_.at(host);
  Link* link = links_.FindLink(host);
  if (link != nullptr && now >= silent.next_repair_time) {
    std::ranges::sort(silent.vms);
    silent.vms.erase(std::ranges::unique(silent.vms).begin(), silent.vms.end());
    std::erase_if(silent.vms, [&](VmId vm) { return !RepairRoute(vm, *link, now); });
    silent.next_repair_time =
        now + std::min((now - silent.last_suspension_time) / kRepairIntervalDivisor,
                       context_.options.max_lookup_delay / 4);
  }
  if (link == nullptr || silent.vms.empty()) {
    silent_links_.erase(host);
    UpdateBudget();
    return;
  }
  link->Probe(now);
  // Deadlines are rounded up, so that the links share their wake-ups.
  const TimePoint deadline =
      std::max(now, std::min(silent.next_repair_time, link->GetNextProbeTime()) - Duration(1));
  silent.timer.StartAt(deadline + GetScanInterval() -
                       deadline.time_since_epoch() % GetScanInterval());
}

bool TimeoutMonitor::RepairRoute(VmId vm, const Link& link, TimePoint now) {
  Route* route = routes_.Find(vm);
  if (route == nullptr || route->link != &link) return false;
  TimePoint unanswered_since = kNever;
  for (const Stream* stream : route->streams) {
    if (stream->IsSuspended()) {
      unanswered_since = std::min(unanswered_since, stream->GetUnansweredSince());
    }
  }
  if (unanswered_since == kNever) return false;
  routes_.Repair(*route, now - unanswered_since, now);
  return true;
}

void TimeoutMonitor::UpdateBudget() {
  if (IsMutated(context_.mutation, Mutation::kNoBackoff)) return;
  links_.GetRetryBudget().SetRequestCount(retransmitting_stream_count_ + silent_links_.size());
}

}  // namespace cutover
