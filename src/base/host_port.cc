#include "base/host_port.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace cutover {
namespace {

constexpr size_t kMaxHostBytes = 253;

bool IsValidName(std::string_view name) {
  return !name.empty() && name.size() <= kMaxHostBytes &&
         std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
                  character == '_';
         });
}

bool IsValidHost(std::string_view host) {
  if (host.size() > 2 && host.front() == '[' && host.back() == ']') {
    const std::string_view address = host.substr(1, host.size() - 2);
    const size_t zone_start = address.find('%');
    in6_addr parsed{};
    return inet_pton(AF_INET6, std::string(address.substr(0, zone_start)).c_str(), &parsed) == 1 &&
           address.find('\0') == std::string_view::npos &&
           (zone_start == std::string_view::npos || IsValidName(address.substr(zone_start + 1)));
  }
  return IsValidName(host);
}

}  // namespace

std::string HostPort::GetBareHost() const {
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

std::string HostPort::Format() const { return fmt::format("{}:{}", host, port); }

absl::StatusOr<HostPort> ParseHostPort(std::string_view address) {
  if (const size_t colon = address.rfind(':'); colon != std::string_view::npos) {
    HostPort result = {.host = std::string(address.substr(0, colon))};
    const std::string_view port = address.substr(colon + 1);
    const auto [end, error] = std::from_chars(port.begin(), port.end(), result.port);
    if (error == std::errc() && end == port.end() && IsValidHost(result.host)) return result;
  }
  return absl::InvalidArgumentError(
      fmt::format("\"{}\" is not HOST:PORT, such as \"10.0.0.5:7400\" or \"[2001:db8::5]:7400\"",
                  absl::CHexEscape(std::string(address.substr(0, kMaxHostBytes)))));
}

absl::StatusOr<std::string> ParseHost(std::string_view host) {
  if (IsValidHost(host)) return std::string(host);
  std::string bracketed = fmt::format("[{}]", host);
  if (IsValidHost(bracketed)) return bracketed;
  return absl::InvalidArgumentError(
      fmt::format("\"{}\" is not a DNS name or an IP address with no port",
                  absl::CHexEscape(std::string(host.substr(0, kMaxHostBytes)))));
}

}  // namespace cutover
