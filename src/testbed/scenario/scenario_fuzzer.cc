#include "base/check.h"
#include "base/ids.h"
#include "scenario/parser.h"

// Any text gives a scenario whose steps name its own hosts, or an error that names the file.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const absl::StatusOr<cutover::Scenario> scenario =
      cutover::ParseScenario(cutover::AsText({data, size}), "fuzz.toml");
  if (!scenario.ok()) {
    CUTOVER_CHECK(scenario.status().code() == absl::StatusCode::kInvalidArgument);
    CUTOVER_CHECK(std::string(scenario.status().message()).starts_with("fuzz.toml:"));
    return 0;
  }
  const size_t host_count = cutover::GetHostNames(scenario->cluster).size();
  for (const cutover::ScenarioStep& step : scenario->steps) {
    CUTOVER_CHECK(cutover::GetStepHosts(scenario->cluster, step).size() <= host_count);
  }
  return 0;
}
