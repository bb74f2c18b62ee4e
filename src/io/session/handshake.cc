#include "session/handshake.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string>

#include "base/check.h"
#include "base/unsupported_version.h"
#include "cutover/internal/hello.pb.h"

namespace cutover {
namespace {

// A hello is preceded by its size.
using HelloSize = uint16_t;
constexpr size_t kMaxHelloBytes = 1024;
constexpr uint32_t kOldestSupportedVersion = VersionRange().min;
// More than a jumbo frame.
constexpr std::array<uint8_t, 9500> kPadding{};

}  // namespace

Handshake::Handshake(LocalHost& local, TlsProtocol protocol)
    : local_(local),
      protocol_(protocol),
      admission_(local.AdmitSession(TlsSession::Side::kServer)),
      session_{.tls = local.CreateSession(protocol, TlsSession::Side::kServer)} {}

Handshake::Handshake(LocalHost& local, TlsProtocol protocol, const HostRef& target, Purpose purpose)
    : local_(local),
      protocol_(protocol),
      target_(target),
      admission_(local.AdmitSession(TlsSession::Side::kClient)),
      session_{.purpose = purpose,
               .tls = local.CreateSession(protocol, TlsSession::Side::kClient)} {}

absl::Status Handshake::Continue(ByteSpan& input, ByteQueue& output) {
  CUTOVER_RETURN_IF_ERROR(admission_);
  const absl::StatusOr<bool> is_secured = session_.tls->ContinueHandshake(input, output);
  if (!is_secured.ok() || !*is_secured) return is_secured.status();
  if (target_.has_value() && !has_sent_hello_) {
    CUTOVER_RETURN_IF_ERROR(VerifyName(target_->name));
    WriteHello(output);
  }
  if (!has_accepted_hello_) CUTOVER_RETURN_IF_ERROR(ReadHello(input, output));
  if (IsWaitingForPadding()) CUTOVER_RETURN_IF_ERROR(ReadPadding(input, output));
  is_complete_ = has_accepted_hello_ && !IsWaitingForPadding();
  if (is_complete_) session_.tls->ReleaseBuffers();
  return absl::OkStatus();
}

absl::Status Handshake::ReadPadding(ByteSpan& input, ByteQueue& output) {
  std::array<uint8_t, kPadding.size()> buffer{};
  while (IsWaitingForPadding()) {
    const std::optional<size_t> size =
        session_.tls->Decrypt(input, MutableByteSpan(buffer).first(missing_padding_bytes_));
    if (!size.has_value()) return absl::UnauthenticatedError("the peer closed the TLS session");
    if (*size == 0) return absl::OkStatus();
    missing_padding_bytes_ -= *size;
  }
  if (!target_.has_value()) session_.tls->Encrypt(kPadding, output);
  return absl::OkStatus();
}

absl::Status Handshake::VerifyName(std::string_view host_name) const {
  const Identity expected{Role::kHost, std::string(host_name)};
  CUTOVER_RETURN_IF_ERROR(ParseIdentityUri(FormatIdentityUri(expected)).status());
  const std::optional<PeerCertificate>& certificate = session_.tls->GetPeerCertificate();
  if (!certificate.has_value() || certificate->identity == expected) return absl::OkStatus();
  return absl::PermissionDeniedError(fmt::format("the peer's certificate is for {}, expected {}",
                                                 FormatIdentityUri(certificate->identity),
                                                 FormatIdentityUri(expected)));
}

void Handshake::WriteHello(ByteQueue& output) {
  internal::Hello hello;
  *hello.mutable_sender() = local_.GetSelf().ToProto();
  hello.set_min_version(local_.GetOptions().versions.min);
  hello.set_max_version(local_.GetOptions().versions.max);
  hello.set_features(local_.GetOptions().features.GetBits());
  hello.set_process(local_.GetOptions().process);
  hello.set_purpose(static_cast<internal::Hello::Purpose>(session_.purpose));
  std::string bytes(AsText(GetRecordBytes(static_cast<HelloSize>(hello.ByteSizeLong()))));
  hello.AppendToString(&bytes);
  session_.tls->Encrypt(AsBytes(bytes), output);
  has_sent_hello_ = true;
}

// Decrypts no byte beyond the hello, because the session's own traffic may follow it.
absl::Status Handshake::ReadHello(ByteSpan& input, ByteQueue& output) {
  while (true) {
    ByteSpan received = received_hello_.GetBytes();
    HelloSize hello_size = 0;
    if (ConsumeRecord(received, hello_size) && received.size() == hello_size) {
      return AcceptHello(received, output);
    }
    if (hello_size > kMaxHelloBytes) {
      return absl::InvalidArgumentError(fmt::format(
          "the peer's hello has {} bytes, more than {}; check that both hosts agree on using TLS",
          hello_size, kMaxHelloBytes));
    }
    const size_t missing_size = sizeof(HelloSize) + hello_size - received_hello_.GetSize();
    const std::optional<size_t> size =
        session_.tls->Decrypt(input, received_hello_.Prepare(missing_size));
    if (!size.has_value()) return absl::UnauthenticatedError("the peer refused the TLS session");
    if (*size == 0) return absl::OkStatus();
    received_hello_.Commit(*size);
  }
}

absl::Status Handshake::AcceptHello(ByteSpan bytes, ByteQueue& output) {
  internal::Hello hello;
  if (!hello.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !internal::Hello::Purpose_IsValid(hello.purpose()) ||
      hello.purpose() == internal::Hello::PURPOSE_UNSPECIFIED) {
    return absl::InvalidArgumentError("the peer's hello is malformed");
  }
  const HostRef peer = HostRef::FromProto(hello.sender());
  CUTOVER_RETURN_IF_ERROR(VerifyName(peer.name));
  if (!target_.has_value()) {
    session_.purpose = static_cast<Purpose>(hello.purpose());
    WriteHello(output);
  } else if (peer.name != target_->name || peer.incarnation < target_->incarnation) {
    return absl::NotFoundError(
        fmt::format("the peer is incarnation {} of host {}, expected incarnation {} of host {}",
                    peer.incarnation, peer.name, target_->incarnation, target_->name));
  }

  if (hello.max_version() < kOldestSupportedVersion) {
    return absl::FailedPreconditionError(DescribeUnsupportedHost(peer.name));
  }
  const VersionRange& versions = local_.GetOptions().versions;
  session_.version = std::min(versions.max, hello.max_version());
  if (session_.version < std::max(versions.min, hello.min_version())) {
    return absl::FailedPreconditionError(fmt::format(
        "host {} speaks protocol versions {} to {} and this host speaks {} to {}; upgrade the "
        "older one",
        peer.name, hello.min_version(), hello.max_version(), versions.min, versions.max));
  }
  session_.peer = peer;
  session_.peer_process = hello.process();
  session_.features = local_.GetOptions().features & FeatureSet(hello.features());
  has_accepted_hello_ = true;
  if (protocol_ == TlsProtocol::kTls) {
    missing_padding_bytes_ = kPadding.size();
    if (target_.has_value()) session_.tls->Encrypt(kPadding, output);
  }
  return absl::OkStatus();
}

}  // namespace cutover
