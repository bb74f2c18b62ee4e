#pragma once

#include <absl/status/statusor.h>
#include <netinet/in.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace cutover {

// An IPv4 or IPv6 address with a port.
class SocketAddress {
 public:
  enum class Lookup : uint8_t { kNumericOnly, kAllowNames };

  // `text` is HOST:PORT or [IPV6]:PORT. `family` is that of the socket that will use the address,
  // or AF_UNSPEC. Blocks only with kAllowNames.
  static absl::StatusOr<SocketAddress> Resolve(std::string_view text, int family, Lookup lookup);
  static SocketAddress GetLocalAddress(int socket);

  static constexpr socklen_t kCapacity = sizeof(sockaddr_in6);

  sockaddr* Get() { return reinterpret_cast<sockaddr*>(&storage_); }
  const sockaddr* Get() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  int GetFamily() const { return storage_.sin6_family; }
  socklen_t GetSize() const { return GetFamily() == AF_INET ? sizeof(sockaddr_in) : kCapacity; }
  ByteSpan GetBytes() const { return {reinterpret_cast<const uint8_t*>(&storage_), GetSize()}; }
  // Both families store the port at the same offset.
  uint16_t GetPort() const { return ntohs(storage_.sin6_port); }
  std::string ToString() const;

  // True if a connection to this address would stay within the machine. It sends nothing.
  bool IsLocal() const;
  bool IsLoopback() const;
  bool IsWildcard() const;

  bool operator==(const SocketAddress& other) const {
    return AsText(GetBytes()) == AsText(other.GetBytes());
  }

 private:
  sockaddr_in6 storage_{};
};

// Returns false and sets errno on failure.
bool SetSocketOption(int socket, int level, int option, int value);

}  // namespace cutover
