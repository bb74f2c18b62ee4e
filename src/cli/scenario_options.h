#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cli/command_tree.h"
#include "migration/migration_options.h"
#include "report/report.h"
#include "scenario/link_rates.h"

namespace cutover {

// What the commands that run a scenario have in common.
struct ScenarioOptions {
  std::string file;
  std::optional<uint64_t> seed;
  std::string html_file;
  std::optional<CutMode> cut_mode;
};

// Adds FILE, --seed, --html and --cut. Returns FILE, which is not yet required.
CLI::Option* AddScenarioOptions(CLI::App& command, ScenarioOptions& options);

// Adds --host-rate, --uplink-rate and, with `has_named_rates`, --slow under the heading `group`.
std::vector<CLI::Option*> AddLinkRateOptions(CLI::App& command, const std::string& group,
                                             LinkRates& rates, bool has_named_rates = true);

// InvalidArgument if `html_file` is given and cannot be written. Call it before a long run.
absl::Status CheckHtmlFile(const std::string& html_file);
absl::Status WriteHtmlFile(const std::string& html_file, const std::string& page);

// Prints the report as JSON or text, writes its page if `html_file` is given, and returns the exit
// status.
absl::StatusOr<int> PrintReport(const Report& report, bool is_json, const std::string& html_file);

}  // namespace cutover
