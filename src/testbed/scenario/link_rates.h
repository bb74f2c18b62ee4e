#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <map>
#include <string>

#include "scenario/scenario.h"

namespace cutover {

// Rates from a command line, in bytes per second. A rate of 0 keeps the scenario's.
struct LinkRates {
  uint64_t host_rate = 0;
  uint64_t uplink_rate = 0;
  // Of one host's link or, for a name such as "rack3", of one rack's uplink.
  std::map<std::string, uint64_t> named_rates;
};

// InvalidArgument if `cluster` lacks a named host or rack.
absl::Status OverrideLinkRates(const LinkRates& rates, ScenarioCluster& cluster);

}  // namespace cutover
