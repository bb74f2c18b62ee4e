#include "bench/machine_roster.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "bench/sockets.h"
#include "runner/status_callbacks.h"
#include "tls/certificates.h"

namespace cutover {
namespace {

constexpr Duration kCheckInterval = 500ms;
// A machine kills its own nodes after the silence timeout. They are fenced only after this margin,
// which covers a heartbeat interval and the delay of a timer.
constexpr Duration kFenceMargin = 2s;
// A connection must join within this time, and at most this many may be waiting to.
constexpr Duration kCandidateTimeout = 10s;
constexpr size_t kMaxCandidateCount = 4096;

}  // namespace

MachineRoster::MachineRoster(EventLoop& loop, const BenchSettings& settings, Handlers handlers)
    : loop_(loop),
      settings_(settings),
      handlers_(std::move(handlers)),
      settings_hash_(HashSharedSettings(settings)),
      machines_(settings.machines.GetCount()),
      timeout_timer_(loop.GetTimers(), [this] { CheckTimeouts(); }) {
  configure_request_.mutable_configure();
}

absl::Status MachineRoster::Start(std::unique_ptr<ByteStream> local_stream) {
  machines_[0].connection =
      std::make_unique<RpcConnection>(loop_, std::move(local_stream), CreateHandlers(0));
  if (machines_.size() > 1) CUTOVER_RETURN_IF_ERROR(Listen());
  ConfigureAllIfJoined();
  return absl::OkStatus();
}

absl::Status MachineRoster::Listen() {
  const absl::StatusOr<KeyPair> authority = CreateCertificateAuthority("cutover-bench");
  if (!authority.ok()) return authority.status();
  configure_request_.mutable_configure()->set_authority_certificate_pem(authority->certificate_pem);
  configure_request_.mutable_configure()->set_authority_key_pem(authority->key_pem);

  const MachineSettings& machines = settings_.machines;
  absl::StatusOr<FileDescriptor> listener =
      ListenOnTcp(machines.listen_address, machines.addresses[0].port);
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  listener_watch_ = std::make_unique<FdWatch>(loop_, listener_.Get(), [this] { Accept(); });
  join_deadline_ = loop_.Now() + machines.join_timeout;
  timeout_timer_.StartAfter(kCheckInterval);
  handlers_.log(fmt::format("waiting for {} other machines", machines_.size() - 1));
  return absl::OkStatus();
}

void MachineRoster::Accept() {
  FileDescriptor socket = AcceptConnection(listener_);
  if (!socket.IsValid() || candidates_.size() >= kMaxCandidateCount) return;
  const auto candidate = candidates_.emplace(candidates_.end());
  const auto on_request = [this, candidate](const bench::Request& request,
                                            const RpcCallback& respond) {
    if (request.has_ping()) {
      HandleRequest(request, respond);
      return;
    }
    const absl::Status status = Admit(request.join(), *candidate);
    respond(ConvertToReply(status));
    if (!status.ok()) return;
    candidates_.erase(candidate);
    const uint32_t index = request.join().machine_index();
    if (!have_all_joined_) {
      ConfigureAllIfJoined();
      return;
    }
    Configure(index, [this, index](const absl::Status& result) {
      handlers_.log(fmt::format("{} is back: {}", GetMachineName(index), result.ToString()));
      if (result.ok()) handlers_.on_machine_returned(index);
    });
  };
  *candidate = std::make_unique<RpcConnection>(
      loop_,
      CreateSharedSecretStream(std::move(socket), TlsSide::kServer, settings_.machines.secret),
      RpcConnection::Handlers{
          on_request, [this, candidate](const absl::Status&) { candidates_.erase(candidate); }});
}

absl::Status MachineRoster::Admit(const bench::Join& join,
                                  std::unique_ptr<RpcConnection>& connection) {
  const uint32_t index = join.machine_index();
  if (join.settings_hash() != settings_hash_ || index == 0 || index >= machines_.size()) {
    return absl::InvalidArgumentError(
        "the first machine has a different scenario, --seed, --cut, --machines, --port, "
        "--dedicated-first or --silence-timeout");
  }
  MachineState& machine = machines_[index];
  if (machine.connection != nullptr) {
    machine.connection->Close(absl::UnavailableError("it joined again"));
  }
  machine.was_restarted |= have_all_joined_ && machine.process_nonce != join.process_nonce();
  machine.process_nonce = join.process_nonce();
  machine.connection = std::move(connection);
  machine.connection->SetHandlers(CreateHandlers(index));
  return absl::OkStatus();
}

RpcConnection::Handlers MachineRoster::CreateHandlers(uint32_t machine_index) {
  return {std::bind_front(&MachineRoster::HandleRequest, this),
          std::bind_front(&MachineRoster::OnConnectionClosed, this, machine_index)};
}

void MachineRoster::HandleRequest(const bench::Request& request, const RpcCallback& respond) {
  if (!request.has_ping()) {
    handlers_.on_request(request, respond);
    return;
  }
  bench::Reply reply;
  reply.set_time_ns(loop_.Now().time_since_epoch().count());
  respond(reply);
}

void MachineRoster::ConfigureAllIfJoined() {
  have_all_joined_ = std::ranges::all_of(
      machines_, [](const MachineState& machine) { return machine.connection != nullptr; });
  if (!have_all_joined_) return;
  const Fleet::StatusCallback barrier = CreateBarrier(machines_.size(), handlers_.on_started);
  for (uint32_t index = 0; index < machines_.size(); ++index) {
    Configure(index, [this, index, barrier](const absl::Status& status) {
      barrier(machines_.size() == 1 ? status : AddContext(GetMachineName(index), status));
    });
  }
}

void MachineRoster::Configure(uint32_t machine_index,
                              const std::function<void(const absl::Status&)>& done) {
  MachineState& machine = machines_[machine_index];
  bench::Request request = configure_request_;
  request.mutable_configure()->set_is_restart(machine.was_restarted);
  machine.connection->Call(request, [&machine, done](const absl::StatusOr<bench::Reply>& reply) {
    machine.is_configured = reply.ok();
    done(reply.status());
  });
}

void MachineRoster::Call(uint32_t machine_index, const bench::Request& request,
                         const RpcCallback& done) {
  const MachineState& machine = machines_[machine_index];
  if (machine.is_configured) {
    machine.connection->Call(request, done);
  } else {
    done(absl::UnavailableError(GetMachineName(machine_index) + " is down"));
  }
}

void MachineRoster::OnConnectionClosed(uint32_t machine_index, const absl::Status& reason) {
  MachineState& machine = machines_[machine_index];
  const TimePoint last_receive_time = machine.connection->GetLastReceiveTime();
  machine.connection.reset();
  handlers_.log(
      fmt::format("{} is lost: {}", GetMachineName(machine_index), std::string(reason.message())));
  if (std::exchange(machine.is_configured, false)) {
    handlers_.on_machine_lost(machine_index, last_receive_time);
  }
}

void MachineRoster::CheckTimeouts() {
  const TimePoint now = loop_.Now();
  // After a stall of this thread, unread heartbeats may be waiting.
  const bool was_stalled = now - std::exchange(last_check_time_, now) > 2 * kCheckInterval;
  timeout_timer_.StartAfter(kCheckInterval);
  if (was_stalled) return;
  std::erase_if(candidates_, [now](const std::unique_ptr<RpcConnection>& candidate) {
    return now - candidate->GetLastReceiveTime() > kCandidateTimeout;
  });
  const Duration timeout = settings_.machines.silence_timeout + kFenceMargin;
  for (uint32_t index = 1; index < machines_.size(); ++index) {
    RpcConnection* connection = machines_[index].connection.get();
    if (connection != nullptr && now - connection->GetLastReceiveTime() > timeout) {
      connection->Close(absl::UnavailableError("it was silent for " + FormatDuration(timeout)));
    } else if (connection == nullptr && !have_all_joined_ && now > join_deadline_) {
      timeout_timer_.Stop();
      handlers_.on_started(absl::DeadlineExceededError(
          fmt::format("{} did not join within {}", GetMachineName(index),
                      FormatDuration(settings_.machines.join_timeout))));
      return;
    }
  }
}

void MachineRoster::Finish(const absl::Status& status) {
  bench::Request request;
  request.mutable_finish()->set_error(std::string(status.message()));
  for (uint32_t index = 1; index < machines_.size(); ++index) {
    if (machines_[index].connection != nullptr) machines_[index].connection->Call(request, nullptr);
  }
}

std::string MachineRoster::GetMachineName(uint32_t machine_index) const {
  if (settings_.machines.addresses.empty()) return "this machine";
  return fmt::format("machine {} ({})", machine_index,
                     settings_.machines.addresses[machine_index].host);
}

}  // namespace cutover
