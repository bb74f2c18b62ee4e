#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace cutover {

// Connects to each TCP HOST:PORT and ends its own half of the stream. Returns the index of the
// first address at which a process replies or closes the connection, whatever its protocol and
// certificate. A connection that only the kernel has accepted, as for a stopped process, does not
// count. Blocks for up to `timeout`. An error means that this machine could not make the probe.
absl::StatusOr<std::optional<size_t>> FindRespondingPort(const std::vector<std::string>& addresses,
                                                         Duration timeout);

}  // namespace cutover
