#pragma once

#include <absl/status/statusor.h>

#include <string>

namespace cutover {

// Returns the part of the file that a host needs, which checks its contents. InvalidArgument if the
// file is unreadable or empty, or if that part exceeds kMaxImageBytes.
absl::StatusOr<std::string> ReadImageFile(const std::string& path);

// True if a host of 0.6.0 would refuse `file`.
bool IsRecentImage(const std::string& file);

}  // namespace cutover
