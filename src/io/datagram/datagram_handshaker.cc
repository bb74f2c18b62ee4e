#include "datagram/datagram_handshaker.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <unistd.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/check.h"

namespace cutover {
namespace {

// For one flight. The server outwaits the client, so that it can repeat its last reply.
constexpr Duration kServerTimeout = 10s;
// A new handshake replaces an unfinished one only after this much silence.
constexpr Duration kMinServerLifetime = 1s;
constexpr size_t kMaxServerHandshakes = 512;
constexpr uint32_t kMaxFlight = 3;

// Unlike RAND_bytes, getentropy allocates nothing, and fails only if the kernel lacks it.
uint64_t DrawSecret() {
  uint64_t value = 0;
  CUTOVER_CHECK(getentropy(&value, sizeof(value)) == 0);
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
                for (const auto& [from, header, payload, timestamp] : datagrams) {
                  if (header.type == DatagramType::kRequest ||
                      header.type == DatagramType::kRequestFragment) {
                    HandleRequest(from, header, payload);
                  } else {
                    HandleReply(header, payload);
                  }
                }
              }),
      timer_(loop.GetTimers(), [this] { RemoveExpiredServers(); }),
      scheduler_(loop.GetTimers(), DrawSecret(),
                 {.repeat_request = [this](uint64_t id) { SendRequest(clients_.at(HostId{id})); },
                  .start = [this](uint64_t id) { ContinueClient(clients_.at(HostId{id}), {}); },
                  .on_timeout =
                      [this](uint64_t id) {
                        FailClient(clients_.at(HostId{id}).target,
                                   absl::DeadlineExceededError("the peer does not answer"));
                      }}) {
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
  scheduler_.Add(static_cast<uint64_t>(target.id));
  SendRequest(client);
}

void DatagramHandshaker::SendRequest(const Client& client) {
  Send(client.peer, client.request_type,
       {.sequence = client.flight, .session_id = client.session_id}, GetRecordBytes(client.cookie),
       client.request.GetBytes());
}

void DatagramHandshaker::HandleReply(const DatagramHeader& header, ByteSpan payload) {
  const auto found = clients_.find(header.sender);
  if (found == clients_.end()) return;
  Client& client = found->second;
  if (header.session_id != client.session_id || header.sequence != client.flight) return;
  if (header.type != DatagramType::kReply && header.type != DatagramType::kReplyFragment) {
    FailClient(client.target, absl::AbortedError("the peer has forgotten the handshake"));
  } else if (payload.empty() || (client.flight == 0 && !ConsumeRecord(payload, client.cookie))) {
    FailClient(client.target, absl::PermissionDeniedError(
                                  "the peer refused the handshake; its log gives the cause"));
  } else if (client.flight == 0) {
    if (header.fragment_index != 0) client.request_type = DatagramType::kRequestFragment;
    scheduler_.OnReachable(static_cast<uint64_t>(header.sender));
  } else if (const auto reply = client.reassembler.AddFragment(header, payload, joined_flight_)) {
    scheduler_.OnProgress(static_cast<uint64_t>(header.sender));
    ContinueClient(client, *reply);
  } else {
    scheduler_.OnPartialReply(static_cast<uint64_t>(header.sender));
  }
}

void DatagramHandshaker::ContinueClient(Client& client, ByteSpan reply) {
  if (client.flight == 0) {
    client.handshake.emplace(local_, TlsProtocol::kDtls, client.target, Purpose::kChannel);
  }
  client.request.Clear();
  if (const absl::Status status = client.handshake->Continue(reply, client.request); !status.ok()) {
    FailClient(client.target, status);
  } else if (client.handshake->IsComplete()) {
    Establish(client.handshake->TakeSession(), client.session_id, client.peer.address);
  } else {
    ++client.flight;
    SendRequest(client);
  }
}

void DatagramHandshaker::RemoveClient(HostId host) {
  clients_.erase(host);
  scheduler_.Remove(static_cast<uint64_t>(host));
}

void DatagramHandshaker::FailClient(HostRef target, const absl::Status& status) {
  RemoveClient(target.id);
  local_.LogFailure(fmt::format("no channel session to host {} at {}", target.name, target.address),
                    status);
  callbacks_.on_failed(target, status);
}

void DatagramHandshaker::HandleRequest(const DatagramPeer& from, const DatagramHeader& header,
                                       ByteSpan payload) {
  uint64_t received_cookie = 0;
  if (!ConsumeRecord(payload, received_cookie) || header.sequence > kMaxFlight) return;
  const std::optional<uint64_t> computed_cookie = ComputeCookie(from.address, header.session_id);
  if (!computed_cookie.has_value()) return;
  const uint64_t cookie = *computed_cookie;
  if (header.sequence == 0) {
    socket_.GetWriter().Queue(from,
                              {.socket = SocketIndex::kHandshake,
                               .type = DatagramType::kReply,
                               .fragment_index = 1,
                               .session_id = header.session_id},
                              GetRecordBytes(cookie));
    socket_.GetWriter().Flush();
    return;
  }
  const bool is_new = !servers_.contains(cookie);
  if (received_cookie != cookie || (is_new && header.sequence != 1)) {
    Send(from, DatagramType::kReset, header, {});
    return;
  }
  if (is_new && (HasPrecedence(from, header.session_id) || !MakeRoomForServer())) return;
  Server& server = servers_[cookie];
  if (is_new) {
    server.handshake = std::make_unique<Handshake>(local_, TlsProtocol::kDtls);
    server.deadline = loop_.Now() + kServerTimeout;
    timer_.StartNoLaterThan(server.deadline);
  }
  if (header.sequence == server.flight + 1 && server.handshake != nullptr) {
    const std::optional<ByteSpan> request =
        header.fragment_count == 1
            ? payload
            : server.reassembler.AddFragment(header, payload, joined_flight_);
    if (!request.has_value()) return;
    ContinueServer(server, from, header.session_id, *request);
  } else if (header.sequence != server.flight || header.fragment_index != 0) {
    return;
  }
  Send(from,
       header.type == DatagramType::kRequest ? DatagramType::kReply : DatagramType::kReplyFragment,
       header, {}, server.reply.GetBytes());
}

bool DatagramHandshaker::MakeRoomForServer() {
  if (servers_.size() < kMaxServerHandshakes) return true;
  // Handshakes that have ended go first, and then the oldest.
  const auto oldest = std::ranges::min_element(servers_, {}, [](const auto& entry) {
    return std::pair(entry.second.handshake != nullptr, entry.second.deadline);
  });
  if (oldest->second.handshake != nullptr &&
      loop_.Now() < oldest->second.deadline - kServerTimeout + kMinServerLifetime) {
    return false;
  }
  servers_.erase(oldest);
  return true;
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
  server.reply.Clear();
  absl::Status status = server.handshake->Continue(request, server.reply);
  if (status.ok() && server.handshake->IsComplete()) {
    // This precedes the reply, so the host loop can find the session of the client's first packet.
    Session session = server.handshake->TakeSession();
    const HostRef client = session.peer;
    Establish(std::move(session), session_id, from.address);
    ResolveClientAddress(client, session_id, from.address);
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

// A wildcard socket sends from an address of the kernel's choice, which may expire or be removed.
void DatagramHandshaker::ResolveClientAddress(const HostRef& client, uint64_t session_id,
                                              const SocketAddress& from) {
  resolver_.Resolve(client.address, [=, this](const absl::StatusOr<SocketAddress>& address) {
    if (address.ok() && *address != from)
      callbacks_.on_address_resolved(client.id, session_id, *address);
  });
}

std::optional<uint64_t> DatagramHandshaker::ComputeCookie(const SocketAddress& address,
                                                          uint64_t session_id) const {
  ByteQueue message;
  message.Append(GetRecordBytes(session_id));
  message.Append(address.GetBytes());
  std::array<uint64_t, 4> digest{};
  if (HMAC(EVP_sha256(), cookie_key_.data(), sizeof(cookie_key_), message.GetBytes().data(),
           message.GetSize(), reinterpret_cast<uint8_t*>(digest.data()), nullptr) == nullptr) {
    ERR_clear_error();
    return std::nullopt;
  }
  return digest.front();
}

// `flight` supplies the sequence and the session id.
void DatagramHandshaker::Send(const DatagramPeer& to, DatagramType type,
                              const DatagramHeader& flight, ByteSpan cookie, ByteSpan data) {
  const bool is_fragmented =
      type == DatagramType::kRequestFragment || type == DatagramType::kReplyFragment;
  socket_.GetWriter().QueueFragments(to,
                                     {.socket = SocketIndex::kHandshake,
                                      .type = type,
                                      .sequence = flight.sequence,
                                      .session_id = flight.session_id},
                                     data, is_fragmented ? kMinDatagramBytes : kMaxDatagramBytes,
                                     cookie);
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
    RemoveClient(peer.id);
  }
  callbacks_.on_established(established);
}

void DatagramHandshaker::RemoveExpiredServers() {
  const TimePoint now = loop_.Now();
  std::erase_if(servers_, [&](const auto& entry) { return entry.second.deadline <= now; });
  if (!servers_.empty()) timer_.StartNoLaterThan(now + kServerTimeout);
}

}  // namespace cutover
