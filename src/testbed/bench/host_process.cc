#include "bench/host_process.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>
#include <utility>

#include "bench/ledger_file.h"
#include "bench/link_rules.h"
#include "bench/machine_spec.h"
#include "bench/process_usage.h"
#include "bench/sockets.h"

namespace cutover {
namespace {

constexpr Duration kConnectInterval = 10ms;

}  // namespace

HostProcess::HostProcess(EventLoop& loop, LocalCluster& cluster, std::string name,
                         Handlers handlers)
    : loop_(loop),
      cluster_(cluster),
      name_(std::move(name)),
      handlers_(std::move(handlers)),
      connect_timer_(loop.GetTimers(), [this] { PollSocket(); }) {
  rules_request_.mutable_set_link_rules();
}

void HostProcess::Connect(Fleet::StatusCallback done) {
  on_connected_ = std::move(done);
  process_ = cluster_.FindProcess(name_);
  earlier_cpu_seconds_ += std::exchange(cpu_seconds_, 0);
  is_paused_ = false;
  PollSocket();
}

void HostProcess::PollSocket() {
  if (!process_.has_value() || !IsProcessRunning(*process_)) {
    process_.reset();
    std::exchange(on_connected_, nullptr)(absl::UnavailableError(DescribeExit()));
    return;
  }
  absl::StatusOr<FileDescriptor> socket =
      ConnectToUnixSocket(cluster_.GetNodeDirectory(name_) / kControlSocketName);
  if (!socket.ok()) {
    connect_timer_.StartAfter(kConnectInterval);
    return;
  }
  connection_ = std::make_unique<RpcConnection>(
      loop_, CreatePlainStream(*std::move(socket)),
      RpcConnection::Handlers{handlers_.on_request,
                              [this](const absl::Status&) { OnConnectionClosed(); }});
  connection_->Call(rules_request_, std::bind_front(&HostProcess::OnConnected, this));
}

void HostProcess::OnConnected(const absl::StatusOr<bench::Reply>& reply) {
  if (reply.ok() && reply->has_ledger_descriptor()) {
    const std::string path =
        fmt::format("/proc/{}/fd/{}", process_->pid, reply->ledger_descriptor());
    ledgers_.emplace_back(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
  std::exchange(on_connected_, nullptr)(reply.status());
}

void HostProcess::OnConnectionClosed() {
  if (!process_.has_value()) return;
  MeasureCpuSeconds();
  process_.reset();
  handlers_.on_exit(DescribeExit());
}

std::string HostProcess::DescribeExit() {
  cluster_.KillNode(name_).IgnoreError();
  const absl::Status status = cluster_.PollHost(name_).status();
  return status.ok() ? name_ + " is not running" : std::string(status.message());
}

void HostProcess::Control(NodeAction action, const Fleet::StatusCallback& done) {
  if (action == NodeAction::kKill) {
    done(Kill());
  } else if (action != NodeAction::kStart) {
    is_paused_ = action == NodeAction::kPause;
    done(process_.has_value() ? SignalProcessGroup(*process_, is_paused_ ? SIGSTOP : SIGCONT)
                              : absl::OkStatus());
  } else if (process_.has_value()) {
    done(absl::OkStatus());
  } else {
    // A successor needs proof that its predecessor is gone.
    absl::Status status = cluster_.KillNode(name_);
    if (status.ok()) status = cluster_.StartNode(name_);
    if (status.ok()) {
      Connect(done);
    } else {
      done(status);
    }
  }
}

// It does not wait for the exit: freeing the guests takes long, and a host may be held in a phase.
absl::Status HostProcess::Kill() {
  if (!process_.has_value()) return absl::OkStatus();
  MeasureCpuSeconds();
  const absl::Status status = SignalProcess(*std::exchange(process_, std::nullopt), SIGKILL);
  if (connection_ != nullptr) connection_->Close(absl::UnavailableError(name_ + " was killed"));
  return status;
}

void HostProcess::Call(const bench::Request& request, const RpcCallback& done) {
  if (connection_ == nullptr || !connection_->IsOpen()) {
    done(absl::UnavailableError("the host is not running"));
    return;
  }
  connection_->Call(request, done);
}

void HostProcess::SetLinkRules(const std::vector<LinkFaultRule>& rules,
                               const Fleet::StatusCallback& done) {
  if (!UpdateLinkRules(rules, *rules_request_.mutable_set_link_rules())) {
    done(absl::OkStatus());
    return;
  }
  if (is_paused_) done(absl::OkStatus());
  Call(rules_request_, [done, is_waiting = !is_paused_](const absl::StatusOr<bench::Reply>&) {
    if (is_waiting) done(absl::OkStatus());
  });
}

double HostProcess::MeasureCpuSeconds() {
  if (process_.has_value()) cpu_seconds_ = ReadCpuSeconds(process_->pid).value_or(cpu_seconds_);
  return earlier_cpu_seconds_ + cpu_seconds_;
}

std::vector<std::string> HostProcess::ExportLedgers() const {
  std::vector<std::string> exported;
  for (const FileDescriptor& ledger : ledgers_) exported.push_back(ExportLedgerFile(ledger));
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(cluster_.GetNodeDirectory(name_), error)) {
    if (!entry.path().filename().string().starts_with(kLedgerFilePrefix)) continue;
    exported.push_back(
        ExportLedgerFile(FileDescriptor(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC))));
  }
  return exported;
}

}  // namespace cutover
