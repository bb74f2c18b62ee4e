#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <memory>

#include "base/allowed_cores.h"
#include "base/check.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/option_value.h"
#include "cli/scenario_options.h"
#include "cli/simulate_swarm.h"
#include "runner/tuning.h"
#include "scenario/parser.h"
#include "simulator/simulation.h"

namespace cutover {
namespace {

constexpr uint32_t kMaxJobs = 1024;
constexpr uint64_t kMaxSeeds = uint64_t{1} << 62;

struct SimulateArguments {
  ScenarioOptions scenario;
  simulator::SimulationOptions simulation;
  LinkRates link_rates;
  swarm::SwarmOptions swarm{.seed_count = 1000};
  uint32_t job_count = std::min(CountAllowedCores(), kMaxJobs);
  uint32_t mutation = 0;
  bool is_swarm = false;
  bool is_tracing = false;
};

absl::StatusOr<int> SimulateSwarm(const SimulateArguments& arguments,
                                  const CommandContext& context) {
  swarm::SwarmOptions options = arguments.swarm;
  options.job_count = arguments.job_count;
  options.overrides.mutation = static_cast<Mutation>(arguments.mutation);
  std::string replay_flags;
  if (const std::optional<CutMode> cut_mode = arguments.scenario.cut_mode) {
    options.overrides.cut_mode = cut_mode;
    replay_flags += fmt::format(" --cut {}", kCutModeNames.at(static_cast<size_t>(*cut_mode)));
  }
  if (arguments.mutation != 0) replay_flags += fmt::format(" --mutation {}", arguments.mutation);
  if (arguments.is_tracing && context.is_json)
    return absl::InvalidArgumentError("--json does not apply to --swarm with --trace");
  if (arguments.is_tracing) return TraceSwarm(options);
  return RunSwarmCommand(options, replay_flags, context);
}

absl::StatusOr<int> SimulateScenario(const SimulateArguments& arguments,
                                     const CommandContext& context) {
  if (arguments.scenario.file.empty()) {
    return absl::InvalidArgumentError("simulate needs a scenario FILE, or --swarm");
  }
  absl::StatusOr<Scenario> scenario = LoadScenario(arguments.scenario.file);
  if (!scenario.ok()) return scenario.status();
  CUTOVER_RETURN_IF_ERROR(CheckHtmlFile(arguments.scenario.html_file));
  scenario->seed = arguments.scenario.seed.value_or(scenario->seed);
  CUTOVER_RETURN_IF_ERROR(OverrideLinkRates(arguments.link_rates, scenario->cluster));
  simulator::SimulationOptions options = arguments.simulation;
  options.cut_mode = arguments.scenario.cut_mode.value_or(options.cut_mode);
  options.thread_count = arguments.job_count;
  options.is_tracing = arguments.is_tracing;
  options.log = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  const absl::StatusOr<Report> report = simulator::Simulate(*std::move(scenario), options);
  if (!report.ok()) return report.status();
  return PrintReport(*report, context.is_json, arguments.scenario.html_file);
}

// Unlike CLI::Range, it refuses NaN.
std::string ValidateScale(const std::string& text) {
  double scale = 0;
  const bool is_valid = absl::SimpleAtod(text, &scale) && scale >= 0.0001 && scale <= 1;
  return is_valid ? "" : text + " is not a number from 0.0001 to 1";
}

void AddFabricOptions(CLI::App& command, CLI::Option* swarm, SimulateArguments& arguments) {
  for (CLI::Option* option : AddLinkRateOptions(command, "Links", arguments.link_rates))
    option->excludes(swarm);
  command
      .add_option_function<std::string>(
          "--buffer",
          [&fabric = arguments.simulation.fabric](const std::string& text) {
            fabric.queue_bytes = GetOptionValue("--buffer", ParseSize(text));
          },
          "Each link's queue (default: 4MiB)")
      ->group("Links")
      ->excludes(swarm);
  command
      .add_flag("--egress-only", arguments.simulation.fabric.limits_only_egress,
                "The rates limit only what hosts and racks send")
      ->group("Links")
      ->excludes(swarm);
  command
      .add_option_function<std::string>(
          "--noise",
          [&fabric = arguments.simulation.fabric](const std::string& text) {
            fabric.noise = GetOptionValue("--noise", ParseDuration(text));
          },
          "Median of a wandering delay on each host, which also pauses for ten times as long")
      ->group("Links")
      ->excludes(swarm);
}

void AddOptions(CLI::App& command, SimulateArguments& arguments) {
  CLI::Option* file = AddScenarioOptions(command, arguments.scenario);
  command
      .add_option("--jobs", arguments.job_count, "Threads or processes; no result depends on it")
      ->check(CLI::Range(1U, kMaxJobs));
  command.add_flag("--trace", arguments.is_tracing, "Print every event and decoded packet");
  CLI::Option* swarm =
      command
          .add_flag("--swarm", arguments.is_swarm, "Draw small fleets and dense faults from seeds")
          ->excludes(file, "--seed", "--html");
  const auto add_scale = [&](const char* name, double& scale, const char* description) {
    command.add_option(name, scale, description)->check(ValidateScale)->excludes(swarm);
  };
  add_scale("--traffic-scale", arguments.simulation.traffic_scale, "Multiplies the traffic rates");
  add_scale("--memory-scale", arguments.simulation.memory_scale,
            "Multiplies guest memory, dirty rates and migration bandwidth");
  AddFabricOptions(command, swarm, arguments);
  const auto add_swarm_option = [&]<typename Integer>(const char* name, Integer& value,
                                                      uint64_t min, uint64_t max,
                                                      const char* description) {
    command.add_option(name, value, description)
        ->check(CLI::Range(min, max))
        ->capture_default_str()
        ->needs(swarm);
  };
  add_swarm_option("--seeds", arguments.swarm.seed_count, 1, kMaxSeeds, "How many seeds to run");
  add_swarm_option("--first-seed", arguments.swarm.first_seed, 0, kMaxSeeds, "The first seed");
  add_swarm_option("--max-failures", arguments.swarm.max_failure_count, 1, UINT32_MAX,
                   "Stop once this many seeds have failed");
  command.get_option("--max-failures")->excludes("--trace");
  add_swarm_option("--mutation", arguments.mutation, 0, static_cast<uint64_t>(Mutation::kCount) - 1,
                   "Break the safety rule with this number, to see the checkers catch it");
}

}  // namespace

void AddSimulateCommand(CommandTree& tree) {
  auto arguments = std::make_shared<SimulateArguments>();
  CLI::App& command =
      tree.AddCommand(tree.GetRoot(),
                      {.name = "simulate",
                       .description = "Run a scenario, or a swarm of random ones, in virtual time",
                       .example = "cutover simulate scenarios/faults-at-peak.toml --seed 7\n"
                                  "cutover simulate --swarm --seeds 10000",
                       .uses_cluster = false},
                      [arguments](const CommandContext& context) {
                        return arguments->is_swarm ? SimulateSwarm(*arguments, context)
                                                   : SimulateScenario(*arguments, context);
                      });
  AddOptions(command, *arguments);
}

}  // namespace cutover
