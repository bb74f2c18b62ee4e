#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <map>
#include <string>

namespace cutover {

// Values for keys of a scenario's [cluster] table.
using ClusterOverrides = std::map<std::string, int64_t>;

// Returns the text of the scenario at `path`, with `overrides` in place of its own values.
absl::StatusOr<std::string> ReadScenarioWithOverrides(const std::string& path,
                                                      const ClusterOverrides& overrides);

}  // namespace cutover
