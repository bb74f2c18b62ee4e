#include "drain/rollout/rollout_estimate.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "drain/rollout/rollout_policy.h"

namespace cutover {
namespace {

constexpr Duration kAssumedRebootDuration = 600s;

void AddOmission(const std::string& name, const std::string& reason,
                 v1::RolloutPlan::Omission& omission) {
  omission.set_host(name);
  omission.set_reason(reason);
}

// The hosts that are out of service, on the plan's clock.
class Timeline {
 public:
  Timeline(int64_t free_bytes, v1::RolloutPlan& plan) : free_bytes_(free_bytes), plan_(plan) {
    plan_.set_min_free_bytes(std::max<int64_t>(free_bytes, 0));
  }

  void AddHost(const HostEntry& host, bool is_canary) {
    const std::string& name = host.view.record.ref().name();
    const uint64_t used_bytes = host.usage.used_bytes();
    // What the hosts in service lose, and of that what they get back.
    const auto capacity_bytes =
        static_cast<int64_t>(!host.IsCordoned() ? host.view.record.memory_bytes()
                                                : (host.IsDraining() ? 0 : used_bytes));
    const int64_t returned_bytes = host.IsCordoned() ? 0 : capacity_bytes;
    while (!returns_.empty() && (returns_.size() >= plan_.settings().max_unavailable() ||
                                 free_bytes_ < capacity_bytes)) {
      WaitForReturn();
    }
    if (free_bytes_ < capacity_bytes && used_bytes > 0) {
      return AddOmission(
          name,
          fmt::format("its VMs need {}, which is {} more than the other hosts have free",
                      FormatSize(used_bytes), FormatSize(capacity_bytes - free_bytes_)),
          *plan_.add_blockers());
    }
    free_bytes_ -= capacity_bytes;
    plan_.set_min_free_bytes(
        std::min<uint64_t>(plan_.min_free_bytes(), std::max<int64_t>(free_bytes_, 0)));
    const uint64_t rate = host.usage.bandwidth_bytes_per_second();
    if (rate == 0 && used_bytes > 0) plan_.set_is_bandwidth_assumed(true);
    v1::RolloutPlan::Step& step = *plan_.add_steps();
    step.set_host(name);
    step.set_is_canary(is_canary);
    step.set_start_ms(plan_.estimated_ms());
    step.set_end_ms(step.start_ms() + (FromSeconds(GetTransferSeconds(used_bytes, rate)) / 1ms) +
                    plan_.expected_reboot_ms());
    returns_.emplace(step.end_ms(), returned_bytes);
  }

  void WaitForAllReturns() {
    while (!returns_.empty()) WaitForReturn();
  }

 private:
  void WaitForReturn() {
    const auto first = returns_.extract(returns_.begin());
    plan_.set_estimated_ms(std::max(plan_.estimated_ms(), first.key()));
    free_bytes_ += first.mapped();
  }

  // The memory of the hosts in service, less that of all VMs.
  int64_t free_bytes_;
  // Its estimated_ms is the present.
  v1::RolloutPlan& plan_;
  // By time, the memory that each host brings back.
  std::multimap<uint64_t, int64_t> returns_;
};

}  // namespace

v1::RolloutPlan EstimateRollout(const RolloutSnapshot& snapshot, const SilentHosts& silent_hosts,
                                Duration reboot_duration) {
  const DrainSnapshot& fleet = snapshot.fleet;
  v1::RolloutPlan plan;
  *plan.mutable_settings() = snapshot.rollout.settings();
  plan.set_expected_reboot_ms(reboot_duration / 1ms);
  int64_t free_bytes = 0;
  for (const auto& [name, host] : fleet.hosts) {
    if (!host.HasReported() || silent_hosts.contains(name)) continue;
    if (!host.IsCordoned()) free_bytes += static_cast<int64_t>(host.view.record.memory_bytes());
    if (!host.IsCordoned() || host.IsDraining())
      free_bytes -= static_cast<int64_t>(host.usage.used_bytes());
  }
  std::vector<std::string> names;
  for (const auto& [name, member] : snapshot.ListMembers()) {
    if (member.state() == v1::ROLLOUT_HOST_STATE_PATCHED) continue;
    if (fleet.GetHost(name).view.is_fenced) {
      AddOmission(name, "it is fenced", *plan.add_skipped_hosts());
    } else if (silent_hosts.contains(name)) {
      AddOmission(name, "it does not answer", *plan.add_skipped_hosts());
    } else {
      names.push_back(name);
    }
  }
  names = OrderHosts(fleet, names, {}, "", names.size());
  const size_t canary_count = snapshot.rollout.soak_start_unix_ms() != 0
                                  ? 0
                                  : std::min<size_t>(plan.settings().canary_count(), names.size());
  const auto sort_by_turn = [&](auto first_name, bool is_canary) {
    std::ranges::stable_sort(first_name, names.end(), {}, [&](const std::string& name) {
      return GetHostTurn(fleet.GetHost(name), is_canary);
    });
  };
  sort_by_turn(names.begin(), /*is_canary=*/true);
  sort_by_turn(names.begin() + static_cast<ptrdiff_t>(canary_count), /*is_canary=*/false);
  Timeline timeline(free_bytes, plan);
  for (size_t index = 0; index < names.size(); ++index) {
    if (index == canary_count && index > 0) {
      timeline.WaitForAllReturns();
      const Duration soak = GetSoakDuration(plan.settings(), plan.estimated_ms() * 1ms);
      plan.mutable_settings()->set_soak_ms(soak / 1ms);
      plan.set_estimated_ms(plan.estimated_ms() + (soak / 1ms));
    }
    timeline.AddHost(fleet.GetHost(names[index]), index < canary_count);
  }
  timeline.WaitForAllReturns();
  return plan;
}

Duration EstimateRebootDuration(const RolloutSnapshot& snapshot) {
  int64_t count = 0;
  int64_t total_ms = 0;
  for (const auto& [name, member] : snapshot.ListMembers()) {
    if (member.state() != v1::ROLLOUT_HOST_STATE_PATCHED) continue;
    ++count;
    total_ms += std::max<int64_t>(member.times().end_unix_ms() - member.times().ready_unix_ms(), 0);
  }
  return count == 0 ? kAssumedRebootDuration : Duration(total_ms / count * 1ms);
}

}  // namespace cutover
