#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "cutover/internal/scheduler.pb.h"
#include "drain/commands/drain_operation.h"
#include "drain/drain_environment.h"
#include "drain/drain_snapshot.h"

namespace cutover {

// By source. A source without an entry, or without memory_bytes in it, counts in full.
using HostLoads = std::map<std::string, records::HostLoad>;

// Asks the hosts that `request` drains for their loads, and then runs `next`. Null if that is.
SnapshotSurvey CreateLoadSurvey(const DrainEnvironment& environment,
                                const v1::StartDrainRequest& request,
                                const std::shared_ptr<HostLoads>& loads, SnapshotSurvey next);

// Sets the time of `plan` to that of its busiest link: a host's, an uplink or a downlink.
// `candidates` have the plan's moves reserved. Returns the time of each source's own link, in
// milliseconds.
std::map<std::string, int64_t> EstimateDrain(const DrainSnapshot& snapshot,
                                             const v1::StartDrainRequest& request,
                                             const HostLoads& loads,
                                             std::span<const Candidate> candidates,
                                             v1::DrainPlan& plan);

}  // namespace cutover
