#include "runner/group_migration.h"

#include <fmt/format.h>

#include "drain/drain_settings.h"

namespace cutover {
namespace {

constexpr Duration kRetryInterval = 100ms;
// Capacity may be missing for a moment, while sealed copies and reservations are freed.
constexpr uint32_t kMaxRefusalCount = 100;

}  // namespace

GroupMigration::GroupMigration(RunContext& context, const ScenarioStep& step,
                               const std::vector<std::string>& vm_names, Fleet::StatusCallback done)
    : context_(context),
      directory_(context.store_client, std::nullopt, kNoTimeout),
      require_peers_(step.require_peers),
      max_in_flight_(step.max_in_flight_per_host != 0 ? step.max_in_flight_per_host
                                                      : FillDefaults({}).max_in_flight()),
      on_move_finished_(CreateBarrier(vm_names.size(), std::move(done))) {
  for (const std::string& name : vm_names) FindOwner(moves_.emplace_back(Move{.vm_name = name}));
}

void GroupMigration::FindOwner(Move& move) {
  move.request = directory_.FindVm(move.vm_name, [this, &move](const absl::StatusOr<VmView>& view) {
    if (view.ok()) {
      OnOwnerFound(move, *view);
    } else {
      Finish(move, view.status());
    }
  });
}

void GroupMigration::OnOwnerFound(Move& move, const VmView& view) {
  const std::string& owner = view.record.owner().name();
  // With its owner fenced, the VM is lost or goes to the destination of an attempt in progress.
  if (view.is_owner_fenced || (!move.source.empty() && move.source != owner)) {
    Finish(move, absl::OkStatus());
    return;
  }
  if (view.IsInHandoff()) {
    move.request =
        context_.store_client.Schedule(kRetryInterval, [this, &move] { FindOwner(move); });
    return;
  }
  move.source = owner;
  move.vm_id = view.record.spec().id();
  SourceQueue& queue = queues_[owner];
  queue.waiting_moves.push_back(&move);
  StartWaitingMoves(queue);
}

void GroupMigration::StartWaitingMoves(SourceQueue& queue) {
  while (!queue.waiting_moves.empty() && queue.in_flight_count < max_in_flight_) {
    Move& move = *queue.waiting_moves.front();
    queue.waiting_moves.pop_front();
    const std::optional<uint32_t> host_index = context_.nodes.FindHost(move.source);
    if (!host_index.has_value()) {
      Finish(move, absl::NotFoundError(fmt::format("{} is not in the scenario", move.source)));
      continue;
    }
    ++queue.in_flight_count;
    runner::HostCommand command;
    command.mutable_migrate()->set_vm_id(move.vm_id);
    command.mutable_migrate()->set_require_peers(require_peers_);
    context_.fleet.CallHost(*host_index, command,
                            [this, &move, &queue](const absl::StatusOr<runner::HostReply>& reply) {
                              --queue.in_flight_count;
                              OnAttemptEnded(move, reply);
                              StartWaitingMoves(queue);
                            });
  }
}

void GroupMigration::OnAttemptEnded(Move& move, const absl::StatusOr<runner::HostReply>& reply) {
  if (reply.ok() && reply->attempt().outcome() == v1::MIGRATION_OUTCOME_COMPLETED) {
    Finish(move, absl::OkStatus());
  } else if (absl::IsResourceExhausted(reply.status()) && ++move.refusal_count > kMaxRefusalCount) {
    Finish(move, reply.status());
  } else {
    move.request =
        context_.store_client.Schedule(kRetryInterval, [this, &move] { FindOwner(move); });
  }
}

void GroupMigration::Finish(Move& move, const absl::Status& status) {
  on_move_finished_(AddContext("cannot move " + move.vm_name, status));
}

}  // namespace cutover
