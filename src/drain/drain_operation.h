#pragma once

#include <functional>

#include "directory/command.h"
#include "drain/snapshot_io.h"

// The calls of a DrainClient, with StoreClient's rules for threads, handles and callbacks.
namespace cutover {

// Rounds of reads, in order. Each is chosen from what the earlier ones found.
using DrainQuery = std::vector<std::function<SnapshotQuery(const DrainSnapshot&)>>;

// Adds to a snapshot what the directory does not know. Null adds nothing.
using SnapshotSurvey = std::function<RequestHandle(DrainSnapshot, ResultCallback<DrainSnapshot>)>;

struct DrainCommand {
  CommandId id;
  DrainQuery query;
  // Edits the snapshot. It runs again on a new snapshot if the write conflicts.
  std::function<CommandResult(DrainSnapshot&)> apply;
  // It also conflicts with a change of a host that it has read and leaves unchanged.
  bool depends_on_unchanged_hosts = false;
  // Wait, for a second at most, until each host has applied its changed directive.
  bool waits_for_hosts = false;
  SnapshotSurvey survey = nullptr;
};

// `timeout` is per transaction.
[[nodiscard]] RequestHandle RunDrainQuery(StoreClient& store, const DrainQuery& query,
                                          Duration timeout, ResultCallback<DrainSnapshot> done,
                                          const SnapshotSurvey& survey = nullptr);

// `timeout` is as in RunCommand.
[[nodiscard]] RequestHandle RunDrainCommand(StoreClient& store, DrainCommand command,
                                            Duration timeout, ResultCallback<std::string> done);

}  // namespace cutover
