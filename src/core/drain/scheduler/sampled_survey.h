#pragma once

#include <cstddef>
#include <functional>
#include <set>
#include <string>

#include "drain/drain_environment.h"
#include "drain/drain_snapshot.h"

namespace cutover {

// Beyond this many sources, a probe of each planned path costs thousands of handshakes at once,
// whose timeouts then cause more (journal/attempt-pacing.md).
inline constexpr size_t kMaxPathSurveySourceCount = 64;

// The survey of a large drain. This host probes a bounded sample of the destinations that
// `list_destinations` plans, and clears HostEntry::is_reachable of those that are silent, and of
// each rack in which all are. The sources find any other dead host by their own probes. If no host
// answers, only a dry run excludes any, since sources without a plan would all search the fleet.
[[nodiscard]] RequestHandle RunSampledSurvey(
    const DrainEnvironment& environment, DrainSnapshot snapshot, bool is_dry_run,
    std::function<std::set<std::string>(const DrainSnapshot&)> list_destinations,
    ResultCallback<DrainSnapshot> done);

}  // namespace cutover
