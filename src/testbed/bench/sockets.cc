#include "bench/sockets.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <tuple>

#include "base/host_port.h"
#include "system/system_error.h"

namespace cutover {
namespace {

FileDescriptor CreateSocket(int family) {
  return FileDescriptor(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// sun_path holds 107 characters, so the address goes through a descriptor of the directory.
struct UnixAddress {
  explicit UnixAddress(const std::filesystem::path& path)
      : directory(open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {
    fmt::format_to_n(address.sun_path, sizeof(address.sun_path) - 1, "/proc/self/fd/{}/{}",
                     directory.Get(), path.filename().string());
  }

  const sockaddr* Get() const { return reinterpret_cast<const sockaddr*>(&address); }

  FileDescriptor directory;
  sockaddr_un address{.sun_family = AF_UNIX};
};

}  // namespace

absl::StatusOr<SocketAddress> ResolveTcpAddress(const std::string& host, uint16_t port) {
  const absl::StatusOr<std::string> parsed = ParseHost(host);
  if (!parsed.ok()) return parsed.status();
  const std::string text = HostPort{*parsed, port}.Format();
  // Every machine must choose the same one of a name's two addresses.
  const auto ipv4 = SocketAddress::Resolve(text, AF_INET, SocketAddress::Lookup::kAllowNames);
  return ipv4.ok() ? ipv4
                   : SocketAddress::Resolve(text, AF_INET6, SocketAddress::Lookup::kAllowNames);
}

absl::StatusOr<FileDescriptor> ListenOnTcp(const std::string& host, uint16_t port) {
  const absl::StatusOr<SocketAddress> address = ResolveTcpAddress(host, port);
  if (!address.ok()) return address.status();
  FileDescriptor listener = CreateSocket(address->GetFamily());
  SetSocketOption(listener.Get(), SOL_SOCKET, SO_REUSEADDR, 1);
  // Accepted sockets inherit it.
  SetSocketOption(listener.Get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (bind(listener.Get(), address->Get(), address->GetSize()) != 0 ||
      listen(listener.Get(), SOMAXCONN) != 0) {
    return MakeSystemError(fmt::format("listen on {}:{}", host, port));
  }
  return listener;
}

uint16_t GetLocalPort(const FileDescriptor& socket) {
  return SocketAddress::GetLocalAddress(socket.Get()).GetPort();
}

FileDescriptor StartTcpConnection(const SocketAddress& address) {
  FileDescriptor socket = CreateSocket(address.GetFamily());
  SetSocketOption(socket.Get(), IPPROTO_TCP, TCP_NODELAY, 1);
  std::ignore = connect(socket.Get(), address.Get(), address.GetSize());
  return socket;
}

FileDescriptor AcceptConnection(const FileDescriptor& listener, SocketAddress* peer) {
  socklen_t length = SocketAddress::kCapacity;
  return FileDescriptor(accept4(listener.Get(), peer != nullptr ? peer->Get() : nullptr,
                                peer != nullptr ? &length : nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

absl::StatusOr<FileDescriptor> ListenOnUnixSocket(const std::filesystem::path& path) {
  const UnixAddress local(path);
  FileDescriptor listener = CreateSocket(AF_UNIX);
  unlink(path.c_str());
  // No client can connect before listen, so the mode is set in time.
  if (bind(listener.Get(), local.Get(), sizeof(local.address)) != 0 ||
      chmod(path.c_str(), S_IRUSR | S_IWUSR) != 0 || listen(listener.Get(), SOMAXCONN) != 0) {
    return MakeSystemError("listen on " + path.string());
  }
  return listener;
}

absl::StatusOr<FileDescriptor> ConnectToUnixSocket(const std::filesystem::path& path) {
  const UnixAddress remote(path);
  FileDescriptor socket = CreateSocket(AF_UNIX);
  if (connect(socket.Get(), remote.Get(), sizeof(remote.address)) != 0) {
    return MakeSystemError("connect to " + path.string());
  }
  return socket;
}

}  // namespace cutover
