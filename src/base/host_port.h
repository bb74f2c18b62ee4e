#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace cutover {

struct HostPort {
  // A DNS name, an IPv4 address, or an IPv6 address in canonical form and in brackets.
  std::string host;
  uint16_t port = 0;

  // `host` without its brackets.
  std::string GetBareHost() const;
  std::string Format() const;
};

// Parses HOST:PORT or [IPV6]:PORT, without resolving it.
absl::StatusOr<HostPort> ParseHostPort(std::string_view address);

// Parses a host with no port. An IPv6 address may lack its brackets, which the result has.
absl::StatusOr<std::string> ParseHost(std::string_view host);

}  // namespace cutover
