#pragma once

#include <openssl/types.h>

namespace cutover {

// Loads OpenSSL's default provider into `library`, without the algorithms that the transport's
// handshakes cannot use. Certificates may still have any key type and signature algorithm. The
// library can decode no private key. Thread-safe.
//
// OpenSSL 3.0 visits every algorithm of a library each time that it parses a peer's certificate
// (journal/handshakes.md).
void LoadFilteredDefaultProvider(OSSL_LIB_CTX* library);

}  // namespace cutover
