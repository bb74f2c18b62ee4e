#include "migration/witness_selection.h"

#include <algorithm>
#include <tuple>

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

// Higher is better. Its elements, by priority: a takeover has its quorum without the drained hosts;
// how many quorums survive the failure of one side's rack; a takeover has its quorum without the
// cordoned hosts; the number of witnesses.
using Score = std::tuple<bool, int, bool, size_t>;

Score ScoreWitnesses(const Attempt& attempt, const std::vector<HostRef>& witnesses) {
  MigrationContext& context = attempt.GetContext();
  const auto count_survivors = [&](const auto& is_down) -> size_t {
    return std::ranges::count_if(witnesses, [&](const HostRef& host) {
      return !is_down(context.peer_witness_statuses[host.id].status);
    });
  };
  const size_t size = witnesses.size();
  const wire::WitnessStatus& source = context.witness_status;
  const wire::WitnessStatus& destination =
      context.peer_witness_statuses[attempt.GetDestination().id].status;
  int rack_quorum_count = 0;
  for (const wire::WitnessStatus* side : {&source, &destination}) {
    // No witness helps if both sides fail.
    if (source.has_rack() && destination.has_rack() && source.rack() == destination.rack()) break;
    const size_t count = count_survivors([side](const wire::WitnessStatus& status) {
      return side->has_rack() && status.has_rack() && status.rack() == side->rack();
    });
    // A winner's quorum, and a takeover's.
    rack_quorum_count += (2 * count >= size ? 1 : 0) + (2 * count > size ? 1 : 0);
  }
  return {2 * count_survivors([](const auto& status) { return status.is_drained(); }) > size,
          rack_quorum_count,
          2 * count_survivors([](const auto& status) { return status.is_cordoned(); }) > size,
          size};
}

// Never empty unless `candidates` is: a witness that may go down is better than none.
std::vector<HostRef> SelectBestSubset(const Attempt& attempt,
                                      const std::vector<HostRef>& candidates) {
  std::vector<HostRef> best = candidates;
  Score best_score = ScoreWitnesses(attempt, best);
  for (size_t mask = 1; mask < (size_t{1} << candidates.size()); ++mask) {
    std::vector<HostRef> subset;
    for (size_t index = 0; index < candidates.size(); ++index) {
      if (((mask >> index) & 1) != 0) subset.push_back(candidates[index]);
    }
    if (const Score score = ScoreWitnesses(attempt, subset); score > best_score) {
      best_score = score;
      best = std::move(subset);
    }
  }
  return best;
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
  return SelectBestSubset(attempt, witnesses);
}

}  // namespace cutover
