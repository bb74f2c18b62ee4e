#include "drain/scheduler/destination_survey.h"

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "drain/commands/drain_edits.h"
#include "drain/scheduler/drain_planner.h"
#include "drain/scheduler/sampled_survey.h"

namespace cutover {
namespace {

constexpr size_t kProbesPerSilentHost = 4;
constexpr size_t kMaxGroupSize = 256;
// A host that has answered none of this many sources is taken to be down.
constexpr size_t kMaxSilentSources = 3;

struct Path {
  std::string source;
  std::string destination;
};

class DestinationSurvey : public std::enable_shared_from_this<DestinationSurvey> {
 public:
  DestinationSurvey(DrainEnvironment environment, DrainSnapshot snapshot,
                    v1::StartDrainRequest request, bool is_dry_run,
                    ResultCallback<DrainSnapshot> done)
      : environment_(std::move(environment)),
        snapshot_(std::move(snapshot)),
        request_(std::move(request)),
        is_dry_run_(is_dry_run),
        drained_names_(ResolveHosts(snapshot_, request_).value_or(std::set<std::string>())),
        source_names_(drained_names_),
        done_(std::move(done)),
        timer_(environment_.timers,
               [this] { answers_.empty() ? ProbePlannedHosts() : EvaluateAnswers(); }) {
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
    if (source_names_.size() > kMaxPathSurveySourceCount) return ProbeSample();
    ProbePlannedPaths(CreatePlanner());
    required_host_count_ = answers_.size();
    if (answers_.empty()) return Finish();
    timer_.StartAfter(kProbeHedgeDelay);
  }

  void ProbeSample() {
    const auto list_destinations = [this](const DrainSnapshot& snapshot) {
      const DrainPlanner planner(snapshot, source_names_, drained_names_, request_);
      const Placement& placement = planner.GetPlacement();
      std::set<std::string> names;
      for (const Placement::Move& move : placement.moves) {
        if (move.destination_index)
          names.insert(placement.candidates[*move.destination_index].host.name);
      }
      return names;
    };
    sampled_survey_ = RunSampledSurvey(environment_, std::move(snapshot_), is_dry_run_,
                                       list_destinations, std::exchange(done_, nullptr));
  }

  void ProbePlannedPaths(const DrainPlanner& planner) {
    const v1::DrainPlan plan = planner.DescribePlan();
    for (const v1::PlannedMove& move : plan.moves()) ProbePath({move.source(), move.destination()});
  }

  void ProbePath(const Path& path) {
    if (!answers_[path.destination].emplace(path.source, false).second) return;
    ++probe_count_;
    ++pending_count_;
    environment_.probe_host({snapshot_.hosts.at(path.destination).view.GetRef(),
                             snapshot_.hosts.at(path.source).view.GetRef()},
                            [weak_self = weak_from_this(), path](bool is_reachable) {
                              const std::shared_ptr<DestinationSurvey> self = weak_self.lock();
                              if (self == nullptr || !self->done_) return;
                              self->answers_[path.destination][path.source] = is_reachable;
                              if (is_reachable) ++self->answer_count_;
                              if (--self->pending_count_ == 0) self->timer_.StartAfter(0s);
                            });
  }

  // Returns how many hosts have answered a source.
  size_t ApplyAnswers() {
    for (auto& [name, host] : snapshot_.hosts) host.is_reachable = false;
    size_t reachable_count = 0;
    for (const auto& [name, answers] : answers_) {
      HostEntry& host = snapshot_.hosts.at(name);
      host.unreachable_sources.clear();
      for (const auto& [source, has_answered] : answers) {
        if (!has_answered) host.unreachable_sources.insert(source);
      }
      host.is_reachable = host.unreachable_sources.size() < answers.size();
      if (host.is_reachable) ++reachable_count;
    }
    return reachable_count;
  }

  void EvaluateAnswers() {
    const bool is_first_evaluation = !std::exchange(has_evaluated_, true);
    if (is_first_evaluation && answer_count_ == probe_count_) return Finish();

    const size_t reachable_count = ApplyAnswers();
    const bool has_enough_hosts = reachable_count >= required_host_count_;
    const size_t earlier_probe_count = probe_count_;
    const size_t silent_count = probe_count_ - answer_count_;
    const DrainPlanner planner = CreatePlanner();
    const Placement& placement = planner.GetPlacement();
    ProbePlannedPaths(planner);
    if (has_enough_hosts && placement.CountUnplaced() == 0) {
      if (probe_count_ == earlier_probe_count) return Finish();
    } else {
      std::vector<Path> group = ListUsefulPaths(placement, has_enough_hosts);
      group.resize(
          std::min({group.size(), (silent_count + 1) * kProbesPerSilentHost, kMaxGroupSize}));
      for (const Path& path : group) ProbePath(path);
    }
    if (pending_count_ == 0) return Finish();
    timer_.StartAfter(kProbeHedgeDelay);
  }

  // One path that is not yet probed to each host that could hold a VM. Hosts with no probe and
  // patched ones are first, and the order is otherwise random, since hosts with adjacent names tend
  // to be powered off together.
  std::vector<Path> ListUsefulPaths(const Placement& placement, bool is_for_unplaced_only) {
    const std::vector<std::string> sources(source_names_.begin(), source_names_.end());
    std::map<std::tuple<size_t, bool, uint64_t>, Path> ranking;
    for (const Candidate& candidate : placement.candidates) {
      const std::set<std::string>& silent_sources =
          snapshot_.hosts.at(candidate.host.name).unreachable_sources;
      if (candidate.capacity.is_reachable || silent_sources.size() >= kMaxSilentSources) continue;
      const bool needs_unplaced_vm = is_for_unplaced_only || !silent_sources.empty();
      const uint64_t random_bits = environment_.store.GetRandom().DrawBits();
      // The random start spreads the probes over the sources.
      for (size_t index = 0; index < placement.moves.size(); ++index) {
        const Placement::Move& move =
            placement.moves[(random_bits + index) % placement.moves.size()];
        const std::string& source = sources[move.source_index];
        if ((needs_unplaced_vm && move.destination_index) || silent_sources.contains(source) ||
            candidate.capacity.CheckFit(*move.vm) != Fit::kUnreachable) {
          continue;
        }
        ranking[{silent_sources.size(), !candidate.is_patched, random_bits}] = {
            source, candidate.host.name};
        break;
      }
    }
    std::vector<Path> paths;
    paths.reserve(ranking.size());
    for (const auto& [key, path] : ranking) paths.push_back(path);
    return paths;
  }

  // The callback may destroy this object.
  void Finish() { std::exchange(done_, nullptr)(std::move(snapshot_)); }

  DrainEnvironment environment_;
  DrainSnapshot snapshot_;
  v1::StartDrainRequest request_;
  bool is_dry_run_;
  std::set<std::string> drained_names_;
  std::set<std::string> source_names_;
  ResultCallback<DrainSnapshot> done_;
  // The destinations of the plan that assumes that every host is alive.
  size_t required_host_count_ = 0;
  // By destination and source. False until the destination has answered.
  std::map<std::string, std::map<std::string, bool>> answers_;
  bool has_evaluated_ = false;
  size_t probe_count_ = 0;
  size_t answer_count_ = 0;
  size_t pending_count_ = 0;
  RequestHandle sampled_survey_;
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
