#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace cutover {

enum class Role : uint8_t { kHost, kOperator, kEtcd, kReader, kGuest };

// The subject of a certificate, stored in its one SAN URI of the form cutover://ROLE/NAME.
struct Identity {
  Role role = Role::kHost;
  // 1 to 64 letters, digits, '.', '_', '-' or '@'.
  std::string name;

  bool operator==(const Identity&) const = default;
};

inline constexpr std::string_view kIdentityUriPrefix = "cutover://";

std::string_view GetRoleName(Role role);
std::string FormatIdentityUri(const Identity& identity);
absl::StatusOr<Identity> ParseIdentityUri(std::string_view uri);

}  // namespace cutover
