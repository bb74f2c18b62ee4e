#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "drain/agent/directive_order.h"
#include "drain/drain_snapshot.h"

// The operator's changes, as functions on a snapshot. Each one is idempotent, so a client repeats
// it on a new snapshot after a conflict or an unknown result.
namespace cutover {

inline constexpr size_t kMaxHostsPerDrain = 4096;

absl::Status ValidateHostNames(const std::vector<std::string>& names);

// Unavailable while the directory awaits the report of a member that has not finished, which could
// undo an edit. The edits that name hosts check that for each host.
absl::Status CheckMembersHaveReported(const DrainSnapshot& snapshot, const DrainEntry& drain);

// Unavailable if the directive of an open member lacks the drain, so that an update would miss that
// host. Only a command of several transactions leaves such a state.
absl::Status CheckMembersAreInDrain(const DrainSnapshot& snapshot, const DrainEntry& drain);

// The hosts that `request` names, in a snapshot of every host. NotFound for an unknown host or an
// empty rack. While the directory recovers, it may lack hosts, so those are Unavailable, and so
// is a rack unless the directory awaits only one or two others.
absl::StatusOr<std::set<std::string>> ResolveHosts(const DrainSnapshot& snapshot,
                                                   const v1::StartDrainRequest& request);

// `snapshot` holds the drains, kInterruptionKey, and what DrainPlanner needs.
absl::StatusOr<v1::StartDrainResponse> StartOrJoinDrain(DrainSnapshot& snapshot,
                                                        const v1::StartDrainRequest& request,
                                                        int64_t now_unix_ms);

// What StartOrJoinDrain would give the host, which keeps the settings of its other drains.
v1::DrainSettings PredictSettings(const DrainSnapshot& snapshot, const std::string& host_name,
                                  const v1::DrainSettings& requested, int64_t now_unix_ms);

// `snapshot` holds the records and reports of the drain's hosts.
void UpdateDrain(DrainSnapshot& snapshot, uint64_t id, const v1::UpdateDrainsRequest& request,
                 int64_t now_unix_ms);

// `snapshot` holds the drains, and the host's records and report.
absl::Status SetHostCordon(DrainSnapshot& snapshot, const std::string& host_name, bool is_cordoned,
                           int64_t now_unix_ms);
// Likewise. FailedPrecondition unless the host is fenced.
absl::Status RemoveHost(DrainSnapshot& snapshot, const std::string& host_name, int64_t now_unix_ms);

// Likewise. If the host's stored directive is older than `enforced`, this replaces it, and the host
// leaves each drain that only one of the directive and the drain's record shows it in. Unavailable
// if the host has no record.
absl::Status RestoreDirective(DrainSnapshot& snapshot, const std::string& host_name,
                              const records::HostDirective& enforced, const DirectiveOrder& order,
                              int64_t now_unix_ms);

}  // namespace cutover
