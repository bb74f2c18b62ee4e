#pragma once

#include <cstdint>

#include "cutover/v1/drain.pb.h"
#include "drain/drain_environment.h"

namespace cutover {

int64_t GetStartUnixMs(const v1::AttemptSummary& attempt);

// GetDrainReport, with StoreClient's rules for threads, handles and callbacks. `timeout` is per
// transaction.
[[nodiscard]] RequestHandle ReadDrainReport(const DrainEnvironment& environment,
                                            const v1::GetDrainReportRequest& request,
                                            Duration timeout, ResultCallback<v1::DrainReport> done);

}  // namespace cutover
