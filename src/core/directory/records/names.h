#pragma once

#include <absl/status/status.h>

#include <cstddef>
#include <set>
#include <string>
#include <string_view>

namespace cutover {

inline constexpr size_t kMaxNameBytes = 63;

// A name has 1 to kMaxNameBytes ASCII letters, digits, '.', '_' and '-', and starts with a letter
// or a digit, so it is safe in keys, paths, labels and certificates. `kind` ("VM", "host") is for
// the InvalidArgument message.
absl::Status ValidateName(std::string_view kind, std::string_view name);

// For a message: the first few of `names`, and how many more there are.
std::string JoinNames(const std::set<std::string>& names);

}  // namespace cutover
