#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>

#include "system/file_descriptor.h"

namespace cutover {

// A TCP port for a server that another process will start. While it exists, other reservations
// avoid the port, and a server that sets SO_REUSEADDR, as etcd does, can bind it.
struct PortReservation {
  uint16_t port = 0;
  FileDescriptor socket;
};

// Picks a port below Linux's default ephemeral range, so that no outgoing connection takes it while
// its server is being restarted. `ip_address` is numeric, with brackets for IPv6.
absl::StatusOr<PortReservation> ReservePort(const std::string& ip_address);

}  // namespace cutover
