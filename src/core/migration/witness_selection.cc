#include "migration/witness_selection.h"

#include <algorithm>

namespace cutover {
namespace {

constexpr Duration kProbeInterval = 100ms;

}  // namespace

void ProbeWitnessCandidates(const Attempt& attempt, TimePoint start_time) {
  MigrationContext& context = attempt.GetContext();
  const TimePoint now = context.timers.Now();
  for (const HostRef& host : context.directory.GetWitnessCandidates()) {
    if (host.id == attempt.GetDestination().id) continue;
    Link& link = context.router.GetLinks().GetLink(host);
    if (link.GetLastHeard() < std::max(start_time, now - kProbeInterval)) link.Probe(now);
  }
}

// As a relayed introduction, which names no VM and whose reply nobody awaits.
void IntroduceWitnessCandidates(const Attempt& attempt) {
  if (attempt.HasLegacyPeer()) return;
  for (const HostRef& host : attempt.GetContext().directory.GetWitnessCandidates()) {
    if (host.id == attempt.GetDestination().id) continue;
    wire::Control control;
    *control.mutable_prepare()->mutable_route() = MakeRoute(VmId{}, 0, host);
    attempt.GetLink().SendControl(control, Urgency::kBatched);
  }
}

std::vector<HostRef> SelectWitnesses(const Attempt& attempt, TimePoint start_time) {
  MigrationContext& context = attempt.GetContext();
  std::vector<HostRef> witnesses;
  for (const HostRef& host : context.directory.GetWitnessCandidates()) {
    if (attempt.HasLegacyPeer() || witnesses.size() == kMaxWitnessCount) break;
    const Link* link = context.router.GetLinks().FindLink(host.id);
    if (link != nullptr && !link->IsLocal() && host.id != attempt.GetDestination().id &&
        link->GetHost().IsSameIncarnation(host) && link->GetLastHeard() >= start_time &&
        link->GetSilence(context.timers.Now()) <= kProbeInterval + link->GetRoundTrip()) {
      witnesses.push_back(host);
    }
  }
  return witnesses;
}

}  // namespace cutover
