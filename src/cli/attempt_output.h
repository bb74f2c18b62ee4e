#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "cutover/v1/types.pb.h"

namespace cutover {

// A stored attempt of version 0.4.0 has no blackout, so its pause and handoff stand in.
uint64_t GetBlackoutMicroseconds(const v1::AttemptSummary& attempt);

nlohmann::ordered_json FormatAttempt(const v1::AttemptSummary& attempt);
void PrintAttemptTable(const std::vector<v1::AttemptSummary>& attempts);

// "limit", "link", "path", "destination" or "none".
std::string GetBottleneckName(v1::Bottleneck bottleneck);

// The attempt's bytes over the time from its first page to its cut.
uint64_t GetBytesPerSecond(const v1::AttemptSummary& attempt);

}  // namespace cutover
