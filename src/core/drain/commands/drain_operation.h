#pragma once

#include <functional>
#include <set>
#include <string>

#include "directory/records/command.h"
#include "drain/snapshot_io.h"

// The calls of a DrainClient, with StoreClient's rules for threads, handles and callbacks.
namespace cutover {

// Rounds of reads, in order. Each is chosen from what the earlier ones found.
using DrainQuery = std::vector<std::function<SnapshotQuery(const DrainSnapshot&)>>;

// Adds to a snapshot what the directory does not know. Null adds nothing.
using SnapshotSurvey = std::function<RequestHandle(DrainSnapshot, ResultCallback<DrainSnapshot>)>;

struct DrainCommand {
  CommandId id;
  // Unless 0, the command is refused with OutOfRange if it would write a directive that another
  // command has written since this revision.
  Revision issue_revision = 0;
  DrainQuery query;
  // Edits the snapshot. It runs again on a new snapshot if the write conflicts. Unavailable is
  // the one result that is not recorded, so a later copy of the request may succeed.
  std::function<CommandResult(DrainSnapshot&)> apply;
  // It also conflicts with a change of a host that it has read and leaves unchanged.
  bool depends_on_unchanged_hosts = false;
  // Unless null, it names the hosts in a result of `query` that do not yet enforce the command.
  // The command succeeds once there is none, and is unconfirmed if that takes over a second.
  std::function<std::set<std::string>(const DrainSnapshot&)> list_pending_hosts;
  // Unless null, it runs on the edited snapshot. If it fails, the directives are written but the
  // command is not recorded, so that a later copy writes those that their hosts have replaced.
  std::function<absl::Status(const DrainSnapshot&)> check_is_durable = nullptr;
  SnapshotSurvey survey = nullptr;
  // These are as in Command.
  bool needs_lease = false;
  std::vector<Compare> guards = {};
};

// `query` with SnapshotQuery::is_logged in each round.
DrainQuery RequireLog(DrainQuery query);

// True for the Unavailable of a command that is recorded, but that a host may not enforce yet.
bool IsUnconfirmed(const absl::Status& status);

// `timeout` is per transaction.
[[nodiscard]] RequestHandle RunDrainQuery(StoreClient& store, const DrainQuery& query,
                                          Duration timeout, ResultCallback<DrainSnapshot> done,
                                          const SnapshotSurvey& survey = nullptr);
// Adds what `query` finds to `snapshot`.
[[nodiscard]] RequestHandle ExtendSnapshot(StoreClient& store, DrainSnapshot snapshot,
                                           const DrainQuery& query, Duration timeout,
                                           ResultCallback<DrainSnapshot> done);

// `timeout` is as in RunCommand.
[[nodiscard]] RequestHandle RunDrainCommand(StoreClient& store, DrainCommand command,
                                            Duration timeout, ResultCallback<std::string> done);

}  // namespace cutover
