#include "daemon/fence_guard.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <iterator>
#include <random>

#include "base/check.h"
#include "daemon/health.h"
#include "directory/recovery/recovery.h"
#include "drain/drain_snapshot.h"
#include "etcd/process_identity.h"
#include "grpc/health/v1/health.pb.h"
#include "rpc/rpc_client.h"
#include "socket/port_probe.h"
#include "socket/socket_address.h"

namespace cutover {
namespace {

// The first probe allows for a slow host. The others end with those on the channel network.
constexpr Duration kFirstPortTimeout = 2s;
constexpr Duration kDirectoryTimeout = 3s;
// The longest that a host needs to leave a silent etcd member and answer: the interval of its
// poll, that request's timeout of 5 s, and a retry.
constexpr Duration kChallengeTimeout = 8s;
// Each round of probes asks a new sample of the other hosts.
constexpr size_t kWitnessesPerRound = 64;

// Clones of a machine can share its identifiers, so the address must be this machine's too.
bool HasExitedOnThisMachine(const HostView& host) {
  const absl::StatusOr<SocketAddress> address = SocketAddress::Resolve(
      host.record.ref().address(), AF_UNSPEC, SocketAddress::Lookup::kNumericOnly);
  const absl::StatusOr<records::ProcessIdentity> self = ReadProcessIdentity(getpid());
  return address.ok() && address->IsLocal() && self.ok() &&
         self->boot_id() == host.record.process().boot_id() &&
         IsProvedDead(host.record.process(), *self);
}

// Whether `api_address` belongs to another host, or to a successor that waits for the fence.
bool IsOtherDaemonAt(const std::string& api_address, const HostView& host,
                     const CredentialStore* store) {
  if (api_address.empty()) return false;
  const std::shared_ptr<const Credentials> credentials = store != nullptr ? store->Get() : nullptr;
  grpc::health::v1::HealthCheckRequest request;
  request.set_service(GetHealthServiceName(host.GetRef()));
  const absl::Status status =
      RpcClient(credentials.get())
          .Call<grpc::health::v1::HealthCheckResponse>(api_address, request, kFirstPortTimeout)
          .status();
  return !IsConnectionError(status) && (absl::IsNotFound(status) || absl::IsUnavailable(status));
}

// A stub has no API address, so the host that now has its peer address is asked too.
bool IsAddressReassigned(const HostView& host, const std::vector<HostView>& others,
                         const CredentialStore* store) {
  return IsOtherDaemonAt(host.record.api_address(), host, store) ||
         std::ranges::any_of(others, [&](const HostView& other) {
           return other.record.ref().address() == host.record.ref().address() &&
                  IsOtherDaemonAt(other.record.api_address(), host, store);
         });
}

// Starts probes of `host` from this host and from a sample of `witnesses`.
std::vector<std::future<bool>> StartChannelProbes(const ProbeFunction& probe, const HostRef& host,
                                                  const std::vector<HostView>& witnesses) {
  std::vector<std::future<bool>> results;
  const auto start = [&](std::optional<HostRef> source) {
    const auto result = std::make_shared<std::promise<bool>>();
    results.push_back(result->get_future());
    probe({host, std::move(source)}, [result](bool is_heard) { result->set_value(is_heard); });
  };
  start(std::nullopt);
  std::vector<HostView> sample;
  std::ranges::sample(witnesses, std::back_inserter(sample), kWitnessesPerRound,
                      std::minstd_rand(std::random_device()()));
  for (const HostView& witness : sample) start(witness.GetRef());
  return results;
}

absl::StatusOr<bool> AwaitAnyReply(std::vector<std::future<bool>>& probes) {
  for (std::future<bool>& result : probes) {
    if (result.wait_for(kProbeTimeout + kDirectoryTimeout) != std::future_status::ready) {
      return absl::UnavailableError("the host that serves the fence is too busy to probe");
    }
    if (result.get()) return true;
  }
  return false;
}

}  // namespace

absl::StatusOr<Challenge> FenceGuard::CheckHostIsSilent(const HostView& host,
                                                        const Generation& generation) {
  auto challenge = directory_.Await<absl::StatusOr<Challenge>>(
      [&](StoreClient& client, FleetDirectory& /*fleet*/, auto done) {
        return StartChallenge(client, host.GetRef(), GetUsageKey(host.record.ref().name()),
                              kDirectoryTimeout, done);
      });
  if (!challenge.ok()) return challenge;
  outage_end_ = etcd_.GetLastOutageEnd();
  // The process in a backup's record may have a successor, whose record takes seconds to return.
  if (!HasExitedOnThisMachine(host) || IsAwaited(host, generation)) {
    CUTOVER_RETURN_IF_ERROR(ProbeUntilTimeout(host, *challenge));
  }
  return challenge;
}

absl::Status FenceGuard::CheckNoOutage() const {
  if (etcd_.GetLastOutageEnd() == outage_end_) return absl::OkStatus();
  return absl::UnavailableError(
      "etcd was down just now, so the host may have been unable to answer");
}

absl::Status FenceGuard::ProbeUntilTimeout(const HostView& host, const Challenge& challenge) const {
  const std::string& name = challenge.host.name;
  absl::StatusOr<std::vector<HostView>> witnesses = directory_.ListHosts();
  if (!witnesses.ok()) return witnesses.status();
  std::erase_if(*witnesses, [&name](const HostView& other) {
    return other.is_fenced || other.record.ref().name() == name;
  });
  const std::vector<std::string> addresses = {host.record.api_address(), challenge.host.address};
  // A delay of this host or of etcd does not count as silence.
  for (Duration silence{}; silence < kChallengeTimeout;) {
    const TimePoint start_time = GetSteadyTime();
    const Duration port_timeout = silence == Duration::zero() ? kFirstPortTimeout : kProbeTimeout;
    std::vector<std::future<bool>> channel_probes =
        StartChannelProbes(probe_, challenge.host, *witnesses);
    const absl::StatusOr<std::optional<size_t>> port = FindRespondingPort(addresses, port_timeout);
    if (!port.ok()) return port.status();
    const std::optional<size_t> index = *port;
    const bool has_responded = index && !IsAddressReassigned(host, *witnesses, credentials_);
    const absl::StatusOr<bool> is_heard = has_responded ? true : AwaitAnyReply(channel_probes);
    if (!is_heard.ok()) return is_heard.status();
    silence += std::min(GetSteadyTime() - start_time, port_timeout);
    // This comes last, since a successor may have registered and answered the probes.
    const absl::StatusOr<Verdict> verdict = ReadVerdict(challenge);
    if (!verdict.ok() || *verdict == Verdict::kAlreadyFenced) return verdict.status();
    if (index && has_responded) return CreateFenceRefusal(name, "at " + addresses[*index]);
    CUTOVER_RETURN_IF_ERROR(CheckNoOutage());
    if (*verdict == Verdict::kAnswered) return CreateFenceRefusal(name, "through etcd");
    if (*is_heard) return CreateFenceRefusal(name, "on the channel network");
  }
  return absl::OkStatus();
}

absl::StatusOr<FenceGuard::Verdict> FenceGuard::ReadVerdict(const Challenge& challenge) const {
  const auto state = directory_.Await<absl::StatusOr<ChallengeState>>(
      [&](StoreClient& client, FleetDirectory& /*fleet*/, auto done) {
        return ReadChallenge(client, challenge, kDirectoryTimeout, done);
      });
  if (!state.ok()) return state.status();
  return state->verdict;
}

}  // namespace cutover
