#include "drain/destination_survey.h"

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "drain/drain_edits.h"
#include "drain/drain_planner.h"

namespace cutover {
namespace {

constexpr size_t kProbesPerSilentHost = 4;
constexpr size_t kMaxGroupSize = 256;

class DestinationSurvey : public std::enable_shared_from_this<DestinationSurvey> {
 public:
  DestinationSurvey(DrainEnvironment environment, DrainSnapshot snapshot,
                    v1::StartDrainRequest request, bool is_dry_run,
                    ResultCallback<DrainSnapshot> done)
      : environment_(std::move(environment)),
        snapshot_(std::move(snapshot)),
        request_(std::move(request)),
        drained_names_(ResolveHosts(snapshot_, request_).value_or(std::set<std::string>())),
        source_names_(drained_names_),
        done_(std::move(done)),
        timer_(environment_.timers,
               [this] { probed_hosts_.empty() ? ProbePlannedHosts() : EvaluateAnswers(); }) {
    // A host that is already in a drain keeps its plan.
    std::erase_if(source_names_, [&](const std::string& name) {
      return !is_dry_run && !snapshot_.hosts.at(name).directive.drain_ids().empty();
    });
    timer_.StartAfter(0s);
  }

 private:
  DrainPlanner CreatePlanner() const {
    return {snapshot_, source_names_, drained_names_, request_};
  }

  void ProbePlannedHosts() {
    if (source_names_.empty()) return Finish();
    const v1::DrainPlan plan = CreatePlanner().DescribePlan();
    for (const v1::PlannedMove& move : plan.moves()) {
      if (probed_hosts_.contains(move.destination())) continue;
      sources_.push_back(snapshot_.hosts.at(move.source()).view.GetRef());
      ProbeHost(snapshot_.hosts.at(move.destination()).view.GetRef(), sources_.back());
    }
    if (probed_hosts_.empty()) return Finish();
    timer_.StartAfter(kProbeHedgeDelay);
  }

  void ProbeHost(const HostRef& host, const HostRef& source) {
    probed_hosts_.insert(host.name);
    ++pending_count_;
    environment_.probe_host({host, source},
                            [weak_self = weak_from_this(), name = host.name](bool is_reachable) {
                              const std::shared_ptr<DestinationSurvey> self = weak_self.lock();
                              if (self == nullptr || !self->done_) return;
                              if (is_reachable) self->reachable_hosts_.insert(name);
                              if (--self->pending_count_ == 0) self->timer_.StartAfter(0s);
                            });
  }

  void EvaluateAnswers() {
    const size_t required_count = sources_.size();
    const bool has_enough_hosts = reachable_hosts_.size() >= required_count;
    if (has_enough_hosts && probed_hosts_.size() == required_count) return Finish();

    for (auto& [name, host] : snapshot_.hosts) host.is_reachable = reachable_hosts_.contains(name);
    const DrainPlanner planner = CreatePlanner();
    const Placement& placement = planner.GetPlacement();
    if (has_enough_hosts && placement.CountUnplaced() == 0) return Finish();

    std::vector<const Candidate*> group = ListUsefulHosts(placement, has_enough_hosts);
    const size_t silent_count = probed_hosts_.size() - reachable_hosts_.size();
    group.resize(
        std::min({group.size(), (silent_count + 1) * kProbesPerSilentHost, kMaxGroupSize}));
    for (const Candidate* candidate : group) {
      ProbeHost(candidate->host, sources_[probed_hosts_.size() % sources_.size()]);
    }
    if (pending_count_ == 0) return Finish();
    timer_.StartAfter(kProbeHedgeDelay);
  }

  // The hosts that are not yet probed and could hold a VM. Patched ones are first, and the order is
  // otherwise random, since hosts with adjacent names tend to be powered off together.
  std::vector<const Candidate*> ListUsefulHosts(const Placement& placement,
                                                bool is_for_unplaced_only) {
    std::map<std::tuple<bool, uint64_t>, const Candidate*> ranking;
    for (const Candidate& candidate : placement.candidates) {
      if (probed_hosts_.contains(candidate.host.name)) continue;
      const bool is_useful = std::ranges::any_of(placement.moves, [&](const Placement::Move& move) {
        return !(is_for_unplaced_only && move.destination_index) &&
               candidate.capacity.CheckFit(*move.vm) == Fit::kUnreachable;
      });
      if (!is_useful) continue;
      ranking[{!candidate.is_patched, environment_.store.GetRandom().DrawBits()}] = &candidate;
    }
    std::vector<const Candidate*> hosts;
    for (const auto& [key, candidate] : ranking) hosts.push_back(candidate);
    return hosts;
  }

  // The callback may destroy this object.
  void Finish() { std::exchange(done_, nullptr)(std::move(snapshot_)); }

  DrainEnvironment environment_;
  DrainSnapshot snapshot_;
  v1::StartDrainRequest request_;
  std::set<std::string> drained_names_;
  std::set<std::string> source_names_;
  ResultCallback<DrainSnapshot> done_;
  // One for each destination of the plan that assumes that every host is alive.
  std::vector<HostRef> sources_;
  std::set<std::string> probed_hosts_;
  std::set<std::string> reachable_hosts_;
  size_t pending_count_ = 0;
  Timer timer_;
};

}  // namespace

SnapshotSurvey CreateDestinationSurvey(const DrainEnvironment& environment,
                                       const v1::StartDrainRequest& request, bool is_dry_run) {
  if (!environment.probe_host) return nullptr;
  return [=](DrainSnapshot snapshot, ResultCallback<DrainSnapshot> done) {
    return std::make_shared<DestinationSurvey>(environment, std::move(snapshot), request,
                                               is_dry_run, std::move(done));
  };
}

}  // namespace cutover
