#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "channel/handshake_scheduler.h"
#include "datagram/datagram_socket.h"
#include "datagram/reassembler.h"
#include "session/handshake.h"
#include "socket/resolver.h"

namespace cutover {

struct EstablishedDatagramSession {
  Session session;
  uint64_t id = 0;
  SocketAddress address;
  size_t max_datagram_bytes = 0;
};

// Runs the handshakes of UDP sessions, as client and as server. It belongs to the handshake thread,
// and its callbacks run there.
//
// Only the client retransmits; the server repeats its last reply. The server keeps no state, and
// sends no more bytes than it got, until a cookie proves the client's address.
class DatagramHandshaker {
 public:
  struct Callbacks {
    std::function<void(std::shared_ptr<EstablishedDatagramSession>)> on_established;
    // Follows on_established if the client advertises another address than it has sent from.
    std::function<void(HostId peer, uint64_t session_id, const SocketAddress&)> on_address_resolved;
    // DeadlineExceeded and Aborted mean that another attempt may follow at once.
    std::function<void(const HostRef& target, const absl::Status&)> on_failed;
  };

  DatagramHandshaker(EventLoop& loop, int socket, LocalHost& local, Resolver& resolver,
                     Callbacks callbacks);

  // Ends with on_failed, or with on_established for a session that either side opened. It replaces
  // an unfinished attempt to reach the same host.
  void Connect(const HostRef& target);

 private:
  struct Client {
    HostRef target;
    DatagramPeer peer;
    uint64_t session_id = 0;
    uint64_t cookie = 0;
    uint32_t flight = 0;
    DatagramType request_type = DatagramType::kRequest;
    // Without the cookie.
    ByteQueue request;
    Reassembler reassembler;
    std::optional<Handshake> handshake;
  };

  struct Server {
    uint32_t flight = 0;
    ByteQueue reply;
    Reassembler reassembler;
    TimePoint deadline;
    // Null once it has ended. The entry then only repeats the last reply.
    std::unique_ptr<Handshake> handshake;
  };

  void StartClient(const HostRef& target, const SocketAddress& address);
  void SendRequest(const Client& client);
  void HandleReply(const DatagramHeader& header, ByteSpan payload);
  void ContinueClient(Client& client, ByteSpan reply);
  void RemoveClient(HostId host);
  void FailClient(HostRef target, const absl::Status& status);

  void ResolveClientAddress(const HostRef& client, uint64_t session_id, const SocketAddress& from);
  void HandleRequest(const DatagramPeer& from, const DatagramHeader& header, ByteSpan payload);
  bool HasPrecedence(const DatagramPeer& from, uint64_t session_id) const;
  bool MakeRoomForServer();
  void ContinueServer(Server& server, const DatagramPeer& from, uint64_t session_id,
                      ByteSpan request);
  // Nullopt if OpenSSL has no memory.
  std::optional<uint64_t> ComputeCookie(const SocketAddress& address, uint64_t session_id) const;

  void Send(const DatagramPeer& to, DatagramType type, const DatagramHeader& flight,
            ByteSpan cookie, ByteSpan data = {});
  void Establish(Session session, uint64_t session_id, const SocketAddress& address);
  void RemoveExpiredServers();

  EventLoop& loop_;
  LocalHost& local_;
  Resolver& resolver_;
  Callbacks callbacks_;
  DatagramSocket socket_;
  Timer timer_;
  HandshakeScheduler scheduler_;
  std::array<uint64_t, 4> cookie_key_{};
  ByteQueue joined_flight_;
  std::map<HostId, Client> clients_;
  // By cookie, which covers the client's address and the session id.
  std::map<uint64_t, Server> servers_;
};

}  // namespace cutover
