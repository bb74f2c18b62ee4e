#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/check.h"
#include "system/file_descriptor.h"

namespace cutover {

// A blocking UDP socket on a free loopback port, for tests and benchmarks.
inline FileDescriptor BindLoopbackDatagramSocket() {
  FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM, 0));
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  CUTOVER_CHECK(
      bind(descriptor.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
  return descriptor;
}

}  // namespace cutover
