#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cutover/v1/drain.pb.h"
#include "report/render.h"

// A time breakdown as `bench`, `simulate` and `drain report` print it.

namespace cutover {

// The keys "drain_limit_*", "source_finish_seconds" and "time_breakdown".
nlohmann::ordered_json ConvertBreakdownToJson(const v1::TimeBreakdown& breakdown);

// "12.3 s, 1.20 times the limit of 10.2 s: 8 GiB over ...".
std::string DescribeDrainTime(const v1::TimeBreakdown& breakdown);

// Empty if there was no source.
std::vector<TitledTable> BuildTimeTables(const v1::TimeBreakdown& breakdown);

}  // namespace cutover
