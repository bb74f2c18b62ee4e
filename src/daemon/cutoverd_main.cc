#include <CLI/CLI.hpp>
#include <iostream>

#include "daemon/run_daemon.h"

namespace cutover {
namespace {

constexpr int kExitBadInput = 2;

int RunProgram(int argument_count, char** arguments) {
  CLI::App program(
      "Runs one Cutover host. On SIGTERM it moves its VMs to other hosts before it exits.",
      "cutoverd");
  program.footer("Example:\n  cutoverd --config /etc/cutover/cutoverd.toml");
  program.set_version_flag("--version", "cutoverd " CUTOVER_VERSION);
  std::string config_file;
  bool is_check = false;
  program.add_option("--config", config_file, "TOML configuration")->type_name("FILE")->required();
  program.add_flag("--check", is_check, "Print the configuration with its defaults, and exit");
  try {
    program.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : kExitBadInput;
  }
  const absl::StatusOr<DaemonConfig> config = LoadDaemonConfig(config_file);
  if (!config.ok()) {
    std::cerr << "error: " << config.status().message() << '\n';
    return kExitBadInput;
  }
  if (is_check) {
    std::cout << FormatDaemonConfig(*config);
    return 0;
  }
  const SteadyClock clock;
  EventLoop loop(clock);
  return RunDaemon(loop, *config);
}

}  // namespace
}  // namespace cutover

int main(int argument_count, char** arguments) {
  return cutover::RunProgram(argument_count, arguments);
}
