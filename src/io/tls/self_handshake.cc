#include "tls/self_handshake.h"

#include <utility>

#include "base/check.h"

namespace cutover {

absl::Status CompleteHandshake(TlsSession& client, TlsSession& server) {
  ByteQueue flight;
  for (size_t index = 0; index == 0 || !flight.IsEmpty(); ++index) {
    const ByteQueue received = std::exchange(flight, {});
    ByteSpan input = received.GetBytes();
    TlsSession& side = index % 2 == 0 ? client : server;
    CUTOVER_RETURN_IF_ERROR(side.ContinueHandshake(input, flight).status());
  }
  if (!client.GetPeerCertificate() || !server.GetPeerCertificate()) {
    return absl::InternalError("the handshake of a host with itself did not complete");
  }
  return absl::OkStatus();
}

absl::Status RunSelfHandshake(const TlsContext& context, TlsProtocol protocol) {
  TlsSession client(&context, protocol, TlsSession::Side::kClient);
  TlsSession server(&context, protocol, TlsSession::Side::kServer);
  return CompleteHandshake(client, server);
}

}  // namespace cutover
