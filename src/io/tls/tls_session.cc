#include "tls/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <string>

#include "base/check.h"

namespace cutover {
namespace {

constexpr unsigned int kDtlsTimerMicroseconds = 3'600'000'000;

// `counter` has one writer at a time, so this needs no locked instruction.
void IncrementCounter(std::atomic<uint64_t>& counter) {
  counter.store(counter.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
}

}  // namespace

TlsSession::TlsSession(const TlsContext* context, TlsProtocol protocol, Side side,
                       const KeyLimits& key_limits)
    : is_plaintext_(context == nullptr), protocol_(protocol), key_limits_(key_limits) {
  if (is_plaintext_) return;
  session_.reset(SSL_new(context->Get(protocol)));
  BIO* const bio = session_ != nullptr ? BIO_new(GetBioMethod()) : nullptr;
  if (bio == nullptr) {
    session_.reset();
    ERR_clear_error();
    return;
  }
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  if (protocol == TlsProtocol::kDtls) {
    SSL_set_mtu(session_.get(), kMaxRecordBytes);
    DTLS_set_timer_cb(session_.get(), [](SSL*, unsigned int) { return kDtlsTimerMicroseconds; });
  }
  if (side == Side::kClient) {
    SSL_set_connect_state(session_.get());
  } else {
    SSL_set_accept_state(session_.get());
  }
}

absl::StatusOr<bool> TlsSession::ContinueHandshake(ByteSpan& input, ByteQueue& output) {
  if (IsPlaintext() || peer_.has_value()) return true;
  if (session_ == nullptr) return absl::ResourceExhaustedError("cannot allocate a TLS session");
  input_ = &input;
  output_ = &output;
  const HandshakeBuffer::TrackingScope tracking_scope(handshake_buffer_);
  const int result = SSL_do_handshake(session_.get());
  input_ = nullptr;
  output_ = nullptr;
  if (result == 1) {
    handshake_buffer_.ReleaseZeroPages();
    CUTOVER_RETURN_IF_ERROR(ReadPeerCertificate());
    return true;
  }
  if (SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ) return false;
  const absl::Status status = TakeOpenSslError("complete the TLS handshake");
  const auto verify_result = SSL_get_verify_result(session_.get());
  if (verify_result == X509_V_OK) return status;
  return absl::UnauthenticatedError(std::string("the peer's certificate is not valid: ") +
                                    X509_verify_cert_error_string(verify_result));
}

absl::Status TlsSession::ReadPeerCertificate() {
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(session_.get());
  const int length = sk_X509_num(chain);
  if (length <= 0) return TakeOpenSslError("read the peer's certificate chain");
  const X509& certificate = *sk_X509_value(chain, 0);
  absl::StatusOr<Identity> identity = GetCertificateIdentity(certificate);
  if (!identity.ok()) return identity.status();
  const absl::StatusOr<AuthorityId> authority = GetAuthorityId(*sk_X509_value(chain, length - 1));
  if (!authority.ok()) return authority.status();
  peer_ = {
      .identity = *std::move(identity), .authority = *authority, .expiry = GetChainExpiry(*chain)};
  return absl::OkStatus();
}

bool TlsSession::Encrypt(ByteSpan plaintext, ByteQueue& output) {
  if (IsPlaintext()) {
    output.Append(plaintext);
    return true;
  }
  if (!AllocateBuffers()) return false;
  if (protocol_ == TlsProtocol::kTls && IsRekeyDue()) RequestKeyUpdate();
  IncrementCounter(encrypt_count_);
  output_ = &output;
  const int size = SSL_write(session_.get(), plaintext.data(), static_cast<int>(plaintext.size()));
  output_ = nullptr;
  if (size <= 0) ERR_clear_error();
  return size > 0;
}

std::optional<size_t> TlsSession::Decrypt(ByteSpan& input, MutableByteSpan plaintext) {
  if (IsPlaintext()) {
    const size_t size = std::min(input.size(), plaintext.size());
    std::copy_n(input.data(), size, plaintext.data());
    input = input.subspan(size);
    return size;
  }
  if (!AllocateBuffers()) return std::nullopt;
  IncrementCounter(decrypt_count_);
  size_t size = 0;
  input_ = &input;
  const int result = SSL_read_ex(session_.get(), plaintext.data(), plaintext.size(), &size);
  input_ = nullptr;
  if (result == 1) return size;
  if (ERR_peek_error() != 0) ERR_clear_error();
  return SSL_want_read(session_.get()) ? std::optional<size_t>(0) : std::nullopt;
}

uint64_t TlsSession::GetRecordCount() const {
  return std::max(encrypt_count_.load(std::memory_order_relaxed),
                  decrypt_count_.load(std::memory_order_relaxed));
}

// The peer's OpenSSL answers before its next record, so this also covers a peer that counts
// nothing.
void TlsSession::RequestKeyUpdate() {
  if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_REQUESTED) != 1) return ERR_clear_error();
  encrypt_count_ = 0;
  decrypt_count_ = 0;
}

bool TlsSession::HasPendingPlaintext() const {
  return !IsPlaintext() && SSL_pending(session_.get()) > 0;
}

void TlsSession::ReleaseBuffers() {
  if (IsPlaintext() || HasPendingPlaintext()) return;
  if (SSL_free_buffers(session_.get()) == 1) has_released_buffers_ = true;
}

// Unlike TLS, a DTLS write does not allocate a missing buffer.
bool TlsSession::AllocateBuffers() {
  if (!has_released_buffers_) return true;
  has_released_buffers_ = SSL_alloc_buffers(session_.get()) != 1;
  if (has_released_buffers_) ERR_clear_error();
  return !has_released_buffers_;
}

const BIO_METHOD* TlsSession::GetBioMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    BIO_meth_set_read(method, ReadFromInput);
    BIO_meth_set_write(method, WriteToOutput);
    // NOLINTNEXTLINE(google-runtime-int): the signature is OpenSSL's.
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

int TlsSession::ReadFromInput(BIO* bio, char* data, int capacity) {
  ByteSpan* const input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  if (input == nullptr || input->empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const size_t size = std::min<size_t>(capacity, input->size());
  std::copy_n(input->data(), size, reinterpret_cast<uint8_t*>(data));
  *input = input->subspan(size);
  return static_cast<int>(size);
}

// Alerts that Decrypt raises have no output, and are discarded.
int TlsSession::WriteToOutput(BIO* bio, const char* data, int size) {
  ByteQueue* const output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
  if (output != nullptr) output->Append(AsBytes({data, static_cast<size_t>(size)}));
  return size;
}

}  // namespace cutover
