#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "tls/handshake_buffer.h"
#include "tls/key_limits.h"
#include "tls/tls_context.h"

namespace cutover {

inline constexpr size_t kMaxRecordBytes = 16384;

// What remains to be checked of a peer's certificate after the handshake.
struct PeerCertificate {
  Identity identity;
  AuthorityId authority{};
  std::chrono::system_clock::time_point expiry;
};

// One side of a TLS or DTLS session, on buffers in memory. In plaintext it passes bytes through.
// Any one thread at a time may use it.
//
// Calls that take `input` remove the bytes that they use from its front. For DTLS it is a datagram.
class TlsSession {
 public:
  enum class Side : uint8_t { kClient, kServer };

  // A null `context` means plaintext.
  TlsSession(const TlsContext* context, TlsProtocol protocol, Side side,
             const KeyLimits& key_limits = {});
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  bool IsPlaintext() const { return is_plaintext_; }

  // Returns true once the handshake is complete. It never retransmits: the caller repeats `output`.
  absl::StatusOr<bool> ContinueHandshake(ByteSpan& input, ByteQueue& output);

  // Set by a completed handshake, unless in plaintext.
  const std::optional<PeerCertificate>& GetPeerCertificate() const { return peer_; }

  // Appends one record of 1 to kMaxRecordBytes bytes. Returns false if the session has failed.
  bool Encrypt(ByteSpan plaintext, ByteQueue& output);

  // Returns the size of the plaintext, which is 0 if more input is needed, or nullopt if the
  // session has failed. DTLS discards a forged or repeated record without failing.
  std::optional<size_t> Decrypt(ByteSpan& input, MutableByteSpan plaintext);

  // True if Decrypt has more of the last record to return.
  bool HasPendingPlaintext() const;

  // Any thread may call these two. TLS then replaces the keys of both directions in the next
  // Encrypt. DTLS 1.2 has no key update, so its owner must open a new session.
  bool IsRekeyDue() const { return GetRecordCount() >= key_limits_.rekey_record_count; }
  bool IsKeyExhausted() const { return GetRecordCount() >= key_limits_.max_record_count; }

  // Frees the record buffers unless they hold data. The next call allocates them again.
  void ReleaseBuffers();

 private:
  static const BIO_METHOD* GetBioMethod();
  static int ReadFromInput(BIO* bio, char* data, int capacity);
  static int WriteToOutput(BIO* bio, const char* data, int size);

  absl::Status ReadPeerCertificate();
  bool AllocateBuffers();
  uint64_t GetRecordCount() const;
  void RequestKeyUpdate();

  bool is_plaintext_;
  // Also null if OpenSSL had no memory for it, which fails the handshake.
  OpenSslPtr<SSL> session_;
  TlsProtocol protocol_;
  bool has_released_buffers_ = false;
  KeyLimits key_limits_;
  // Calls under the current keys. Each handles at most one authentic record.
  std::atomic<uint64_t> encrypt_count_ = 0;
  std::atomic<uint64_t> decrypt_count_ = 0;
  // The arguments of the current call, for the BIO.
  ByteSpan* input_ = nullptr;
  ByteQueue* output_ = nullptr;
  std::optional<PeerCertificate> peer_;
  HandshakeBuffer handshake_buffer_;
};

}  // namespace cutover
