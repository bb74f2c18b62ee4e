#include "daemon/registration.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/check.h"
#include "base/host_port.h"
#include "daemon/patch_marker.h"
#include "daemon/wall_clock.h"
#include "directory/recovery/generation.h"
#include "directory/recovery/registration_guard.h"
#include "etcd/blocking_directory.h"
#include "etcd/process_identity.h"
#include "socket/socket_address.h"

namespace cutover {
namespace {

constexpr Duration kRetryInterval = 250ms;
constexpr Duration kEndpointTimeout = 2s;
constexpr Duration kEndpointRetryInterval = 20ms;
constexpr Duration kOpeningTimeout = 2s;
constexpr Duration kLogInterval = 5s;
constexpr size_t kMaxBootIdBytes = 256;

// True if `bound` is one address of this machine and `advertised` is another of the same kind, as
// with a separate migration network. An address of no interface may be translated to `bound`.
bool IsOtherLocalAddress(const std::string& bound_text, const std::string& advertised_text) {
  constexpr auto kLookup = SocketAddress::Lookup::kAllowNames;
  const auto bound = SocketAddress::Resolve(bound_text, AF_UNSPEC, kLookup);
  if (!bound.ok() || bound->IsWildcard()) return false;
  const auto advertised = SocketAddress::Resolve(advertised_text, bound->GetFamily(), kLookup);
  return advertised.ok() && *advertised != *bound && advertised->IsLocal() &&
         advertised->IsLoopback() == bound->IsLoopback();
}

std::string GetAdvertisedAddress(const DaemonConfig::Listen& listen, const std::string& address,
                                 uint16_t port) {
  const bool has_override = !listen.advertise_host.empty();
  return HostPort{has_override ? listen.advertise_host : ParseHostPort(address)->host, port}
      .Format();
}

// Another listener's wildcard forces listen.advertise_host, which then need not suit the peers.
std::string GetAdvertisedPeerAddress(const DaemonConfig::Listen& listen, uint16_t port) {
  const auto is_wildcard = [](const std::string& text) {
    const auto address =
        SocketAddress::Resolve(text, AF_UNSPEC, SocketAddress::Lookup::kNumericOnly);
    return address.ok() && address->IsWildcard();
  };
  const std::string bound = HostPort{ParseHostPort(listen.peer)->host, port}.Format();
  const std::string advertised = GetAdvertisedAddress(listen, listen.peer, port);
  const bool is_forced = is_wildcard(listen.api) || is_wildcard(listen.metrics);
  return is_forced && IsOtherLocalAddress(bound, advertised) ? bound : advertised;
}

// Logs why the host has not started: at once, and then every kLogInterval.
class WaitLog {
 public:
  // A refusal that `client` has received takes precedence over the reason.
  explicit WaitLog(TimerQueue& timers, const StoreClient* client = nullptr)
      : client_(client), timer_(timers, [this] { LogReason(); }) {
    timer_.StartAfter(kLogInterval);
  }

  void SetReason(std::string reason) {
    if (std::exchange(reason_, std::move(reason)) != reason_) LogReason();
  }

  // For a reason whose text varies between tries.
  void SetNextReason(std::string reason) { reason_ = std::move(reason); }

 private:
  void LogReason() {
    const bool is_refused = client_ != nullptr && !client_->GetRefusal().ok();
    spdlog::warn("waiting to register: {}",
                 is_refused ? std::string(client_->GetRefusal().message()) : reason_);
    timer_.StartAfter(kLogInterval);
  }

  const StoreClient* client_;
  std::string reason_ = "no etcd member in directory.endpoints answers";
  Timer timer_;
};

void DispatchFor(EventLoop& loop, Duration duration) {
  const TimePoint deadline = loop.Now() + duration;
  while (loop.Now() < deadline && !loop.IsStopped()) loop.WaitAndDispatch(deadline);
}

// A registration is often the last report that a recovery awaits, as at a cluster's first start.
// The host would otherwise announce itself just before it can create a VM.
void WaitForOpening(EventLoop& loop, StoreClient& client) {
  const TimePoint deadline = loop.Now() + kOpeningTimeout;
  while (!client.GetStore().GetAttachment().generation.is_open && loop.Now() < deadline &&
         !loop.IsStopped()) {
    loop.WaitAndDispatch(deadline);
  }
}

bool IsColdStart(const DaemonConfig& config, const std::vector<HostView>& hosts) {
  const absl::StatusOr<records::HostRecord> self = CreateHostRecord(config, {});
  if (!self.ok()) return false;
  const absl::StatusOr<SocketAddress> address =
      SocketAddress::Resolve(self->ref().address(), AF_UNSPEC, SocketAddress::Lookup::kNumericOnly);
  return address.ok() && address->IsLoopback() &&
         !LocalIncarnations(config.name, config.directory.endpoints).HasRunningHost() &&
         std::ranges::all_of(hosts, [&self](const HostView& host) {
           return host.is_fenced || IsProvedDead(host.record.process(), self->process());
         });
}

void LogAttachment(const Attachment& attachment) {
  const Generation& generation = attachment.generation;
  if (attachment.is_attached) {
    spdlog::info("attached to generation {:016x} of the directory, which is {}", generation.id,
                 generation.is_open ? "open" : "recovering");
  } else {
    spdlog::warn("detached from generation {:016x} of the directory, which may have been restored",
                 generation.id);
  }
}

}  // namespace

absl::StatusOr<records::HostRecord> CreateHostRecord(const DaemonConfig& config,
                                                     const BoundPorts& ports) {
  const absl::StatusOr<records::ProcessIdentity> process = ReadProcessIdentity(getpid());
  if (!process.ok()) return process.status();
  const DaemonConfig::Listen& listen = config.listen;
  // Peers connect from their host loops, which cannot wait for DNS.
  const absl::StatusOr<SocketAddress> peer_address = SocketAddress::Resolve(
      GetAdvertisedPeerAddress(listen, ports.peer), AF_UNSPEC, SocketAddress::Lookup::kAllowNames);
  if (!peer_address.ok()) return peer_address.status();

  records::HostRecord record;
  record.set_registration_unix_ms(GetUnixMilliseconds());
  *record.mutable_ref() =
      HostRef::Create(config.name, record.registration_unix_ms() / 1000, peer_address->ToString())
          .ToProto();
  if (config.rack.has_value()) record.set_rack(*config.rack);
  record.set_pool(config.pool);
  record.set_api_address(GetAdvertisedAddress(listen, listen.api, ports.api));
  if (ports.metrics != 0) {
    record.set_metrics_url(fmt::format(
        "http://{}/metrics", GetAdvertisedAddress(listen, listen.metrics, ports.metrics)));
  }
  *record.mutable_process() = *process;
  record.set_version(CUTOVER_VERSION);
  record.set_memory_bytes(config.memory_bytes);
  record.set_channel_transport(config.channel_protocol == ChannelProtocol::kTcp ? "tcp" : "udp");
  record.set_peer_listen_address(listen.peer);
  record.set_has_maintenance_command(!config.maintenance.command.empty());
  record.set_completed_patch_incarnation(
      PatchMarker(config.maintenance.marker_file).GetCompletedIncarnation());
  record.set_has_health_command(!config.maintenance.health_command.empty());
  if (const std::string& path = config.maintenance.boot_id_file; !path.empty()) {
    std::string line(kMaxBootIdBytes + 1, '\0');
    std::ifstream(path).get(line.data(), std::ssize(line));
    line.resize(line.find('\0'));
    if (line.empty() || !std::ranges::all_of(line, absl::ascii_isprint)) {
      return absl::InvalidArgumentError(
          fmt::format("maintenance.boot_id_file: cannot read a line of ASCII text from {}", path));
    }
    record.set_maintenance_boot_id(line);
  }
  return record;
}

AttachmentOptions CreateAttachmentOptions(const DaemonConfig& config) {
  return {.host_name = config.name,
          .is_cold_start = std::bind_front(IsColdStart, config),
          .on_change = [is_first = true](const Attachment& attachment) mutable {
            if (!std::exchange(is_first, false) || !attachment.generation.is_open)
              LogAttachment(attachment);
          }};
}

absl::Status WaitForDirectory(EventLoop& loop, EtcdClient& etcd) {
  WaitLog wait_log(loop.GetTimers());
  while (!loop.IsStopped()) {
    absl::Status status = etcd.CheckEndpoints(kEndpointTimeout);
    if (status.ok() || absl::IsInvalidArgument(status)) return status;
    wait_log.SetNextReason(std::string(status.message()));
    DispatchFor(loop, kEndpointRetryInterval);
  }
  return absl::CancelledError("stopped before the directory answered");
}

absl::StatusOr<std::unique_ptr<HostSession>> RegisterHost(EventLoop& loop, StoreClient& client,
                                                          const records::HostRecord& record,
                                                          LocalIncarnations& local_incarnations,
                                                          const std::function<void()>& on_fenced) {
  WaitLog wait_log(loop.GetTimers(), &client);
  std::optional<absl::Status> result;
  const auto is_proved_dead = [self = record.process()](const records::HostRecord& predecessor) {
    return IsProvedDead(predecessor.process(), self);
  };
  RegistrationGuard guard(is_proved_dead);
  const HostSessionOptions options = {
      .record = record,
      .get_min_incarnation = [] { return static_cast<uint64_t>(GetUnixMilliseconds() / 1000); },
      .is_proved_dead = is_proved_dead,
      .check_entry =
          [&](const std::optional<KeyValue>& entry) {
            return guard.CheckEntry(entry, local_incarnations.FindHighest(),
                                    client.GetStore().GetAttachment(), loop.GetTimers().Now());
          },
      .get_unix_ms = GetUnixMilliseconds,
      .on_registered = [&result](const absl::Status& status) { result = status; },
      .on_fenced = on_fenced,
      .on_error =
          [](const absl::Status& status) {
            spdlog::error("directory: {}", std::string(status.message()));
          }};
  auto session = std::make_unique<HostSession>(client, options);
  while (true) {
    while (!result.has_value() && !loop.IsStopped()) loop.WaitAndDispatch(kNever);
    if (loop.IsStopped()) return absl::CancelledError("stopped before the host was registered");
    if (result->ok()) {
      CUTOVER_RETURN_IF_ERROR(
          local_incarnations.PublishIncarnation(session->GetSelf().incarnation));
      wait_log.SetNextReason("the directory is recovering");
      WaitForOpening(loop, client);
      return session;
    }
    if (!absl::IsFailedPrecondition(*result)) return *result;
    wait_log.SetReason(std::string(result->message()));
    DispatchFor(loop, kRetryInterval);
    result.reset();
    session->RetryRegistration();
  }
}

bool CheckOwnFence(EtcdClient& etcd, HostSession& session) {
  const HostRef self = session.GetSelf();
  const auto result = BlockingDirectory(etcd).Await<absl::StatusOr<TransactionResult>>(
      [&](StoreClient& client, FleetDirectory& /*fleet*/, auto done) {
        return client.Commit({.on_success = {StoreOperation::Get(GetHostKey(self.name))},
                              .bypasses_attachment = true},
                             kEndpointTimeout, done);
      });
  return result.ok() && session.CheckFence(result->GetEntry(0));
}

absl::Status ReleaseName(EtcdClient& etcd, const HostRef& self) {
  const auto host = BlockingDirectory(etcd).Await<absl::StatusOr<HostView>>(
      [&](StoreClient& /*client*/, FleetDirectory& fleet, auto done) {
        return fleet.FenceHost(self.name, self.incarnation, done);
      });
  if (!host.ok() && !IsGenerationChange(host.status())) {
    spdlog::error("the other daemon may need `cutover host fence {}`: {}", self.name,
                  std::string(host.status().message()));
  }
  return absl::FailedPreconditionError(fmt::format(
      "another daemon of host '{}' holds VMs, and this one holds none, so it stops", self.name));
}

}  // namespace cutover
