#include "host/host_prober.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cutover/internal/wire.pb.h"
#include "migration/peer_introducer.h"

namespace cutover {
namespace {

constexpr Duration kMinPollInterval = 250us;
constexpr Duration kMaxPollInterval = 10ms;
constexpr Duration kIntroductionInterval = 100ms;

}  // namespace

HostProber::HostProber(TimerQueue& timers, LinkTable& links)
    : timers_(timers), links_(links), poll_timer_(timers, [this] { PollProbes(); }) {}

void HostProber::StartProbe(const HostProbe& probe, ProbeCallback done) {
  const TimePoint now = timers_.Now();
  probes_[next_id_++] = {probe, std::move(done), now, now};
  poll_timer_.StartNoLaterThan(now);
}

// Other introductions name no peers.
bool HostProber::OnControl(const wire::Control& control) {
  const wire::PeerReply& reply = control.prepare_reply();
  if (reply.peers_size() != 1 || !IsIntroductionReply(reply)) return false;
  const auto found = probes_.find(reply.peers(0));
  if (found != probes_.end() && !reply.is_veto()) found->second.has_source_connected = true;
  return true;
}

void HostProber::PollProbes() {
  const TimePoint now = timers_.Now();
  std::vector<std::pair<ProbeCallback, bool>> results;
  for (auto next = probes_.begin(); next != probes_.end();) {
    const auto current = next++;
    auto& [id, pending] = *current;
    if (const std::optional<bool> result = AdvanceProbe(id, pending, now)) {
      results.emplace_back(std::move(pending.done), *result);
      probes_.erase(current);
    } else {
      poll_timer_.StartNoLaterThan(
          now + std::clamp((now - pending.start_time) / 4, kMinPollInterval, kMaxPollInterval));
    }
  }
  for (const auto& [done, is_reachable] : results) done(is_reachable);
}

std::optional<bool> HostProber::AdvanceProbe(uint64_t id, PendingProbe& pending, TimePoint now) {
  if (pending.has_source_connected) return true;
  const HostProbe& probe = pending.probe;
  const Duration age = now - pending.start_time;
  Link& source = probe.source ? links_.GetLink(*probe.source) : links_.GetLocalLink();
  if (source.IsLocal() ||
      (age >= kProbeHedgeDelay && source.GetLastHeard() <= pending.start_time)) {
    Link& link = links_.GetLink(probe.host);
    // This host is no destination for a source that it cannot hear.
    if (!link.IsLocal() && link.GetLastHeard() > pending.start_time) {
      return link.GetHost().IsSameIncarnation(probe.host);
    }
    link.Probe(now);
  }
  if (age >= kProbeTimeout) return false;
  if (!source.IsLocal() && now >= pending.next_introduction_time) {
    pending.next_introduction_time = now + kIntroductionInterval;
    source.Probe(now);
    SendIntroduction(id, probe.host, source);
  }
  return std::nullopt;
}

void HostProber::SendIntroduction(uint64_t id, const HostRef& host, Link& source) {
  wire::Control control;
  *control.mutable_prepare()->mutable_route()->mutable_host() = host.ToProto();
  control.mutable_prepare()->add_peers(id);
  source.SendControl(control, Urgency::kBatched);
}

}  // namespace cutover
