#include "cli/memory_option.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"

namespace cutover {

absl::StatusOr<uint64_t> ParseMemoryOption(const std::string& option, const std::string& text) {
  absl::StatusOr<uint64_t> size_bytes = ParseSize(text);
  if (!size_bytes.ok()) {
    return absl::InvalidArgumentError(option + ": " + std::string(size_bytes.status().message()));
  }
  // Spaces of any kind may follow the number.
  const size_t number_end = text.find_last_of("0123456789") + 1;
  const bool has_unit = std::ranges::any_of(text.substr(number_end), absl::ascii_isalpha);
  const bool is_zero = text.find_first_of("123456789") == std::string::npos;
  if (!has_unit && !is_zero && *size_bytes < kMiB) {
    return absl::InvalidArgumentError(
        fmt::format("{0}: {1} has no unit; write {1}MiB, or {1}B for bytes", option,
                    text.substr(0, number_end)));
  }
  return size_bytes;
}

}  // namespace cutover
