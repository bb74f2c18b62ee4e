#include "bench/byte_stream.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "base/check.h"

namespace cutover {
namespace {

absl::Status DescribeEnd(int error_number) {
  if (error_number == ECONNREFUSED)
    return absl::FailedPreconditionError(std::strerror(error_number));
  return absl::UnavailableError(error_number == 0 ? "the connection was closed"
                                                  : std::strerror(error_number));
}

class PlainStream final : public ByteStream {
 public:
  explicit PlainStream(FileDescriptor socket) : socket_(std::move(socket)) {}

  int GetDescriptor() const override { return socket_.Get(); }
  bool IsWaitingForOutput() const override { return was_write_; }

  absl::StatusOr<size_t> Read(MutableByteSpan buffer) override {
    was_write_ = false;
    return ConvertResult(recv(socket_.Get(), buffer.data(), buffer.size(), 0));
  }

  absl::StatusOr<size_t> Write(ByteSpan bytes) override {
    was_write_ = true;
    return ConvertResult(send(socket_.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
  }

 private:
  static absl::StatusOr<size_t> ConvertResult(ssize_t result) {
    if (result > 0) return result;
    if (result < 0 && errno == EAGAIN) return 0;
    return DescribeEnd(result == 0 ? 0 : errno);
  }

  FileDescriptor socket_;
  bool was_write_ = false;
};

class SharedSecretStream final : public ByteStream {
 public:
  SharedSecretStream(FileDescriptor socket, TlsSide side, std::string_view secret)
      : socket_(std::move(socket)) {
    SHA256(AsBytes(secret).data(), secret.size(), key_.data());
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    CUTOVER_CHECK(context != nullptr);
    SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
    // A server may answer with a certificate in place of the key. The empty trust store rejects it.
    if (side == TlsSide::kClient) SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
    session_.reset(SSL_new(context));
    SSL_CTX_free(context);
    SSL_set_app_data(session_.get(), this);
    SSL_set_fd(session_.get(), socket_.Get());
    if (side == TlsSide::kClient) {
      SSL_set_psk_client_callback(session_.get(), ProvideClientKey);
      SSL_set_connect_state(session_.get());
    } else {
      SSL_set_psk_server_callback(session_.get(), ProvideKey);
      SSL_set_accept_state(session_.get());
    }
  }

  int GetDescriptor() const override { return socket_.Get(); }
  bool IsWaitingForOutput() const override { return SSL_want_write(session_.get()); }

  absl::StatusOr<size_t> Read(MutableByteSpan buffer) override {
    size_t size = 0;
    ERR_clear_error();
    if (SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size) == 1) return size;
    return ConvertFailure();
  }

  absl::StatusOr<size_t> Write(ByteSpan bytes) override {
    size_t size = 0;
    ERR_clear_error();
    if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &size) == 1) return size;
    return ConvertFailure();
  }

 private:
  static unsigned ProvideKey(SSL* session, const char* /*identity*/, unsigned char* key,
                             unsigned /*max_key_size*/) {
    const auto& self = *static_cast<SharedSecretStream*>(SSL_get_app_data(session));
    std::ranges::copy(self.key_, key);
    return self.key_.size();
  }

  static unsigned ProvideClientKey(SSL* session, const char* /*hint*/, char* identity,
                                   unsigned max_identity_size, unsigned char* key,
                                   unsigned max_key_size) {
    *fmt::format_to_n(identity, max_identity_size - 1, "cutover-bench").out = '\0';
    return ProvideKey(session, identity, key, max_key_size);
  }

  absl::StatusOr<size_t> ConvertFailure() {
    const int error_number = errno;
    const int error = SSL_get_error(session_.get(), 0);
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return 0;
    if (error == SSL_ERROR_SYSCALL) return DescribeEnd(error_number);
    if (SSL_is_init_finished(session_.get()) == 1 ||
        ERR_GET_REASON(ERR_peek_error()) == SSL_R_UNEXPECTED_EOF_WHILE_READING) {
      return DescribeEnd(0);
    }
    return absl::UnauthenticatedError(
        "the TLS handshake failed; check that every machine has the same secret");
  }

  FileDescriptor socket_;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> key_{};
  std::unique_ptr<SSL, decltype(&SSL_free)> session_{nullptr, SSL_free};
};

}  // namespace

std::unique_ptr<ByteStream> CreatePlainStream(FileDescriptor socket) {
  return std::make_unique<PlainStream>(std::move(socket));
}

std::unique_ptr<ByteStream> CreateSharedSecretStream(FileDescriptor socket, TlsSide side,
                                                     std::string_view secret) {
  return std::make_unique<SharedSecretStream>(std::move(socket), side, secret);
}

}  // namespace cutover
