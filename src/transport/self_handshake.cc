#include "transport/self_handshake.h"

#include <array>
#include <utility>

#include "base/check.h"
#include "transport/tls_session.h"

namespace cutover {

absl::Status RunSelfHandshake(const TlsContext& context, TlsProtocol protocol) {
  std::array<TlsSession, 2> sides = {TlsSession(&context, protocol, TlsSession::Side::kClient),
                                     TlsSession(&context, protocol, TlsSession::Side::kServer)};
  ByteQueue flight;
  for (size_t index = 0; index == 0 || !flight.IsEmpty(); ++index) {
    const ByteQueue received = std::exchange(flight, {});
    ByteSpan input = received.GetBytes();
    CUTOVER_RETURN_IF_ERROR(sides.at(index % 2).ContinueHandshake(input, flight).status());
  }
  if (!sides[0].GetPeerCertificate() || !sides[1].GetPeerCertificate()) {
    return absl::InternalError("the handshake of a host with itself did not complete");
  }
  return absl::OkStatus();
}

}  // namespace cutover
