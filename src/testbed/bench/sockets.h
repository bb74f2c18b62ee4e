#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <string>

#include "socket/socket_address.h"
#include "system/file_descriptor.h"

// Every socket that these functions return is a non-blocking stream socket.

namespace cutover {

// IPv4. Blocks while `host` is resolved.
absl::StatusOr<SocketAddress> ResolveTcpAddress(const std::string& host, uint16_t port);

absl::StatusOr<FileDescriptor> ListenOnTcp(const std::string& host, uint16_t port);
uint16_t GetLocalPort(const FileDescriptor& socket);

// Returns before the connection is established. A failure shows in the first read or write.
FileDescriptor StartTcpConnection(const SocketAddress& address);

// Invalid if no connection is waiting.
FileDescriptor AcceptConnection(const FileDescriptor& listener, SocketAddress* peer = nullptr);

// Replaces any socket at `path`, and gives access to this user alone. `path` may be of any length.
absl::StatusOr<FileDescriptor> ListenOnUnixSocket(const std::filesystem::path& path);
absl::StatusOr<FileDescriptor> ConnectToUnixSocket(const std::filesystem::path& path);

}  // namespace cutover
