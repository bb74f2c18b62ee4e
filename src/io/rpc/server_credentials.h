#pragma once

#include <grpcpp/security/server_credentials.h>

#include <memory>

#include "tls/credentials.h"

namespace cutover {

// Mutual TLS in which each handshake uses the current credentials of `store`. The store and the
// result must outlive the server.
std::shared_ptr<grpc::ServerCredentials> CreateServerCredentials(const CredentialStore& store);

}  // namespace cutover
