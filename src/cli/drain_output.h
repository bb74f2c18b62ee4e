#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "cutover/v1/drain.pb.h"

namespace cutover {

inline constexpr std::string_view kIncompleteRacksWarning =
    "warning: the drain's hosts may be incomplete: the directory (etcd) was recovering, and after "
    "a restore it may not know a silent host of these racks; repeat the drain once 'cutover vm "
    "list' succeeds";

nlohmann::ordered_json ConvertToJson(const v1::DrainStatus& status);
nlohmann::ordered_json ConvertToJson(const v1::DrainPlan& plan);

// "drain 3 running: 12/80 VMs, 1.5 GiB left, 8 in flight, 0/2 hosts drained, about 5 s left".
std::string FormatSummary(const v1::DrainStatus& status);

// One line for each host that needs the operator, and for each cause that holds back its VMs.
std::vector<std::string> ListProblems(const v1::DrainStatus& status);

// "draining", "deadline_exceeded" and so on.
std::string GetStateName(v1::HostDrainState state);

// These print tables to standard output.
void PrintStatus(const v1::DrainStatus& status);
void PrintDrainTable(const v1::DrainList& list);
void PrintPlan(const v1::DrainPlan& plan);

}  // namespace cutover
