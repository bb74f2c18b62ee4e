#pragma once

#include <absl/status/status.h>

#include <string>

#include "cutover/v1/drain.pb.h"

namespace cutover {

// Prints the report to standard output, and writes it as a page unless `html_file` is empty.
absl::Status PrintDrainReport(const v1::DrainReport& drain, bool is_json,
                              const std::string& html_file);

}  // namespace cutover
