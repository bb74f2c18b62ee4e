#pragma once

#include <absl/status/statusor.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <string>

#include "cli/output.h"

namespace cutover {

// The options that commands share.
struct CommandContext {
  // --cluster, or else CUTOVER_CLUSTER. Not empty if the command uses a cluster.
  std::string cluster_directory;
  bool is_json = false;
};

// Returns the exit status, or an error for the frame to print and map with GetExitStatus.
using CommandHandler = std::function<absl::StatusOr<int>(const CommandContext&)>;

struct CommandSpec {
  std::string name;
  std::string description;
  // One or more command lines for --help, separated by '\n'.
  std::string example;
  bool uses_cluster = true;
};

// The commands of one program. Only the innermost command on the command line runs, and an
// argument that it does not take is an error at any level.
class CommandTree {
 public:
  explicit CommandTree(const CommandSpec& program);

  CLI::App& GetRoot() { return root_; }

  // Adds a command with --json and --cluster. The caller adds its other options to the result, and
  // binds them to state that `handler` owns. Without a handler, the command requires a subcommand.
  CLI::App& AddCommand(CLI::App& parent, const CommandSpec& spec, CommandHandler handler = nullptr);

  // Parses the arguments, runs the command, and returns the exit status.
  int Run(int argument_count, const char* const* arguments);

 private:
  struct Command {
    CommandHandler handler;
    bool uses_cluster = false;
  };

  void AddSharedOptions(CLI::App& command, const CommandSpec& spec);
  absl::StatusOr<int> ParseAndRun(int argument_count, const char* const* arguments);
  absl::StatusOr<int> RunSelectedCommand();

  CLI::App root_;
  CommandContext context_;
  std::map<const CLI::App*, Command> commands_;
};

}  // namespace cutover
