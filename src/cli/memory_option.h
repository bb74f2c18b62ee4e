#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>

namespace cutover {

// ParseSize for the value of `option`. It refuses a number below 1 MiB that has no unit, since
// other tools would read that as mebibytes.
absl::StatusOr<uint64_t> ParseMemoryOption(const std::string& option, const std::string& text);

}  // namespace cutover
