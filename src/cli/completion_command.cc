#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command_tree.h"
#include "cli/commands.h"

namespace cutover {
namespace {

// The placeholders are the pattern of all command paths, and one `case` branch for each.
constexpr std::string_view kBashScript = R"script(_cutover() {{
  local command_path=cutover word candidates
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    case "$command_path/$word" in
      {}) command_path="$command_path/$word" ;;
    esac
  done
  case "$command_path" in
{}  esac
  COMPREPLY=($(compgen -W "$candidates" -- "${{COMP_WORDS[COMP_CWORD]}}"))
}}
complete -o default -F _cutover cutover
)script";

// Maps each command's path, such as "cutover/vm/list", to the words that may follow it.
using Candidates = std::map<std::string, std::vector<std::string>>;

Candidates CollectCandidates(const CLI::App& root) {
  Candidates candidates;
  std::vector<std::pair<const CLI::App*, std::string>> pending = {{&root, root.get_name()}};
  while (!pending.empty()) {
    const auto [command, path] = pending.back();
    pending.pop_back();
    for (const CLI::App* child : command->get_subcommands(nullptr)) {
      if (child->get_group().empty()) continue;
      candidates[path].push_back(child->get_name());
      pending.emplace_back(child, path + "/" + child->get_name());
    }
    for (const CLI::Option* option : command->get_options()) {
      for (const std::string& name : option->get_lnames()) candidates[path].push_back("--" + name);
    }
  }
  return candidates;
}

std::string GenerateScript(const CLI::App& root, std::string_view shell) {
  std::vector<std::string> paths;
  std::string branches;
  for (const auto& [path, words] : CollectCandidates(root)) {
    paths.push_back(path);
    branches += fmt::format("    {}) candidates='{}' ;;\n", path, absl::StrJoin(words, " "));
  }
  const std::string prologue =
      shell == "zsh" ? "autoload -U +X bashcompinit && bashcompinit\n" : "";
  return prologue + fmt::format(kBashScript, absl::StrJoin(paths, "|"), branches);
}

}  // namespace

void AddCompletionCommand(CommandTree& tree) {
  auto shell = std::make_shared<std::string>();
  CLI::App& root = tree.GetRoot();
  CLI::App& command = tree.AddCommand(root,
                                      {.name = "completion",
                                       .description = "Print a shell completion script",
                                       .example = "source <(cutover completion bash)",
                                       .uses_cluster = false},
                                      [shell, &root](const CommandContext& context) {
                                        const std::string script = GenerateScript(root, *shell);
                                        if (context.is_json) {
                                          PrintJson({{"script", script}});
                                        } else {
                                          std::cout << script;
                                        }
                                        return kExitSuccess;
                                      });
  command.add_option("SHELL", *shell, "The shell")
      ->required()
      ->transform(CLI::IsMember({"bash", "zsh"}, CLI::ignore_case));
}

}  // namespace cutover
