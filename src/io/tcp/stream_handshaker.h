#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "socket/resolver.h"
#include "tcp/secure_stream.h"
#include "tcp/tcp_connector.h"

namespace cutover {

// Opens and accepts TCP connections and runs their handshakes. It belongs to the handshake thread,
// and its callbacks run there.
class StreamHandshaker {
 public:
  using StreamPtr = std::shared_ptr<EstablishedStream>;
  using Callback = std::function<void(const absl::StatusOr<StreamPtr>&)>;

  StreamHandshaker(EventLoop& loop, int listener, LocalHost& local, Resolver& resolver,
                   std::function<void(const StreamPtr&)> on_accepted);
  StreamHandshaker(const StreamHandshaker&) = delete;
  StreamHandshaker& operator=(const StreamHandshaker&) = delete;
  ~StreamHandshaker();

  // The result may be a later incarnation of `target`. `done` may run within the call.
  void Connect(const HostRef& target, Purpose purpose, const Callback& done);

 private:
  class Connection;
  // By age.
  using ConnectionMap = std::map<uint64_t, std::unique_ptr<Connection>>;

  void StartClient(const HostRef& target, const SocketAddress& address, Purpose purpose,
                   size_t segment_size_index, const Callback& done);
  void AcceptConnections();
  void AddConnection(ConnectionMap& connections, FileDescriptor socket, std::optional<HostId> peer,
                     Handshake handshake, bool detects_black_hole, const Callback& done);

  EventLoop& loop_;
  int listener_;
  LocalHost& local_;
  Resolver& resolver_;
  std::function<void(const StreamPtr&)> on_accepted_;
  TcpConnector connector_;
  FdWatch listener_watch_;
  Timer resume_timer_;
  uint64_t next_connection_id_ = 0;
  ConnectionMap clients_;
  ConnectionMap servers_;
};

}  // namespace cutover
