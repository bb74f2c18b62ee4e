#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cutover/v1/drain.pb.h"

namespace cutover {

// One line, such as "rollout 2 running: 17/60 hosts patched, 2 draining, 1 patching; about 5m
// left".
std::string FormatSummary(const v1::RolloutStatus& status);

// docs/reference.md has the keys.
nlohmann::ordered_json ConvertToJson(const v1::RolloutStatus& status);
nlohmann::ordered_json ConvertToJson(const v1::RolloutPlan& plan);
nlohmann::ordered_json ConvertToJson(const v1::RolloutReport& report);

// These print to standard output.
void PrintStatus(const v1::RolloutStatus& status);
void PrintPlan(const v1::RolloutPlan& plan);
void PrintReport(const v1::RolloutReport& report);

// One page that needs no network and no script.
std::string RenderHtml(const v1::RolloutReport& report);

}  // namespace cutover
