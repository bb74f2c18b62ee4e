#include "base/host_port.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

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

// Spells an IPv6 address as inet_ntop does, since gRPC compares that text with a certificate's.
std::optional<std::string> NormalizeHost(std::string_view host) {
  if (host.size() <= 2 || host.front() != '[' || host.back() != ']') {
    return IsValidName(host) ? std::optional<std::string>(host) : std::nullopt;
  }
  const std::string_view address = host.substr(1, host.size() - 2);
  const size_t zone_start = std::min(address.find('%'), address.size());
  const std::string_view zone = address.substr(zone_start);
  in6_addr parsed{};
  if (inet_pton(AF_INET6, std::string(address.substr(0, zone_start)).c_str(), &parsed) != 1 ||
      address.find('\0') != std::string_view::npos ||
      (!zone.empty() && !IsValidName(zone.substr(1)))) {
    return std::nullopt;
  }
  std::array<char, INET6_ADDRSTRLEN> text{};
  return fmt::format("[{}{}]", inet_ntop(AF_INET6, &parsed, text.data(), text.size()), zone);
}

}  // namespace

std::string HostPort::GetBareHost() const {
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

std::string HostPort::Format() const { return fmt::format("{}:{}", host, port); }

absl::StatusOr<HostPort> ParseHostPort(std::string_view address) {
  if (const size_t colon = address.rfind(':'); colon != std::string_view::npos) {
    const std::optional<std::string> host = NormalizeHost(address.substr(0, colon));
    HostPort result = {.host = host.value_or("")};
    const std::string_view port = address.substr(colon + 1);
    const auto [end, error] = std::from_chars(port.begin(), port.end(), result.port);
    if (error == std::errc() && end == port.end() && host.has_value()) return result;
  }
  return absl::InvalidArgumentError(
      fmt::format("\"{}\" is not HOST:PORT, such as \"10.0.0.5:7400\" or \"[2001:db8::5]:7400\"",
                  absl::CHexEscape(std::string(address.substr(0, kMaxHostBytes)))));
}

absl::StatusOr<std::string> ParseHost(std::string_view host) {
  for (const std::string& text : {std::string(host), fmt::format("[{}]", host)}) {
    if (std::optional<std::string> normalized = NormalizeHost(text)) return *std::move(normalized);
  }
  return absl::InvalidArgumentError(
      fmt::format("\"{}\" is not a DNS name or an IP address with no port",
                  absl::CHexEscape(std::string(host.substr(0, kMaxHostBytes)))));
}

}  // namespace cutover
