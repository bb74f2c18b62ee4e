#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace cutover {

// CLI::App::parse without two of its conversions: it reads "010" as octal, and splits "[a,b]" into
// a list. Here every integer is decimal, and text stays as it is. An option is an integer if its
// type name is CLI11's for one, or "N". `arguments` begins with the program's name.
void ParseLiteralArguments(CLI::App& program, std::span<const char* const> arguments);

}  // namespace cutover
