#include "bench/machine_agent.h"

#include <fmt/format.h>

#include "client/random_id.h"
#include "runner/status_callbacks.h"

namespace cutover {
namespace {

constexpr int kClockSampleCount = 32;
// Samples are spread out, since a queue at the coordinator delays only one leg and so skews them.
constexpr Duration kCoordinatorTimePerSample = 200us;
constexpr Duration kHeartbeatInterval = 500ms;
constexpr Duration kReconnectInterval = 250ms;
// Until it has joined, a silent connection is replaced after this time.
constexpr Duration kConnectTimeout = 5s;

bench::Request CreatePing() {
  bench::Request request;
  request.mutable_ping();
  return request;
}

}  // namespace

MachineAgent::MachineAgent(EventLoop& loop, ProgressDisplay& display, const Topology& topology,
                           const BenchSettings& settings,
                           std::function<void(const absl::Status&)> done)
    : loop_(loop),
      display_(display),
      settings_(settings),
      done_(std::move(done)),
      process_nonce_(DrawRandomId()),
      machine_thread_(topology, settings),
      machine_(loop, machine_thread_.TakeStream(),
               {.on_request =
                    [this](const bench::Request& request, const RpcCallback& respond) {
                      if (has_joined_) {
                        coordinator_->Call(request, respond);
                      } else {
                        respond(absl::UnavailableError("the coordinator is out of reach"));
                      }
                    }}),
      join_deadline_(loop.Now() + settings.machines.join_timeout),
      connect_timer_(loop.GetTimers(), [this] { Connect(); }),
      heartbeat_timer_(loop.GetTimers(), [this] { SendHeartbeat(); }),
      clock_timer_(loop.GetTimers(), [this] { MeasureClock(); }) {
  connect_timer_.StartAfter(0s);
}

void MachineAgent::Connect() {
  const HostPort& first = settings_.machines.addresses[0];
  const absl::StatusOr<SocketAddress> address = ResolveTcpAddress(first.host, first.port);
  if (!address.ok()) {
    done_(address.status());
    return;
  }
  coordinator_ = std::make_unique<RpcConnection>(
      loop_,
      CreateSharedSecretStream(StartTcpConnection(*address), TlsSide::kClient,
                               settings_.machines.secret),
      RpcConnection::Handlers{std::bind_front(&MachineAgent::HandleRequest, this),
                              std::bind_front(&MachineAgent::OnConnectionClosed, this)});
  lease_start_ = loop_.Now();
  heartbeat_timer_.StartAfter(kHeartbeatInterval);
  MeasureClock();
}

// The offset of the fastest exchange is wrong by at most half of its round trip.
void MachineAgent::MeasureClock() {
  coordinator_->Call(
      CreatePing(), [this, start = loop_.Now()](const absl::StatusOr<bench::Reply>& reply) {
        if (!reply.ok()) return;
        const Duration round_trip = loop_.Now() - start;
        if (!best_clock_sample_.has_value() || round_trip < best_clock_sample_->round_trip) {
          best_clock_sample_ = {round_trip,
                                TimePoint(Duration(reply->time_ns())) - (start + round_trip / 2)};
        }
        if (++clock_sample_count_ >= kClockSampleCount) {
          Join();
          return;
        }
        const Duration mean_gap = settings_.machines.GetCount() * kCoordinatorTimePerSample;
        clock_timer_.StartAfter(FromSeconds(2 * random_.DrawFraction() * ToSeconds(mean_gap)));
      });
}

void MachineAgent::Join() {
  bench::Request request;
  bench::Join& join = *request.mutable_join();
  join.set_machine_index(settings_.machines.index);
  join.set_settings_hash(HashSharedSettings(settings_));
  join.set_process_nonce(process_nonce_);
  coordinator_->Call(request, [this](const absl::StatusOr<bench::Reply>& reply) {
    if (absl::IsInvalidArgument(reply.status())) done_(reply.status());
    if (!reply.ok()) return;
    has_joined_ = true;
    display_.Log(fmt::format("joined as machine {}; the round trip is {}", settings_.machines.index,
                             FormatDuration(best_clock_sample_->round_trip)));
  });
}

void MachineAgent::HandleRequest(const bench::Request& request, const RpcCallback& respond) {
  if (request.has_finish()) {
    const std::string& error = request.finish().error();
    done_(error.empty() ? absl::OkStatus()
                        : absl::AbortedError("the first machine failed: " + error));
    return;
  }
  bench::Request forwarded = request;
  if (forwarded.has_configure() && best_clock_sample_.has_value()) {
    forwarded.mutable_configure()->set_clock_offset_ns(best_clock_sample_->offset.count());
  }
  machine_.Call(std::move(forwarded), respond);
}

void MachineAgent::SendHeartbeat() {
  const TimePoint now = loop_.Now();
  const Duration timeout = has_joined_ ? settings_.machines.silence_timeout : kConnectTimeout;
  if (now - lease_start_ > timeout) {
    coordinator_->Close(absl::UnavailableError("it was silent for " + FormatDuration(timeout)));
    return;
  }
  heartbeat_timer_.StartAfter(kHeartbeatInterval);
  coordinator_->Call(CreatePing(), [this, now](const absl::StatusOr<bench::Reply>& reply) {
    if (reply.ok()) lease_start_ = now;
  });
}

void MachineAgent::OnConnectionClosed(const absl::Status& reason) {
  heartbeat_timer_.Stop();
  clock_timer_.Stop();
  if (std::exchange(has_joined_, false)) {
    display_.Log(fmt::format("lost the first machine ({}); killing the local nodes",
                             std::string(reason.message())));
    bench::Request request;
    request.mutable_power_off();
    machine_.Call(request, nullptr);
    join_deadline_ = loop_.Now() + settings_.machines.join_timeout;
    has_ever_joined_ = true;
  }
  // A refusal after a join means that the coordinator's process has ended.
  const bool is_final =
      absl::IsUnauthenticated(reason) || (has_ever_joined_ && absl::IsFailedPrecondition(reason));
  if (is_final || loop_.Now() > join_deadline_) {
    done_(AddContext("cannot join the first machine", reason));
  } else {
    connect_timer_.StartAfter(kReconnectInterval);
  }
}

}  // namespace cutover
