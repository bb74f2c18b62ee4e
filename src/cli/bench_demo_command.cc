#include <fmt/format.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "base/allowed_cores.h"
#include "base/check.h"
#include "bench/demo_scenario.h"
#include "bench/memory_fit.h"
#include "bench/run_bench.h"
#include "cli/commands.h"
#include "cli/scenario_options.h"
#include "native_guest/linux_platform.h"
#include "report/render.h"
#include "report/verdict.h"

namespace cutover {
namespace {

void PrintComparison(const Report& unaligned, const Report& one_sided) {
  const auto create_row = [&](const std::string& name, const auto& get_count) {
    return std::vector{name, FormatCount(get_count(unaligned)), FormatCount(get_count(one_sided))};
  };
  std::cout << "\nThe same drain with each kind of cut:\n\n" << std::flush;
  PrintTable({
      {"", "Cutover", "one-sided snapshot"},
      create_row("VMs moved", [](const Report& report) { return report.migrations.completed; }),
      create_row("operations acknowledged",
                 [](const Report& report) { return report.operations.acknowledged; }),
      create_row("notifications lost",
                 [](const Report& report) { return report.violations.lost_notifications; }),
      create_row("writes lost", [](const Report& report) { return report.violations.lost_writes; }),
      create_row("channels in a wrong state",
                 [](const Report& report) { return report.violations.channel_state; }),
      create_row("violations of any kind",
                 [](const Report& report) { return report.violations.GetTotal(); }),
  });
}

absl::StatusOr<int> RunDemo(const CommandContext& context) {
  const absl::Status native_support = CheckNativeGuestSupport();
  if (!native_support.ok()) {
    std::cerr << "The guests are simulated, because native ones cannot run here: "
              << native_support.message() << "\n";
  }
  BenchSettings settings{
      .scenario = {.text = CreateDemoScenario(CountAllowedCores(), GetAvailableMemory(),
                                              native_support.ok()),
                   .file_name = "demo"},
      .should_prefault = true};
  std::cerr << "Draining a rack while peers notify, write, close and rebind.\n";
  const absl::StatusOr<Report> unaligned = RunBench(settings);
  if (!unaligned.ok()) return unaligned.status();
  if (!context.is_json) CUTOVER_RETURN_IF_ERROR(PrintReport(*unaligned, false, "").status());

  std::cerr << "\nDraining it again with an ordinary, one-sided snapshot that ignores the peers.\n";
  settings.cut_mode = CutMode::kOneSided;
  const absl::StatusOr<Report> one_sided = RunBench(settings);
  if (!one_sided.ok()) return one_sided.status();
  if (context.is_json) {
    PrintJson({{"unaligned", nlohmann::ordered_json::parse(RenderJson(*unaligned))},
               {"one_sided", nlohmann::ordered_json::parse(RenderJson(*one_sided))}});
  } else {
    PrintComparison(*unaligned, *one_sided);
  }
  return GetExitStatus(*unaligned);
}

}  // namespace

void AddDemoCommand(CommandTree& tree) {
  tree.AddCommand(
      tree.GetRoot(),
      {.name = "demo",
       .description = "Drains a rack that is sized to this machine, and then shows what a "
                      "one-sided snapshot loses in the same drain.",
       .example = "cutover demo",
       .uses_cluster = false},
      RunDemo);
}

}  // namespace cutover
