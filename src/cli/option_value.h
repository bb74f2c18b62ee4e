#pragma once

#include <absl/status/statusor.h>

#include <CLI/CLI.hpp>
#include <string>

namespace cutover {

// For an option's callback, where CLI11 turns the exception into a usage error.
template <typename Value>
Value GetOptionValue(const std::string& option, const absl::StatusOr<Value>& parsed) {
  if (!parsed.ok()) throw CLI::ValidationError(option, std::string(parsed.status().message()));
  return *parsed;
}

}  // namespace cutover
