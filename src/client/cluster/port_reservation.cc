#include "cluster/port_reservation.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <random>
#include <utility>

#include "socket/socket_address.h"
#include "system/system_error.h"

namespace cutover {
namespace {

constexpr uint16_t kLowestPort = 12000;
constexpr uint16_t kHighestPort = 32767;
constexpr int kMaxTries = 1000;

}  // namespace

absl::StatusOr<PortReservation> ReservePort(const std::string& ip_address) {
  std::random_device random;
  for (int try_count = 0; try_count < kMaxTries; ++try_count) {
    const uint16_t port =
        std::uniform_int_distribution<uint16_t>(kLowestPort, kHighestPort)(random);
    const absl::StatusOr<SocketAddress> address = SocketAddress::Resolve(
        fmt::format("{}:{}", ip_address, port), AF_UNSPEC, SocketAddress::Lookup::kNumericOnly);
    if (!address.ok()) return address.status();
    FileDescriptor listener(socket(address->GetFamily(), SOCK_STREAM | SOCK_CLOEXEC, 0));
    // SO_REUSEADDR comes after the bind, which must fail if any other socket has the port.
    if (listener.IsValid() && bind(listener.Get(), address->Get(), address->GetSize()) == 0 &&
        SetSocketOption(listener.Get(), SOL_SOCKET, SO_REUSEADDR, 1)) {
      return PortReservation{port, std::move(listener)};
    }
    if (errno != EADDRINUSE) break;
  }
  return MakeSystemError("reserve a port on " + ip_address);
}

}  // namespace cutover
