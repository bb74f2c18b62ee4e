#include "cli/command_tree.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "cli/literal_arguments.h"

namespace cutover {
namespace {

// Refuses each argument of `command` that `selected`, which is it or a subcommand of it, would
// ignore. Options of one name share their variable. An empty value would act as the default.
absl::Status CheckArguments(const CLI::App& command, const CLI::App& selected) {
  for (const CLI::Option* option : command.parse_order()) {
    const std::string name = option->get_name();
    if (option->nonpositional() && std::ranges::count(option->results(), "") > 0) {
      return absl::InvalidArgumentError(fmt::format("{}: the value is empty", name));
    }
    if (&command == &selected) continue;
    const CLI::Option* namesake = selected.get_option_no_throw(name);
    if (namesake == nullptr) {
      return absl::InvalidArgumentError(
          fmt::format("{} does not apply to the subcommand '{}'",
                      option->nonpositional() ? name : name + " " + option->results().front(),
                      selected.get_name()));
    }
    if (!namesake->empty() && namesake->results() != option->results()) {
      return absl::InvalidArgumentError(fmt::format("{} is given twice, as {} and {}", name,
                                                    option->results().front(),
                                                    namesake->results().front()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

CommandTree::CommandTree(const CommandSpec& program) : root_(program.description, program.name) {
  AddSharedOptions(root_, program);
  root_.set_version_flag("--version", fmt::format("{} {}", program.name, CUTOVER_VERSION));
}

CLI::App& CommandTree::AddCommand(CLI::App& parent, const CommandSpec& spec,
                                  CommandHandler handler) {
  CLI::App& command = *parent.add_subcommand(spec.name, spec.description);
  AddSharedOptions(command, spec);
  if (handler) commands_[&command] = {std::move(handler), spec.uses_cluster};
  return command;
}

void CommandTree::AddSharedOptions(CLI::App& command, const CommandSpec& spec) {
  CUTOVER_CHECK(!spec.example.empty());
  command.footer("Example:\n  " + absl::StrReplaceAll(spec.example, {{"\n", "\n  "}}));
  // With at most one subcommand, an argument such as a VM named "list" stays an argument.
  command.require_subcommand(0, 1);
  command.add_flag("--json", context_.is_json, "Print the result as JSON");
  if (spec.uses_cluster) {
    command
        .add_option("--cluster", context_.cluster_directory,
                    "Directory with the cluster's endpoints and client certificate "
                    "(default: $CUTOVER_CLUSTER)")
        ->type_name("DIR");
  }
}

int CommandTree::Run(int argument_count, const char* const* arguments) {
  const absl::StatusOr<int> exit_status =
      IsInheritedDescriptor(STDOUT_FILENO)
          ? ParseAndRun(argument_count, arguments)
          : absl::InternalError("cannot write to standard output: it is closed");
  if (!exit_status.ok()) {
    PrintError(exit_status.status());
    return GetExitStatus(exit_status.status());
  }
  const absl::Status output_status = FlushOutput();
  if (output_status.ok()) return *exit_status;
  PrintError(output_status);
  return std::max(*exit_status, kExitFailure);
}

absl::StatusOr<int> CommandTree::ParseAndRun(int argument_count, const char* const* arguments) {
  try {
    ParseLiteralArguments(root_, {arguments, static_cast<size_t>(argument_count)});
  } catch (const CLI::ParseError& error) {
    return root_.exit(error) == 0 ? kExitSuccess : kExitBadInput;
  }
  return RunSelectedCommand();
}

absl::StatusOr<int> CommandTree::RunSelectedCommand() {
  const CLI::App* selected = &root_;
  while (!selected->get_subcommands().empty()) selected = selected->get_subcommands().front();
  const auto command = commands_.find(selected);
  if (command == commands_.end()) {
    return absl::InvalidArgumentError("a subcommand is required\n\n" + root_.help());
  }
  for (const CLI::App* level = selected; level != nullptr; level = level->get_parent()) {
    CUTOVER_RETURN_IF_ERROR(CheckArguments(*level, *selected));
  }
  if (command->second.uses_cluster && context_.cluster_directory.empty()) {
    const char* directory = std::getenv("CUTOVER_CLUSTER");  // NOLINT(concurrency-mt-unsafe)
    if (directory == nullptr || *directory == '\0') {
      return absl::InvalidArgumentError("no cluster: pass --cluster DIR or set CUTOVER_CLUSTER");
    }
    context_.cluster_directory = directory;
  }
  return command->second.handler(context_);
}

}  // namespace cutover
