#include "scenario/link_rates.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

namespace cutover {

absl::Status OverrideLinkRates(const LinkRates& rates, ScenarioCluster& cluster) {
  constexpr std::string_view kRackPrefix = "rack";
  const auto override_rates = [&rates](auto& settings) {
    if (rates.host_rate > 0) settings.host_rate = rates.host_rate;
    if (rates.uplink_rate > 0) settings.uplink_rate = rates.uplink_rate;
  };
  override_rates(cluster);
  for (auto& [rack, settings] : cluster.rack_overrides) override_rates(settings);
  for (auto& [name, settings] : cluster.host_overrides) override_rates(settings);
  for (const auto& [name, rate] : rates.named_rates) {
    if (uint32_t rack = 0; name.starts_with(kRackPrefix) &&
                           absl::SimpleAtoi(name.substr(kRackPrefix.size()), &rack) &&
                           rack < cluster.racks) {
      cluster.rack_overrides.try_emplace(rack, cluster.GetRackSettings(rack))
          .first->second.uplink_rate = rate;
    } else if (FindScenarioHost(cluster, name).has_value()) {
      cluster.host_overrides.try_emplace(name, cluster.GetHostSettings(name))
          .first->second.host_rate = rate;
    } else {
      return absl::InvalidArgumentError(
          fmt::format("the scenario has no host or rack named {}", name));
    }
  }
  return absl::OkStatus();
}

}  // namespace cutover
