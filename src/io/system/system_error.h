#pragma once

#include <absl/status/status.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>

namespace cutover {

// A status that says that `operation` failed with `error_number`.
inline absl::Status MakeSystemError(std::string_view operation, int error_number = errno) {
  return absl::UnavailableError("cannot " + std::string(operation) + ": " +
                                std::generic_category().message(error_number));
}

}  // namespace cutover
