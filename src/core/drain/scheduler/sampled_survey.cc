#include "drain/scheduler/sampled_survey.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

namespace cutover {
namespace {

constexpr size_t kProbesPerRound = 64;
// Each round that finds a silent host changes the plan, and takes kProbeTimeout.
constexpr int kMaxRoundCount = 4;
constexpr size_t kMinSilentHostsOfADeadRack = 2;

class SampledSurvey : public std::enable_shared_from_this<SampledSurvey> {
 public:
  using ListFunction = std::function<std::set<std::string>(const DrainSnapshot&)>;

  SampledSurvey(const DrainEnvironment& environment, DrainSnapshot snapshot, bool is_dry_run,
                ListFunction list_destinations, ResultCallback<DrainSnapshot> done)
      : probe_host_(environment.probe_host),
        snapshot_(std::move(snapshot)),
        is_dry_run_(is_dry_run),
        list_destinations_(std::move(list_destinations)),
        done_(std::move(done)),
        timer_(environment.timers, [this] { StartRound(); }) {
    timer_.StartAfter(0s);
  }

 private:
  // The racks take turns.
  std::vector<std::string> DrawSample() const {
    std::map<std::optional<uint32_t>, size_t> counts_by_rack;
    std::multimap<size_t, std::string> names_by_turn;
    for (const std::string& name : list_destinations_(snapshot_)) {
      if (!answers_.contains(name))
        names_by_turn.emplace(counts_by_rack[snapshot_.GetHost(name).GetRack()]++, name);
    }
    std::vector<std::string> names;
    for (const auto& [turn, name] : names_by_turn | std::views::take(kProbesPerRound))
      names.push_back(name);
    return names;
  }

  // The callback may destroy this object.
  void StartRound() {
    const bool has_new_plan = round_count_ == 0 || ExcludeSilentHosts();
    if (has_new_plan && round_count_++ < kMaxRoundCount) {
      for (const std::string& name : DrawSample()) ProbeHost(name);
    }
    if (pending_count_ > 0) return;
    // This host may be the one that is cut off or overloaded.
    if (std::ranges::count(answers_ | std::views::values, true) == 0) {
      for (auto& [name, host] : snapshot_.hosts) host.is_reachable |= !is_dry_run_;
    }
    std::exchange(done_, nullptr)(std::move(snapshot_));
  }

  void ProbeHost(const std::string& name) {
    ++pending_count_;
    probe_host_({snapshot_.GetHost(name).view.GetRef()},
                [weak_self = weak_from_this(), name](bool is_reachable) {
                  const std::shared_ptr<SampledSurvey> self = weak_self.lock();
                  if (self == nullptr) return;
                  self->answers_[name] = is_reachable;
                  if (--self->pending_count_ == 0) self->timer_.StartAfter(0s);
                });
  }

  // Returns true if it has excluded a further host.
  bool ExcludeSilentHosts() {
    std::map<uint32_t, std::vector<bool>> answers_by_rack;
    for (const auto& [name, has_answered] : answers_) {
      if (const std::optional<uint32_t> rack = snapshot_.GetHost(name).GetRack())
        answers_by_rack[*rack].push_back(has_answered);
    }
    std::erase_if(answers_by_rack, [](const auto& entry) {
      return entry.second.size() < kMinSilentHostsOfADeadRack ||
             std::ranges::count(entry.second, true) > 0;
    });
    bool has_excluded = false;
    for (auto& [name, host] : snapshot_.hosts) {
      const auto answer = answers_.find(name);
      const std::optional<uint32_t> rack = host.GetRack();
      if (answer != answers_.end() ? !answer->second : rack && answers_by_rack.contains(*rack))
        has_excluded |= std::exchange(host.is_reachable, false);
    }
    return has_excluded;
  }

  ProbeFunction probe_host_;
  DrainSnapshot snapshot_;
  bool is_dry_run_;
  ListFunction list_destinations_;
  ResultCallback<DrainSnapshot> done_;
  std::map<std::string, bool> answers_;
  int round_count_ = 0;
  size_t pending_count_ = 0;
  Timer timer_;
};

}  // namespace

RequestHandle RunSampledSurvey(
    const DrainEnvironment& environment, DrainSnapshot snapshot, bool is_dry_run,
    std::function<std::set<std::string>(const DrainSnapshot&)> list_destinations,
    ResultCallback<DrainSnapshot> done) {
  return std::make_shared<SampledSurvey>(environment, std::move(snapshot), is_dry_run,
                                         std::move(list_destinations), std::move(done));
}

}  // namespace cutover
