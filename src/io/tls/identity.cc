#include "tls/identity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace cutover {
namespace {

constexpr std::array<std::string_view, 5> kRoleNames = {"host", "operator", "etcd", "reader",
                                                        "guest"};
constexpr size_t kMaxNameLength = 64;
constexpr size_t kMaxQuotedLength = 128;

bool IsValidName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength &&
         std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) ||
                  std::string_view("._-@").find(character) != std::string_view::npos;
         });
}

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

std::string FormatIdentityUri(const Identity& identity) {
  return fmt::format("{}{}/{}", kIdentityUriPrefix, GetRoleName(identity.role), identity.name);
}

absl::StatusOr<Identity> ParseIdentityUri(std::string_view uri) {
  for (size_t index = 0; index < kRoleNames.size(); ++index) {
    const auto role = static_cast<Role>(index);
    const std::string prefix = FormatIdentityUri({role, ""});
    if (uri.starts_with(prefix) && IsValidName(uri.substr(prefix.size()))) {
      return Identity{role, std::string(uri.substr(prefix.size()))};
    }
  }
  return absl::InvalidArgumentError(
      fmt::format("identity \"{}\" is not cutover://ROLE/NAME with ROLE one of {} and "
                  "a NAME of 1 to {} letters, digits, '.', '_', '-' or '@'",
                  absl::CHexEscape(std::string(uri.substr(0, kMaxQuotedLength))),
                  fmt::join(kRoleNames, ", "), kMaxNameLength));
}

}  // namespace cutover
