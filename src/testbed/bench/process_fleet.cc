#include "bench/process_fleet.h"

#include <algorithm>
#include <utility>

#include "bench/link_rules.h"
#include "bench/machine_spec.h"
#include "runner/fault_kinds.h"
#include "runner/status_callbacks.h"

namespace cutover {
namespace {

constexpr Duration kLeaderPollInterval = 50ms;
constexpr Duration kLeaderTimeout = 200ms;
// Bounds the queue on the first machine's link, which heartbeats share.
constexpr uint32_t kMaxConcurrentLedgerCalls = 16;

}  // namespace

ProcessFleet::ProcessFleet(const Topology& topology, const MachineSettings& machines,
                           MachineRoster& roster, EtcdClient& etcd)
    : topology_(topology),
      machines_(machines),
      roster_(roster),
      etcd_(etcd),
      rule_requests_(machines.GetCount()),
      machine_cpu_seconds_(machines.GetCount()) {
  for (bench::Request& request : rule_requests_) request.mutable_set_link_rules();
  if (std::ranges::any_of(topology.GetScenario().faults, [](const ScenarioFault& fault) {
        return HasFaultRole(fault, FaultRole::kDirectoryLeader);
      })) {
    leader_thread_ = std::jthread([this](const std::stop_token& stop) { TrackLeader(stop); });
  }
}

void ProcessFleet::CallHost(uint32_t host_index, const runner::HostCommand& command,
                            ReplyCallback done) {
  bench::Request request;
  request.mutable_call_host()->set_host_index(host_index);
  *request.mutable_call_host()->mutable_command() = command;
  roster_.Call(machines_.GetHostMachine(host_index), request,
               [done = std::move(done)](absl::StatusOr<bench::Reply> reply) {
                 if (reply.ok()) {
                   done(std::move(*reply->mutable_host_reply()));
                 } else {
                   done(reply.status());
                 }
               });
}

void ProcessFleet::ControlNode(Node node, NodeAction action, StatusCallback done) {
  bench::Request request;
  *request.mutable_control_node()->mutable_node() = EncodeNode(node);
  request.mutable_control_node()->set_action(static_cast<bench::NodeControl::Action>(action));
  roster_.Call(
      node.IsHost() ? machines_.GetHostMachine(node.index) : machines_.GetMemberMachine(node.index),
      request, [done = std::move(done)](const absl::StatusOr<bench::Reply>& reply) {
        done(reply.status());
      });
}

void ProcessFleet::SetLinkFaults(const std::vector<LinkFaultRule>& rules, StatusCallback done) {
  // A host may be held in a phase meanwhile, so only the machines whose rules change are asked.
  const StatusCallback barrier = CreateBarrier(machines_.GetCount(), std::move(done));
  for (uint32_t machine = 0; machine < machines_.GetCount(); ++machine) {
    std::vector<LinkFaultRule> local_rules = rules;
    std::erase_if(local_rules, [&](const LinkFaultRule& rule) {
      return rule.target.IsHost() && rule.loss_probability == 0 &&
             machines_.GetHostMachine(rule.target.index) != machine;
    });
    if (!UpdateLinkRules(local_rules, *rule_requests_[machine].mutable_set_link_rules())) {
      barrier(absl::OkStatus());
      continue;
    }
    roster_.Call(machine, rule_requests_[machine],
                 [barrier](const absl::StatusOr<bench::Reply>&) { barrier(absl::OkStatus()); });
  }
}

void ProcessFleet::RestoreLinkFaults(uint32_t machine_index) {
  roster_.Call(machine_index, rule_requests_[machine_index],
               [](const absl::StatusOr<bench::Reply>&) {});
}

void ProcessFleet::TrackLeader(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const absl::StatusOr<size_t> leader = etcd_.FindLeader(kLeaderTimeout);
    leader_index_ = leader.ok() ? static_cast<int>(*leader) : kNoLeader;
    std::this_thread::sleep_for(kLeaderPollInterval);
  }
}

void ProcessFleet::FindDirectoryLeader(std::function<void(const absl::StatusOr<uint32_t>&)> done) {
  if (const int leader = leader_index_; leader != kNoLeader) {
    done(leader);
  } else {
    done(absl::UnavailableError("etcd has no leader"));
  }
}

void ProcessFleet::MeasureUsage(std::function<void(const FleetUsage&)> done) {
  bench::Request request;
  request.mutable_measure_usage();
  const auto core_usage = std::make_shared<std::map<HostIndex, CoreUsage>>();
  const auto add_usage = [this, core_usage](uint32_t machine,
                                            const absl::StatusOr<bench::Reply>& reply) {
    if (!reply.ok()) return;
    const double previous = std::exchange(machine_cpu_seconds_[machine], reply->cpu_seconds());
    // A restarted machine counts from 0.
    usage_.cpu_seconds += reply->cpu_seconds() - (reply->cpu_seconds() < previous ? 0 : previous);
    usage_.max_overhead_bytes = std::max(usage_.max_overhead_bytes, reply->max_overhead_bytes());
    for (const bench::CoreUsage& usage : reply->core_usage()) {
      (*core_usage)[usage.host_index()] = {usage.elapsed_seconds(), usage.daemon_seconds(),
                                           usage.core_seconds(),    usage.busy_seconds(),
                                           usage.disk_seconds(),    usage.stolen_seconds()};
    }
  };
  CallEachMachine(request, add_usage, [this, core_usage, done = std::move(done)] {
    done({usage_.cpu_seconds, usage_.max_overhead_bytes, std::move(*core_usage)});
  });
}

void ProcessFleet::CollectLedgers(LedgerCallback on_ledger, HostListCallback done) {
  const auto incomplete_hosts = std::make_shared<std::vector<uint32_t>>();
  const auto read_machine = [=, this](size_t machine, const StatusCallback& finish) {
    ReadLedgers(machine, {}, std::make_shared<std::string>(), on_ledger,
                [=, this](const absl::Status& status) {
                  if (!status.ok() || !roster_.HasKeptLedgers(machine)) {
                    std::ranges::copy(ListMachineHosts(topology_, machines_, machine),
                                      std::back_inserter(*incomplete_hosts));
                  }
                  finish(absl::OkStatus());
                });
  };
  RunConcurrently(
      machines_.GetCount(), kMaxConcurrentLedgerCalls, read_machine,
      [incomplete_hosts, done = std::move(done)](const absl::Status&) { done(*incomplete_hosts); });
}

void ProcessFleet::ReadLedgers(uint32_t machine, const bench::LedgerPosition& position,
                               const std::shared_ptr<std::string>& buffer,
                               const LedgerCallback& on_ledger, const StatusCallback& done) {
  bench::Request request;
  *request.mutable_read_ledger() = position;
  roster_.Call(machine, request, [=, this](const absl::StatusOr<bench::Reply>& reply) {
    if (!reply.ok() || position.index() >= reply->ledger_count()) return done(reply.status());
    *buffer += reply->ledger_chunk();
    const bool is_whole = buffer->size() >= reply->ledger_bytes();
    if (is_whole) on_ledger(std::exchange(*buffer, {}));
    bench::LedgerPosition next;
    next.set_index(position.index() + (is_whole ? 1 : 0));
    next.set_offset(buffer->size());
    ReadLedgers(machine, next, buffer, on_ledger, done);
  });
}

void ProcessFleet::CallEachMachine(const bench::Request& request,
                                   const MachineReplyCallback& on_reply,
                                   const std::function<void()>& done) {
  const auto call = [this, request, on_reply](size_t machine, const StatusCallback& finish) {
    roster_.Call(machine, request, [machine, on_reply, finish](absl::StatusOr<bench::Reply> reply) {
      on_reply(machine, std::move(reply));
      finish(absl::OkStatus());
    });
  };
  RunConcurrently(machines_.GetCount(), machines_.GetCount(), call,
                  [done](const absl::Status&) { done(); });
}

}  // namespace cutover
