#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "bench/sockets.h"
#include "event_loop/event_loop.h"
#include "runner/fleet.h"

namespace cutover {

// Forwards loopback connections to directory members, and applies link faults to them. A dropped
// direction stalls without a reset, as TCP does behind a silent partition. It belongs to the thread
// of its loop.
class TcpRelay {
 public:
  // Tells which node made a connection. An unknown client has no link faults.
  using ClientResolver =
      std::function<std::optional<Node>(uint16_t source_port, uint16_t relay_port)>;

  explicit TcpRelay(EventLoop& loop);
  ~TcpRelay();

  // Returns the port of a new loopback listener whose connections lead to `server` at `address`.
  absl::StatusOr<uint16_t> AddRoute(Node server, const SocketAddress& address,
                                    ClientResolver resolve_client);

  void SetRules(std::vector<LinkFaultRule> rules);

  // Asks again about each connection whose client is unknown.
  void ResolveClients();

 private:
  struct Route;
  class Connection;

  void Accept(const Route& route);

  EventLoop& loop_;
  std::vector<LinkFaultRule> rules_;
  std::vector<std::unique_ptr<Route>> routes_;
  std::list<std::unique_ptr<Connection>> connections_;
};

}  // namespace cutover
