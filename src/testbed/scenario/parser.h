#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "scenario/scenario.h"

namespace cutover {

// An error is InvalidArgument, in the form "FILE:LINE: KEY: reason". docs/scenarios.md states the
// limits. Whether a scenario fits this machine is for the caller to check. A relative
// `memory_corpus` starts from the directory of `file_name`.
absl::StatusOr<Scenario> ParseScenario(std::string_view text, std::string_view file_name);
absl::StatusOr<Scenario> LoadScenario(const std::string& path);

}  // namespace cutover
