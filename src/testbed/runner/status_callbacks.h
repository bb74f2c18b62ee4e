#pragma once

#include <absl/status/status.h>

#include <cstddef>
#include <string_view>

#include "runner/fleet.h"

namespace cutover {

// Returns a callback that runs `done` on its `count`th call, with the first error. If `count` is 0,
// `done` runs at once.
Fleet::StatusCallback CreateBarrier(size_t count, Fleet::StatusCallback done);

// Calls `start` for each index below `count`, with at most `max_concurrency` unfinished at a time,
// and then `done` with the first error. `start` must lead to one call of its callback.
using IndexedTask = std::function<void(size_t index, const Fleet::StatusCallback& done)>;
void RunConcurrently(size_t count, size_t max_concurrency, IndexedTask start,
                     Fleet::StatusCallback done);

// Gives an error the message "CONTEXT: MESSAGE".
absl::Status AddContext(std::string_view context, const absl::Status& status);

}  // namespace cutover
