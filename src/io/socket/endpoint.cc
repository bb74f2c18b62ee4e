#include "socket/endpoint.h"

#include <fmt/format.h>

#include <array>

#include "base/check.h"
#include "base/host_port.h"
#include "socket/socket_address.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr int kMaxBindAttempts = 64;
// The kernel lowers these to net.core.rmem_max and net.core.wmem_max.
constexpr int kDataBufferBytes = 16 << 20;
constexpr int kHandshakeBufferBytes = 1 << 20;
constexpr int kWakeBufferBytes = 8 << 10;

FileDescriptor OpenSocket(const SocketAddress& address, int type) {
  return FileDescriptor(socket(address.GetFamily(), type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

absl::Status BindListener(const SocketAddress& address, FileDescriptor& listener) {
  listener = OpenSocket(address, SOCK_STREAM);
  if (!SetSocketOption(listener.Get(), SOL_SOCKET, SO_REUSEADDR, 1) ||
      bind(listener.Get(), address.Get(), address.GetSize()) != 0 ||
      listen(listener.Get(), SOMAXCONN) != 0) {
    return MakeSystemError("listen on TCP " + address.ToString());
  }
  return absl::OkStatus();
}

absl::Status BindDatagramSocket(const SocketAddress& address, int buffer_bytes,
                                FileDescriptor& socket) {
  socket = OpenSocket(address, SOCK_DGRAM);
  if (!SetSocketOption(socket.Get(), SOL_SOCKET, SO_REUSEPORT, 1) ||
      !SetSocketOption(socket.Get(), SOL_SOCKET, SO_RCVBUF, buffer_bytes) ||
      !SetSocketOption(socket.Get(), SOL_SOCKET, SO_SNDBUF, kDataBufferBytes) ||
      bind(socket.Get(), address.Get(), address.GetSize()) != 0) {
    return MakeSystemError("bind UDP " + address.ToString());
  }
  return absl::OkStatus();
}

absl::Status BindDataSocket(const SocketAddress& address, FileDescriptor& socket) {
  CUTOVER_RETURN_IF_ERROR(BindDatagramSocket(address, kDataBufferBytes, socket));
  // Sessions probe the path MTU, and a probe must not pass as IP fragments. An IPv6 socket also
  // sends to IPv4 addresses, and an IPv4 socket refuses the second option.
  SetSocketOption(socket.Get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  SetSocketOption(socket.Get(), IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  return absl::OkStatus();
}

// The listener is bound first and exclusively, which keeps a second host off the UDP port.
absl::Status BindSockets(const SocketAddress& requested_address, BoundEndpoint& endpoint) {
  CUTOVER_RETURN_IF_ERROR(BindListener(requested_address, endpoint.listener));
  const SocketAddress address = SocketAddress::GetLocalAddress(endpoint.listener.Get());
  endpoint.port = address.GetPort();
  CUTOVER_RETURN_IF_ERROR(BindDataSocket(address, endpoint.data_socket));
  CUTOVER_RETURN_IF_ERROR(BindDatagramSocket(address, kWakeBufferBytes, endpoint.wake_socket));
  CUTOVER_RETURN_IF_ERROR(
      BindDatagramSocket(address, kHandshakeBufferBytes, endpoint.handshake_socket));
  for (FileDescriptor& socket : endpoint.io_sockets) {
    CUTOVER_RETURN_IF_ERROR(BindDataSocket(address, socket));
  }
  return SteerByFirstByte(endpoint);
}

}  // namespace

absl::Status AttachSteeringProgram(const BoundEndpoint& endpoint,
                                   std::span<const sock_filter> instructions) {
  const sock_fprog program{.len = static_cast<uint16_t>(instructions.size()),
                           .filter = const_cast<sock_filter*>(instructions.data())};
  if (setsockopt(endpoint.data_socket.Get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                 sizeof(program)) != 0) {
    return MakeSystemError("set SO_ATTACH_REUSEPORT_CBPF");
  }
  return absl::OkStatus();
}

// A value above the handshake socket's index selects the data socket.
absl::Status SteerByFirstByte(const BoundEndpoint& endpoint) {
  constexpr std::array<sock_filter, 4> kInstructions = {
      {{.code = BPF_LD | BPF_B | BPF_ABS},
       {.code = BPF_JMP | BPF_JGT | BPF_K, .jt = 1, .k = 2},
       {.code = BPF_RET | BPF_A},
       {.code = BPF_RET | BPF_K}}};
  return AttachSteeringProgram(endpoint, kInstructions);
}

absl::StatusOr<BoundEndpoint> BindEndpoint(std::string_view address) {
  const absl::StatusOr<SocketAddress> resolved =
      SocketAddress::Resolve(address, AF_UNSPEC, SocketAddress::Lookup::kAllowNames);
  if (!resolved.ok()) return resolved.status();
  for (int attempt = 1;; ++attempt) {
    BoundEndpoint endpoint;
    const absl::Status status = BindSockets(*resolved, endpoint);
    if (status.ok()) {
      endpoint.address = HostPort{ParseHostPort(address)->host, endpoint.port}.Format();
      return endpoint;
    }
    if (resolved->GetPort() != 0 || attempt == kMaxBindAttempts) return status;
  }
}

absl::StatusOr<FileDescriptor> BindTcpListener(std::string_view address) {
  const absl::StatusOr<SocketAddress> resolved =
      SocketAddress::Resolve(address, AF_UNSPEC, SocketAddress::Lookup::kAllowNames);
  if (!resolved.ok()) return resolved.status();
  FileDescriptor listener;
  CUTOVER_RETURN_IF_ERROR(BindListener(*resolved, listener));
  return listener;
}

}  // namespace cutover
