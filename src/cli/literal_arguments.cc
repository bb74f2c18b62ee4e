#include "cli/literal_arguments.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace cutover {
namespace {

// Follows a closing bracket while CLI11 parses. No argument of a process can contain it.
constexpr char kBracketGuard = '\0';

bool IsIntegerOption(const CLI::Option& option) {
  const std::string type_name = option.get_type_name();
  const std::string base_name = type_name.substr(0, type_name.find(':'));
  return base_name == "UINT" || base_name == "INT" || base_name == "N";
}

std::string RemoveBracketGuard(std::string text) {
  if (text.ends_with(kBracketGuard)) text.pop_back();
  return text;
}

std::string NormalizeInteger(const std::string& guarded_text) {
  std::string text = RemoveBracketGuard(guarded_text);
  // CommandTree refuses an empty value.
  if (text.empty()) return text;
  uint64_t value = 0;
  if (!std::ranges::all_of(text, absl::ascii_isdigit) || !absl::SimpleAtoi(text, &value))
    throw CLI::ValidationError("'" + text + "' is not a decimal integer from 0 to 2^64 - 1");
  return std::to_string(value);
}

void AddTransforms(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_max() == 0) continue;
    if (IsIntegerOption(*option)) {
      option->transform(NormalizeInteger);
    } else {
      option->transform(RemoveBracketGuard);
    }
  }
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) AddTransforms(*subcommand);
}

}  // namespace

void ParseLiteralArguments(CLI::App& program, std::span<const char* const> arguments) {
  AddTransforms(program);
  std::vector<std::string> reversed(arguments.rbegin(), arguments.rend());
  if (!reversed.empty()) reversed.pop_back();
  for (std::string& argument : reversed) {
    if (argument.ends_with(']')) argument += kBracketGuard;
  }
  program.parse(reversed);
}

}  // namespace cutover
