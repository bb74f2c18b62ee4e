#include "rpc/server_credentials.h"

#include <grpc/grpc_security.h>

#include <mutex>

namespace cutover {
namespace {

// gRPC's C++ API reloads certificates only from a thread of its own, and without the validation of
// CredentialStore, so this uses the fetcher of the C API.
class ReloadingCredentials final : public grpc::ServerCredentials {
 public:
  explicit ReloadingCredentials(const CredentialStore& store) : store_(store) {}

  void SetAuthMetadataProcessor(
      const std::shared_ptr<grpc::AuthMetadataProcessor>& /*processor*/) override {}

 private:
  // gRPC builds one TLS context for each call, so the server may have only one port.
  int AddPortToServer(const std::string& address, grpc_server* server) override {
    grpc_server_credentials* credentials = grpc_ssl_server_credentials_create_with_options(
        grpc_ssl_server_credentials_create_options_using_config_fetcher(
            GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY, &FetchConfig, this));
    const int port = grpc_server_add_http2_port(server, address.c_str(), credentials);
    grpc_server_credentials_release(credentials);
    return port;
  }

  static grpc_ssl_certificate_config_reload_status FetchConfig(
      void* argument, grpc_ssl_server_certificate_config** config) {
    auto& self = *static_cast<ReloadingCredentials*>(argument);
    const std::lock_guard lock(self.mutex_);
    std::shared_ptr<const Credentials> current = self.store_.Get();
    if (current == self.fetched_) return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_UNCHANGED;
    const grpc_ssl_pem_key_cert_pair pair = {current->key_pem.c_str(),
                                             current->certificate_pem.c_str()};
    *config = grpc_ssl_server_certificate_config_create(current->ca_pem.c_str(), &pair, 1);
    self.fetched_ = std::move(current);
    return GRPC_SSL_CERTIFICATE_CONFIG_RELOAD_NEW;
  }

  const CredentialStore& store_;
  std::mutex mutex_;
  std::shared_ptr<const Credentials> fetched_;
};

}  // namespace

std::shared_ptr<grpc::ServerCredentials> CreateServerCredentials(const CredentialStore& store) {
  return std::make_shared<ReloadingCredentials>(store);
}

}  // namespace cutover
