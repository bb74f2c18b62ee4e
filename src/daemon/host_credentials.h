#pragma once

#include <absl/status/status.h>

#include <memory>
#include <optional>
#include <string>

#include "daemon/credential_reloader.h"
#include "daemon/daemon_config.h"
#include "tls/credentials.h"

namespace cutover {

// The credentials that a host presents to peers, API clients and etcd. Files are validated in the
// same way at the start and on each reload. Each error is InvalidArgument.
class HostCredentials {
 public:
  // `thread` does the reloads, and must have stopped before this object is destroyed.
  absl::Status Open(const DaemonConfig& config, LoopThread& thread);

  // Completes the validation, once the host knows the address that it advertises.
  absl::Status SetApiAddress(const DaemonConfig& config, const std::string& api_address);

  // Each is null for plaintext.
  const CredentialStore* GetHostStore() const { return host_store_.get(); }
  const std::shared_ptr<CredentialStore>& GetEtcdStore() const { return etcd_store_; }

 private:
  absl::Status OpenEtcdStore(const DaemonConfig& config, LoopThread& thread);

  std::shared_ptr<CredentialStore> host_store_;
  std::shared_ptr<CredentialStore> etcd_store_;
  std::optional<CredentialReloader> host_reloader_;
  std::optional<CredentialReloader> etcd_reloader_;
};

}  // namespace cutover
