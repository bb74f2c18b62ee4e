#pragma once

#include <set>
#include <string>
#include <vector>

#include "drain/agent/relocation.h"
#include "drain/drain_snapshot.h"
#include "drain/scheduler/placement.h"

// Between placements and the records of hosts.
namespace cutover {

// The name of a VM that its host's report has no room to list.
inline constexpr const char* kUnlistedName = "(unlisted)";

// The VMs of the host's report that are not migrating, and so have no reservation elsewhere.
PlacementSource ListWaitingVms(const HostEntry& host);

// The hosts that take VMs, except `excluded_names`, in ascending order of name. They have
// reservations for the drains in progress, except those of `source_names`, as far as `snapshot`
// holds their reports.
std::vector<Candidate> ListCandidates(const DrainSnapshot& snapshot,
                                      const std::set<std::string>& source_names = {},
                                      const std::set<std::string>& excluded_names = {},
                                      const PatchLevel& source_level = {});

// The hosts whose reports PlaceVmsByMakingRoom needs for the VMs that `placement` has not placed.
std::vector<std::string> ListHostsToMakeRoomOn(const DrainSnapshot& snapshot,
                                               const Placement& placement);

std::vector<Relocation> ListRelocations(const Placement& placement);

// For each candidate, the VMs that it can be asked to relocate, if `snapshot` holds its report.
std::vector<PlacementSource> ListResidents(const DrainSnapshot& snapshot,
                                           const std::vector<Candidate>& candidates);

}  // namespace cutover
