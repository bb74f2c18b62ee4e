#include "runner/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>

#include "runner/fault_kinds.h"

namespace cutover {
namespace {

// How soon a timed fault is tried again when its target is down or has no leader.
constexpr Duration kRetryInterval = 50ms;
constexpr uint64_t kFaultSeedSalt = 0xfa17;

bool NeedsMigration(const ScenarioFault& fault) {
  return fault.phase.has_value() || HasFaultRole(fault, FaultRole::kSource) ||
         HasFaultRole(fault, FaultRole::kDestination) || HasFaultRole(fault, FaultRole::kPeer);
}

std::string DescribeTarget(const NodeController& nodes, const FaultTarget& target, Node node) {
  if (target.role == FaultRole::kNamedHost || target.role == FaultRole::kRack ||
      target.role == FaultRole::kDirectoryAll) {
    return GetTargetName(target);
  }
  return fmt::format("{} ({})", nodes.GetName(node), GetTargetName(target));
}

std::string DescribeFault(const NodeController& nodes, const InjectedFault& injected,
                          const runner::PhaseHit& hit) {
  const ScenarioFault& fault = *injected.fault;
  std::string text = fmt::format("{} {}", kFaultActionNames.at(static_cast<size_t>(fault.action)),
                                 DescribeTarget(nodes, fault.target, injected.targets.front()));
  if (fault.between.has_value()) {
    text += " and " + DescribeTarget(nodes, *fault.between, injected.remotes.front());
  }
  if (fault.phase.has_value()) {
    text += fmt::format(" at {} of {}", kFaultPhaseNames.at(static_cast<size_t>(*fault.phase)),
                        hit.vm_name());
  }
  return text;
}

void AppendLinkRules(const InjectedFault& injected, std::vector<LinkFaultRule>& rules) {
  const ScenarioFault& fault = *injected.fault;
  const FaultAction action = fault.action;
  for (const Node target : injected.targets) {
    LinkFaultRule rule{
        .target = target,
        .drops_outbound =
            action == FaultAction::kPartition || action == FaultAction::kPartitionOutbound,
        .drops_inbound = action == FaultAction::kPartition,
        .delay = action == FaultAction::kDelay ? fault.delay : 0s,
        .loss_probability = action == FaultAction::kLoss ? fault.loss_fraction : 0,
        .excludes_own_rack = fault.target.role == FaultRole::kRack && injected.remotes.empty()};
    if (injected.remotes.empty()) rules.push_back(rule);
    for (const Node remote : injected.remotes) {
      rule.remote = remote;
      if (remote != target) rules.push_back(rule);
    }
  }
}

}  // namespace

FaultInjector::FaultInjector(RunContext& context)
    : context_(context),
      random_(CombineSeeds(context.scenario.seed, kFaultSeedSalt)),
      publish_timer_(context.timers, [this] { PublishTriggers(); }) {
  for (const ScenarioFault& fault : context.scenario.faults) plans_.push_back({.fault = &fault});
}

void FaultInjector::Start(TimePoint steps_start) {
  is_active_ = true;
  for (Plan& plan : plans_) Arm(plan, steps_start + plan.fault->at);
}

void FaultInjector::Stop() {
  const bool had_triggers = GetTriggerCommand().set_triggers().triggers_size() > 0;
  is_active_ = false;
  if (had_triggers) PublishTriggers();
}

bool FaultInjector::IsArmed(const Plan& plan) const {
  return is_active_ && plan.injected_count < plan.fault->count;
}

void FaultInjector::Arm(Plan& plan, TimePoint not_before) {
  plan.not_before = not_before;
  if (NeedsMigration(*plan.fault)) {
    // From a timer, so that a host that waits for its hit does not wait for the broadcast too.
    publish_timer_.StartNoLaterThan(context_.timers.Now());
    return;
  }
  if (!IsArmed(plan)) return;
  context_.Schedule(not_before - context_.timers.Now(), [this, &plan] {
    if (!IsArmed(plan)) return;
    TryInjection(plan, {}, [this, &plan, old_count = plan.injected_count] {
      if (plan.injected_count == old_count) Arm(plan, context_.timers.Now() + kRetryInterval);
    });
  });
}

runner::HostCommand FaultInjector::GetTriggerCommand() const {
  runner::HostCommand command;
  runner::Triggers& triggers = *command.mutable_set_triggers();
  for (uint32_t index = 0; index < plans_.size(); ++index) {
    const Plan& plan = plans_[index];
    if (!IsArmed(plan) || !NeedsMigration(*plan.fault)) continue;
    runner::Trigger& trigger = *triggers.add_triggers();
    trigger.set_fault_index(index);
    trigger.set_occurrence(plan.injected_count);
    trigger.set_not_before_ns(plan.not_before.time_since_epoch().count());
  }
  return command;
}

void FaultInjector::PublishTriggers() {
  context_.nodes.Broadcast(GetTriggerCommand(), [](const NodeController::Replies&) {});
}

void FaultInjector::OnPhaseHit(const runner::PhaseHit& hit, const std::function<void()>& done) {
  if (hit.trigger().fault_index() >= plans_.size()) {
    done();
    return;
  }
  Plan& plan = plans_[hit.trigger().fault_index()];
  if (!IsArmed(plan) || plan.is_injecting || hit.trigger().occurrence() != plan.injected_count ||
      plan.used_attempts.contains({VmId{hit.vm_id()}, hit.epoch()})) {
    done();
    return;
  }
  TryInjection(plan, hit, done);
}

void FaultInjector::TryInjection(Plan& plan, const runner::PhaseHit& hit,
                                 const std::function<void()>& done) {
  plan.is_injecting = true;
  const auto inject = [this, &plan, hit, done](std::optional<uint32_t> leader) {
    std::optional<InjectedFault> injected = ResolveRoles(*plan.fault, hit, leader);
    plan.is_injecting = false;
    if (!injected.has_value() || !IsArmed(plan)) {
      done();
      return;
    }
    ++plan.injected_count;
    plan.used_attempts.insert({VmId{hit.vm_id()}, hit.epoch()});
    Arm(plan, injected->start + plan.fault->interval);
    InjectedFault& stored = faults_.emplace_back(*std::move(injected));
    Inject(stored, [this, &stored, done](const absl::Status& status) {
      done();
      context_.Log("fault: " + stored.description);
      context_.RecordError("cannot " + stored.description, status);
    });
  };
  if (!HasFaultRole(*plan.fault, FaultRole::kDirectoryLeader)) {
    inject(std::nullopt);
    return;
  }
  context_.fleet.FindDirectoryLeader([inject](const absl::StatusOr<uint32_t>& leader) {
    inject(leader.ok() ? std::optional(*leader) : std::nullopt);
  });
}

std::optional<InjectedFault> FaultInjector::ResolveRoles(const ScenarioFault& fault,
                                                         const runner::PhaseHit& hit,
                                                         std::optional<uint32_t> leader) {
  InjectedFault injected{.fault = &fault,
                         .targets = ResolveRole(fault.target, hit, leader),
                         .start = context_.timers.Now()};
  if (injected.targets.empty()) return std::nullopt;
  if (fault.between.has_value()) {
    injected.remotes = ResolveRole(*fault.between, hit, leader);
    const bool is_one_node = injected.targets.size() == 1 && injected.remotes == injected.targets;
    if (injected.remotes.empty() || is_one_node) return std::nullopt;
  }
  injected.description = DescribeFault(context_.nodes, injected, hit);
  return injected;
}

std::vector<Node> FaultInjector::ResolveRole(const FaultTarget& target, const runner::PhaseHit& hit,
                                             std::optional<uint32_t> leader) {
  const NodeController& controller = context_.nodes;
  std::vector<Node> nodes;
  const auto add_host = [&](const std::string& name) {
    if (const auto index = controller.FindHost(name)) nodes.push_back(Node::CreateHost(*index));
  };
  switch (target.role) {
    case FaultRole::kSource:
      add_host(hit.source());
      break;
    case FaultRole::kDestination:
      add_host(hit.destination());
      break;
    case FaultRole::kNamedHost:
      add_host(target.host);
      break;
    case FaultRole::kRack:
      std::ranges::for_each(GetStepHosts(context_.scenario.cluster, {.racks = {target.rack}}),
                            add_host);
      break;
    case FaultRole::kPeer:
      std::ranges::for_each(hit.peer_hosts(), add_host);
      break;
    case FaultRole::kDirectoryLeader:
      if (leader.has_value()) nodes.push_back(Node::CreateMember(*leader));
      break;
    case FaultRole::kDirectoryAll:
      for (uint32_t index = 0; index < controller.GetMemberCount(); ++index) {
        nodes.push_back(Node::CreateMember(index));
      }
      break;
  }
  std::erase_if(nodes, [&](Node node) { return controller.GetState(node) != NodeState::kRunning; });
  if (target.role != FaultRole::kPeer || nodes.empty()) return nodes;
  return {nodes[random_.DrawBelow(nodes.size())]};
}

void FaultInjector::Inject(InjectedFault& injected, const Fleet::StatusCallback& done) {
  const ScenarioFault& fault = *injected.fault;
  if (fault.duration.has_value()) {
    context_.Schedule(*fault.duration, [this, &injected] { Heal(injected); });
  }
  if (IsLinkFault(fault)) {
    PublishLinkRules(done);
    return;
  }
  const bool is_kill = fault.action == FaultAction::kKill;
  for (const Node target : injected.targets) {
    if (is_kill && !fault.duration.has_value() && target.IsHost())
      context_.nodes.FenceAfterDelay(target.index);
  }
  context_.nodes.Apply(injected.targets, is_kill ? NodeAction::kKill : NodeAction::kPause, done);
}

void FaultInjector::Heal(InjectedFault& injected) {
  if (std::exchange(injected.is_healing, true)) return;
  const auto done = [this, &injected](const absl::Status& status) {
    injected.end = context_.timers.Now();
    if (status.ok()) context_.Log("healed: " + injected.description);
    context_.RecordError("cannot heal after " + injected.description, status);
  };
  if (IsLinkFault(*injected.fault)) {
    PublishLinkRules(done);
    return;
  }
  const bool is_kill = injected.fault->action == FaultAction::kKill;
  context_.nodes.Apply(injected.targets, is_kill ? NodeAction::kStart : NodeAction::kResume, done);
}

void FaultInjector::HealAll() {
  for (InjectedFault& injected : faults_) {
    // The checkers read the directory, so its members return even from a kill with no duration.
    const bool is_permanent = injected.fault->action == FaultAction::kKill &&
                              !injected.fault->duration.has_value() &&
                              injected.targets.front().IsHost();
    if (!is_permanent) Heal(injected);
  }
}

void FaultInjector::PublishLinkRules(const Fleet::StatusCallback& done) {
  std::vector<LinkFaultRule> rules;
  for (const InjectedFault& injected : faults_) {
    if (IsLinkFault(*injected.fault) && !injected.is_healing) AppendLinkRules(injected, rules);
  }
  context_.fleet.SetLinkFaults(rules, done);
}

size_t FaultInjector::CountUnhealedFaults() const {
  return std::ranges::count_if(faults_, [](const InjectedFault& injected) {
    return injected.end == kNever && (injected.is_healing || injected.fault->duration.has_value());
  });
}

PlanProgress FaultInjector::GetProgress() const {
  PlanProgress progress{.done = faults_.size()};
  for (const Plan& plan : plans_) progress.planned += plan.fault->count;
  return progress;
}

}  // namespace cutover
