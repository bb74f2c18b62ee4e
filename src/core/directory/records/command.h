#pragma once

#include <functional>
#include <vector>

#include "directory/records/command_log.h"
#include "directory/records/conditional_commit.h"

namespace cutover {

// What a command does to the state that it has read.
struct CommandPlan {
  CommandResult result;
  // They are atomic up to kMaxTransactionBytes. More take several transactions, in order, of which
  // the last is as full as possible. A later plan must be able to complete any prefix of them, and
  // an error that follows one is as from MarkAsPartlyApplied.
  std::vector<ConditionalWrite> writes;
  // Unless OK, the writes are such a prefix. They record no result, and the run ends with this.
  absl::Status incompleteness = absl::OkStatus();
};

struct Command {
  CommandId id;
  // Reads the state and decides. It is called again after each conflict. If it fails, nothing is
  // recorded, whereas an error in the plan's `result` is final.
  std::function<RequestHandle(ResultCallback<CommandPlan>)> create_plan;
  // Further conditions of each transaction.
  std::vector<Compare> guards;
  // It is planned only under the PlanningLease.
  bool needs_lease = false;
};

struct CommandOutcome {
  CommandResult result;
  // True if the result is from the log, so this run's last plan, if any, was not written.
  bool is_from_log = false;
};

// Runs one copy of an operator's command. The last write records the result in the command log, and
// every write requires that there is no such record, so no copy has an effect once one has a
// result.
//
// If `done` receives an error, the command may have taken effect, or may do so later. `timeout` is
// per transaction, and also bounds the retries after conflicts. It has StoreClient's rules for
// threads, handles and callbacks.
[[nodiscard]] RequestHandle RunCommand(StoreClient& store, Command command, Duration timeout,
                                       ResultCallback<CommandOutcome> done);

// Converts between a CommandResult and the reply message of its method.
template <typename Reply>
CommandResult EncodeCommandResult(const absl::StatusOr<Reply>& reply) {
  if (!reply.ok()) return reply.status();
  return reply->SerializeAsString();
}

template <typename Reply>
absl::StatusOr<Reply> DecodeCommandResult(const CommandResult& result) {
  if (!result.ok()) return result.status();
  Reply reply;
  if (reply.ParseFromString(*result)) return reply;
  return absl::DataLossError("the command log holds a malformed " + reply.GetTypeName());
}

}  // namespace cutover
