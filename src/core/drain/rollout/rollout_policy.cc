#include "drain/rollout/rollout_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "base/units.h"
#include "directory/records/names.h"
#include "drain/rollout/member_policy.h"

namespace cutover {
namespace {

using Rollout = records::RolloutRecord;

constexpr Duration kMaxDefaultSoak = 600s;
// A host that is silent for this long in the survey was off before the rollout.
constexpr Duration kSurveyTimeout = 2s;
constexpr int kMaxListedLostVms = 1024;
// Leaves room in one transaction for the other writes of a step.
constexpr size_t kMaxStartsPerStep = 64;
// After this many hosts have not fitted, the others wait until a host returns.
constexpr size_t kMaxUnfitHostsWhileBusy = 8;

class RolloutPolicy {
 public:
  RolloutPolicy(const RolloutSnapshot& snapshot, const RolloutObservations& observations)
      : fleet_(snapshot.fleet),
        observations_(observations),
        step_{.rollout = snapshot.rollout, .members = snapshot.ListMembers()} {}

  RolloutStep Decide() && {
    AdoptGeneration();
    for (auto& [name, member] : step_.members) AdvanceMember(fleet_, observations_, member, step_);
    if (!HasEnded(rollout_)) StopForLosses();
    for (auto& [name, member] : step_.members) HandleFailure(member);
    if (rollout_.state() == v1::ROLLOUT_STATE_RUNNING) Run();
    rollout_.set_is_idle((HasEnded(rollout_) || rollout_.state() == v1::ROLLOUT_STATE_STOPPED) &&
                         std::ranges::none_of(step_.members, [this](const auto& entry) {
                           return NeedsDriver(entry.second);
                         }));
    return std::move(step_);
  }

 private:
  const v1::RolloutSettings& GetSettings() const { return rollout_.settings(); }

  // The reboot of a ready host without a command may never come, and is noticed on a resume.
  bool NeedsDriver(const records::RolloutMember& member) const {
    if (member.needs_cordon()) return true;
    return IsInProgress(member) && (member.state() != v1::ROLLOUT_HOST_STATE_READY ||
                                    member.has_command() || HasEnded(rollout_));
  }

  // Each running host writes its own record back after a restore, and the driver those of the
  // others. If that driver is gone too, a host that has restarted may have been patched.
  void AdoptGeneration() {
    const Generation generation = fleet_.GetGeneration();
    if (rollout_.directory_generation() == generation.id) return;
    if (!observations_.has_restored_members) {
      if (!generation.is_open) return;
      for (auto& [name, member] : step_.members) {
        const bool is_unstarted = member.state() == v1::ROLLOUT_HOST_STATE_WAITING ||
                                  member.state() == v1::ROLLOUT_HOST_STATE_DRAINING;
        const HostEntry& host = fleet_.GetHost(name);
        const bool may_have_restarted =
            host.view.record.registration_unix_ms() > rollout_.start_unix_ms() ||
            (host.view.is_fenced && member.version() > 0);
        if (!is_unstarted || !may_have_restarted) continue;
        Skip(member, "it has restarted, and a restore of etcd may have erased a patch of it");
        // An empty one may have its reboot still to come.
        member.set_needs_cordon(host.usage.vm_count() == 0);
        member.set_is_leaving(!member.needs_cordon());
      }
    }
    rollout_.set_directory_generation(generation.id);
  }

  void Skip(records::RolloutMember& member, std::string detail) {
    SetMemberState(member, v1::ROLLOUT_HOST_STATE_SKIPPED, observations_.now_unix_ms,
                   std::move(detail));
    member.set_retry_count(rollout_.retry_count());
  }

  void Stop(std::string detail, bool needs_resume) {
    if (rollout_.state() == v1::ROLLOUT_STATE_STOPPED && (rollout_.needs_resume() || !needs_resume))
      return;
    rollout_.set_state(v1::ROLLOUT_STATE_STOPPED);
    rollout_.set_detail(std::move(detail));
    rollout_.set_needs_resume(needs_resume);
  }

  void StopForLosses() {
    std::set<std::string> names;
    for (const v1::RolloutLostVm& vm : observations_.lost_vms) {
      if (std::ranges::binary_search(rollout_.known_lost_vm_ids(), vm.id())) continue;
      names.insert(vm.name());
      if (rollout_.lost_vms_size() < kMaxListedLostVms) *rollout_.add_lost_vms() = vm;
    }
    if (names.empty()) return;
    rollout_.clear_known_lost_vm_ids();
    for (const v1::RolloutLostVm& vm : observations_.lost_vms)
      rollout_.add_known_lost_vm_ids(vm.id());
    std::ranges::sort(*rollout_.mutable_known_lost_vm_ids());
    Stop("VMs were lost: " + JoinNames(names), /*needs_resume=*/true);
  }

  // Another host's failure only uses up the budget, since some always fail in a large fleet.
  void HandleFailure(records::RolloutMember& member) {
    if (member.state() != v1::ROLLOUT_HOST_STATE_FAILED || member.is_failure_handled()) return;
    member.set_is_failure_handled(true);
    member.set_retry_count(rollout_.retry_count());
    if (HasEnded(rollout_) || (!member.is_canary() && !member.is_unhealthy())) return;
    Stop(fmt::format("{} {} failed: {}", member.is_canary() ? "canary" : "host", member.host(),
                     member.detail()),
         /*needs_resume=*/member.is_unhealthy());
  }

  void Run() {
    if (!fleet_.GetGeneration().is_open ||
        rollout_.directory_generation() != fleet_.GetGeneration().id) {
      step_.wait_reason =
          "the directory (etcd) is recovering; 'cutover vm list' names the hosts that it waits for";
      return;
    }
    if (!SurveyFleet() || !CheckPatchedHostsAnswer()) return;
    if (!observations_.is_loss_checked) {
      step_.wait_reason = "a host has died or restarted, and whether it lost VMs is not yet known";
      return;
    }
    ClassifyHosts();
    if (waiting_names_.empty() && !awaits_host_ && busy_names_.empty()) return Finish();
    if (rollout_.phase() == Rollout::REBALANCE)
      rollout_.set_phase(rollout_.soak_start_unix_ms() == 0 ? Rollout::CANARIES : Rollout::FLEET);
    if (rollout_.phase() == Rollout::CANARIES) AdvanceCanaries();
    if (rollout_.phase() == Rollout::SOAK) AdvanceSoak();
    if (rollout_.phase() != Rollout::SOAK) ChooseCandidates();
  }

  // A host that is off for repair must not use up the budget for the whole rollout.
  bool SurveyFleet() {
    std::vector<std::string> names;
    for (const auto& [name, host] : fleet_.hosts) {
      if (!IsSilent(host, observations_) || host.IsRemoved()) continue;
      if (rollout_.is_surveyed() && !IsExcused(name)) continue;
      if (!rollout_.is_surveyed() && !IsDown(host, observations_, kSurveyTimeout)) {
        step_.wait_reason = "finding the hosts that are off";
        return false;
      }
      names.push_back(name);
    }
    rollout_.mutable_excused_hosts()->Assign(names.begin(), names.end());
    rollout_.set_is_surveyed(true);
    return true;
  }

  bool IsExcused(const std::string& name) const {
    return std::ranges::binary_search(rollout_.excused_hosts(), name);
  }

  bool CheckPatchedHostsAnswer() {
    for (const auto& [name, silence] : observations_.silent_hosts) {
      const auto member = step_.members.find(name);
      if (member == step_.members.end() || fleet_.GetHost(name).IsCordoned() ||
          member->second.state() != v1::ROLLOUT_HOST_STATE_PATCHED) {
        continue;
      }
      step_.wait_reason = fmt::format("patched host {} does not answer", name);
      return false;
    }
    return true;
  }

  void ClassifyHosts() {
    for (const auto& [name, host] : fleet_.hosts) {
      if (IsSilent(host, observations_) && !host.IsRemoved() && !IsExcused(name))
        unavailable_names_.insert(name);
    }
    for (const auto& [name, member] : step_.members) {
      const HostEntry& host = fleet_.GetHost(name);
      const bool is_waiting = member.state() == v1::ROLLOUT_HOST_STATE_WAITING;
      const bool is_failed = member.state() == v1::ROLLOUT_HOST_STATE_FAILED;
      if (IsInProgress(member)) {
        busy_names_.push_back(name);
        unavailable_names_.insert(name);
      } else if (is_waiting && !IsExcused(name) && !IsDown(host, observations_)) {
        // Another drain has it, or it is starting.
        const bool is_startable = !IsSilent(host, observations_) && host.HasReported() &&
                                  !host.IsAwaited() && !host.IsDraining();
        is_startable ? waiting_names_.push_back(name) : void(awaits_host_ = true);
      } else if (is_failed && member.may_return() && !IsSilent(host, observations_) &&
                 HasRebooted(rollout_, member, host.view.record)) {
        // Its health check is running.
        awaits_host_ = true;
      }
      const bool is_withheld = is_failed || member.needs_cordon() || HasRolloutCordon(host);
      if (is_withheld && !IsExcused(name) && !host.IsRemoved()) unavailable_names_.insert(name);
    }
  }

  void Finish() {
    for (auto& [name, member] : step_.members) {
      if (member.state() != v1::ROLLOUT_HOST_STATE_WAITING) continue;
      Skip(member, fleet_.GetHost(name).view.is_fenced ? "it is fenced" : "it does not answer");
    }
    if (rollout_.phase() != Rollout::REBALANCE) return rollout_.set_phase(Rollout::REBALANCE);
    if (!observations_.is_rebalanced) {
      step_.actions.needs_rebalance = true;
      step_.wait_reason = "rebalancing the fleet";
      return;
    }
    rollout_.set_state(v1::ROLLOUT_STATE_COMPLETED);
    rollout_.set_end_unix_ms(observations_.now_unix_ms);
  }

  size_t CountCanaries(const auto& predicate) const {
    return std::ranges::count_if(step_.members, [&](const auto& entry) {
      return entry.second.is_canary() && predicate(entry.second);
    });
  }

  static bool IsInService(const records::RolloutMember& member) {
    return member.state() == v1::ROLLOUT_HOST_STATE_PATCHED && !member.is_leaving();
  }

  // The VMs come from the hosts that are next, so this is the one move that they would make anyway.
  void AdvanceCanaries() {
    if (GetSettings().canary_count() == 0) return rollout_.set_phase(Rollout::FLEET);
    if (CountCanaries(IsInService) < GetSettings().canary_count()) return;
    rollout_.set_phase(Rollout::SOAK);
    rollout_.set_soak_start_unix_ms(observations_.now_unix_ms);
    if (GetSoakDuration() == 0s) return;
    std::vector<std::string> sources = waiting_names_;
    std::erase_if(sources,
                  [&](const auto& name) { return fleet_.GetHost(name).usage.vm_count() == 0; });
    sources = OrderHosts(fleet_, sources, {}, "", GetSettings().canary_count());
    for (const auto& [name, member] : step_.members) {
      if (!member.is_canary() || !IsInService(member) || sources.empty()) continue;
      Rollout::CanaryLoad& load = *rollout_.add_canary_loads();
      load.set_source(sources[rollout_.canary_loads_size() % sources.size()]);
      load.set_canary(name);
    }
  }

  Duration GetSoakDuration() const {
    return cutover::GetSoakDuration(
        GetSettings(), (rollout_.soak_start_unix_ms() - rollout_.start_unix_ms()) * 1ms);
  }

  void AdvanceSoak() {
    rollout_.set_soak_end_unix_ms(rollout_.soak_start_unix_ms() + (GetSoakDuration() / 1ms));
    if (observations_.now_unix_ms < rollout_.soak_end_unix_ms()) {
      step_.wait_reason =
          fmt::format("the canaries soak for {}", FormatDuration(GetSoakDuration()));
      return;
    }
    rollout_.set_phase(Rollout::FLEET);
    rollout_.clear_canary_loads();
  }

  void ChooseCandidates() {
    size_t max_count = kMaxStartsPerStep;
    const bool is_canary_phase = rollout_.phase() == Rollout::CANARIES;
    if (is_canary_phase) {
      const size_t started_count = CountCanaries(IsInProgress) + CountCanaries(IsInService);
      max_count = std::min(
          max_count, std::max<size_t>(GetSettings().canary_count(), started_count) - started_count);
    }
    const size_t budget = GetSettings().max_unavailable();
    const size_t free_count = budget - std::min(budget, unavailable_names_.size());
    // A host that is out of service already costs no budget.
    std::map<HostTurn, std::vector<std::string>> names_by_turn;
    for (const std::string& name : waiting_names_) {
      if (observations_.unfit_hosts.contains(name)) continue;
      if (unavailable_names_.contains(name)) {
        step_.candidates.push_back(name);
      } else {
        names_by_turn[GetHostTurn(fleet_.GetHost(name), is_canary_phase)].push_back(name);
      }
    }
    const std::vector<std::string> available_names =
        names_by_turn.empty() ? std::vector<std::string>() : names_by_turn.begin()->second;
    const bool has_fitting_host = !available_names.empty() || !step_.candidates.empty();
    if (busy_names_.empty() || observations_.unfit_hosts.size() < kMaxUnfitHostsWhileBusy) {
      std::ranges::move(OrderHosts(fleet_, available_names, busy_names_, observations_.driver_name,
                                   std::min(free_count, max_count)),
                        std::back_inserter(step_.candidates));
    }
    if (step_.candidates.size() > max_count) step_.candidates.resize(max_count);
    if (!busy_names_.empty()) LimitCandidatesToFreeMemory();
    if (!step_.candidates.empty() || !busy_names_.empty()) return;
    if (waiting_names_.empty()) {
      step_.wait_reason = "the remaining hosts are starting, silent or in other drains";
    } else {
      has_fitting_host ? WaitForBudget() : WaitForRoom();
    }
  }

  void LimitCandidatesToFreeMemory() {
    const uint64_t published_bytes = SumPublishedVmBytes(fleet_);
    // That of the hosts in service, and what the VMs that stay on other hosts use.
    uint64_t capacity_bytes = 0;
    for (const auto& [name, host] : fleet_.hosts) {
      if (!host.HasReported()) continue;
      if (!host.IsCordoned() && !IsSilent(host, observations_)) {
        capacity_bytes += host.view.record.memory_bytes();
      } else if (!host.IsDraining()) {
        capacity_bytes += host.usage.used_bytes();
      }
    }
    uint64_t needed_bytes = std::max(published_bytes, observations_.listed_vm_bytes);
    std::erase_if(step_.candidates, [&](const std::string& name) {
      const HostEntry& host = fleet_.GetHost(name);
      const uint64_t size_bytes =
          host.IsCordoned() ? host.usage.used_bytes() : host.view.record.memory_bytes();
      const bool fits = size_bytes == 0 || needed_bytes + size_bytes <= capacity_bytes;
      if (fits) needed_bytes += size_bytes;
      step_.depends_on_vm_list |= !fits && observations_.listed_vm_bytes > published_bytes;
      return !fits;
    });
  }

  // A host that has only just gone silent may be restarting.
  void WaitForBudget() {
    step_.wait_reason = fmt::format("the budget of {} unavailable hosts is used up by {}",
                                    GetSettings().max_unavailable(), JoinNames(unavailable_names_));
    const auto may_return = [this](const std::string& name) {
      const auto member = step_.members.find(name);
      const bool has_ended = member != step_.members.end() &&
                             (member->second.state() == v1::ROLLOUT_HOST_STATE_FAILED ||
                              member->second.state() == v1::ROLLOUT_HOST_STATE_SKIPPED);
      return !has_ended &&
             !IsDown(fleet_.GetHost(name), observations_, GetSettings().reboot_timeout_ms() * 1ms);
    };
    if (!awaits_host_ && std::ranges::none_of(unavailable_names_, may_return))
      Stop(step_.wait_reason, /*needs_resume=*/false);
  }

  // Another drain's hosts may soon return empty.
  void WaitForRoom() {
    const std::string& name = waiting_names_.front();
    step_.wait_reason = fmt::format("no remaining host can be emptied; {}: {}", name,
                                    observations_.unfit_hosts.at(name));
    step_.lacks_room = std::ranges::none_of(
        fleet_.hosts, [](const auto& entry) { return entry.second.IsDraining(); });
    if (step_.lacks_room && observations_.unfit_duration >= kNoRoomTimeout)
      Stop(step_.wait_reason, /*needs_resume=*/false);
  }

  const DrainSnapshot& fleet_;
  const RolloutObservations& observations_;
  RolloutStep step_;
  Rollout& rollout_ = step_.rollout;

  // Members that could start now, and members in progress.
  std::vector<std::string> waiting_names_;
  std::vector<std::string> busy_names_;
  // A member may soon be one of those.
  bool awaits_host_ = false;
  // The hosts of the whole fleet that count against the budget.
  std::set<std::string> unavailable_names_;
};

}  // namespace

RolloutStep DecideRolloutStep(const RolloutSnapshot& snapshot,
                              const RolloutObservations& observations) {
  return RolloutPolicy(snapshot, observations).Decide();
}

void StartMembers(const std::vector<std::string>& names, int64_t now_unix_ms, RolloutStep& step) {
  for (const std::string& name : names) {
    records::RolloutMember& member = step.members.at(name);
    SetMemberState(member, v1::ROLLOUT_HOST_STATE_DRAINING, now_unix_ms);
    member.set_is_canary(step.rollout.phase() == Rollout::CANARIES);
    step.actions.drained_hosts.push_back(name);
  }
}

uint64_t SumPublishedVmBytes(const DrainSnapshot& fleet) {
  uint64_t size_bytes = 0;
  for (const auto& [name, host] : fleet.hosts) {
    const uint64_t used_bytes = host.HasReported() ? host.usage.used_bytes() : 0;
    size_bytes += used_bytes - std::min(host.usage.incoming_bytes(), used_bytes);
  }
  return size_bytes;
}

HostTurn GetHostTurn(const HostEntry& host, bool is_canary) {
  if (!host.IsCordoned()) return HostTurn::kFirst;
  if (host.usage.used_bytes() > 0) return HostTurn::kLast;
  return is_canary ? HostTurn::kAfterCanaries : HostTurn::kFirst;
}

std::vector<std::string> OrderHosts(const DrainSnapshot& fleet,
                                    const std::vector<std::string>& waiting_names,
                                    const std::vector<std::string>& busy_names,
                                    const std::string& last_name, size_t count) {
  if (count == 0) return {};
  // Whether it is last, its turn in its rack, its used bytes and its name.
  std::vector<std::tuple<bool, size_t, uint64_t, std::string>> keys;
  keys.reserve(waiting_names.size());
  for (const std::string& name : waiting_names)
    keys.emplace_back(name == last_name, 0, fleet.GetHost(name).usage.used_bytes(), name);
  std::ranges::sort(keys);
  std::map<std::optional<uint32_t>, size_t> turns;
  for (const std::string& name : busy_names) ++turns[fleet.GetHost(name).GetRack()];
  for (auto& [is_last, turn, used_bytes, name] : keys)
    turn = turns[fleet.GetHost(name).GetRack()]++;
  std::ranges::sort(keys);
  std::vector<std::string> names;
  for (size_t index = 0; index < std::min(count, keys.size()); ++index)
    names.push_back(std::get<std::string>(keys[index]));
  return names;
}

Duration GetSoakDuration(const v1::RolloutSettings& settings, Duration canary_duration) {
  if (settings.canary_count() == 0) return 0s;
  return settings.has_soak_ms() ? Duration(settings.soak_ms() * 1ms)
                                : std::min(canary_duration, kMaxDefaultSoak);
}

}  // namespace cutover
