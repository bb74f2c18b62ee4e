#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>

#include "base/toml_reader.h"
#include "bench/bench_host.h"
#include "runner/tuning.h"

namespace cutover {
namespace {

absl::StatusOr<int> LoadScenarioAndRun(const std::string& scenario_file,
                                       BenchHostOptions& options) {
  absl::StatusOr<std::string> text = ReadTomlFile(scenario_file);
  if (!text.ok()) return text.status();
  options.scenario.text = *std::move(text);
  return RunBenchHost(options);
}

int RunProgram(int argument_count, char** arguments) {
  BenchHostOptions options;
  std::string scenario_file;
  std::string cut(kCutModeNames[0]);
  int64_t clock_offset_ns = 0;
  CLI::App program(
      "A host with a scenario's workload and fault hooks, which `cutover bench` starts. Production "
      "hosts run cutoverd.");
  program.add_option("--config", options.config_file, "A cutoverd configuration")->required();
  program.add_option("--scenario", scenario_file, "A copy of the scenario")->required();
  program
      .add_option("--scenario-origin", options.scenario.file_name,
                  "The file from which the scenario's relative paths start")
      ->required();
  program.add_option("--seed", options.scenario.seed, "Overrides the scenario's seed");
  program.add_option("--cut", cut, "The kind of cut")
      ->check(CLI::IsMember(std::vector<std::string>(kCutModeNames.begin(), kCutModeNames.end())));
  program.add_option("--clock-offset-ns", clock_offset_ns, "Added to the monotonic clock");
  program
      .add_option("--worker-threads", options.worker_thread_count,
                  "Threads that build and check memory")
      ->check(CLI::Range(1, 256));
  program.add_flag("--operator", options.scenario.has_operator, "An operator takes the steps");
  program.add_flag("--distributed", options.scenario.is_distributed,
                   "The run has several machines");
  try {
    program.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : 2;
  }
  options.cut_mode =
      static_cast<CutMode>(std::ranges::find(kCutModeNames, cut) - kCutModeNames.begin());
  options.clock_offset = Duration(clock_offset_ns);

  const absl::StatusOr<int> exit_status = LoadScenarioAndRun(scenario_file, options);
  if (exit_status.ok()) return *exit_status;
  std::cerr << "error: " << exit_status.status().message() << '\n';
  return absl::IsInvalidArgument(exit_status.status()) ? 2 : 1;
}

}  // namespace
}  // namespace cutover

int main(int argument_count, char** arguments) {
  return cutover::RunProgram(argument_count, arguments);
}
