#pragma once

#include <absl/status/status.h>

#include <array>
#include <string_view>

#include "host/host.h"
#include "scenario/scenario.h"

namespace cutover {

// Indexed by CutMode.
inline constexpr std::array<std::string_view, 3> kCutModeNames = {"unaligned", "aligned",
                                                                  "one-sided"};

// Applies the scenario's [tuning] table. InvalidArgument gives the file, the line and the key.
absl::Status ApplyTuning(const Scenario& scenario, HostOptions& options);

}  // namespace cutover
