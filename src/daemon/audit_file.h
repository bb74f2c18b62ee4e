#pragma once

#include <absl/status/status.h>

#include <string>

namespace cutover {

// Appends whole lines to the file at `path`, or to standard error if that is empty, and syncs them.
// A failure leaves no part of them in a regular file, unless the file is append-only.
absl::Status AppendAuditLines(const std::string& path, const std::string& lines);

}  // namespace cutover
