#pragma once

#include <openssl/types.h>

namespace cutover {

// The property query that prefers the built-in provider's algorithms to OpenSSL's own.
inline constexpr const char* kCipherProviderQuery = "?provider=cutover";

// The transport's private OpenSSL library context, which lives as long as the process. Thread-safe.
//
// Where AesGcm is supported, it holds a provider that takes AES-128-GCM from that class, which is
// several times as fast as OpenSSL 3.0's code (journal/cipher.md). The provider serves only TLS and
// DTLS records: a 12-byte nonce, a 16-byte tag, and the whole text in one update.
OSSL_LIB_CTX* GetCipherLibrary();

}  // namespace cutover
