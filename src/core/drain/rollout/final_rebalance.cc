#include "drain/rollout/final_rebalance.h"

#include <algorithm>
#include <utility>

#include "drain/rollout/rollout_policy.h"

namespace cutover {
namespace {

constexpr Duration kCallTimeout = 3s;
// How long it waits for the hosts to publish the last moves. VMs may have been destroyed instead.
constexpr Duration kUsageTimeout = 4s;
constexpr int kMaxRoundCount = 3;

}  // namespace

FinalRebalance::FinalRebalance(const DrainEnvironment& environment,
                               RelocationRunner run_relocations)
    : timers_(environment.timers),
      placement_(environment, kCallTimeout),
      run_relocations_(std::move(run_relocations)),
      usage_deadline_(timers_.Now() + kUsageTimeout) {}

void FinalRebalance::Advance(const RolloutSnapshot& snapshot, uint64_t listed_vm_bytes) {
  if (has_started_ || timers_.Now() < earliest_start_time_) return;
  if (SumPublishedVmBytes(snapshot.fleet) < listed_vm_bytes && timers_.Now() < usage_deadline_)
    return;
  std::set<std::string> patched_names;
  for (const auto& [name, member] : snapshot.ListMembers()) {
    if (member.state() == v1::ROLLOUT_HOST_STATE_PATCHED) patched_names.insert(name);
  }
  has_started_ = true;
  placement_.PlanRebalance([this, patched_names](const auto& plan) {
    if (plan.ok()) return RunPlan(**plan, patched_names);
    has_started_ = false;
    has_ended_ = !absl::IsUnavailable(plan.status());
  });
}

void FinalRebalance::RunPlan(const RebalancePlan& plan,
                             const std::set<std::string>& patched_names) {
  std::vector<Relocation> relocations = plan.ListRelocations();
  std::erase_if(relocations,
                [&](const Relocation& move) { return !patched_names.contains(move.destination); });
  has_ended_ = relocations.empty();
  if (has_ended_) return;
  run_relocations_(
      relocations, [is_abandoned = is_abandoned_] { return is_abandoned->load(); },
      [this, is_abandoned = is_abandoned_](const std::vector<std::string>& failure_reasons) {
        if (*is_abandoned) return;
        has_ended_ = ++round_count_ == kMaxRoundCount ||
                     std::ranges::all_of(failure_reasons, &std::string::empty);
        has_started_ = has_ended_;
        earliest_start_time_ = timers_.Now() + kUsageTimeout;
      });
}

}  // namespace cutover
