#include "base/check.h"
#include "session/handshake.h"

// Any bytes are refused, ask for more, or are a hello from a host with a valid name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  cutover::LocalHost local(cutover::HostRef::Create("server", 1, ""), {});
  cutover::Handshake handshake(local, cutover::TlsProtocol::kTls);
  cutover::ByteSpan input(data, size);
  cutover::ByteQueue output;
  if (!handshake.Continue(input, output).ok()) return 0;
  if (!handshake.IsComplete()) {
    // The server answers an accepted hello, and nothing before it.
    CUTOVER_CHECK(input.empty() && output.IsEmpty() != handshake.IsWaitingForPadding());
    return 0;
  }
  const cutover::Session session = handshake.TakeSession();
  const cutover::Identity identity{cutover::Role::kHost, session.peer.name};
  CUTOVER_CHECK(cutover::ParseIdentityUri(cutover::FormatIdentityUri(identity)).ok());
  CUTOVER_CHECK(session.version >= local.GetOptions().versions.min &&
                session.version <= local.GetOptions().versions.max);
  return 0;
}
