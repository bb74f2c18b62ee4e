#pragma once

#include <nlohmann/json.hpp>

#include "report/report.h"

namespace cutover {

// The part of the JSON report that a target can name.
nlohmann::ordered_json ConvertFiguresToJson(const Report& report);

}  // namespace cutover
