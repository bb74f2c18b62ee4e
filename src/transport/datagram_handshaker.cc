#include "transport/datagram_handshaker.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/check.h"

namespace cutover {
namespace {

constexpr Duration kRetransmitInterval = 15ms;
// For one flight. The server outwaits the client, so that it can repeat its last reply.
constexpr Duration kClientTimeout = 2s;
constexpr Duration kServerTimeout = 3s;
constexpr size_t kMaxServerHandshakes = 512;
constexpr uint32_t kMaxFlight = 3;

uint64_t DrawSecret() {
  uint64_t value = 0;
  CUTOVER_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&value), sizeof(value)) == 1);
  return value;
}

}  // namespace

DatagramHandshaker::DatagramHandshaker(EventLoop& loop, int socket, LocalHost& local,
                                       Resolver& resolver, Callbacks callbacks)
    : loop_(loop),
      local_(local),
      resolver_(resolver),
      callbacks_(std::move(callbacks)),
      socket_(loop, socket, CreateMmsgIo(socket), local, FdWatch::Priority::kNormal,
              [this](std::span<const ReceivedDatagram> datagrams) {
                for (const auto& [from, header, payload] : datagrams) {
                  if (header.type == DatagramType::kRequest) {
                    HandleRequest(from, header, payload);
                  } else {
                    HandleReply(header, payload);
                  }
                }
              }),
      timer_(loop.GetTimers(), [this] { HandleTimeouts(); }) {
  std::ranges::generate(cookie_key_, DrawSecret);
}

void DatagramHandshaker::Connect(const HostRef& target) {
  resolver_.Resolve(target.address, [this, target](const absl::StatusOr<SocketAddress>& address) {
    const auto existing = clients_.find(target.id);
    if (existing != clients_.end() && existing->second.target.incarnation > target.incarnation) {
      return;
    }
    if (address.ok()) {
      StartClient(target, *address);
    } else {
      FailClient(target, address.status());
    }
  });
}

void DatagramHandshaker::StartClient(const HostRef& target, const SocketAddress& address) {
  clients_.erase(target.id);
  Client& client = clients_[target.id];
  client.target = target;
  client.peer = {target.id, address};
  client.session_id = DrawSecret();
  client.request.Append(GetRecordBytes(client.cookie));
  client.deadline = loop_.Now() + kClientTimeout;
  SendRequest(client);
}

void DatagramHandshaker::SendRequest(Client& client) {
  Send(client.peer, DatagramType::kRequest,
       {.sequence = client.flight, .session_id = client.session_id}, client.request.GetBytes());
  client.next_retransmission = loop_.Now() + kRetransmitInterval;
  timer_.StartNoLaterThan(client.next_retransmission);
}

void DatagramHandshaker::HandleReply(const DatagramHeader& header, ByteSpan payload) {
  const auto found = clients_.find(header.sender);
  if (found == clients_.end()) return;
  Client& client = found->second;
  if (header.session_id != client.session_id || header.sequence != client.flight) return;
  const absl::Status status = header.type == DatagramType::kReply
                                  ? ContinueClient(client, payload)
                                  : absl::AbortedError("the peer has forgotten the handshake");
  if (!status.ok()) {
    FailClient(client.target, status);
  } else if (client.handshake->IsComplete()) {
    Establish(client.handshake->TakeSession(), client.session_id, client.peer.address);
  } else {
    ++client.flight;
    client.deadline = loop_.Now() + kClientTimeout;
    SendRequest(client);
  }
}

absl::Status DatagramHandshaker::ContinueClient(Client& client, ByteSpan reply) {
  if (reply.empty() || (client.flight == 0 && !ConsumeRecord(reply, client.cookie))) {
    return absl::PermissionDeniedError("the peer refused the handshake; its log gives the cause");
  }
  if (client.flight == 0) {
    client.handshake.emplace(local_, TlsProtocol::kDtls, client.target, Purpose::kChannel);
  }
  client.request.Clear();
  client.request.Append(GetRecordBytes(client.cookie));
  return client.handshake->Continue(reply, client.request);
}

void DatagramHandshaker::FailClient(HostRef target, const absl::Status& status) {
  clients_.erase(target.id);
  local_.LogFailure(fmt::format("no channel session to host {} at {}", target.name, target.address),
                    status);
  callbacks_.on_failed(target, status);
}

void DatagramHandshaker::HandleRequest(const DatagramPeer& from, const DatagramHeader& header,
                                       ByteSpan payload) {
  uint64_t received_cookie = 0;
  if (!ConsumeRecord(payload, received_cookie) || header.sequence > kMaxFlight) return;
  const uint64_t cookie = ComputeCookie(from.address, header.session_id);
  if (header.sequence == 0) {
    Send(from, DatagramType::kReply, header, GetRecordBytes(cookie));
    return;
  }
  const bool is_new = !servers_.contains(cookie);
  if (received_cookie != cookie || (is_new && header.sequence != 1)) {
    Send(from, DatagramType::kReset, header, {});
    return;
  }
  if (is_new && HasPrecedence(from, header.session_id)) return;
  if (is_new && servers_.size() >= kMaxServerHandshakes) {
    // Handshakes that have ended go first, and then the oldest.
    servers_.erase(std::ranges::min_element(servers_, {}, [](const auto& entry) {
      return std::pair(entry.second.handshake != nullptr, entry.second.deadline);
    }));
  }
  Server& server = servers_[cookie];
  if (is_new) server.handshake = std::make_unique<Handshake>(local_, TlsProtocol::kDtls);
  if (header.sequence == server.flight + 1 && server.handshake != nullptr) {
    ContinueServer(server, from, header.session_id, payload);
  }
  if (header.sequence == server.flight) {
    Send(from, DatagramType::kReply, header, server.reply.GetBytes());
  }
}

// When two hosts connect to each other at once, the handshake with the lower id goes ahead.
bool DatagramHandshaker::HasPrecedence(const DatagramPeer& from, uint64_t session_id) const {
  const auto found = clients_.find(from.id);
  if (found == clients_.end()) return false;
  const Client& client = found->second;
  return client.peer.address == from.address &&
         (client.flight > 1 || (client.flight == 1 && client.session_id < session_id));
}

void DatagramHandshaker::ContinueServer(Server& server, const DatagramPeer& from,
                                        uint64_t session_id, ByteSpan request) {
  ++server.flight;
  server.deadline = loop_.Now() + kServerTimeout;
  timer_.StartNoLaterThan(server.deadline);
  server.reply.Clear();
  absl::Status status = server.handshake->Continue(request, server.reply);
  if (status.ok() && server.handshake->IsComplete()) {
    // This precedes the reply, so the host loop can find the session of the client's first packet.
    Establish(server.handshake->TakeSession(), session_id, from.address);
    server.handshake = nullptr;
    return;
  }
  if (status.ok() && server.reply.IsEmpty()) {
    status = absl::InvalidArgumentError(
        "the handshake is malformed; check that both hosts agree on using TLS");
  }
  if (status.ok()) return;
  local_.LogFailure("refused a channel session from " + from.address.ToString(), status);
  server.handshake = nullptr;
}

uint64_t DatagramHandshaker::ComputeCookie(const SocketAddress& address,
                                           uint64_t session_id) const {
  ByteQueue message;
  message.Append(GetRecordBytes(session_id));
  message.Append(address.GetBytes());
  std::array<uint64_t, 4> digest{};
  CUTOVER_CHECK(HMAC(EVP_sha256(), cookie_key_.data(), sizeof(cookie_key_),
                     message.GetBytes().data(), message.GetSize(),
                     reinterpret_cast<uint8_t*>(digest.data()), nullptr) != nullptr);
  return digest.front();
}

// `flight` supplies the sequence and the session id.
void DatagramHandshaker::Send(const DatagramPeer& to, DatagramType type,
                              const DatagramHeader& flight, ByteSpan data) {
  socket_.GetWriter().Queue(to,
                            {.socket = SocketIndex::kHandshake,
                             .type = type,
                             .sequence = flight.sequence,
                             .session_id = flight.session_id},
                            data);
  socket_.GetWriter().Flush();
}

void DatagramHandshaker::Establish(Session session, uint64_t session_id,
                                   const SocketAddress& address) {
  const auto established = std::make_shared<EstablishedDatagramSession>(
      EstablishedDatagramSession{std::move(session), session_id, address,
                                 GetMaxDatagramBytes(address, local_.GetOptions().max_mtu)});
  const HostRef& peer = established->session.peer;
  // A client that has sent its hello continues, because the peer may already use its session.
  const auto found = clients_.find(peer.id);
  if (found != clients_.end() && found->second.target.incarnation <= peer.incarnation &&
      (found->second.session_id == session_id || found->second.flight <= 1)) {
    clients_.erase(found);
  }
  callbacks_.on_established(established);
}

void DatagramHandshaker::HandleTimeouts() {
  const TimePoint now = loop_.Now();
  for (auto next = clients_.begin(); next != clients_.end();) {
    Client& client = (next++)->second;
    if (client.deadline <= now) {
      FailClient(client.target, absl::DeadlineExceededError("the peer does not answer"));
    } else if (client.next_retransmission <= now + (kRetransmitInterval / 4)) {
      SendRequest(client);
    } else {
      timer_.StartNoLaterThan(client.next_retransmission);
    }
  }
  std::erase_if(servers_, [&](const auto& entry) { return entry.second.deadline <= now; });
  if (!servers_.empty()) timer_.StartNoLaterThan(now + kServerTimeout);
}

}  // namespace cutover
