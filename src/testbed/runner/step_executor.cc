#include "runner/step_executor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "drain/commands/drain_operation.h"
#include "drain/drain_settings.h"
#include "workload/topology.h"

namespace cutover {
namespace {

std::string DescribeStep(const Scenario& scenario, size_t index) {
  const ScenarioStep& step = scenario.steps[index];
  std::string text = fmt::format("step {} of {}: {}", index + 1, scenario.steps.size(),
                                 kStepActionNames.at(static_cast<size_t>(step.action)));
  if (step.action == StepAction::kMigrate) text += fmt::format(" {} of {}", step.count, step.group);
  if (step.action == StepAction::kWait) text += " " + FormatDuration(step.duration);
  for (const uint32_t rack : step.racks) text += fmt::format(" rack {}", rack);
  for (const std::string& host : step.hosts) text += " " + host;
  return text;
}

std::vector<std::string> SelectVmNames(const Topology& topology, const ScenarioStep& step) {
  std::vector<std::string> names;
  for (const VmIndex vm : topology.SelectVms(step.group, step.count)) {
    names.push_back(topology.GetVmName(vm));
  }
  return names;
}

// A scenario may name a host that it has stopped, so its step ends once the command is recorded.
absl::Status AcceptUnconfirmed(const absl::Status& status) {
  return IsUnconfirmed(status) ? absl::OkStatus() : status;
}

}  // namespace

StepExecutor::StepExecutor(RunContext& context)
    : context_(context),
      drains_(DrainClient::Create({context.timers, context.store_client, context.get_unix_ms},
                                  context.scenario.timeout)) {}

void StepExecutor::Start(std::function<void()> done) {
  on_step_ended_ = CreateBarrier(context_.scenario.steps.size(),
                                 [done = std::move(done)](const absl::Status&) { done(); });
  StartStep(0);
}

void StepExecutor::Abandon() {
  is_abandoned_ = true;
  for (GroupMigration& migration : migrations_) migration.Abandon();
  CancelDrains([](const absl::Status&) {});
}

void StepExecutor::StartStep(size_t index) {
  if (is_abandoned_ || index >= context_.scenario.steps.size()) return;
  const ScenarioStep& step = context_.scenario.steps[index];
  const std::string description = DescribeStep(context_.scenario, index);
  context_.Log(description);
  const auto has_advanced = std::make_shared<bool>(false);
  const auto advance = [this, index, has_advanced] {
    if (!std::exchange(*has_advanced, true))
      context_.Schedule(0s, [this, index] { StartStep(index + 1); });
  };
  const auto on_ended = [this, description, advance](const absl::Status& status) {
    if (is_abandoned_) return;
    if (status.ok()) ++completed_count_;
    context_.RecordError(description, status);
    advance();
    on_step_ended_(status);
  };
  const auto on_started = [advance, wait = step.wait] {
    if (!wait) advance();
  };
  Execute(step, {on_started, on_ended});
}

void StepExecutor::Execute(const ScenarioStep& step, const StepCallbacks& callbacks) {
  switch (step.action) {
    case StepAction::kDrain:
      Drain(step, callbacks);
      return;
    case StepAction::kUncordon:
      Uncordon(step, callbacks.on_ended);
      break;
    case StepAction::kMigrate:
      migrations_.emplace_back(context_, step, SelectVmNames(context_.topology, step),
                               callbacks.on_ended);
      break;
    case StepAction::kCancel:
      CancelDrains(callbacks.on_ended);
      break;
    case StepAction::kWait:
      context_.Schedule(step.duration, [done = callbacks.on_ended] { done(absl::OkStatus()); });
      break;
    case StepAction::kRestart:
      Restart(step, callbacks.on_ended);
      break;
  }
  callbacks.on_started();
}

void StepExecutor::Drain(const ScenarioStep& step, const StepCallbacks& callbacks) {
  v1::StartDrainRequest request;
  for (const std::string& host : GetStepHosts(context_.scenario.cluster, step)) {
    request.add_hosts(host);
    cordoned_hosts_.insert(host);
  }
  v1::DrainSettings& settings = *request.mutable_settings();
  if (step.max_in_flight_per_host != 0) {
    settings.set_max_in_flight(std::min(step.max_in_flight_per_host, kMaxInFlightLimit));
  }
  settings.set_require_peers(step.require_peers);
  if (step.deadline > 0s)
    settings.set_deadline_unix_ms(context_.get_unix_ms() + (step.deadline / 1ms));
  // The scenario's timeout is the only limit on retries.
  settings.set_max_aborts(0);
  drains_->StartDrain(
      request, [this, callbacks](const absl::StatusOr<v1::StartDrainResponse>& drain) {
        if (!drain.ok()) {
          callbacks.on_ended(drain.status());
          return;
        }
        drains_->WaitForDrain(
            drain->id(), nullptr, [this, callbacks](const absl::StatusOr<v1::DrainStatus>& status) {
              callbacks.on_ended(status.ok() ? RecordDrainResult(*status) : status.status());
            });
        callbacks.on_started();
      });
}

absl::Status StepExecutor::RecordDrainResult(const v1::DrainStatus& status) {
  for (const v1::HostDrainStatus& host : status.hosts()) {
    if (host.state() == v1::HOST_DRAIN_STATE_DRAINED && cordoned_hosts_.contains(host.name())) {
      drained_hosts_.insert(host.name());
    }
  }
  if (status.state() == v1::DRAIN_STATE_COMPLETED || status.state() == v1::DRAIN_STATE_CANCELLED) {
    return absl::OkStatus();
  }
  return absl::AbortedError("the drain ended as " + v1::DrainState_Name(status.state()));
}

void StepExecutor::Uncordon(const ScenarioStep& step, const Fleet::StatusCallback& done) {
  const std::vector<std::string> hosts = GetStepHosts(context_.scenario.cluster, step);
  for (const std::string& host : hosts) {
    cordoned_hosts_.erase(host);
    drained_hosts_.erase(host);
  }
  drains_->SetCordon(CreateCordonRequest(hosts, false),
                     [done](const auto& reply) { done(AcceptUnconfirmed(reply.status())); });
}

void StepExecutor::CancelDrains(const Fleet::StatusCallback& done) {
  v1::UpdateDrainsRequest request;
  request.set_action(v1::UpdateDrainsRequest::ACTION_CANCEL);
  drains_->UpdateDrains(request, [done](const absl::StatusOr<v1::UpdateDrainsResponse>& response) {
    done(AcceptUnconfirmed(response.status()));
  });
}

void StepExecutor::Restart(const ScenarioStep& step, const Fleet::StatusCallback& done) {
  std::vector<Node> nodes;
  for (const std::string& host : GetStepHosts(context_.scenario.cluster, step)) {
    if (const auto index = context_.nodes.FindHost(host)) nodes.push_back(Node::CreateHost(*index));
  }
  context_.nodes.Apply(nodes, NodeAction::kKill, [this, nodes, done](const absl::Status& status) {
    if (status.ok()) {
      context_.nodes.Apply(nodes, NodeAction::kStart, done);
    } else {
      done(status);
    }
  });
}

}  // namespace cutover
