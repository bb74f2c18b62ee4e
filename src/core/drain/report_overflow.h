#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "drain/drain_snapshot.h"

namespace cutover {

// Readers of every version take a host's liveness from the time in its report, so a draining host
// rewrites that key every few seconds. The VMs that do not fit a small report have their own key.
inline constexpr std::string_view kReportOverflowKeyPrefix = "/cutover/report-overflows/";
inline constexpr size_t kMaxLivenessReportBytes = size_t{16} << 10;

std::string GetReportOverflowKey(std::string_view host_name);

// Moves the VMs beyond kMaxLivenessReportBytes out of `report`, which then counts them as omitted.
// Returns them as a serialized HostReport, or an empty string if all fit.
std::string SplitReport(records::HostReport& report);

// The inverse. `snapshot` must hold the report of the same revision. If that omits no VM,
// `entry` is left from an older one, and is ignored.
absl::Status MergeReportOverflow(const KeyValue& entry, DrainSnapshot& snapshot);

}  // namespace cutover
