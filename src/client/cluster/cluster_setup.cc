#include "cluster/cluster_setup.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>
#include <utility>

#include "base/allowed_cores.h"
#include "base/atomic_file.h"
#include "base/check.h"
#include "base/host_port.h"
#include "client/cluster_config.h"
#include "cluster/local_maintenance.h"
#include "system/system_error.h"

namespace cutover {
namespace {

// The common name of every member's certificate, which peers require of each other.
constexpr std::string_view kMemberCertificateName = "etcd-member";
constexpr int kHeartbeatsPerElectionTimeout = 10;

// Empty if `address` is malformed, which the node that is given it then reports.
std::string GetHostPart(const std::string& address) {
  return ParseHostPort(address).value_or(HostPort()).host;
}

std::string FormatUrl(const ClusterSpec& spec, const std::string& address) {
  return (spec.tls ? "https://" : "http://") + address;
}

absl::Status AssignPort(std::string& address, std::vector<PortReservation>& reservations) {
  if (!address.ends_with(":0")) return absl::OkStatus();
  absl::StatusOr<PortReservation> reservation = ReservePort(GetHostPart(address));
  if (!reservation.ok()) return reservation.status();
  address = fmt::format("{}:{}", GetHostPart(address), reservation->port);
  reservations.push_back(*std::move(reservation));
  return absl::OkStatus();
}

struct EtcdProgram {
  std::string path;
  std::string skip_address_check_flag;
};

absl::StatusOr<EtcdProgram> FindEtcd() {
  const absl::StatusOr<std::filesystem::path> path = FindProgram("etcd");
  if (!path.ok()) {
    return absl::FailedPreconditionError(fmt::format(
        "{}; on Debian, install the package etcd-server", std::string(path.status().message())));
  }
  const absl::StatusOr<std::string> output = ReadProgramOutput({*path, "--version"}, 60s);
  if (!output.ok()) return output.status();
  // etcd 3.6 renamed the flag, and 3.7 knows only the new name.
  const bool is_experimental = absl::StrContains(*output, "etcd Version: 3.4.") ||
                               absl::StrContains(*output, "etcd Version: 3.5.");
  return EtcdProgram{*path, fmt::format("--{}peer-skip-client-san-verification",
                                        is_experimental ? "experimental-" : "")};
}

void AppendTlsArguments(const CredentialFiles& files, const EtcdProgram& program,
                        std::vector<std::string>& arguments) {
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + files.ca_file.string());
    arguments.push_back(prefix + "cert-file=" + files.certificate_file.string());
    arguments.push_back(prefix + "key-file=" + files.key_file.string());
  }
  // A peer is known by its name and not by its source address, which a proxy changes.
  arguments.push_back(fmt::format("--peer-cert-allowed-cn={}", kMemberCertificateName));
  arguments.push_back(program.skip_address_check_flag);
}

NodeManifest BuildMember(const ClusterSpec& spec, size_t index, const ClusterDirectory& directory,
                         const EtcdProgram& program) {
  std::vector<std::string> peers;
  for (const MemberSpec& peer : spec.members) {
    peers.push_back(GetMemberName(peers.size()) + "=" +
                    FormatUrl(spec, peer.advertised_peer_address));
  }
  const MemberSpec& member = spec.members[index];
  NodeManifest node{.name = GetMemberName(index),
                    .client_address = member.client_address,
                    .peer_url = FormatUrl(spec, member.advertised_peer_address)};
  const int64_t election_timeout_ms = spec.election_timeout / 1ms;
  node.arguments = {
      program.path, "--name=" + node.name,
      "--data-dir=" + directory.GetDataDirectory(node.name).string(),
      "--listen-client-urls=" + FormatUrl(spec, member.client_address),
      "--advertise-client-urls=" + FormatUrl(spec, member.advertised_client_address),
      "--listen-peer-urls=" + FormatUrl(spec, member.peer_address),
      "--initial-advertise-peer-urls=" + node.peer_url,
      "--initial-cluster=" + absl::StrJoin(peers, ","),
      fmt::format("--election-timeout={}", election_timeout_ms),
      fmt::format("--heartbeat-interval={}", election_timeout_ms / kHeartbeatsPerElectionTimeout),
      // A member that returns from a pause or a partition then does not depose the leader.
      "--pre-vote=true", "--auto-compaction-mode=revision", "--auto-compaction-retention=10000",
      "--enable-grpc-gateway=false", "--logger=zap", "--log-level=warn"};
  if (spec.tls)
    AppendTlsArguments(directory.GetCredentialFiles(node.name), program, node.arguments);
  return node;
}

// `hosts` are the names and IP addresses at which clients reach the node.
absl::Status IssueCredentials(const ClusterSpec& spec, Identity identity,
                              const std::vector<std::string>& hosts, const CredentialFiles& files) {
  if (!spec.tls) return absl::OkStatus();
  std::set<std::string> addresses = {"127.0.0.1", "localhost"};
  for (const std::string& host : hosts) {
    if (host.empty()) continue;
    addresses.insert(HostPort{host}.GetBareHost());
  }
  absl::StatusOr<KeyPair> pair = IssueCertificate(
      *spec.authority,
      {.identity = std::move(identity), .addresses = {addresses.begin(), addresses.end()}});
  if (!pair.ok()) return pair.status();
  return WriteCredentials({.ca_pem = spec.authority->certificate_pem,
                           .certificate_pem = pair->certificate_pem,
                           .key_pem = pair->key_pem},
                          files);
}

absl::Status CreateNodeDirectory(const ClusterDirectory& directory, const std::string& name) {
  const std::filesystem::path path = directory.GetNodeDirectory(name);
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return error ? MakeSystemError("create " + path.string(), error.value()) : absl::OkStatus();
}

absl::Status WriteOneHost(const ClusterSpec& spec, DaemonConfig config,
                          const ClusterDirectory& directory) {
  CUTOVER_RETURN_IF_ERROR(CreateNodeDirectory(directory, config.name));
  const CredentialFiles files = directory.GetCredentialFiles(config.name);
  CUTOVER_RETURN_IF_ERROR(
      IssueCredentials(spec, {Role::kHost, config.name},
                       {GetHostPart(config.listen.api), config.listen.advertise_host}, files));
  config.tls.enabled = spec.tls;
  if (spec.tls) {
    config.tls.ca_file = files.ca_file;
    config.tls.certificate_file = files.certificate_file;
    config.tls.key_file = files.key_file;
  }
  const absl::StatusOr<std::filesystem::path> program = FindProgram(spec.host_program);
  if (!program.ok()) return program.status();
  CUTOVER_RETURN_IF_ERROR(
      WriteMaintenanceFiles(directory, config.name, program->parent_path() / "cutover"));
  config.ready_file = directory.GetReadyFile(config.name);
  if (config.directory.endpoints.empty()) {
    for (const MemberSpec& member : spec.members) {
      config.directory.endpoints.push_back(member.advertised_client_address);
    }
  }
  return WriteFileAtomically(directory.GetConfigFile(config.name), FormatDaemonConfig(config));
}

}  // namespace

absl::StatusOr<std::vector<PortReservation>> AssignMemberAddresses(ClusterSpec& spec) {
  std::vector<PortReservation> reservations;
  for (MemberSpec& member : spec.members) {
    if (member.is_local) {
      CUTOVER_RETURN_IF_ERROR(AssignPort(member.client_address, reservations));
      CUTOVER_RETURN_IF_ERROR(AssignPort(member.peer_address, reservations));
    }
    if (member.advertised_client_address.empty()) {
      member.advertised_client_address = member.client_address;
    }
    if (member.advertised_peer_address.empty())
      member.advertised_peer_address = member.peer_address;
  }
  return reservations;
}

absl::StatusOr<ClusterManifest> BuildManifest(const ClusterSpec& spec,
                                              const ClusterDirectory& directory) {
  ClusterManifest manifest{.tls = spec.tls};
  for (const auto& [name, contents] : spec.files) manifest.files.push_back(name);
  for (size_t index = 0; index < spec.members.size(); ++index) {
    const MemberSpec& member = spec.members[index];
    manifest.etcd_endpoints.push_back(member.is_local ? member.client_address
                                                      : member.advertised_client_address);
    if (!member.is_local) continue;
    const absl::StatusOr<EtcdProgram> program = FindEtcd();
    if (!program.ok()) return program.status();
    manifest.nodes.push_back(BuildMember(spec, index, directory, *program));
  }
  if (spec.hosts.empty()) return manifest;
  const absl::StatusOr<std::filesystem::path> program = FindProgram(spec.host_program);
  if (!program.ok()) return program.status();
  for (const HostSpec& host : spec.hosts) {
    NodeManifest node{
        .name = host.config.name,
        .arguments = {*program, "--config", directory.GetConfigFile(host.config.name)},
        .environment = spec.host_environment};
    node.arguments.insert(node.arguments.end(), host.arguments.begin(), host.arguments.end());
    manifest.nodes.push_back(std::move(node));
  }
  return manifest;
}

absl::Status WriteMemberFiles(const ClusterSpec& spec, const ClusterDirectory& directory) {
  for (const auto& [name, contents] : spec.files) {
    CUTOVER_RETURN_IF_ERROR(WriteFileAtomically(directory.GetRoot() / name, contents));
  }
  for (size_t index = 0; index < spec.members.size(); ++index) {
    const MemberSpec& member = spec.members[index];
    if (!member.is_local) continue;
    CUTOVER_RETURN_IF_ERROR(CreateNodeDirectory(directory, GetMemberName(index)));
    CUTOVER_RETURN_IF_ERROR(IssueCredentials(
        spec, {Role::kEtcd, std::string(kMemberCertificateName)},
        {GetHostPart(member.client_address), GetHostPart(member.advertised_client_address),
         GetHostPart(member.advertised_peer_address)},
        directory.GetCredentialFiles(GetMemberName(index))));
  }
  if (spec.tls) {
    CUTOVER_RETURN_IF_ERROR(WriteFileAtomically(GetAuthorityKeyFile(directory.GetRoot()),
                                                spec.authority->key_pem, 0600));
  }
  return IssueCredentials(spec, {Role::kOperator, "operator"}, {},
                          GetClientCredentialFiles(directory.GetRoot()));
}

absl::Status WriteHostFiles(const ClusterSpec& spec, const ClusterDirectory& directory) {
  // Each certificate takes milliseconds, and OpenSSL's locks limit the gain from more threads.
  const size_t thread_count = std::min(CountAllowedCores(), 8U);
  std::vector<std::future<absl::Status>> workers;
  for (size_t first = 0; first < std::min(thread_count, spec.hosts.size()); ++first) {
    workers.push_back(std::async(std::launch::async, [&, first] {
      for (size_t index = first; index < spec.hosts.size(); index += thread_count) {
        CUTOVER_RETURN_IF_ERROR(WriteOneHost(spec, spec.hosts[index].config, directory));
      }
      return absl::OkStatus();
    }));
  }
  absl::Status status;
  for (std::future<absl::Status>& worker : workers) status.Update(worker.get());
  return status;
}

}  // namespace cutover
