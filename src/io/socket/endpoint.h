#pragma once

#include <absl/status/statusor.h>
#include <linux/filter.h>

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "system/file_descriptor.h"

namespace cutover {

// The sockets behind a host's one HOST:PORT. They are bound before the host registers, because its
// record holds the address, and are then given to a Transport.
struct BoundEndpoint {
  // The port that was bound.
  uint16_t port = 0;
  // The requested HOST with that port.
  std::string address;

  FileDescriptor listener;
  // UDP sockets on the same port. The kernel selects one by a datagram's first byte.
  FileDescriptor data_socket;
  FileDescriptor wake_socket;
  FileDescriptor handshake_socket;
  // One for each I/O thread. Only a program of AttachSteeringProgram selects them.
  std::array<FileDescriptor, 4> io_sockets;
};

// `address` is HOST:PORT or [IPV6]:PORT. Port 0 selects one that is free for both TCP and UDP.
// Blocks while a name is resolved.
absl::StatusOr<BoundEndpoint> BindEndpoint(std::string_view address);

// Replaces the classic BPF program that reads each UDP payload, and returns the index of its socket
// in the order of BoundEndpoint's fields.
absl::Status AttachSteeringProgram(const BoundEndpoint& endpoint,
                                   std::span<const sock_filter> instructions);
// Restores the program that BindEndpoint attaches.
absl::Status SteerByFirstByte(const BoundEndpoint& endpoint);

// A non-blocking TCP listener alone, for the same forms of `address`.
absl::StatusOr<FileDescriptor> BindTcpListener(std::string_view address);

}  // namespace cutover
