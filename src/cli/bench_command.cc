#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <memory>

#include "base/check.h"
#include "base/toml_reader.h"
#include "bench/run_bench.h"
#include "cli/commands.h"
#include "cli/scenario_options.h"
#include "runner/status_callbacks.h"

namespace cutover {
namespace {

constexpr size_t kMinSecretLength = 16;
constexpr uint16_t kDefaultPort = 7000;

struct BenchOptions {
  ScenarioOptions scenario;
  std::string directory;
  bool skips_prefault = false;
  std::string machine_list;
  uint16_t port = kDefaultPort;
  std::string secret_file;
  std::string join_timeout = "2m";
  std::string silence_timeout = "15s";
  MachineSettings machines;
  LinkRates link_rates;
};

absl::Status ParseTimeout(const std::string& flag, const std::string& text, Duration& timeout) {
  const absl::StatusOr<Duration> duration = ParseDuration(text);
  if (!duration.ok()) return AddContext(flag, duration.status());
  if (*duration < 1s || *duration > 3600s) {
    return absl::InvalidArgumentError(fmt::format("{}: {} is not between 1s and 1h", flag, text));
  }
  timeout = *duration;
  return absl::OkStatus();
}

absl::StatusOr<MachineSettings> GetMachineSettings(const BenchOptions& options) {
  MachineSettings machines = options.machines;
  if (options.secret_file.empty()) return machines;
  absl::StatusOr<std::vector<HostPort>> addresses =
      ParseMachineList(options.machine_list, options.port);
  if (!addresses.ok()) return AddContext("--machines", addresses.status());
  machines.addresses = *std::move(addresses);
  const absl::StatusOr<std::string> secret = ReadTomlFile(options.secret_file);
  if (!secret.ok()) return AddContext("--secret-file", secret.status());
  machines.secret = std::string(absl::StripAsciiWhitespace(*secret));
  if (machines.secret.size() < kMinSecretLength) {
    return absl::InvalidArgumentError(
        fmt::format("--secret-file: the secret must have at least {} characters; create one with "
                    "`openssl rand -hex 32`",
                    kMinSecretLength));
  }
  CUTOVER_RETURN_IF_ERROR(
      ParseTimeout("--join-timeout", options.join_timeout, machines.join_timeout));
  CUTOVER_RETURN_IF_ERROR(
      ParseTimeout("--silence-timeout", options.silence_timeout, machines.silence_timeout));
  return machines;
}

absl::StatusOr<int> RunBenchCommand(const BenchOptions& options, const CommandContext& context) {
  const absl::StatusOr<std::string> text = ReadTomlFile(options.scenario.file);
  if (!text.ok()) return text.status();
  const absl::StatusOr<MachineSettings> machines = GetMachineSettings(options);
  if (!machines.ok()) return machines.status();
  const BenchSettings settings{.scenario = {.text = *text,
                                            .file_name = options.scenario.file,
                                            .seed = options.scenario.seed,
                                            .is_distributed = machines->GetCount() > 1,
                                            .link_rates = options.link_rates},
                               .cut_mode = options.scenario.cut_mode.value_or(CutMode::kUnaligned),
                               .directory = options.directory,
                               .should_prefault = !options.skips_prefault,
                               .machines = *machines};
  if (machines->index != 0) {
    CUTOVER_RETURN_IF_ERROR(JoinBench(settings));
    return kExitSuccess;
  }
  CUTOVER_RETURN_IF_ERROR(CheckHtmlFile(options.scenario.html_file));
  const absl::StatusOr<Report> report = RunBench(settings);
  if (!report.ok()) return report.status();
  return PrintReport(*report, context.is_json, options.scenario.html_file);
}

void AddMachineOptions(CLI::App& command, BenchOptions& options) {
  const std::string group = "Across machines (run the same command on each)";
  CLI::Option* list = command
                          .add_option("--machines", options.machine_list,
                                      "Every machine, as HOST or HOST:PORT, separated by commas")
                          ->type_name("LIST")
                          ->group(group);
  const auto add_option = [&](const std::string& name, auto& value,
                              const std::string& description) {
    return command.add_option(name, value, description)->needs(list)->group(group);
  };
  list->needs(add_option("--machine-index", options.machines.index,
                         "This machine's index in the list. Machine 0 prints the report"));
  list->needs(add_option("--secret-file", options.secret_file,
                         "A file with the secret that authenticates the machines")
                  ->check(CLI::ExistingFile));
  add_option("--port", options.port,
             "The first of the consecutive TCP and UDP ports that a machine uses")
      ->capture_default_str();
  add_option("--listen", options.machines.listen_address,
             "The address to listen on. Default: this machine's entry in the list");
  add_option("--join-timeout", options.join_timeout, "How long machines wait for each other")
      ->capture_default_str();
  add_option("--silence-timeout", options.silence_timeout,
             "After this much silence a machine counts as dead, and its hosts are fenced")
      ->capture_default_str();
  command
      .add_flag("--dedicated-first", options.machines.is_first_dedicated,
                "Machine 0 has the coordinator and every etcd member, and no host")
      ->needs(list)
      ->group(group);
}

}  // namespace

void AddBenchCommand(CommandTree& tree) {
  const auto options = std::make_shared<BenchOptions>();
  CLI::App& command = tree.AddCommand(
      tree.GetRoot(),
      {.name = "bench",
       .description =
           "Runs a scenario on real host processes and etcd, and checks promises P1 to P5.",
       .example = "cutover bench scenarios/smoke.toml\n"
                  "cutover bench scenarios/rack-drain.toml --json --seed 7 --html report.html\n"
                  "cutover bench scenarios/rack-drain.toml --machines m0,m1,m2 --machine-index 1 "
                  "--secret-file secret",
       .uses_cluster = false},
      [options](const CommandContext& context) { return RunBenchCommand(*options, context); });
  AddScenarioOptions(command, options->scenario)->required();
  command
      .add_option("--directory", options->directory,
                  "Keep the logs and configuration here, instead of in a temporary directory")
      ->type_name("DIR");
  command.add_flag("--no-prefault", options->skips_prefault,
                   "Run the hosts with memory_reserve = 0");
  AddLinkRateOptions(command, "The network's rates (they set the report's limit, and slow nothing)",
                     options->link_rates);
  AddMachineOptions(command, *options);
}

}  // namespace cutover
