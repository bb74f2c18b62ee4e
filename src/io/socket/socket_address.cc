#include "socket/socket_address.h"

#include <fmt/format.h>
#include <netdb.h>

#include <array>
#include <cstring>

#include "base/host_port.h"
#include "system/file_descriptor.h"

namespace cutover {

absl::StatusOr<SocketAddress> SocketAddress::Resolve(std::string_view text, int family,
                                                     Lookup lookup) {
  const absl::StatusOr<HostPort> parsed = ParseHostPort(text);
  if (!parsed.ok()) return parsed.status();

  const addrinfo hints{
      .ai_flags = AI_V4MAPPED | (lookup == Lookup::kNumericOnly ? AI_NUMERICHOST : 0),
      .ai_family = family,
      .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  const int error = getaddrinfo(parsed->GetBareHost().c_str(), nullptr, &hints, &results);
  if (error != 0) {
    return absl::UnavailableError(
        fmt::format("cannot resolve address \"{}\": {}", text, gai_strerror(error)));
  }
  SocketAddress address;
  std::memcpy(&address.storage_, results->ai_addr, results->ai_addrlen);
  address.storage_.sin6_port = htons(parsed->port);
  freeaddrinfo(results);
  return address;
}

SocketAddress SocketAddress::GetLocalAddress(int socket) {
  SocketAddress address;
  socklen_t size = kCapacity;
  getsockname(socket, address.Get(), &size);
  return address;
}

std::string SocketAddress::ToString() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(Get(), GetSize(), host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return GetFamily() == AF_INET ? fmt::format("{}:{}", host.data(), GetPort())
                                : fmt::format("[{}]:{}", host.data(), GetPort());
}

// The route to one of the machine's own addresses has that address as its source.
bool SocketAddress::IsLocal() const {
  const FileDescriptor probe(socket(GetFamily(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(probe.Get(), Get(), GetSize()) != 0) return false;
  SocketAddress source = GetLocalAddress(probe.Get());
  source.storage_.sin6_port = storage_.sin6_port;
  return source == *this;
}

bool SocketAddress::IsLoopback() const {
  const std::string text = ToString();
  return text.starts_with("127.") || text.starts_with("[::1]") || text.starts_with("[::ffff:127.");
}

bool SocketAddress::IsWildcard() const {
  const std::string text = ToString();
  return text.starts_with("0.0.0.0:") || text.starts_with("[::]");
}

bool SetSocketOption(int socket, int level, int option, int value) {
  return setsockopt(socket, level, option, &value, sizeof(value)) == 0;
}

}  // namespace cutover
