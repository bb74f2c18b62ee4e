#include "rpc/channel_credentials.h"

#include <grpc/grpc_security.h>
#include <grpcpp/channel.h>
#include <grpcpp/support/channel_arguments.h>

#include "tls/certificates.h"

namespace cutover {
namespace {

// Returns 0 to accept the server.
int VerifyServerRole(const char* /*target*/, const char* certificate_pem, void* /*argument*/) {
  const absl::StatusOr<Identity> identity = ParseCertificateIdentity(certificate_pem);
  return identity.ok() && identity->role == Role::kHost ? 0 : 1;
}

// grpc::SslCredentials takes no callback, so this uses the C API.
class HostChannelCredentials final : public grpc::ChannelCredentials {
 public:
  explicit HostChannelCredentials(const Credentials& credentials) {
    grpc_ssl_pem_key_cert_pair pair = {credentials.key_pem.c_str(),
                                       credentials.certificate_pem.c_str()};
    const verify_peer_options options = {.verify_peer_callback = &VerifyServerRole};
    credentials_.reset(grpc_ssl_credentials_create(credentials.ca_pem.c_str(),
                                                   credentials.key_pem.empty() ? nullptr : &pair,
                                                   &options, nullptr));
  }

 private:
  grpc::SecureChannelCredentials* AsSecureCredentials() override { return nullptr; }

  std::shared_ptr<grpc::Channel> CreateChannelImpl(
      const std::string& target, const grpc::ChannelArguments& arguments) override {
    const grpc_channel_args c_arguments = arguments.c_channel_args();
    return grpc::CreateChannelInternal(
        "", grpc_channel_create(target.c_str(), credentials_.get(), &c_arguments), {});
  }

  std::unique_ptr<grpc_channel_credentials, decltype(&grpc_channel_credentials_release)>
      credentials_{nullptr, &grpc_channel_credentials_release};
};

}  // namespace

std::shared_ptr<grpc::ChannelCredentials> CreateChannelCredentials(const Credentials& credentials) {
  return std::make_shared<HostChannelCredentials>(credentials);
}

}  // namespace cutover
