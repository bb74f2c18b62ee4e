#include "swarm/random_operator.h"

#include <utility>

#include "directory/records/retired_ids.h"
#include "swarm/draw.h"

namespace cutover::swarm {

using simulator::VirtualHost;

void PostToCore(VirtualHost& host, std::function<void(Host&)> call, Duration delay) {
  if (!host.IsReady()) return;
  host.GetProcess().Post([&host, call = std::move(call)] { call(host.GetCore()); }, delay);
}

RandomOperator::RandomOperator(simulator::Testbed& testbed, const Plan& plan, LossOracle& losses,
                               uint64_t seed)
    : testbed_(testbed), world_(testbed.GetWorld()), plan_(plan), losses_(losses), random_(seed) {
  if (!plan.world.hosts.front().has_drain_agent) return;
  simulator::VirtualStore& plain_store = world_.GetOperatorStore();
  if (plan.max_restore_count > 0) {
    attached_store_ = std::make_unique<AttachedStore>(
        plain_store, plain_store.CreateContinuityStream(), world_.GetOperator().GetTimers(),
        random_.DrawBits(), AttachmentOptions{.host_name = "operator"});
  }
  KeyValueStore& store =
      attached_store_ ? static_cast<KeyValueStore&>(*attached_store_) : plain_store;
  const Mutation mutation = plan.world.hosts.front().core.mutation;
  commands_ = std::make_unique<HedgedCommands>(testbed, store, mutation, MixBits(seed));
  answers_ = std::make_unique<AnswerChecker>(testbed, store, losses, mutation, random_.DrawBits());
}

void RandomOperator::Start(std::vector<VmId> vms) {
  vms_ = std::move(vms);
  if (answers_) answers_->Start();
  ScheduleRandomAction();
}

void RandomOperator::Stop() {
  is_stopped_ = true;
  if (!commands_) return;
  answers_->Stop();
  is_uncordon_pending_ = true;
  UncordonWhenIdle();
}

void RandomOperator::SetCordon(const std::vector<std::string>& hosts, bool is_cordoned) {
  const v1::SetCordonRequest request = CreateCordonRequest(hosts, is_cordoned);
  commands_->Send(&DrainClient::SetCordon, request, answers_->CreateCordonCheck(request));
}

void RandomOperator::UncordonWhenIdle() {
  world_.GetOperator().Post(
      [this] {
        if (!commands_->HaveAllCommandsReturned() || !losses_.HasRecovered()) {
          UncordonWhenIdle();
          return;
        }
        // A new generation refuses the command, and a client then issues it again.
        const GenerationId generation = commands_->GetGenerationId();
        is_uncordon_pending_ = std::exchange(uncordon_generation_, generation) != generation;
        if (!is_uncordon_pending_) return;
        std::vector<std::string> names;
        for (uint32_t index = 0; index < world_.GetHostCount(); ++index) {
          // A restore may have erased the record of a dead host.
          const VirtualHost& host = world_.GetHost(index);
          if (losses_.ReadHost(host)) names.push_back(host.GetName());
        }
        SetCordon(names, false);
        UncordonWhenIdle();
      },
      5ms);
}

void RandomOperator::ScheduleRandomAction() {
  const double delay_seconds = random_.DrawExponential(ToSeconds(plan_.mean_operator_interval));
  world_.GetOperator().Post(
      [this] {
        if (is_stopped_) return;
        if (!is_idle_) PerformAction(DrawVm());
        ScheduleRandomAction();
      },
      FromSeconds(delay_seconds));
}

void RandomOperator::ScheduleActionOn(VmId vm) {
  world_.GetOperator().Post([this, vm] {
    if (!is_stopped_) PerformAction(vm);
  });
}

uint32_t RandomOperator::DrawOtherHost(const VirtualHost& host) {
  const uint32_t host_count = world_.GetHostCount();
  return (host.GetIndex() + DrawBetween(random_, 1, host_count - 1)) % host_count;
}

void RandomOperator::PerformAction(VmId vm) {
  const auto action =
      static_cast<OperatorAction>(DrawWeightedIndex(random_, plan_.operator_weights));
  VirtualHost* owner = testbed_.FindOwner(vm);
  if (owner == nullptr) return;
  const uint32_t destination = DrawOtherHost(*owner);
  switch (action) {
    case OperatorAction::kMigrate:
      StartMigration(vm, destination);
      break;
    case OperatorAction::kMigrateSiblings:
      for (const VmId sibling : vms_) {
        StartMigration(sibling, random_.DrawBool(0.7) ? destination : DrawOtherHost(*owner));
      }
      break;
    case OperatorAction::kSwap:
      if (const VmId other = DrawVm(); const VirtualHost* other_owner = testbed_.FindOwner(other)) {
        StartMigration(vm, other_owner->GetIndex());
        StartMigration(other, owner->GetIndex());
      }
      break;
    case OperatorAction::kCancel:
      world_.GetFabric().Trace(owner->GetProcess().GetMachine(), "OPERATOR cancels vm {}", vm);
      PostToCore(*owner, [vm](Host& core) { core.CancelMigration(vm); });
      break;
    case OperatorAction::kSuspend:
      SuspendMigrations(*owner);
      break;
    case OperatorAction::kOfferView:
      // The delay makes the view stale.
      PostToCore(
          world_.GetHost(destination),
          [view = world_.ReadVm(vm).value_or(VmView())](Host& core) { core.OfferView(view); },
          DrawLogDuration(random_, 100us, 100ms));
      break;
    case OperatorAction::kDestroy:
      StartDestroy(vm);
      break;
    case OperatorAction::kDrain:
      StartDrain(owner->GetIndex());
      break;
    default:
      // A drained host owns no VM.
      ChangeDrains(random_.DrawBool(0.5) ? owner->GetIndex() : destination);
  }
}

void RandomOperator::StartMigration(VmId vm, uint32_t destination) {
  const VirtualHost* owner = testbed_.FindOwner(vm);
  if (owner == nullptr || owner->GetIndex() == destination) return;
  if (world_.GetHost(destination).GetRef().incarnation == 0) return;
  testbed_.StartMigration(vm, destination,
                          {.require_peers = random_.DrawBool(plan_.require_peers_probability),
                           .waits_for_record = true});
}

void RandomOperator::SuspendMigrations(VirtualHost& host) {
  world_.GetFabric().Trace(host.GetProcess().GetMachine(), "OPERATOR suspends migrations");
  PostToCore(host, [](Host& core) { core.SetMigrationsSuspended(true); });
  PostToCore(
      host, [](Host& core) { core.SetMigrationsSuspended(false); },
      DrawLogDuration(random_, 1ms, 100ms));
}

void RandomOperator::StartDestroy(VmId vm) {
  VirtualHost* owner = testbed_.FindOwner(vm);
  if (owner == nullptr) return;
  world_.GetFabric().Trace(owner->GetProcess().GetMachine(), "OPERATOR destroys vm {}", vm);
  losses_.AddDestroyRequest(vm);
  if (plan_.retires_destroyed_vms) ScheduleRetirement();
  PostToCore(*owner, [this, vm, owner](Host& core) {
    core.DestroyVm(vm, [this, vm, owner](const absl::Status& status) {
      if (!status.ok()) losses_.RemoveDestroyRequest(vm);
      if (commands_) owner->GetDrainAgent().NotifyVmsChanged();
    });
  });
}

void RandomOperator::ScheduleRetirement() {
  world_.GetOperator().Post(
      [this] {
        retirements_.push_back(RetireDestroyedVms(world_.GetOperatorEnvironment().store, 0,
                                                  [](const absl::Status&) {}));
      },
      DrawLogDuration(random_, 1ms, 50ms));
}

void RandomOperator::StartDrain(uint32_t host_index) {
  world_.GetFabric().Trace(world_.GetMachine(host_index), "OPERATOR drains");
  v1::StartDrainRequest request;
  request.add_hosts(world_.GetHost(host_index).GetName());
  request.mutable_settings()->set_max_in_flight(DrawBetween(random_, 1, 4));
  commands_->Send(&DrainClient::StartDrain, request);
}

void RandomOperator::ChangeDrains(uint32_t host_index) {
  if (random_.DrawBool(0.5)) {
    SetCordon({world_.GetHost(host_index).GetName()}, random_.DrawBool(0.3));
    return;
  }
  using Request = v1::UpdateDrainsRequest;
  Request request;
  request.set_action(DrawOneOf(random_, {Request::ACTION_CANCEL, Request::ACTION_CANCEL,
                                         Request::ACTION_PAUSE, Request::ACTION_RESUME}));
  commands_->Send(&DrainClient::UpdateDrains, request);
}

}  // namespace cutover::swarm
