#include "daemon/fence_guard.h"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "base/check.h"
#include "daemon/health.h"
#include "directory/liveness_challenge.h"
#include "directory/record_repair.h"
#include "drain/drain_snapshot.h"
#include "etcd/process_identity.h"
#include "grpc/health/v1/health.pb.h"
#include "rpc/rpc_client.h"
#include "socket/port_probe.h"
#include "socket/socket_address.h"

namespace cutover {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr Duration kDirectoryTimeout = 3s;

absl::Status CreateRefusal(const HostView& host, std::string_view evidence) {
  return absl::FailedPreconditionError(
      fmt::format("host {} still answers {}: drain it or power it off before fencing it",
                  host.record.ref().name(), evidence));
}

// Clones of a machine can share its identifiers, so the address must be this machine's too.
bool HasExitedOnThisMachine(const HostView& host) {
  const absl::StatusOr<SocketAddress> address = SocketAddress::Resolve(
      host.record.ref().address(), AF_UNSPEC, SocketAddress::Lookup::kNumericOnly);
  const absl::StatusOr<records::ProcessIdentity> self = ReadProcessIdentity(getpid());
  return address.ok() && address->IsLocal() && self.ok() &&
         self->boot_id() == host.record.process().boot_id() &&
         IsProvedDead(host.record.process(), *self);
}

// Whether the API address belongs to another host, or to a successor that waits for the fence.
bool IsAddressReassigned(const HostView& host, const CredentialStore* store) {
  const std::shared_ptr<const Credentials> credentials = store != nullptr ? store->Get() : nullptr;
  grpc::health::v1::HealthCheckRequest request;
  request.set_service(GetHealthServiceName(host.GetRef()));
  const absl::Status status = RpcClient(credentials.get())
                                  .Call<grpc::health::v1::HealthCheckResponse>(
                                      host.record.api_address(), request, kProbeTimeout)
                                  .status();
  return !IsConnectionError(status) && (absl::IsNotFound(status) || absl::IsUnavailable(status));
}

Duration GetRemainingRepairTime(EtcdClient& etcd) {
  const TimePoint now = GetSteadyTime();
  return std::max(etcd.GetLastOutageEnd() + kRecordRepairTime, now) - now;
}

}  // namespace

absl::Status CheckHostIsSilent(const HostView& host, const BlockingDirectory& directory,
                               const CredentialStore* credentials) {
  if (HasExitedOnThisMachine(host)) return absl::OkStatus();
  const std::vector<std::string> addresses = {host.record.api_address(),
                                              host.record.ref().address()};
  const absl::StatusOr<std::optional<size_t>> probe = FindRespondingPort(addresses, kProbeTimeout);
  if (!probe.ok()) return probe.status();
  if (const std::optional<size_t> index = *probe;
      index && !IsAddressReassigned(host, credentials)) {
    return CreateRefusal(host, "at " + addresses[*index]);
  }
  const auto has_written = directory.Await<absl::StatusOr<bool>>(
      [&](StoreClient& client, FleetDirectory& /*fleet*/, auto done) {
        return ChallengeHost(client, host.GetRef(), GetUsageKey(host.record.ref().name()),
                             kProbeTimeout, kDirectoryTimeout, done);
      });
  if (!has_written.ok()) return has_written.status();
  return *has_written ? CreateRefusal(host, "through etcd") : absl::OkStatus();
}

void WaitForRecordRepair(EtcdClient& etcd) {
  std::this_thread::sleep_for(GetRemainingRepairTime(etcd));
}

absl::Status CheckNoRecentOutage(EtcdClient& etcd) {
  if (GetRemainingRepairTime(etcd) == Duration::zero()) return absl::OkStatus();
  return absl::UnavailableError("etcd was down just now, and may have been restored");
}

}  // namespace cutover
