#include "bench/machine.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "base/check.h"
#include "bench/link_rules.h"
#include "bench/machine_spec.h"
#include "bench/process_usage.h"
#include "runner/status_callbacks.h"

namespace cutover {
namespace {

// A machine's heartbeats queue behind a chunk, and it kills its nodes if they are late.
constexpr size_t kLedgerChunkBytes = 256 << 10;
// How often each host's overhead is read.
constexpr Duration kSamplePeriod = 1s;
// A sample takes about 5 ms of CPU time, so this bounds them to an eighth of a core.
constexpr Duration kMinSampleInterval = 40ms;

Fleet::StatusCallback RespondWithStatus(const RpcCallback& respond) {
  return [respond](const absl::Status& status) { respond(ConvertToReply(status)); };
}

size_t CountLoopsToPin(const Topology& topology, const MachineSettings& machines) {
  if (!topology.GetScenario().cluster.reserves_loop_cores) return 0;
  return ListMachineHosts(topology, machines, machines.index).size();
}

absl::Status DescribeForeignNode() {
  return absl::InvalidArgumentError("the node is not on this machine");
}

}  // namespace

Machine::Machine(EventLoop& loop, const Topology& topology, const BenchSettings& settings,
                 FileDescriptor socket, const std::atomic<bool>& is_cancelled)
    : loop_(loop),
      topology_(topology),
      settings_(settings),
      is_cancelled_(is_cancelled),
      cores_(CountLoopsToPin(topology, settings.machines),
             topology.GetScenario().cluster.migration_bandwidth),
      coordinator_(loop, CreatePlainStream(std::move(socket)),
                   {.on_request = std::bind_front(&Machine::HandleRequest, this)}),
      sample_timer_(loop.GetTimers(), [this] { SampleOverhead(); }) {}

void Machine::HandleRequest(const bench::Request& request, const RpcCallback& respond) {
  switch (request.kind_case()) {
    case bench::Request::kConfigure:
      Configure(request.configure(), respond);
      return;
    case bench::Request::kCallHost:
      if (const auto host = hosts_.find(request.call_host().host_index()); host != hosts_.end()) {
        host->second->Call(request, respond);
      } else {
        respond(DescribeForeignNode());
      }
      return;
    case bench::Request::kControlNode:
      if (!bench::NodeControl::Action_IsValid(request.control_node().action())) break;
      ControlNode(DecodeNode(request.control_node().node()),
                  static_cast<NodeAction>(request.control_node().action()),
                  RespondWithStatus(respond));
      return;
    case bench::Request::kPowerOff:
      ControlAllNodes(NodeAction::kKill, RespondWithStatus(respond));
      return;
    case bench::Request::kSetLinkRules:
      SetLinkRules(DecodeLinkRules(request.set_link_rules()), RespondWithStatus(respond));
      return;
    case bench::Request::kMeasureUsage:
      respond(MeasureUsage());
      return;
    case bench::Request::kReadLedger:
      respond(ReadLedger(request.read_ledger()));
      return;
    default:
      break;
  }
  respond(absl::InvalidArgumentError("a machine does not take this request"));
}

void Machine::Configure(const bench::Configuration& configuration, const RpcCallback& respond) {
  if (cluster_ != nullptr) {
    ControlAllNodes(NodeAction::kStart, RespondWithStatus(respond));
  } else if (const absl::Status status = LaunchCluster(configuration); status.ok()) {
    ConnectHosts(respond);
  } else {
    respond(status);
  }
}

absl::Status Machine::LaunchCluster(const bench::Configuration& configuration) {
  const MachineSettings& machines = settings_.machines;
  ClusterSpec spec =
      CreateMachineSpec(topology_, settings_, Duration(configuration.clock_offset_ns()));
  spec.is_cancelled = [this] { return is_cancelled_.load(); };
  if (!configuration.authority_key_pem().empty()) {
    spec.authority = {configuration.authority_certificate_pem(), configuration.authority_key_pem()};
  }
  for (uint32_t index = 0; index < spec.members.size(); ++index) {
    // A member that lost its data must not vote under its old identity.
    if (configuration.is_restart()) spec.members[index].is_local = false;
    if (spec.members[index].is_local) members_.push_back(index);
  }
  CUTOVER_RETURN_IF_ERROR(relay_.Interpose(
      topology_.GetScenario(), ListMachineHosts(topology_, machines, machines.index), spec));
  cores_.AssignCores(spec);
  absl::StatusOr<std::unique_ptr<LocalCluster>> cluster =
      settings_.mode == BenchMode::kVerifyCluster ? LocalCluster::Open(settings_.directory)
                                                  : LocalCluster::Launch(std::move(spec));
  if (!cluster.ok()) return cluster.status();
  cluster_ = *std::move(cluster);
  for (const uint32_t index : members_) {
    if (const auto process = cluster_->FindProcess(GetMemberName(index))) {
      relay_.SetMemberProcess(index, process->pid);
    }
  }
  return absl::OkStatus();
}

void Machine::ConnectHosts(const RpcCallback& respond) {
  const MachineSettings& machines = settings_.machines;
  const std::vector<uint32_t> indexes = ListMachineHosts(topology_, machines, machines.index);
  const Fleet::StatusCallback barrier = CreateBarrier(indexes.size(), RespondWithStatus(respond));
  for (const uint32_t index : indexes) {
    const auto report_exit = [this, index](const std::string& reason) {
      bench::Request request;
      request.mutable_host_exit()->set_host_index(index);
      request.mutable_host_exit()->set_reason(reason);
      coordinator_.Call(request, nullptr);
    };
    hosts_[index] = std::make_unique<HostProcess>(
        loop_, *cluster_, topology_.GetHosts()[index].name,
        HostProcess::Handlers{std::bind_front(&RpcConnection::Call, &coordinator_), report_exit});
    hosts_[index]->Connect([barrier, report_exit](const absl::Status& status) {
      if (!status.ok()) report_exit(std::string(status.message()));
      barrier(absl::OkStatus());
    });
  }
  if (!hosts_.empty()) SampleOverhead();
}

void Machine::ControlAllNodes(NodeAction action, const Fleet::StatusCallback& done) {
  const Fleet::StatusCallback barrier = CreateBarrier(members_.size() + hosts_.size(), done);
  for (const uint32_t index : members_) barrier(ControlMember(index, action));
  for (const auto& [index, host] : hosts_) host->Control(action, barrier);
}

void Machine::ControlNode(Node node, NodeAction action, const Fleet::StatusCallback& done) {
  if (node.IsHost() && hosts_.contains(node.index)) {
    hosts_[node.index]->Control(action, done);
  } else if (!node.IsHost() && std::ranges::count(members_, node.index) > 0) {
    done(ControlMember(node.index, action));
  } else {
    done(DescribeForeignNode());
  }
}

absl::Status Machine::ControlMember(uint32_t index, NodeAction action) {
  const std::string name = GetMemberName(index);
  if (action == NodeAction::kKill) return cluster_->SignalNode(name, SIGKILL);
  if (action == NodeAction::kPause) return cluster_->SignalNode(name, SIGSTOP);
  if (action == NodeAction::kResume) return cluster_->SignalNode(name, SIGCONT);
  CUTOVER_RETURN_IF_ERROR(cluster_->KillNode(name));
  CUTOVER_RETURN_IF_ERROR(cluster_->StartNode(name));
  if (const auto process = cluster_->FindProcess(name))
    relay_.SetMemberProcess(index, process->pid);
  return absl::OkStatus();
}

void Machine::SetLinkRules(const std::vector<LinkFaultRule>& rules,
                           const Fleet::StatusCallback& done) {
  const Fleet::StatusCallback barrier = CreateBarrier(hosts_.size() + 1, done);
  for (const auto& [index, host] : hosts_) {
    host->SetLinkRules(SelectHostRules(rules, index), barrier);
  }
  relay_.SetRules(rules);
  barrier(absl::OkStatus());
}

bench::Reply Machine::MeasureUsage() {
  bench::Reply reply;
  const bench::CoreUsage machine_usage = usage_reader_.Read();
  for (const auto& [index, host] : hosts_) {
    bench::CoreUsage& usage = *reply.add_core_usage() = machine_usage;
    usage.set_host_index(index);
    usage.set_daemon_seconds(host->MeasureCpuSeconds());
    reply.set_cpu_seconds(reply.cpu_seconds() + usage.daemon_seconds());
  }
  reply.set_max_overhead_bytes(max_overhead_bytes_);
  return reply;
}

bench::Reply Machine::ReadLedger(const bench::LedgerPosition& position) {
  if (position.index() == 0 && position.offset() == 0) {
    ledgers_.clear();
    for (const auto& [index, host] : hosts_) {
      for (std::string& ledger : host->ExportLedgers()) ledgers_.push_back(std::move(ledger));
    }
  }
  bench::Reply reply;
  reply.set_ledger_count(ledgers_.size());
  if (position.index() >= ledgers_.size()) return reply;
  std::string& ledger = ledgers_[position.index()];
  const size_t offset = std::min<size_t>(position.offset(), ledger.size());
  reply.set_ledger_bytes(ledger.size());
  reply.set_ledger_chunk(ledger.substr(offset, kLedgerChunkBytes));
  if (offset + kLedgerChunkBytes >= ledger.size()) std::string().swap(ledger);
  return reply;
}

// On another thread, because the read waits for the host's address space lock, and a phase hit must
// not wait behind it.
void Machine::SampleOverhead() {
  sample_timer_.StartAfter(std::max<Duration>(kSamplePeriod / hosts_.size(), kMinSampleInterval));
  if (is_sampling_) return;
  auto host = hosts_.upper_bound(last_sampled_host_);
  if (host == hosts_.end()) host = hosts_.begin();
  last_sampled_host_ = host->first;
  if (!host->second->GetProcess().has_value()) return;
  is_sampling_ = true;
  sample_thread_.Post([this, pid = host->second->GetProcess()->pid] {
    max_overhead_bytes_ = std::max(max_overhead_bytes_.load(), ReadOverheadBytes(pid).value_or(0));
    is_sampling_ = false;
  });
}

}  // namespace cutover
