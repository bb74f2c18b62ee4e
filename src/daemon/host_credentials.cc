#include "daemon/host_credentials.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/host_port.h"
#include "tls/openssl_support.h"
#include "tls/self_handshake.h"

namespace cutover {
namespace {

CredentialFiles GetHostFiles(const DaemonConfig& config) {
  if (!config.tls.enabled) return {};
  return {config.tls.ca_file, config.tls.certificate_file, config.tls.key_file};
}

CredentialFiles GetEtcdFiles(const DaemonConfig& config) {
  CredentialFiles files = GetHostFiles(config);
  const auto& directory = config.directory;
  if (!directory.ca_file.empty()) files.ca_file = directory.ca_file;
  if (!directory.certificate_file.empty()) files.certificate_file = directory.certificate_file;
  if (!directory.key_file.empty()) files.key_file = directory.key_file;
  return files;
}

// Like gRPC, it ignores the common name of a certificate that has alternative names, and accepts a
// wildcard only as a whole label.
absl::Status CheckAddress(const DaemonConfig& config, const Credentials& credentials,
                          const std::string& api_address) {
  constexpr unsigned kFlags =
      X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS;
  const auto certificates = ParseCertificates(credentials.certificate_pem);
  if (!certificates.ok()) return certificates.status();
  X509* const certificate = certificates->front().get();
  const std::string host = ParseHostPort(api_address)->GetBareHost();
  if (X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
      X509_check_host(certificate, host.data(), host.size(), kFlags, nullptr) == 1) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("{} has no subject alternative name for {}, this host's API address, so clients "
                  "would reject it",
                  config.tls.certificate_file, host));
}

// It covers the key's type and size, the chain's length, and the purposes of client and server.
absl::Status CheckHandshakes(const DaemonConfig& config, const Credentials& credentials) {
  const auto context = TlsContext::Create(credentials);
  absl::Status status =
      context.ok() ? RunSelfHandshake(**context, TlsProtocol::kTls) : context.status();
  if (status.ok() && config.channel_protocol != ChannelProtocol::kTcp) {
    status = RunSelfHandshake(**context, TlsProtocol::kDtls);
  }
  if (status.ok()) return status;
  return absl::InvalidArgumentError(fmt::format(
      "{} fails a test handshake, so other hosts would reject it: {}. It needs serverAuth, "
      "clientAuth, and a P-256, P-384 or RSA key",
      config.tls.certificate_file, std::string(status.message())));
}

// An empty `api_address` is not yet known.
CredentialValidator CreateHostValidator(const DaemonConfig& config,
                                        const std::string& api_address) {
  return [config, api_address](Credentials& candidate, const Credentials* current) {
    CUTOVER_RETURN_IF_ERROR(ValidateCredentials(candidate, current));
    const Identity expected = {Role::kHost, config.name};
    if (candidate.identity != expected) {
      return absl::InvalidArgumentError(
          fmt::format("{} has the identity {}, but this host needs {}", config.tls.certificate_file,
                      FormatIdentityUri(candidate.identity), FormatIdentityUri(expected)));
    }
    if (!api_address.empty()) CUTOVER_RETURN_IF_ERROR(CheckAddress(config, candidate, api_address));
    CUTOVER_RETURN_IF_ERROR(CheckHandshakes(config, candidate));
    if (GetEtcdFiles(config) != GetHostFiles(config)) return absl::OkStatus();
    return ValidateEtcdCredentials(candidate, current);
  };
}

// A file that etcd's credentials share with the host's is used only once the host has accepted it.
absl::Status CheckSharedFiles(const CredentialFiles& files, const Credentials& candidate,
                              CredentialStore& host_store) {
  const absl::Status status = host_store.Reload().status();
  const CredentialFiles& host_files = host_store.GetFiles();
  const std::shared_ptr<const Credentials> host = host_store.Get();
  if ((files.ca_file == host_files.ca_file && candidate.ca_pem != host->ca_pem) ||
      (files.certificate_file == host_files.certificate_file &&
       candidate.certificate_pem != host->certificate_pem)) {
    return status.ok() ? absl::InvalidArgumentError("a TLS file changed while it was read")
                       : status;
  }
  return absl::OkStatus();
}

absl::Status OpenStore(const CredentialFiles& files, CredentialValidator validator,
                       std::shared_ptr<CredentialStore>& store) {
  auto result = CredentialStore::Open(files, std::move(validator));
  if (!result.ok()) return absl::InvalidArgumentError(result.status().message());
  store = *std::move(result);
  return absl::OkStatus();
}

}  // namespace

absl::Status HostCredentials::Open(const DaemonConfig& config, LoopThread& thread) {
  if (config.tls.enabled) {
    CUTOVER_RETURN_IF_ERROR(
        OpenStore(GetHostFiles(config), CreateHostValidator(config, ""), host_store_));
    host_reloader_.emplace(*host_store_, thread);
  } else {
    spdlog::warn("tls.enabled is false: peers and API clients are not authenticated");
  }
  return OpenEtcdStore(config, thread);
}

absl::Status HostCredentials::OpenEtcdStore(const DaemonConfig& config, LoopThread& thread) {
  const CredentialFiles files = GetEtcdFiles(config);
  if (files == GetHostFiles(config)) {
    etcd_store_ = host_store_;
    return absl::OkStatus();
  }
  if (files.ca_file.empty() || files.certificate_file.empty() || files.key_file.empty()) {
    return absl::InvalidArgumentError(
        "with tls.enabled = false, set all or none of directory.ca_file, "
        "directory.certificate_file and directory.key_file");
  }
  const auto validate = [files, host_store = host_store_](Credentials& candidate,
                                                          const Credentials* current) {
    if (host_store != nullptr && current != nullptr) {
      CUTOVER_RETURN_IF_ERROR(CheckSharedFiles(files, candidate, *host_store));
    }
    return ValidateEtcdCredentials(candidate, current);
  };
  CUTOVER_RETURN_IF_ERROR(OpenStore(files, validate, etcd_store_));
  etcd_reloader_.emplace(*etcd_store_, thread);
  return absl::OkStatus();
}

absl::Status HostCredentials::SetApiAddress(const DaemonConfig& config,
                                            const std::string& api_address) {
  if (host_store_ == nullptr) return absl::OkStatus();
  return host_store_->SetValidator(CreateHostValidator(config, api_address));
}

}  // namespace cutover
