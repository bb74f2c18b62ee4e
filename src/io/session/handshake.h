#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <memory>
#include <optional>

#include "session/local_host.h"

namespace cutover {

// The values are those of Hello.Purpose.
enum class Purpose : uint8_t { kChannel = 1, kPages = 2, kUrgentPages = 3 };

// The result of a handshake.
struct Session {
  HostRef peer;
  // Its TransportOptions::process.
  std::string peer_process;
  Purpose purpose = Purpose::kChannel;
  uint32_t version = 0;
  // Those that both hosts offer.
  FeatureSet features;
  std::unique_ptr<TlsSession> tls;
};

// Opens a session, without I/O: the TLS or DTLS handshake, then the client's hello, then the
// server's. It succeeds only with a host whose certificate has the name in its hello.
//
// On TCP, each side then sends full segments of padding. A path that drops those stalls the
// handshake, which the client can repeat with smaller segments, and not the traffic that follows.
class Handshake {
 public:
  // The server's side.
  Handshake(LocalHost& local, TlsProtocol protocol);
  // The client's side. It also accepts a later incarnation of `target`.
  Handshake(LocalHost& local, TlsProtocol protocol, const HostRef& target, Purpose purpose);

  // Uses a prefix of `input`. `output` is to be sent after a failure too, so that both sides can
  // log the cause. The client's first call has no input.
  absl::Status Continue(ByteSpan& input, ByteQueue& output);

  bool IsComplete() const { return is_complete_; }
  bool IsWaitingForPadding() const { return missing_padding_bytes_ > 0; }
  Session TakeSession() { return std::move(session_); }

 private:
  absl::Status VerifyName(std::string_view host_name) const;
  void WriteHello(ByteQueue& output);
  absl::Status ReadHello(ByteSpan& input, ByteQueue& output);
  absl::Status AcceptHello(ByteSpan bytes, ByteQueue& output);
  absl::Status ReadPadding(ByteSpan& input, ByteQueue& output);

  LocalHost& local_;
  TlsProtocol protocol_;
  std::optional<HostRef> target_;
  absl::Status admission_;
  Session session_;
  ByteQueue received_hello_;
  bool has_sent_hello_ = false;
  bool has_accepted_hello_ = false;
  size_t missing_padding_bytes_ = 0;
  bool is_complete_ = false;
};

}  // namespace cutover
