#include "bench/coordinator.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include "bench/machine_spec.h"
#include "runner/tuning.h"

namespace cutover {
namespace {

std::string DescribeStatus(const runner::HostStatus& status) {
  const uint64_t attempt_count =
      status.completed_count() + status.in_flight_count() + status.failed_attempt_count();
  if (attempt_count == 0) return "";
  return fmt::format("{} VMs moved, {} in flight, {} attempts failed",
                     FormatCount(status.completed_count()), FormatCount(status.in_flight_count()),
                     FormatCount(status.failed_attempt_count()));
}

}  // namespace

Coordinator::Coordinator(EventLoop& loop, ProgressDisplay& display, const Topology& topology,
                         const BenchSettings& settings)
    : loop_(loop),
      display_(display),
      topology_(topology),
      settings_(settings),
      machine_(topology, settings),
      roster_(
          loop, settings,
          {.on_started =
               [this](absl::Status status) {
                 if (status.ok()) status = CreateRunner();
                 on_started_(status.ok() ? absl::StatusOr<ScenarioRunner*>(runner_.get()) : status);
               },
           .on_request = std::bind_front(&Coordinator::HandleRequest, this),
           .on_machine_lost = std::bind_front(&Coordinator::OnMachineLost, this),
           .on_machine_returned = std::bind_front(&Coordinator::OnMachineReturned, this),
           .log = std::bind_front(&ProgressDisplay::Log, &display)}),
      status_timer_(loop.GetTimers(), [this] { RefreshStatus(); }) {}

void Coordinator::Start(std::function<void(const absl::StatusOr<ScenarioRunner*>&)> done) {
  on_started_ = std::move(done);
  if (settings_.mode != BenchMode::kVerifyCluster) {
    display_.Log(fmt::format("starting {} hosts and {} etcd members",
                             FormatCount(topology_.GetHosts().size()),
                             topology_.GetScenario().cluster.directory_members));
  }
  if (const absl::Status status = roster_.Start(machine_.TakeStream()); !status.ok()) {
    on_started_(status);
  }
}

absl::Status Coordinator::CreateRunner() {
  absl::StatusOr<std::unique_ptr<EtcdClient>> etcd = EtcdClient::Create(machine_.GetEtcdOptions());
  if (!etcd.ok()) return etcd.status();
  etcd_ = *std::move(etcd);
  store_ = etcd_->CreateStore(std::bind_front(&EventLoop::Post, &loop_));
  fleet_ = std::make_unique<ProcessFleet>(topology_, settings_.machines, roster_, *etcd_);
  runner_ = ScenarioRunner::Create({.topology = topology_,
                                    .fleet = *fleet_,
                                    .store = *store_,
                                    .timers = loop_.GetTimers(),
                                    .log = std::bind_front(&ProgressDisplay::Log, &display_),
                                    .get_unix_ms = [] { return absl::ToUnixMillis(absl::Now()); }});
  for (const uint32_t host : early_exits_) runner_->OnHostDied(host, loop_.Now());
  status_timer_.StartAfter(display_.GetRefreshInterval());
  return absl::OkStatus();
}

void Coordinator::HandleRequest(const bench::Request& request, const RpcCallback& respond) {
  if (request.has_phase_hit() && runner_ != nullptr) {
    runner_->OnPhaseHit(request.phase_hit(), [respond] { respond(bench::Reply()); });
  } else if (request.has_host_exit() &&
             request.host_exit().host_index() < topology_.GetHosts().size()) {
    OnHostExit(request.host_exit());
    respond(bench::Reply());
  } else {
    respond(absl::InvalidArgumentError("the coordinator does not take this request"));
  }
}

void Coordinator::OnHostExit(const bench::HostExit& exit) {
  display_.Log(exit.reason());
  // An operator may have stopped the host. In a run, only a crash ends one.
  (settings_.scenario.has_operator ? notes_ : errors_).push_back(exit.reason());
  if (runner_ != nullptr) {
    runner_->OnHostDied(exit.host_index(), loop_.Now());
  } else {
    early_exits_.push_back(exit.host_index());
  }
}

void Coordinator::OnMachineLost(uint32_t machine_index, TimePoint time) {
  notes_.push_back(fmt::format("Machine {} was lost during the run, and its hosts count as killed.",
                               machine_index));
  for (const uint32_t host : ListMachineHosts(topology_, settings_.machines, machine_index)) {
    if (runner_ != nullptr) {
      runner_->OnHostDied(host, time);
    } else {
      early_exits_.push_back(host);
    }
  }
}

void Coordinator::OnMachineReturned(uint32_t machine_index) {
  if (runner_ == nullptr) return;
  notes_.push_back(fmt::format("Machine {} came back {} its records.", machine_index,
                               roster_.HasKeptLedgers(machine_index) ? "with" : "without"));
  fleet_->RestoreLinkFaults(machine_index);
  for (const uint32_t host : ListMachineHosts(topology_, settings_.machines, machine_index)) {
    runner_->OnHostStarted(host);
  }
}

void Coordinator::RefreshStatus() {
  runner_->GetStatus([this](const runner::HostStatus& status) {
    display_.SetStatus(DescribeStatus(status));
    status_timer_.StartAfter(display_.GetRefreshInterval());
  });
}

void Coordinator::CompleteReport(Report& report) const {
  report.mode = "bench";
  report.cut = kCutModeNames.at(static_cast<size_t>(settings_.cut_mode));
  report.errors.insert(report.errors.begin(), errors_.begin(), errors_.end());
  if (settings_.should_prefault) {
    report.notes.emplace_back(
        "Destinations had a memory_reserve of at most the default size; "
        "--no-prefault includes the page faults.");
  }
  if (settings_.machines.GetCount() > 1) {
    report.notes.push_back(fmt::format("The run used {} machines.", settings_.machines.GetCount()));
  }
  report.notes.insert(report.notes.end(), notes_.begin(), notes_.end());
}

}  // namespace cutover
