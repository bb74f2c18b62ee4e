#include "cli/memory_option.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/units.h"

namespace cutover {

absl::StatusOr<uint64_t> ParseMemoryOption(const std::string& option, const std::string& text) {
  absl::StatusOr<uint64_t> size_bytes = ParseSize(text);
  if (!size_bytes.ok()) {
    return absl::InvalidArgumentError(option + ": " + std::string(size_bytes.status().message()));
  }
  if (double number = 0; absl::SimpleAtod(text, &number) && number > 0 && *size_bytes < kMiB) {
    return absl::InvalidArgumentError(
        fmt::format("{0}: {1} has no unit; write {1}MiB, or {1}B for bytes", option, text));
  }
  return size_bytes;
}

}  // namespace cutover
