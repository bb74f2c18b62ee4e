#include "daemon/registration.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/check.h"
#include "base/host_port.h"
#include "daemon/wall_clock.h"
#include "directory/registration_guard.h"
#include "etcd/process_identity.h"
#include "transport/socket_address.h"

namespace cutover {
namespace {

constexpr Duration kRetryInterval = 250ms;
constexpr Duration kLogInterval = 5s;

std::string GetAdvertisedAddress(const DaemonConfig::Listen& listen, const std::string& address,
                                 uint16_t port) {
  const bool has_override = !listen.advertise_host.empty();
  return HostPort{has_override ? listen.advertise_host : ParseHostPort(address)->host, port}
      .Format();
}

// Logs why the host has not started: at once, and then every kLogInterval.
class WaitLog {
 public:
  explicit WaitLog(TimerQueue& timers) : timer_(timers, [this] { LogReason(); }) {
    timer_.StartAfter(kLogInterval);
  }

  void SetReason(std::string reason) {
    if (std::exchange(reason_, std::move(reason)) != reason_) LogReason();
  }

 private:
  void LogReason() {
    spdlog::warn("waiting to register: {}", reason_);
    timer_.StartAfter(kLogInterval);
  }

  std::string reason_ = "no etcd member in directory.endpoints answers";
  Timer timer_;
};

}  // namespace

absl::StatusOr<records::HostRecord> CreateHostRecord(const DaemonConfig& config,
                                                     const BoundPorts& ports) {
  const absl::StatusOr<records::ProcessIdentity> process = ReadProcessIdentity(getpid());
  if (!process.ok()) return process.status();
  const DaemonConfig::Listen& listen = config.listen;
  // Peers connect from their host loops, which cannot wait for DNS.
  const absl::StatusOr<SocketAddress> peer_address =
      SocketAddress::Resolve(GetAdvertisedAddress(listen, listen.peer, ports.peer), AF_UNSPEC,
                             SocketAddress::Lookup::kAllowNames);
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
  return record;
}

absl::StatusOr<std::unique_ptr<HostSession>> RegisterHost(EventLoop& loop, StoreClient& client,
                                                          const records::HostRecord& record,
                                                          LocalIncarnations& local_incarnations,
                                                          const std::function<void()>& on_fenced) {
  WaitLog wait_log(loop.GetTimers());
  Timer retry_timer(loop.GetTimers(), [] {});
  std::optional<absl::Status> result;
  const auto is_proved_dead = [self = record.process()](const records::HostRecord& predecessor) {
    return IsProvedDead(predecessor.process(), self);
  };
  RegistrationGuard guard(is_proved_dead, loop.GetTimers().Now());
  const HostSessionOptions options = {
      .record = record,
      .is_proved_dead = is_proved_dead,
      .check_entry =
          [&](const std::optional<KeyValue>& entry) {
            return guard.CheckEntry(entry, local_incarnations.FindHighest(),
                                    loop.GetTimers().Now());
          },
      .get_unix_ms = GetUnixMilliseconds,
      .on_registered = [&result](const absl::Status& status) { result = status; },
      .on_fenced = on_fenced,
      .on_error =
          [](const absl::Status& status) {
            spdlog::error("directory: {}", std::string(status.message()));
          }};
  while (true) {
    result.reset();
    auto session = std::make_unique<HostSession>(client, options);
    while (!result.has_value() && !loop.IsStopped()) loop.WaitAndDispatch(kNever);
    if (loop.IsStopped()) return absl::CancelledError("stopped before the host was registered");
    if (result->ok()) {
      CUTOVER_RETURN_IF_ERROR(
          local_incarnations.PublishIncarnation(session->GetSelf().incarnation));
      return session;
    }
    if (!absl::IsFailedPrecondition(*result)) return *result;
    wait_log.SetReason(std::string(result->message()));
    retry_timer.StartAfter(kRetryInterval);
    while (retry_timer.IsActive() && !loop.IsStopped()) loop.WaitAndDispatch(kNever);
  }
}

}  // namespace cutover
