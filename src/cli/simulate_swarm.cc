#include "cli/simulate_swarm.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <nlohmann/json.hpp>

namespace cutover {
namespace {

using Json = nlohmann::ordered_json;

template <typename Names, typename Counts>
Json ZipCounts(const Names& names, const Counts& counts) {
  Json object = Json::object();
  for (size_t index = 0; index < names.size(); ++index)
    object[std::string(names[index])] = counts[index];
  return object;
}

Json ConvertToJson(const swarm::Statistics& statistics) {
  const auto& outcomes = statistics.outcome_counts;
  return {{"seeds", statistics.seed_count},
          {"seeds_run_twice", statistics.repeated_seed_count},
          {"events", statistics.event_count},
          {"virtual_seconds", statistics.virtual_us / 1'000'000},
          {"guest_calls", statistics.completion_count},
          {"api_calls", statistics.api_reply_count},
          {"refused_api_calls", statistics.refused_call_count},
          {"operator_answers", statistics.operator_answer_count},
          {"restores", statistics.restore_count},
          {"lost_vms", statistics.lost_vm_count},
          {"migrations",
           {{"completed", outcomes[v1::MIGRATION_OUTCOME_COMPLETED]},
            {"aborted", outcomes[v1::MIGRATION_OUTCOME_ABORTED]},
            {"refused", outcomes[v1::MIGRATION_OUTCOME_REFUSED]},
            {"reclaimed", outcomes[v1::MIGRATION_OUTCOME_RECLAIMED]}}},
          {"faults", ZipCounts(swarm::kFaultNames, statistics.fault_counts)},
          {"coverage", ZipCounts(kCounterNames, statistics.counters.values)}};
}

void PrintCounts(const Json& summary) {
  std::vector<std::vector<std::string>> rows = {{"QUANTITY", "COUNT"}};
  for (const auto& [key, value] : summary.items()) {
    if (!value.is_object()) {
      rows.push_back({key, value.dump()});
      continue;
    }
    for (const auto& [name, count] : value.items())
      rows.push_back({key + "." + name, count.dump()});
  }
  PrintTable(rows);
}

}  // namespace

absl::StatusOr<int> RunSwarmCommand(swarm::SwarmOptions options, const std::string& replay_flags,
                                    const CommandContext& context) {
  if (isatty(STDERR_FILENO) != 0) {
    options.on_progress = [total = options.seed_count](uint64_t count) {
      fmt::print(stderr, "{} of {} seeds\r", count, total);
    };
  }
  const absl::StatusOr<swarm::SwarmResult> result = swarm::RunSwarm(options);
  if (!result.ok()) return result.status();
  Json summary = ConvertToJson(result->statistics);
  if (!context.is_json) PrintCounts(summary);
  summary["failures"] = Json::array();
  for (const auto& [seed, reason] : result->failures) {
    const std::string replay = fmt::format(
        "cutover simulate --swarm --first-seed {} --seeds 1{} --trace", seed, replay_flags);
    fmt::print(stderr, "seed {} failed: {}\n  replay: {}\n", seed, reason, replay);
    summary["failures"].push_back({{"seed", seed}, {"reason", reason}, {"replay", replay}});
  }
  if (context.is_json) PrintJson(summary);
  return result->failures.empty() ? kExitSuccess : kExitFailure;
}

int TraceSwarm(const swarm::SwarmOptions& options) {
  // Flushed line by line, so that the trace survives a failed CUTOVER_CHECK.
  const auto print_line = [](std::string_view line) {
    fmt::print("{}\n", line);
    std::fflush(stdout);
  };
  for (uint64_t index = 0; index < options.seed_count; ++index) {
    const uint64_t seed = options.first_seed + index;
    const std::string violation = swarm::RunSeed(seed, options.overrides, print_line).violation;
    print_line(
        fmt::format("seed {} {}{}", seed, violation.empty() ? "passed" : "failed: ", violation));
    if (!violation.empty()) return kExitFailure;
  }
  return kExitSuccess;
}

}  // namespace cutover
