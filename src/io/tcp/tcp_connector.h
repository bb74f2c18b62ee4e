#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <map>
#include <memory>

#include "channel/handshake_scheduler.h"
#include "event_loop/event_loop.h"
#include "socket/socket_address.h"
#include "system/file_descriptor.h"

namespace cutover {

// Sets the options of every connection between hosts.
void ConfigureTcpSocket(int socket, const SocketAddress& peer);

// Opens TCP connections, and admits their handshakes. Linux repeats a SYN only after a second or
// more, so each retry is a new socket. It belongs to the thread of its loop.
class TcpConnector {
 public:
  using Id = HandshakeScheduler::Id;

  struct Request {
    SocketAddress address;
    // 0 leaves it to the kernel. It applies to both directions.
    int max_segment_bytes = 0;
    bool skips_queue = false;
    // Runs once, perhaps from within Connect.
    std::function<void(absl::StatusOr<FileDescriptor>)> done;
  };

  TcpConnector(EventLoop& loop, uint64_t seed);

  // `id` must be new.
  void Connect(Id id, Request request);
  // Admits the next handshake in place of that on the connection `id`.
  void OnHandshakeEnded(Id id) { scheduler_.Remove(id); }

 private:
  struct Socket {
    FileDescriptor descriptor;
    std::unique_ptr<FdWatch> watch;
  };

  struct Attempt {
    Request request;
    // The first stays open, since the round trip may be longer than the retry interval.
    std::unique_ptr<Socket> first;
    std::unique_ptr<Socket> latest;
    FileDescriptor connected;
  };

  void OpenSocket(Id id);
  void HandleReady(Id id, Socket& socket);
  void Finish(Id id, const absl::Status& status);

  EventLoop& loop_;
  HandshakeScheduler scheduler_;
  std::map<Id, Attempt> attempts_;
};

}  // namespace cutover
