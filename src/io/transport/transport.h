#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>

#include "channel/network.h"
#include "event_loop/event_loop.h"
#include "migration/page_transport.h"
#include "session/transport_options.h"
#include "socket/endpoint.h"

namespace cutover {

// A host's channel and page transports on real sockets. It is created, used and destroyed on the
// thread of `loop`, which must outlive it. No callback runs after its destruction.
//
// A packet or batch reaches only the incarnation that it names.
class Transport {
 public:
  static absl::StatusOr<std::unique_ptr<Transport>> Create(EventLoop& loop, BoundEndpoint endpoint,
                                                           const HostRef& self,
                                                           const TransportOptions& options);
  virtual ~Transport() = default;

  virtual Network& GetNetwork() = 0;
  virtual PageTransport& GetPageTransport() = 0;

  // Packets are delivered from EventLoop::WaitAndDispatch, and dropped while `receiver` is null.
  virtual void SetReceiver(PacketReceiver* receiver) = 0;

  // The number of hosts to which a channel session is established.
  virtual size_t GetSessionCount() const = 0;

  // The TransportOptions::process of that incarnation, even if it has died. Empty unless it has had
  // a channel session since the last Network::Disconnect.
  virtual std::string FindPeerProcess(const HostRef& host) const = 0;
};

}  // namespace cutover
