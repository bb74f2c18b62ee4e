#include "migration/witness_selection.h"

#include <algorithm>

#include "migration/witness_subset.h"

namespace cutover {
namespace {

constexpr Duration kProbeInterval = 100ms;

void QueryStatus(MigrationContext& context, Link& link) {
  TimePoint& next_time = context.peer_witness_statuses[link.GetHost().id].next_query_time;
  if (context.timers.Now() < next_time) return;
  next_time = context.timers.Now() + kProbeInterval;
  wire::Control control;
  control.set_witness_status_query(true);
  link.SendControl(control, Urgency::kBatched);
}

std::vector<HostRef> SelectBestSubset(const Attempt& attempt,
                                      const std::vector<HostRef>& candidates) {
  MigrationContext& context = attempt.GetContext();
  std::vector<wire::WitnessStatus> statuses;
  statuses.reserve(candidates.size());
  for (const HostRef& host : candidates) {
    statuses.push_back(context.peer_witness_statuses[host.id].status);
  }
  const wire::WitnessStatus& destination =
      context.peer_witness_statuses[attempt.GetDestination().id].status;
  std::vector<HostRef> witnesses;
  for (const size_t index : SelectWitnessSubset(context.witness_status, destination, statuses)) {
    witnesses.push_back(candidates[index]);
  }
  return witnesses;
}

}  // namespace

void ProbeWitnessCandidates(const Attempt& attempt, TimePoint start_time) {
  MigrationContext& context = attempt.GetContext();
  const TimePoint now = context.timers.Now();
  for (const HostRef& host : context.directory.GetWitnessCandidates()) {
    if (host.id == attempt.GetDestination().id) continue;
    Link& link = context.router.GetLinks().GetLink(host);
    if (link.GetLastHeard() < std::max(start_time, now - kProbeInterval)) link.Probe(now);
    QueryStatus(context, link);
  }
  // Only its rack matters.
  if (context.witness_status.has_rack()) QueryStatus(context, attempt.GetLink());
}

void SendWitnessStatus(const MigrationContext& context, Link& source) {
  wire::Control control;
  wire::WitnessStatus& status = *control.mutable_witness_status();
  status = context.witness_status;
  status.set_is_drained(status.is_cordoned() && context.vms.GetAll().empty());
  source.SendControl(control, Urgency::kBatched);
}

// As a relayed introduction, which names no VM and whose reply nobody awaits.
void IntroduceWitnessCandidates(const Attempt& attempt) {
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
    if (witnesses.size() == kMaxWitnessCount) break;
    const Link* link = context.router.GetLinks().FindLink(host.id);
    if (link != nullptr && !link->IsLocal() && host.id != attempt.GetDestination().id &&
        link->GetHost().IsSameIncarnation(host) && link->GetLastHeard() >= start_time &&
        link->GetSilence(context.timers.Now()) <= kProbeInterval + link->GetRoundTrip()) {
      witnesses.push_back(host);
    }
  }
  return SelectBestSubset(attempt, witnesses);
}

}  // namespace cutover
