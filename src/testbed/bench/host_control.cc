#include "bench/host_control.h"

#include <future>
#include <map>

#include "bench/link_rules.h"
#include "bench/run_and_wait.h"
#include "bench/sockets.h"

namespace cutover {
namespace {

// The coordinator may be behind a partition.
constexpr Duration kPhaseHitTimeout = 2s;

void AddRule(const LinkFaultRule& rule, LinkFault& fault) {
  fault.drop_outbound |= rule.drops_outbound;
  fault.drop_inbound |= rule.drops_inbound;
  fault.outbound_delay += rule.delay;
  fault.inbound_delay += rule.delay;
  fault.loss_probability = 1 - ((1 - fault.loss_probability) * (1 - rule.loss_probability));
}

}  // namespace

HostControl::HostControl(EventLoop& host_loop, const Topology& topology, HostIndex host_index,
                         std::optional<int> ledger_descriptor)
    : host_loop_(host_loop),
      topology_(topology),
      host_index_(host_index),
      ledger_descriptor_(ledger_descriptor) {
  ApplyLinkRules({});
}

HostControl::~HostControl() {
  RunAndWait(thread_, [this] {
    connection_.reset();
    listener_watch_.reset();
  });
}

absl::Status HostControl::Listen(const std::filesystem::path& socket_path) {
  absl::StatusOr<FileDescriptor> listener = ListenOnUnixSocket(socket_path);
  if (!listener.ok()) return listener.status();
  RunAndWait(thread_, [&] {
    listener_ = *std::move(listener);
    listener_watch_ =
        std::make_unique<FdWatch>(thread_.GetLoop(), listener_.Get(), [this] { Accept(); });
  });
  return absl::OkStatus();
}

void HostControl::Accept() {
  FileDescriptor socket = AcceptConnection(listener_);
  if (!socket.IsValid()) return;
  connection_ = std::make_unique<RpcConnection>(
      thread_.GetLoop(), CreatePlainStream(std::move(socket)),
      RpcConnection::Handlers{.on_request = std::bind_front(&HostControl::HandleRequest, this)});
}

void HostControl::HandleRequest(const bench::Request& request, const RpcCallback& respond) {
  if (request.has_call_host()) {
    host_loop_.Post(
        [this, command = request.call_host().command(), respond] { Execute(command, respond); });
  } else if (request.has_set_link_rules()) {
    ApplyLinkRules(request.set_link_rules());
    bench::Reply reply;
    if (ledger_descriptor_.has_value()) reply.set_ledger_descriptor(*ledger_descriptor_);
    respond(reply);
  } else {
    respond(absl::InvalidArgumentError("a host does not take this request"));
  }
}

void HostControl::StartServing(CommandHandler handler) {
  handler_ = std::move(handler);
  for (const std::function<void()>& execute : std::exchange(waiting_commands_, {})) execute();
}

void HostControl::Execute(const runner::HostCommand& command, const RpcCallback& respond) {
  if (!handler_) {
    waiting_commands_.emplace_back([this, command, respond] { Execute(command, respond); });
    return;
  }
  handler_(command, [this, respond](const absl::StatusOr<runner::HostReply>& result) {
    absl::StatusOr<bench::Reply> reply = ConvertToReply(result.status());
    if (reply.ok()) *reply->mutable_host_reply() = *result;
    thread_.Post([respond, reply = std::move(reply)] { respond(reply); });
  });
}

void HostControl::ApplyLinkRules(const bench::LinkRules& rules) {
  const ScenarioCluster& cluster = topology_.GetScenario().cluster;
  LinkFault common_fault{.outbound_delay = cluster.round_trip / 2,
                         .loss_probability = cluster.packet_loss};
  const std::vector<HostPlan>& hosts = topology_.GetHosts();
  std::map<HostId, LinkFault> remote_faults;
  for (const LinkFaultRule& rule : DecodeLinkRules(rules)) {
    const auto covers = [&](HostIndex remote) {
      if (rule.remote.has_value()) return rule.remote->index == remote;
      return !rule.excludes_own_rack || hosts[remote].rack != hosts.at(rule.target.index).rack;
    };
    if (rule.target.index != host_index_) {
      if (!covers(host_index_)) continue;
      AddRule(rule, remote_faults[GetHostId(hosts.at(rule.target.index).name)]);
    } else if (!rule.remote.has_value() && !rule.excludes_own_rack) {
      AddRule(rule, common_fault);
    } else {
      for (HostIndex remote = 0; remote < hosts.size(); ++remote) {
        if (covers(remote)) AddRule(rule, remote_faults[GetHostId(hosts[remote].name)]);
      }
    }
  }
  link_faults_.Replace(common_fault, std::move(remote_faults));
}

void HostControl::OnPhaseHit(const runner::PhaseHit& hit) {
  bench::Request request;
  *request.mutable_phase_hit() = hit;
  const auto answered = std::make_shared<std::promise<void>>();
  const std::future<void> answer = answered->get_future();
  thread_.Post([this, request, answered] {
    if (connection_ == nullptr) {
      answered->set_value();
      return;
    }
    connection_->Call(request,
                      [answered](const absl::StatusOr<bench::Reply>&) { answered->set_value(); });
  });
  answer.wait_for(kPhaseHitTimeout);
}

}  // namespace cutover
