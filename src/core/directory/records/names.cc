#include "directory/records/names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <vector>

namespace cutover {

absl::Status ValidateName(std::string_view kind, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameBytes && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "invalid {} name '{}{}': expected 1 to {} ASCII letters, digits, '.', '_' or '-', starting "
      "with a letter or a digit",
      kind, absl::CHexEscape(std::string(name.substr(0, kMaxNameBytes))),
      name.size() > kMaxNameBytes ? "..." : "", kMaxNameBytes));
}

std::string JoinNames(const std::set<std::string>& names) {
  constexpr size_t kMaxListedCount = 8;
  std::vector<std::string> listed(names.begin(), names.end());
  if (listed.size() > kMaxListedCount) {
    listed.resize(kMaxListedCount);
    listed.push_back(fmt::format("and {} more", names.size() - kMaxListedCount));
  }
  return fmt::format("{}", fmt::join(listed, ", "));
}

}  // namespace cutover
