#pragma once

#include <grpcpp/security/credentials.h>

#include <memory>

#include "tls/credentials.h"

namespace cutover {

// For a client of the API. Besides gRPC's checks of the chain and the address, a handshake fails
// unless the server's certificate has the role of a host.
std::shared_ptr<grpc::ChannelCredentials> CreateChannelCredentials(const Credentials& credentials);

}  // namespace cutover
