#include "cli/scenario_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <iostream>

#include "base/check.h"
#include "cli/option_value.h"
#include "report/render.h"
#include "report/verdict.h"
#include "runner/tuning.h"

namespace cutover {
namespace {

absl::Status DescribeHtmlError(const std::string& html_file) {
  return absl::InvalidArgumentError(
      fmt::format("--html: cannot write {}: {}", html_file, std::strerror(errno)));
}

}  // namespace

CLI::Option* AddScenarioOptions(CLI::App& command, ScenarioOptions& options) {
  command
      .add_option_function<std::string>(
          "--seed",
          [&options](const std::string& text) {
            if (!absl::SimpleAtoi(text, &options.seed.emplace())) {
              throw CLI::ValidationError("--seed", text + " is not an integer from 0 to 2^64 - 1");
            }
          },
          "Overrides the scenario's seed")
      ->type_name("N");
  command
      .add_option("--html", options.html_file, "Also write the report as one self-contained page")
      ->type_name("FILE");
  command
      .add_option_function<std::string>(
          "--cut",
          [&options](const std::string& name) {
            options.cut_mode = static_cast<CutMode>(std::ranges::find(kCutModeNames, name) -
                                                    kCutModeNames.begin());
          },
          "The kind of cut. one-sided ignores peers, to show what is then lost")
      ->transform(CLI::IsMember(
          std::vector<std::string>(kCutModeNames.begin(), kCutModeNames.end()), CLI::ignore_case));
  return command.add_option("FILE", options.file, "The scenario, a TOML file");
}

std::vector<CLI::Option*> AddLinkRateOptions(CLI::App& command, const std::string& group,
                                             LinkRates& rates, bool has_named_rates) {
  const auto add_rate = [&](const char* name, uint64_t& rate, const char* description) {
    const auto set_rate = [name, &rate](const std::string& text) {
      rate = GetOptionValue(name, ParseBandwidthLimit(text));
    };
    return command.add_option_function<std::string>(name, set_rate, description)
        ->type_name("RATE")
        ->group(group);
  };
  const auto add_named_rates = [&rates](const std::vector<std::string>& entries) {
    for (const std::string& entry : entries) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(entry, '=');
      rates.named_rates[parts.first] = GetOptionValue("--slow", ParseBandwidthLimit(parts.second));
    }
  };
  std::vector<CLI::Option*> options = {
      add_rate("--host-rate", rates.host_rate, "Each host's link, such as 10Gbit/s"),
      add_rate("--uplink-rate", rates.uplink_rate, "Each rack's uplink")};
  if (!has_named_rates) return options;
  options.push_back(
      command
          .add_option_function<std::vector<std::string>>(
              "--slow", add_named_rates,
              "Another rate for one host or uplink, such as r1h0=1Gbit/s or rack1=5Gbit/s")
          ->type_name("NAME=RATE")
          ->allow_extra_args(false)
          ->group(group));
  return options;
}

absl::Status CheckHtmlFile(const std::string& html_file) {
  if (html_file.empty()) return absl::OkStatus();
  const bool did_exist = access(html_file.c_str(), F_OK) == 0;
  if (!std::ofstream(html_file, std::ios::app)) return DescribeHtmlError(html_file);
  if (!did_exist) unlink(html_file.c_str());
  return absl::OkStatus();
}

absl::Status WriteHtmlFile(const std::string& html_file, const std::string& page) {
  if (!(std::ofstream(html_file) << page << std::flush)) return DescribeHtmlError(html_file);
  return absl::OkStatus();
}

absl::StatusOr<int> PrintReport(const Report& report, bool is_json, const std::string& html_file) {
  std::cout << (is_json ? RenderJson(report) : RenderText(report, isatty(STDOUT_FILENO) == 1))
            << std::flush;
  if (!html_file.empty()) CUTOVER_RETURN_IF_ERROR(WriteHtmlFile(html_file, RenderHtml(report)));
  return GetExitStatus(report);
}

}  // namespace cutover
